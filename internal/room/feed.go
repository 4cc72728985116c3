package room

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/room/recording"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// EventOf returns what feeds show of a record, or nil for bookkeeping. A sealed
// message has only its recipient.
func EventOf(position uint64, record *logpb.Record) (*signalpb.Event, error) {
	entry, err := EntryOf(position, record)
	return entry.GetEvent(), err
}

// EntryOf decodes a record. A claim counts as an entry with its event and time.
func EntryOf(position uint64, record *logpb.Record) (*logpb.Entry, error) {
	if claim := record.GetClaim(); claim != nil {
		return &logpb.Entry{Event: moved(position, claim), TimeUs: claim.TimeUs}, nil
	}
	entry := &logpb.Entry{}
	if err := proto.Unmarshal(record.GetEntry(), entry); err != nil {
		return nil, fmt.Errorf("position %d: %w", position, err)
	}
	if entry.Event != nil {
		entry.Event.Position = position
	}
	return entry, nil
}

// moved returns nil for the claim that begins a log with no meeting, since a log's first event starts one.
func moved(position uint64, claim *logpb.Claim) *signalpb.Event {
	if claim.NoMeeting {
		return nil
	}
	to := &signalpb.Moved{Epoch: claim.Epoch, Worker: claim.GetOwner().GetName()}
	return &signalpb.Event{Position: position, Kind: &signalpb.Event_Moved{Moved: to}}
}

// Audience is whom an event is for: everybody, or else its actor and some
// more participants. A [Reader] says what follows from that.
type Audience struct {
	Everybody bool
	// Message narrows everybody to those who may read the room's messages.
	Message      bool
	Actor, Other uint32
	// Also has the further recipients of a message, in order.
	Also []uint32
}

// AudienceOf returns an event's audience.
func AudienceOf(event *signalpb.Event) Audience {
	a := Audience{Everybody: true, Actor: event.GetActor()}
	switch kind := event.GetKind().(type) {
	case *signalpb.Event_Subscribed, *signalpb.Event_Reconnected, *signalpb.Event_Rejected, *signalpb.Event_Readmitted, *signalpb.Event_Barred, *signalpb.Event_Guest,
		*signalpb.Event_SlotsGrown, *signalpb.Event_MoveResult:
		a.Everybody = false
	case *signalpb.Event_Joined:
		a.Everybody = !Hidden(kind.Joined)
	case *signalpb.Event_Recording: // The next meeting may have begun before it is over.
		a.Everybody = !recording.Over(kind.Recording.State) || kind.Recording.InMeeting
	case *signalpb.Event_Granted:
		if kind.Granted.UnlistedIdentity != "" {
			a.Everybody, a.Other = false, kind.Granted.Participant
		}
	case *signalpb.Event_Left:
		if kind.Left.Hidden {
			a.Everybody, a.Other = false, kind.Left.Participant
		}
	case *signalpb.Event_Message:
		a.Everybody, a.Other, a.Also = kind.Message.To == 0, kind.Message.To, kind.Message.AlsoTo
		a.Message = true
	}
	return a
}
