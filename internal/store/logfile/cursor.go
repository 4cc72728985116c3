package logfile

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
)

// Cursor reads a range of entries in order. It holds their segments open, so a trim does not disturb it.
type Cursor struct {
	segments      []*segmentReader
	terms         Terms
	next, through uint64
}

// Read returns a Cursor over entries that are on the disk, and that nothing will replace.
func (f *File) Read(from, through uint64) (*Cursor, error) {
	c := &Cursor{terms: f.Terms(), next: from, through: through}
	if from > through {
		return c, nil
	}
	err := c.open(f.dir)
	f.mu.Lock()
	gone := f.closed || from < f.terms.First()
	f.mu.Unlock()
	if gone {
		err = ErrTrimmed
	}
	if err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

func (c *Cursor) open(dir string) error {
	segments, err := listSegments(dir)
	if err != nil {
		return err
	}
	for _, s := range segments[max(segmentOf(segments, c.next), 0):] {
		r, err := openSegment(s)
		if err != nil {
			return err
		}
		c.segments = append(c.segments, r)
	}
	return nil
}

// Next returns nil after the last entry. The data is good until the next call.
// It has checked the record, and leaves the seal to whoever uses the batch.
func (c *Cursor) Next() (*raftpb.Entry, error) {
	for c.next <= c.through {
		if len(c.segments) == 0 {
			return nil, fmt.Errorf("%w: entry %d is missing", ErrDamaged, c.next)
		}
		switch entry, err := c.segments[0].next(); {
		case err != nil:
			return nil, err
		case entry == nil:
			_ = c.segments[0].file.Close()
			c.segments = c.segments[1:]
		case entry.GetIndex() == c.next && entry.GetTerm() == c.terms.At(c.next):
			c.next++
			return entry, nil
		}
	}
	return nil, nil
}

// Each visits the entries that are left, until an error, and closes the Cursor.
func (c *Cursor) Each(visit func(*raftpb.Entry) error) error {
	defer c.Close()
	for {
		entry, err := c.Next()
		if entry == nil {
			return err
		}
		if err := visit(entry); err != nil {
			return err
		}
	}
}

// Close lets go of the segments.
func (c *Cursor) Close() {
	for _, r := range c.segments {
		_ = r.file.Close()
	}
	c.segments = nil
}
