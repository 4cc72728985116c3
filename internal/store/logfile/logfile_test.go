package logfile

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"
)

func TestMain(m *testing.M) {
	wal.SegmentSizeBytes = 4 << 10
	os.Exit(m.Run())
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func batchAt(term, index, trimmed uint64, size int) *raftpb.Entry {
	return &raftpb.Entry{Type: raftpb.EntryNormal.Enum(), Term: &term, Index: &index, Data: Seal(fmt.Appendf(nil, "%*d", size, term<<32+index), trimmed)}
}

func readAll(f *File, from uint64) (entries []*raftpb.Entry) {
	check(must(f.Read(from, f.Terms().Last)).Each(func(e *raftpb.Entry) error { entries = append(entries, proto.CloneOf(e)); return nil }))
	return entries
}

// New leaders replace the log's end, across segments too, while it is trimmed and opened again.
func TestLogMatchesASlice(t *testing.T) {
	parent := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		dir := filepath.Join(must(os.MkdirTemp(parent, "")), "log")
		f, vote, trimmed := must(Create(dir)), Vote{Term: 2}, uint64(0)
		defer func() { f.Close() }()
		// The entries before committed are never replaced.
		want, committed := []*raftpb.Entry{batchAt(2, 1, 0, 1)}, 1
		check(f.Append(vote, want))
		add := func(t *rapid.T) {
			want = append(want, batchAt(vote.Term, uint64(len(want)+1), trimmed, rapid.IntRange(1, 3000).Draw(t, "size")))
			check(f.Append(vote, want[len(want)-1:]))
		}
		t.Repeat(map[string]func(*rapid.T){
			"append": add,
			"replace": func(t *rapid.T) {
				vote = Vote{Term: vote.Term + 1, For: rapid.Uint64().Draw(t, "for")}
				want = want[:rapid.IntRange(committed, len(want)).Draw(t, "kept")]
				add(t)
			},
			"trim": func(t *rapid.T) {
				trimmed = rapid.Uint64Range(trimmed, uint64(len(want))).Draw(t, "through")
				add(t)
				committed = len(want)
				check(f.Trim(trimmed))
			},
			"reopen":         func(*rapid.T) { f.Close(); f = must(Open(dir)) },
			"lose the spare": func(*rapid.T) { f.lacksSpare.Store(true) },
			"": func(t *rapid.T) {
				from := rapid.Uint64Range(trimmed+1, uint64(len(want))).Draw(t, "from")
				if got := readAll(f, from); !slices.EqualFunc(got, want[from-1:], func(a, b *raftpb.Entry) bool { return proto.Equal(a, b) }) {
					t.Fatalf("from %d it has %d entries, which are not those written", from, len(got))
				}
				if f.Vote() != vote || f.Trimmed() != trimmed {
					t.Fatalf("it has %v and is trimmed through %d", f.Vote(), f.Trimmed())
				}
			},
		})
	})
}

func filled(t *testing.T, count uint64) *File {
	f := must(Create(filepath.Join(t.TempDir(), "log")))
	t.Cleanup(f.Close)
	for index := range count {
		check(f.Append(Vote{Term: 2}, []*raftpb.Entry{batchAt(2, index+1, 0, 1500)}))
	}
	return f
}

func TestTrimFreesTheDiskAndSparesAReader(t *testing.T) {
	f := filled(t, 100)
	before, reader, read := f.Size(), must(f.Read(1, 100)), 0
	check(f.Trim(90))
	check(reader.Each(func(*raftpb.Entry) error { read++; return nil }))
	if _, err := f.Read(90, 100); read != 100 || f.Size() > before/5 || !errors.Is(err, ErrTrimmed) {
		t.Errorf("read %d, left %d bytes of %d, and then got %v", read, f.Size(), before, err)
	}
	// No batch allowed that trim.
	if _, err := Open(f.dir); !errors.Is(err, ErrDamaged) {
		t.Errorf("a log without its first segments gave %v", err)
	}
}

func TestTornRecordIsDroppedAndWrittenOver(t *testing.T) {
	f := filled(t, 5)
	f.Close()
	last := slices.Max(must(filepath.Glob(f.dir + "/*.wal")))
	contents := must(os.ReadFile(last))
	clear(contents[len(bytes.TrimRight(contents, "\x00"))-1100:])
	check(os.WriteFile(last, contents, 0o600))

	f = must(Open(f.dir))
	defer f.Close()
	if end := f.Terms().Last; end != 4 {
		t.Fatalf("it ends at %d", end)
	}
	check(f.Append(Vote{Term: 3}, []*raftpb.Entry{batchAt(3, 5, 0, 10)}))
	if end := must(Open(f.dir)).Terms().End(); end != (Position{Term: 3, Index: 5}) {
		t.Errorf("it ends at %v", end)
	}
}

func TestCommon(t *testing.T) {
	own := Terms{Starts: []Position{{1, 1}, {4, 10}, {7, 20}}, Last: 29}
	for want, other := range map[uint64]Terms{
		29: {Starts: []Position{{7, 25}}, Last: 40},
		22: {Starts: []Position{{4, 10}, {7, 20}, {9, 23}}, Last: 40},
		19: {Starts: []Position{{4, 10}}, Last: 25},
		12: {Starts: []Position{{4, 10}, {5, 13}}, Last: 25},
		0:  {Starts: []Position{{1, 1}, {5, 10}, {7, 30}}, Last: 40},
	} {
		if own.Common(other) != want || other.Common(own) != want {
			t.Errorf("with %v: %d and %d, not %d", other, own.Common(other), other.Common(own), want)
		}
	}
}
