package lead

import (
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	rules "github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/room/epochs"
	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

var (
	errRestoreTooNew  = errors.New("a backup can be restored only after 'lantern upgrade finish'")
	errRestoreNoSpace = errors.New("the shard is short of space, or its list of shards is being changed")
)

// restore saves those of a backup's rooms that have no log and no newer state. It gives the call the
// failure of any name that this shard does not answer for, so that the gateway asks on for those.
func (t *Term) restore(c *call, m *clusterpb.RestoreRooms) {
	switch h := &t.pendingBatch.Header; {
	case h.Version() < version.Backups:
		c.obstacle = errRestoreTooNew
		return
	case t.space.Refuses || h.Seal != 0:
		c.obstacle = errRestoreNoSpace
		return
	}
	var restored []roomlog.SavedRoom
	c.outcomes = make([]clusterpb.RestoreRooms_Outcome, len(m.GetRooms()))
	for i, room := range m.GetRooms() {
		asked := call{request: c.request}
		switch {
		case t.pendingBatch.Deleted(room.GetRoom()): //mutant:restore-spares-deleted
			c.outcomes[i] = clusterpb.RestoreRooms_OUTCOME_KEPT
		case t.checkName(&asked, room.GetRoom()):
			c.outcomes[i] = t.outcomeOfRestore(m, room)
		default:
			c.failure, c.clearance = asked.failure, asked.clearance
		}
		if c.outcomes[i] == clusterpb.RestoreRooms_OUTCOME_SAVED {
			expires := uint64(time.UnixMicro(room.GetExpiresUs()).Unix())
			restored = append(restored, roomlog.SavedRoom{Name: []byte(room.GetRoom()), Expires: expires, Settings: mustMarshal(room.GetSaved())})
		}
	}
	if c.clearance != nil {
		c.clearance.RefusedAgoUs = 0 // It is about one of the names only.
	}
	t.pendingBatch.SaveAll(restored)
}

func (t *Term) outcomeOfRestore(m *clusterpb.RestoreRooms, room *clusterpb.SavedRoom) clusterpb.RestoreRooms_Outcome {
	present, isSaved := t.pendingBatch.Saved(room.GetRoom())
	hasLog := t.placed(room.GetRoom())
	switch {
	case room.GetExpiresUs() <= t.pendingBatch.Header.Time, isSaved && t.hasSettings(present, room.GetSaved()):
		return clusterpb.RestoreRooms_OUTCOME_NOT_NEEDED
	case isSaved && hasLog && !m.GetLost(): // Its owner knows how old they are.
		return clusterpb.RestoreRooms_OUTCOME_HAS_LOG
	case isSaved && (hasLog || !t.isOlder(present, m)): //mutant:restore-spares-newer
		return clusterpb.RestoreRooms_OUTCOME_KEPT
	case !isSaved && !m.GetLost() && !m.GetMissing(): //mutant:restore-needs-loss
		return clusterpb.RestoreRooms_OUTCOME_LEFT_OUT
	case hasLog:
		return clusterpb.RestoreRooms_OUTCOME_HAS_LOG
	}
	return clusterpb.RestoreRooms_OUTCOME_SAVED
}

func (t *Term) hasSettings(room roomlog.SavedRoom, want *logpb.Saved) bool {
	settings := t.describeSaved(room).GetSaved()
	settings.Timeline = nil
	return proto.Equal(settings, want)
}

// isOlder reports whether a saved room was last configured before a backup was taken, as one from an old disk or an earlier backup was.
// A shard that began on empty disks may have a new clock, so there the write must also be from before its era.
func (t *Term) isOlder(room roomlog.SavedRoom, m *clusterpb.RestoreRooms) bool {
	writtenBy := time.Unix(int64(room.Expires)+1, 0).Add(-roomlog.SavedFor)
	if timeline := t.describeSaved(room).GetSaved().GetTimeline(); timeline.GetConfigured() != nil { // The expiry moves at any use.
		writtenBy = time.UnixMicro(rules.ConfiguredBy(timeline))
	}
	if m.GetLost() && writtenBy.After(epochs.StartOfEra(t.pendingBatch.Header.Era)) {
		return false
	}
	return writtenBy.UnixMicro() < m.GetTakenUs()
}
