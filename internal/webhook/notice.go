package webhook

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/lanternwork/lantern/internal/enum"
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
	case *signalpb.Event_Granted:
		return "participant.granted"
	case *signalpb.Event_Guest:
		return "guest." + enum.Word(kind.Guest.GetState())
	case *signalpb.Event_Published:
		return "track.published"
	case *signalpb.Event_Unpublished:
		return "track.unpublished"
	}
	return ""
}

// newNotice takes 0 for a time that is not known.
func (q *Queue) newNotice(kind string, epoch uint64, era uint32, event *signalpb.Event, timeUs int64) *adminpb.Notice {
	if q.shownEra != nil {
		era = q.shownEra(epoch, era)
	}
	notice := &adminpb.Notice{Id: fmt.Sprintf("%016x-%016x", epoch, event.GetPosition()), Type: kind, Era: era, Event: event}
	if timeUs != 0 {
		notice.Time = timestamppb.New(time.UnixMicro(timeUs))
	}
	return notice
}

func lossThrough(last *adminpb.Notice) *adminpb.Notice {
	position := &signalpb.Event{Position: last.GetEvent().GetPosition()}
	return &adminpb.Notice{Id: last.GetId(), Type: typeLost, Era: last.GetEra(), Time: last.GetTime(), Event: position}
}
