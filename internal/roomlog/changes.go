package roomlog

import (
	"cmp"
	"slices"
)

// keptChanges is the most that a reader may be behind. It covers the rooms of
// dozens of workers, and is little enough to send at once.
const keptChanges = 8 << 10

// Change is a claim or a deletion.
type Change struct {
	// Revision is the time of the batch that made it, which every node agrees on.
	Revision uint64
	Room     string
	// For a deletion, Worker is 0 and Epoch is the room's last.
	Epoch, Worker uint64
}

// changeLog is the recent history of who owns what. Followers keep it too, so that
// a new leader can tell a gateway just what it missed.
type changeLog struct {
	// recent has every change after the revision base.
	base   uint64
	recent []Change
}

// Revision names the present owners of all rooms. It rises with each batch that changes any.
func (t *Table) Revision() uint64 {
	if n := len(t.changes.recent); n > 0 {
		return t.changes.recent[n-1].Revision
	}
	return t.changes.base
}

// ChangesAfter returns the changes since a Revision of this era, in order, and is
// good until the next Apply. It fails for one that is too old, or that this log never had.
func (t *Table) ChangesAfter(revision uint64) (_ []Change, ok bool) {
	recent := t.changes.recent
	next := firstAfter(recent, revision)
	return recent[next:], revision == t.changes.base || next > 0 && recent[next-1].Revision == revision
}

func firstAfter(changes []Change, revision uint64) int {
	i, _ := slices.BinarySearchFunc(changes, revision, func(c Change, revision uint64) int { return cmp.Or(cmp.Compare(c.Revision, revision), -1) })
	return i
}

// trim forgets whole revisions. It runs before a batch, so the last one's changes are all kept.
func (l *changeLog) trim() {
	if excess := len(l.recent) - keptChanges; excess > 0 {
		l.base = l.recent[excess-1].Revision
		l.recent = l.recent[firstAfter(l.recent, l.base):]
	}
}

// note takes what Table.apply has returned.
func (l *changeLog) note(c *Change) {
	switch {
	case c == nil:
	case c.Epoch == 0: // The replay began after the last claim of a room that is now deleted.
		*l = changeLog{base: c.Revision}
	default:
		l.recent = append(l.recent, *c)
	}
}
