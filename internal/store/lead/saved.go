package lead

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// One answer lists whole pages of saved rooms, until it has about listedSize bytes or has looked at listedPages.
const listedSize, listedPages = 64 << 10, roomlog.Pages / 8

// save copies a room's settings from an Append that the log has just taken, so the two commit together.
func (t *Term) save(room string, saving *logpb.Saving) {
	switch {
	case saving == nil:
	case saving.GetDateUs() != 0:
		dated := proto.CloneOf(saving.GetSaved())
		dated.Timeline = &logpb.Timeline{SavedUs: saving.GetDateUs()}
		t.pendingBatch.Save(room, mustMarshal(dated))
	case saving.GetSaved() != nil:
		t.pendingBatch.Save(room, mustMarshal(saving.GetSaved()))
	default:
		t.deleteSaved(room, saving.GetRemember())
	}
}

// takeBackSaved copies the settings of a room that its owner has handed back. If it has none, nobody need have deleted it.
func (t *Term) takeBackSaved(room string, saved *logpb.Saved) {
	if saved == nil {
		t.unsave(room)
	} else {
		t.pendingBatch.Save(room, mustMarshal(saved))
	}
}

// bequeath keeps the timeline of a log that is about to go, for a saved room's next log.
func (t *Term) bequeath(w roomlog.Writer, timeline *logpb.Timeline) {
	if saved := t.savedNow(w.Room); saved != nil && t.pendingBatch.Holds(w) {
		saved.Timeline = timeline
		t.pendingBatch.Save(w.Room, mustMarshal(saved))
	}
}

// savedNow returns a room's settings as the pending batch leaves them, or nil if it is not saved.
func (t *Term) savedNow(name string) *logpb.Saved {
	room, ok := t.pendingBatch.Saved(name)
	if !ok {
		return nil
	}
	return t.describeSaved(room).GetSaved()
}

// saved returns a room's committed settings, or nil if it is not saved.
func (t *Term) saved(name string) *clusterpb.SavedRoom {
	room, ok := t.table.Saved(name)
	if !ok {
		return nil
	}
	return t.describeSaved(room)
}

// opening returns what a saved room's new log begins with, or nil if the room is not saved.
func (t *Term) opening(name string) *logpb.Saving {
	room, ok := t.table.Saved(name)
	if !ok {
		return nil
	}
	return &logpb.Saving{Saved: t.describeSaved(room).GetSaved(), IdleSinceUs: time.Unix(int64(room.Expires), 0).Add(-roomlog.SavedFor).UnixMicro()}
}

func (t *Term) describeSaved(room roomlog.SavedRoom) *clusterpb.SavedRoom {
	described := &clusterpb.SavedRoom{Room: string(room.Name), Saved: &logpb.Saved{}}
	if err := proto.Unmarshal(room.Settings, described.GetSaved()); err != nil {
		panic(err) // A leader encoded them, and their batch has a checksum.
	}
	if t.table.Room(described.GetRoom()) == nil { // A room that has a log is in use.
		described.ExpiresUs = time.Unix(int64(room.Expires), 0).UnixMicro()
	}
	return described
}

// listSaved adds the saved rooms from a page on to an answer, and returns about their size.
func (t *Term) listSaved(shard *clusterpb.Shard, from uint32) (size int) {
	page := from
	for ; page < roomlog.Pages && page-from < listedPages && size < listedSize; page++ {
		for room := range t.table.SavedOn(uint16(page)) {
			shard.Saved, size = append(shard.Saved, t.describeSaved(room)), size+len(room.Name)+len(room.Settings)+16
		}
	}
	if page < roomlog.Pages {
		shard.SavedNext = page
	}
	return size
}
