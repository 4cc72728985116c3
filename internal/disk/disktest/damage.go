package disktest

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
)

// A sector is what a disk writes whole, and a page is what a file system does.
const (
	sector = 512
	page   = 4096
	// strikeWithin spares reading the zeros that a log reserves ahead of need.
	strikeWithin = 2 << 20
)

// Damage is one way in which a file goes bad.
type Damage struct {
	Name string
	// Do returns the contents with the damage at an offset. It may change its argument.
	Do func(contents []byte, at int) []byte
}

// Damages are the kinds that storage is known to suffer.
var Damages = []Damage{
	{"flipped bit", func(b []byte, at int) []byte { b[at] ^= 1 << (at / 3 % 8); return b }},
	{"zeroed page", func(b []byte, at int) []byte { clear(block(b, at, page)); return b }},
	{"torn page", func(b []byte, at int) []byte { // From some sector on, it has another page's contents.
		from := at / sector * sector
		copy(b[from:min(from/page*page+page, len(b))], b[(from+page)%len(b):])
		return b
	}},
	{"truncated", func(b []byte, at int) []byte { return b[:at] }},
}

func block(b []byte, at, size int) []byte { return b[at/size*size : min(at/size*size+size, len(b))] }

// Strike damages a file at some offsets that hold data, without disturbing the rest
// under a process that is writing it. An empty file stays as it is.
func (d Damage) Strike(path string, times int, random *rand.Rand) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	before, err := io.ReadAll(io.LimitReader(file, strikeWithin))
	used := len(bytes.TrimRight(before, "\x00"))
	if err != nil || used == 0 {
		return err
	}
	after := bytes.Clone(before)
	for ; times > 0 && len(after) == len(before); times-- {
		after = d.Do(after, random.IntN(used))
	}
	return Rewrite(path, before, after)
}

// Rewrite writes, in place, the sectors of a file that differ between two versions of it.
func Rewrite(path string, before, after []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	if len(after) != len(before) {
		err = file.Truncate(int64(len(after)))
	}
	for at := 0; at < len(after) && err == nil; at += sector {
		if changed := block(after, at, sector); at >= len(before) || !bytes.Equal(changed, block(before, at, sector)) {
			_, err = file.WriteAt(changed, int64(at))
		}
	}
	return errors.Join(err, file.Close())
}

// Files lists the files under a folder.
func Files(dir string) (paths []string) {
	_ = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			paths = append(paths, path)
		}
		return nil // A running process may remove some meanwhile.
	})
	return paths
}
