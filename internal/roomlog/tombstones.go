package roomlog

import (
	"time"

	"github.com/lanternwork/lantern/internal/room/restoring"
)

// A restore must not bring back a room that was deleted since the loss, so while one may come, a deletion leaves a tombstone.
// That is a saved room whose name has a zero byte before it. It expires restoring.Window after the deletion, and so is dated.
// One that version 6 wrote thus has the start of its era for its date.

// Unnamed is the name of the tombstone that stands for deletions which have none of their own.
const Unnamed = ""

func tombstoneOf(name string) string { return "\x00" + name }

func (r SavedRoom) isTombstone() bool { return len(r.Name) > 0 && r.Name[0] == 0 }

// NoteDeletion leaves a tombstone for a name.
func (d *PendingBatch) NoteDeletion(name string) {
	expires := time.UnixMicro(d.Header.Time).Add(restoring.Window)
	d.SaveAll([]SavedRoom{{Name: []byte(tombstoneOf(name)), Expires: uint64(expires.Unix())}})
}

// DeletedUs returns the date of a name's tombstone, in whole seconds, or 0 if it has none. The room may have been saved again since.
func (d *PendingBatch) DeletedUs(name string) int64 {
	tombstone, found := d.Saved(tombstoneOf(name))
	if !found {
		return 0
	}
	return time.Unix(int64(tombstone.Expires), 0).Add(-restoring.Window).UnixMicro()
}

// TombstoneSize returns the bytes of all tombstones.
func (t *Table) TombstoneSize() int { return t.saved.tombstones }
