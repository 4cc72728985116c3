package room

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// EventOf returns what feeds show of a record, or nil for bookkeeping.
func EventOf(position uint64, record *logpb.Record) (*signalpb.Event, error) {
	if claim := record.GetClaim(); claim != nil {
		return moved(position, claim), nil
	}
	var entry logpb.Entry
	if err := proto.Unmarshal(record.GetEntry(), &entry); err != nil {
		return nil, fmt.Errorf("position %d: %w", position, err)
	}
	if entry.Event != nil {
		entry.Event.Position = position
	}
	return entry.Event, nil
}

func moved(position uint64, claim *logpb.Claim) *signalpb.Event {
	to := &signalpb.Moved{Epoch: claim.Epoch, Worker: claim.GetOwner().GetName()}
	return &signalpb.Event{Position: position, Kind: &signalpb.Event_Moved{Moved: to}}
}

// Audience is whom an event is for: everybody, or else its actor and at most one
// more participant. Holders of the full feed see every event.
type Audience struct {
	Everybody    bool
	Actor, Other uint32
}

// AudienceOf returns an event's audience.
func AudienceOf(event *signalpb.Event) Audience {
	a := Audience{Everybody: true, Actor: event.GetActor()}
	switch kind := event.GetKind().(type) {
	case *signalpb.Event_Subscribed, *signalpb.Event_Reconnected, *signalpb.Event_Rejected:
		a.Everybody = false
	case *signalpb.Event_Message:
		a.Everybody, a.Other = kind.Message.To == 0, kind.Message.To
	}
	return a
}

// Includes reports whether the event belongs in a participant's feed.
func (a Audience) Includes(participant uint32, fullFeed bool) bool {
	return a.Everybody || fullFeed || participant == a.Actor || participant == a.Other
}
