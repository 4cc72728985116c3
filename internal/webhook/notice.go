package webhook

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/lanternwork/lantern/internal/enum"
	"github.com/lanternwork/lantern/internal/room/recording"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	typeEnded = "room.ended"
	typeStays = "room.stays"
	// typeLost stands in for events that were given up. It has the id of the last of them.
	typeLost = "events.lost"
)

// typeOf returns "" for an entry that has no webhook.
func typeOf(entry *logpb.Entry) string {
	event := entry.GetEvent()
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
	case *signalpb.Event_Message:
		if entry.GetSender() != nil {
			return "message.sent"
		}
	case *signalpb.Event_Recording:
		if entry.GetRecording().GetSameState() {
			return "recording.updated"
		} else if entry.GetRecording() != nil { // A second stop has an event, and changes nothing.
			return "recording." + kind.Recording.GetState()
		}
	}
	return ""
}

func (q *Queue) newNotice(kind string, epoch uint64, era uint32, entry *logpb.Entry) Event {
	event, timeUs := entry.GetEvent(), entry.GetTimeUs()
	id := fmt.Sprintf("%016x-%016x", q.idFloors.Lift(epoch, event.GetPosition()), event.GetPosition())
	notice := &adminpb.Notice{Id: id, Type: kind, Era: era, Event: event, Sender: entry.GetSender()}
	notice.Recording = recording.In(entry).GetShown()
	if all := entry.GetSummaries(); len(all) > 0 && kind == typeEnded {
		notice.Stays = &adminpb.Stays{Summaries: all, Omitted: uint32(max(len(entry.GetEndedSessions())-len(all), 0))}
	} else if len(all) > 0 {
		notice.Summary = all[0]
	}
	if timeUs != 0 {
		notice.Time = timestamppb.New(time.UnixMicro(timeUs))
	}
	return Event{notice, sceneOf(epoch, entry)}
}

func lossThrough(last *adminpb.Notice) Event {
	position := &signalpb.Event{Position: last.GetEvent().GetPosition()}
	return Event{Notice: &adminpb.Notice{Id: last.GetId(), Type: typeLost, Era: last.GetEra(), Time: last.GetTime(), Event: position}}
}
