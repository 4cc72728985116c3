package lead

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// Space is what the store's disks and memory allow. Owners refuse what does not fit, since an
// entry that the store refused would hold up the index ceilings and the leaves behind it.
type Space struct {
	// Resource says in words what is short, if anything. The shard then takes no bulk from any one sender.
	Resource string
	// Refuses means that it takes no new meetings either, and Sheds that it takes only what calls in progress need.
	Refuses, Sheds bool
	// SavedFull means that saved rooms may not grow.
	SavedFull bool
	// TombstonesFull means that further deletions are remembered only by their date.
	TombstonesFull bool
	// Log is the bytes that a trim could free at most. It is 0 unless a disk is short.
	Log int64
	// Spare is the bytes that copies may take, and so may the writes that were on their way when the shard began to shed.
	Spare int64
}

// SetSpace says what the store's disks and memory allow.
func (t *Term) SetSpace(space Space) {
	t.space = space
	if !space.Sheds {
		t.lateBytes = 0
	}
}

// hasSpace is the last resort against entries that their owner proposed before it heard that the shard sheds.
// If they do not fit, the room is claimed again, and its next owner refuses their repeats.
func (t *Term) hasSpace(a *clusterpb.Append) bool {
	if !t.space.Sheds || a.GetEssential() { //mutant:essential-write
		return true
	}
	total := t.lateBytes
	for _, entry := range a.GetEntries() {
		total += int64(len(entry))
	}
	if total > t.space.Spare { //mutant:spare-space
		return false
	}
	t.lateBytes = total //mutant:late-bytes
	return true
}

const (
	// wakePeriod is the time in which the saved rooms that are woken in a shortage may take all that is spare.
	wakePeriod = 30 * time.Second
	// emptyLogSize is about what a log's claim and first entries take.
	emptyLogSize = 256
)

// hasSpaceForLog reports whether a question may have a new log. A shard that takes no new meetings still wakes saved
// rooms, so that they can be locked and deleted. That copies their settings, so it is paced by the space that is left.
func (t *Term) hasSpaceForLog(l *clusterpb.Locate, saved *logpb.Saved) bool {
	switch {
	case !t.space.Refuses:
		return true
	case saved == nil, !l.GetWake(), t.space.Sheds && l.GetWakeCanWait(), t.wokenUntil.Sub(t.now) > wakePeriod:
		return false
	}
	// The opening entry has the settings. Unless they are deleted, so do the change, its page, and the page that renews them.
	copies := 1
	if l.GetWakeKeeps() {
		copies = 4
	}
	size := copies * (emptyLogSize + proto.Size(saved) + t.table.SavedSize()/roomlog.Pages)
	share := min(float64(size)/float64(max(t.space.Spare, 1)), 1)
	t.wokenUntil = t.now.Add(max(t.wokenUntil.Sub(t.now), 0) + time.Duration(share*float64(wakePeriod)))
	return true
}

// shortage has the fields of clusterpb.Shortage.
type shortage struct {
	resource          string
	severe, savedFull bool
}

func (s Space) shortage() shortage { return shortage{s.Resource, s.Sheds, s.SavedFull} }

func (s shortage) message() *clusterpb.Shortage {
	if s == (shortage{}) {
		return nil
	}
	return &clusterpb.Shortage{Resource: s.resource, Severe: s.severe, SavedFull: s.savedFull}
}
