package etcddata

import (
	"archive/zip"
	"bytes"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/lanternwork/lantern/internal/disk/disktest"
	"github.com/lanternwork/lantern/internal/store/etcddata/boltfile"
	"github.com/lanternwork/lantern/internal/store/logfile"
)

var everyBit = flag.Bool("etcddata.every-bit", false, "flip a bit in each byte of the database, and not in a sample")

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// unpack returns a fixture's replica.
func unpack(t *testing.T, name string) raftLog {
	archive, dir := must(zip.OpenReader("../testdata/"+name)), t.TempDir()
	defer archive.Close()
	if err := os.CopyFS(dir, must(fs.Sub(archive, "data"))); err != nil {
		t.Fatal(err)
	}
	return must(readLog(must(filepath.Glob(dir + "/replica-*"))[0]))
}

func readSums(contents []byte, log raftLog) (sums []uint32, err error) {
	file, err := boltfile.Open(bytes.NewReader(contents))
	if err != nil {
		return nil, err
	}
	err = new(database).read(file, log, func(_ int64, batch []byte) error { sums = append(sums, checksum(batch)); return nil })
	return sums, err
}

// The database is written out only now and then, so acknowledged batches may be in the log alone.
func TestBatchesThatTheDatabaseLacksComeFromTheLog(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"format-1.zip", "format-2.zip", "format-3.zip"} {
		log := unpack(t, name)
		contents := must(os.ReadFile(log.dbPath))
		want := must(readSums(contents, log))
		// Each of the two meta pages names a state of the file. Without the newer, it is a flush behind.
		positions := map[uint64]bool{}
		for page := range 2 {
			older := bytes.Clone(contents)
			clear(older[page*4096:][:4096])
			db := &database{}
			if err := must(boltfile.Open(bytes.NewReader(older))).Walk("meta", db.addMeta); err != nil {
				t.Fatal(err)
			}
			positions[db.applied.Index] = true
			if got := must(readSums(older, log)); !slices.Equal(got, want) {
				t.Errorf("%s: from index %d it has %d batches, which are not the %d written", name, db.applied.Index, len(got), len(want))
			}
		}
		if len(positions) != 2 {
			t.Errorf("%s: both states are at %v", name, positions)
		}
	}
}

func TestDamageToADatabaseIsFoundOrHarmless(t *testing.T) {
	t.Parallel()
	log := unpack(t, "format-3.zip")
	good := must(os.ReadFile(log.dbPath))
	good = good[:must(boltfile.Open(bytes.NewReader(good))).Size]
	want := must(readSums(good, log))
	tried, found := 0, 0
	try := func(what string, at int, contents []byte) {
		tried++
		if got, err := readSums(contents, log); err == nil && !slices.Equal(got, want) {
			t.Fatalf("%s at %d goes unnoticed", what, at)
		} else if err != nil {
			found++
			if !errors.Is(err, logfile.ErrDamaged) && !errors.Is(err, boltfile.ErrDamaged) {
				t.Fatalf("%s at %d is not taken for damage: %v", what, at, err)
			}
		}
	}
	contents := bytes.Clone(good)
	for at := range good {
		// Unused space, and the letters that pad the batches, are all alike.
		if near := good[max(at-8, 0):min(at+8, len(good))]; (*everyBit || at%997 == 0) && bytes.Count(near, near[:1]) < len(near) {
			contents[at] ^= 1 << (at % 8)
			try(fmt.Sprint("bit ", at%8), at, contents)
			contents[at] ^= 1 << (at % 8)
		}
	}
	for _, damage := range disktest.Damages {
		for at := 0; at < len(good); at += 13*4096 + 1280 {
			try(damage.Name, at, damage.Do(bytes.Clone(good), at))
		}
	}
	t.Logf("%d of %d damages were found, and the rest were harmless", found, tried)
}
