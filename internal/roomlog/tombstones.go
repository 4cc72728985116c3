package roomlog

import (
	"time"

	"github.com/lanternwork/lantern/internal/room/epochs"
	"github.com/lanternwork/lantern/internal/version"
)

// A shard that has begun on empty disks may be given a backup, which must not bring back a room that was deleted since.
// So for RestoreWindow a deletion leaves a tombstone. That is a saved room whose name has a zero byte before it.

// RestoreWindow is for how long after its founding a shard takes a missing room to have been lost.
const RestoreWindow = 7 * 24 * time.Hour

func tombstoneOf(name string) string { return "\x00" + name }

func (r SavedRoom) isTombstone() bool { return len(r.Name) > 0 && r.Name[0] == 0 }

// RestorableUntil returns the end of the RestoreWindow of an era that began on empty disks.
func RestorableUntil(era uint32) time.Time { return epochs.StartOfEra(era).Add(RestoreWindow) }

// DeleteSaved is Unsave for a room that the app has deleted.
func (d *PendingBatch) DeleteSaved(name string) {
	if _, isSaved := d.Saved(name); isSaved {
		d.Unsave(name)
	}
	until := RestorableUntil(d.Header.Era)
	if d.Header.Founded && d.Header.Version() >= version.Backups && d.Header.Time < until.UnixMicro() {
		d.SaveAll([]SavedRoom{{Name: []byte(tombstoneOf(name)), Expires: uint64(until.Unix())}})
	}
}

// Deleted reports whether a name has a tombstone.
func (d *PendingBatch) Deleted(name string) bool {
	_, found := d.Saved(tombstoneOf(name))
	return found
}
