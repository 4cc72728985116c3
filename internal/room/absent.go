package room

import (
	"github.com/lanternwork/lantern/internal/room/joining"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// decideAbsent returns the entry that decides an admin command about somebody who is not in the room.
func (s *State) decideAbsent(identity string, change *signalpb.Change) *logpb.Entry {
	return &logpb.Entry{Event: s.aboutAbsent(identity, change)}
}

// aboutAbsent decides a change about somebody who is not in the room. A guest can be removed,
// and so can one who has left, or leaving for a moment would be a way to avoid it.
func (s *State) aboutAbsent(identity string, change *signalpb.Change) *signalpb.Event {
	guest, departed := s.Guest(identity), s.Departed(identity)
	switch {
	case change.GetLeave() == nil || guest == nil && (departed == nil || departed.Removed && s.Removal(identity) != nil):
		return Rejection(refuse(signalpb.Error_CODE_NOT_FOUND, "nobody in the room has the identity %s", quoted(identity)))
	case guest != nil:
		return joining.GuestEntry(guest.Guest, signalpb.Guest_STATE_DENIED).Event
	}
	return &signalpb.Event{Kind: &signalpb.Event_Barred{Barred: &signalpb.Barred{Identity: identity}}}
}
