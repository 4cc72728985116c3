package lead

import (
	"cmp"
	"errors"
	"time"

	"github.com/lanternwork/lantern/internal/room/epochs"
	"github.com/lanternwork/lantern/internal/room/restoring"
	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

var errRestoreNoSpace = errors.New("the shard is short of space, or its list of shards is being changed")

// restore saves those of a backup's rooms that have no log and no later record. It gives the call the
// failure of any name that this shard does not answer for, so that the gateway asks on for those.
func (t *Term) restore(c *call, m *clusterpb.RestoreRooms) {
	if t.space.Refuses || t.pendingBatch.Header.Seal != 0 {
		c.obstacle = errRestoreNoSpace
		return
	}
	basis := t.basisOf(m)
	var restored []roomlog.SavedRoom
	c.outcomes = make([]clusterpb.RestoreRooms_Outcome, len(m.GetRooms()))
	unnamedUs := t.pendingBatch.DeletedUs(roomlog.Unnamed)
	for i, room := range m.GetRooms() {
		asked, live := call{request: c.request}, t.liveRecord(room.GetRoom())
		live.UnnamedUs = unnamedUs
		switch verdict := restoring.Settings(basis, room.GetSaved(), live); {
		case live.Saved == nil && verdict == restoring.Keep: // It was deleted here, though its name may have passed on since.
			c.outcomes[i] = clusterpb.RestoreRooms_OUTCOME_KEPT
		case t.checkName(&asked, room.GetRoom()):
			c.outcomes[i] = t.outcomeOfRestore(room, live, verdict)
		default:
			c.failure, c.clearance = asked.failure, asked.clearance
		}
		if c.outcomes[i] == clusterpb.RestoreRooms_OUTCOME_SAVED {
			restored = append(restored, t.asRestored(basis, room))
		}
	}
	if c.clearance != nil {
		c.clearance.RefusedAgoUs = 0 // It is about one of the names only.
	}
	t.pendingBatch.SaveAll(restored)
}

func (t *Term) asRestored(basis *clusterpb.RestoreBasis, room *clusterpb.SavedRoom) roomlog.SavedRoom {
	saved, dated := room.GetSaved(), &logpb.Timeline{SavedUs: restoring.DateOf(basis, room.GetSaved()), Restored: true}
	saved.Timeline = nil
	if t.pendingBatch.Header.Version() >= version.RestoreDates {
		saved.Timeline = dated
	}
	expires := uint64(time.UnixMicro(room.GetExpiresUs()).Unix())
	return roomlog.SavedRoom{Name: []byte(room.GetRoom()), Expires: expires, Settings: mustMarshal(saved)}
}

// basisOf makes up the basis that a gateway of version 6 does not send.
func (t *Term) basisOf(m *clusterpb.RestoreRooms) *clusterpb.RestoreBasis {
	if m.GetBasis() != nil {
		return m.GetBasis()
	}
	basis := &clusterpb.RestoreBasis{TakenUs: m.GetTakenUs(), Emptied: m.GetLost(), Missing: m.GetMissing()}
	if m.GetLost() {
		basis.LostUs = epochs.StartOfEra(t.pendingBatch.Header.Era).UnixMicro()
	}
	return basis
}

// liveRecord returns what the shard has of a room's settings. If the room has a log, only its owner knows their date.
func (t *Term) liveRecord(name string) restoring.Live {
	room, isSaved := t.pendingBatch.Saved(name)
	if !isSaved {
		return restoring.Live{DateUs: t.pendingBatch.DeletedUs(name)}
	}
	saved := t.describeSaved(room).GetSaved()
	timeline := saved.GetTimeline()
	saved.Timeline = nil
	// Earlier versions have only dates that other things move too.
	lastUsed := time.Unix(int64(room.Expires)+1, 0).Add(-roomlog.SavedFor)
	dateUs := cmp.Or(timeline.GetSavedUs(), timeline.GetConfigured().GetTimeUs(), lastUsed.UnixMicro())
	return restoring.Live{Saved: saved, DateUs: dateUs, Restored: timeline.GetRestored()}
}

func (t *Term) outcomeOfRestore(room *clusterpb.SavedRoom, live restoring.Live, verdict restoring.Verdict) clusterpb.RestoreRooms_Outcome {
	hasLog := t.placed(room.GetRoom())
	grows := live.Saved == nil || len(room.GetSaved().GetMetadata()) > len(live.Saved.GetMetadata())
	switch {
	case room.GetExpiresUs() <= t.pendingBatch.Header.Time, verdict == restoring.Same:
		return clusterpb.RestoreRooms_OUTCOME_NOT_NEEDED
	case verdict == restoring.LeaveOut:
		return clusterpb.RestoreRooms_OUTCOME_LEFT_OUT
	case hasLog:
		return clusterpb.RestoreRooms_OUTCOME_HAS_LOG
	case verdict == restoring.Keep:
		return clusterpb.RestoreRooms_OUTCOME_KEPT
	case t.space.SavedFull && grows:
		return clusterpb.RestoreRooms_OUTCOME_FULL
	}
	return clusterpb.RestoreRooms_OUTCOME_SAVED
}

// deleteSaved takes the deletion of a room, which need not have been saved.
func (t *Term) deleteSaved(name string, remember bool) {
	t.unsave(name)
	h := &t.pendingBatch.Header
	switch {
	case !remember && (!h.Founded || !restoring.InWindow(h.Era, h.Time)):
	case t.space.TombstonesFull && h.Version() >= version.RestoreDates:
		t.pendingBatch.NoteDeletion(roomlog.Unnamed)
	default:
		t.pendingBatch.NoteDeletion(name)
	}
}

// unsave writes no page for a room that is not saved.
func (t *Term) unsave(name string) {
	if _, isSaved := t.pendingBatch.Saved(name); isSaved {
		t.pendingBatch.Unsave(name)
	}
}
