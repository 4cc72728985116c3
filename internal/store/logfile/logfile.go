// Package logfile keeps a node's Raft log in etcd's write-ahead log, which is all that
// the store has on disk. It adds what that library lacks for the purpose: reading
// from the middle, trimming, and a check of every record.
package logfile

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
)

var (
	// ErrDamaged means that a copy of the log is not what was written.
	ErrDamaged = errors.New("the log is damaged")
	// ErrDeleted is damage after which nothing that is appended will last either.
	ErrDeleted = fmt.Errorf("%w: its files have been deleted", ErrDamaged)
	// ErrTrimmed means that an entry is gone, as nobody should need it.
	ErrTrimmed = errors.New("the log has been trimmed past that entry")
)

// A segment is the unit of trimming, and a reader starts at the head of one.
// This is about a second's batches at the peak.
const segmentSize = 16 << 20

func init() { wal.SegmentSizeBytes = segmentSize }

// MaxEntrySize is far above any batch that workers cause.
const MaxEntrySize = 64 << 20

// SpareSpace is what a log needs besides its entries: the segment in use, the one
// that is made ahead of need, and one to grow into.
func SpareSpace() int64 { return 3 * wal.SegmentSizeBytes }

// Vote is the highest term that a node has heard of, and the member that it voted for in that.
type Vote struct{ Term, For uint64 }

// File is a folder of segments. One goroutine may append while one trims, and any number read.
type File struct {
	// BeforeWrite, if set, is called wherever Append waits for a sync. Tests make a disk slow with it.
	BeforeWrite func()

	dir      string
	appended atomic.Int64
	// lacksSpare has the next Append reopen the library's log.
	lacksSpare atomic.Bool
	// memberChanges is set by Open alone.
	memberChanges []*raftpb.Entry

	mu    sync.Mutex
	terms Terms
	vote  Vote
	// trimmed is what the last batch allows.
	trimmed uint64
	// wal is nil until a write opens it.
	wal *wal.WAL
	// last is the last segment as it was verified, or nil for a log that is new or has been written since.
	last *outline
	// newest is the last segment that CheckPresent has seen, or nil.
	newest os.FileInfo
	closed bool
}

// Create makes an empty log, whose first entry may have any index.
func Create(dir string) (*File, error) {
	w, err := wal.Create(zap.NewNop(), dir, nil)
	if err != nil {
		return nil, err
	}
	return &File{dir: dir, wal: w}, nil
}

// Dir returns the folder.
func (f *File) Dir() string { return f.dir }

// Terms describes the entries that are safe on the disk.
func (f *File) Terms() Terms {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.terms
}

// Vote returns the vote that is safe on the disk.
func (f *File) Vote() Vote {
	f.mu.Lock()
	defer f.mu.Unlock()
	if term := f.terms.End().Term; term > f.vote.Term {
		return Vote{Term: term}
	}
	return f.vote
}

// Trimmed returns the index through which the last batch lets the log be trimmed.
func (f *File) Trimmed() uint64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.trimmed
}

// Appended counts the bytes of entries that this File has taken.
func (f *File) Appended() int64 { return f.appended.Load() }

// Size returns the bytes in the segments.
func (f *File) Size() (size int64) {
	segments, _ := listSegments(f.dir) // A reader reports what is missing.
	for _, s := range segments {
		if info, err := os.Stat(s.path); err == nil {
			size += info.Size()
		}
	}
	return size
}

// Append returns once a vote and some entries are on the disk. Each entry replaces any
// from its index on. After an error the File can only be closed.
func (f *File) Append(vote Vote, entries []*raftpb.Entry) (err error) {
	if f.lacksSpare.Swap(false) {
		if err := f.closeWAL(); err != nil {
			return err
		}
	}
	f.mu.Lock()
	w, terms, trimmed, known := f.wal, f.terms, f.trimmed, f.vote
	f.mu.Unlock()
	for _, entry := range entries {
		if terms, err = terms.with(Position{Term: entry.GetTerm(), Index: entry.GetIndex()}); err != nil {
			return err
		}
		trimmed = max(trimmed, TrimmedBy(entry))
		f.appended.Add(int64(len(entry.GetData())))
	}
	var state *raftpb.HardState
	if w == nil || vote != known { // The library repeats it in each segment, once it has been told.
		state = &raftpb.HardState{Term: &vote.Term, Vote: &vote.For}
	}
	if w == nil {
		if w, err = f.reopen(); err != nil {
			return err
		}
	}
	if syncs := state != nil || len(entries) > 0; syncs && f.BeforeWrite != nil {
		f.BeforeWrite()
	}
	err = w.Save(state, entries)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.wal = w
	if err == nil {
		f.terms, f.trimmed, f.vote = terms.from(f.terms.First()), trimmed, vote
	}
	return err
}

// EnsureSpare is for when the disk has space. The library makes each segment ahead
// of need. If it cannot, it never tries again, and fails the write that needs it.
func (f *File) EnsureSpare() {
	whole := func(path string) bool {
		info, err := os.Stat(path)
		return err == nil && info.Size() >= wal.SegmentSizeBytes
	}
	paths, err := spares(f.dir) // If the folder cannot be opened, nor could the log be again.
	f.lacksSpare.Store(err == nil && !slices.ContainsFunc(paths, whole))
}

// Trim deletes the segments that hold nothing after an index.
func (f *File) Trim(through uint64) error {
	f.mu.Lock()
	f.terms = f.terms.from(through + 1)
	w := f.wal
	f.mu.Unlock()
	segments, err := listSegments(f.dir)
	if w != nil {
		err = errors.Join(err, w.ReleaseLockTo(through+1))
	}
	// The library reopens a log at the segment of its last entry, so that one stays.
	for _, s := range segments[:max(segmentOf(segments, through), 0)] {
		err = errors.Join(err, os.Remove(s.path))
	}
	if err != nil {
		return fmt.Errorf("trimming the log: %w", err)
	}
	return nil
}

// Close follows the last Append and Trim. Cursors that are open go on working.
func (f *File) Close() {
	f.mu.Lock()
	f.closed = true
	f.mu.Unlock()
	_ = f.closeWAL() // All that counts has been synced.
}

func (f *File) closeWAL() error {
	f.mu.Lock()
	w := f.wal
	f.wal = nil
	f.mu.Unlock()
	if w == nil {
		return nil
	}
	return w.Close()
}
