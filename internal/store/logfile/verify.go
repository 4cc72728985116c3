package logfile

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"
)

// outline is what a segment holds, less its data.
type outline struct {
	segment
	entries []Position
	// memberChanges are the entries that hold no batch, but a list of members.
	memberChanges []*raftpb.Entry
	vote          *Vote
	// trimmed is what its last batch allows, or nil.
	trimmed *uint64
	// follows and ends are the running checksum before its first record, and after its last.
	follows, ends uint32
	// size is where its last whole record ends. If it is torn, part of another follows.
	size int64
	torn bool
}

// Open checks every record of a log that nothing is writing, and changes nothing.
// A log that has lost its end passes for an older one, as it must after a crash.
func Open(dir string) (*File, error) {
	segments, err := listSegments(dir)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	outlines := make([]outline, len(segments))
	var readers errgroup.Group
	readers.SetLimit(runtime.GOMAXPROCS(0))
	for i, s := range segments {
		readers.Go(func() error { return outlines[i].read(s, i == len(segments)-1) })
	}
	if err := readers.Wait(); err != nil {
		return nil, err
	}

	f := &File{dir: dir}
	for i, o := range outlines {
		if i > 0 && o.follows != outlines[i-1].ends {
			return nil, fmt.Errorf("%w: %s has lost its end", ErrDamaged, outlines[i-1].path)
		}
		if err := f.extend(&o); err != nil {
			return nil, err
		}
	}
	if first := f.terms.First(); first == 0 || first > f.trimmed+1 || segmentOf(segments, f.trimmed+1) < 0 {
		return nil, fmt.Errorf("%w: %s lacks entry %d, which rooms may need", ErrDamaged, dir, f.trimmed+1)
	}
	// A later record for the same index replaces an entry, and all after it.
	f.memberChanges = slices.DeleteFunc(f.memberChanges, func(e *raftpb.Entry) bool { return f.terms.At(e.GetIndex()) != e.GetTerm() })
	return f, nil
}

// CheckPresent returns ErrDeleted if the folder no longer has the segments that the log needs. Writes to a deleted file go on succeeding.
func (f *File) CheckPresent() error {
	f.mu.Lock()
	seen := f.newest
	f.mu.Unlock()
	deleted := fmt.Errorf("%w from %s", ErrDeleted, f.dir)
	segments, err := listSegments(f.dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if segmentOf(segments, f.Trimmed()+1) < 0 {
		return deleted
	}
	newest, err := os.Stat(segments[len(segments)-1].path)
	if err != nil {
		return err
	}
	if seen != nil && newest.Name() <= seen.Name() && !os.SameFile(newest, seen) {
		return deleted
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.newest = newest
	return nil
}

// MemberChanges returns the entries of that kind which the log had when it was opened, oldest first.
func (f *File) MemberChanges() []*raftpb.Entry { return f.memberChanges }

func (f *File) extend(o *outline) (err error) {
	for _, p := range o.entries {
		if f.terms, err = f.terms.with(p); err != nil {
			return err
		}
	}
	f.memberChanges = append(f.memberChanges, o.memberChanges...)
	if o.vote != nil {
		f.vote = *o.vote
	}
	if o.trimmed != nil {
		f.trimmed = *o.trimmed
	}
	f.last = o
	return nil
}

func (o *outline) read(s segment, last bool) error {
	r, err := openSegment(s)
	if err != nil {
		return err
	}
	defer r.file.Close()
	for {
		entry, err := r.next()
		if entry == nil {
			o.segment, o.vote, o.follows, o.ends, o.size = s, r.vote, r.follows, r.sum, r.offset
			o.torn = last && errors.Is(err, errTorn)
			if o.torn {
				return nil
			}
			return err
		}
		if batch, err := Unseal(entry); err != nil {
			return err
		} else if batch != nil {
			o.trimmed = new(TrimmedBy(entry))
		}
		if entry.GetType() != raftpb.EntryNormal {
			o.memberChanges = append(o.memberChanges, proto.CloneOf(entry))
		}
		o.entries = append(o.entries, Position{Term: entry.GetTerm(), Index: entry.GetIndex()})
	}
}
