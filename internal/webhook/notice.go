package webhook

import (
	"fmt"

	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	typeEnded = "room.ended"
	// typeLost stands in for events that were given up. It has the id of the last of them.
	typeLost = "events.lost"
)

// typeOf returns "" for an event that has no webhook.
func typeOf(event *signalpb.Event) string {
	switch kind := event.GetKind().(type) {
	case *signalpb.Event_Moved:
		if event.GetPosition() == 1 || kind.Moved.GetStarted() {
			return "room.started"
		}
	case *signalpb.Event_Ended:
		return typeEnded
	case *signalpb.Event_Joined:
		return "participant.joined"
	case *signalpb.Event_Left:
		return "participant.left"
	case *signalpb.Event_Published:
		return "track.published"
	case *signalpb.Event_Unpublished:
		return "track.unpublished"
	}
	return ""
}

func newNotice(kind string, epoch uint64, event *signalpb.Event) *adminpb.Notice {
	return &adminpb.Notice{Id: fmt.Sprintf("%016x-%016x", epoch, event.GetPosition()), Type: kind, Era: uint32(epoch >> 32), Event: event}
}

func lossThrough(last *adminpb.Notice) *adminpb.Notice {
	return &adminpb.Notice{Id: last.GetId(), Type: typeLost, Era: last.GetEra(), Event: &signalpb.Event{Position: last.GetEvent().GetPosition()}}
}
