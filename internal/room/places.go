package room

import (
	"maps"
	"slices"

	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// places are kept for those whom a new era put out, so that a lock or a cap treats them as
// it did before. Somebody who had a seat is ADMITTED, and a guest WAITING.
type places map[string]signalpb.Guest_State

func restorePlaces(from []*signalpb.Guest) places {
	p := places{}
	for _, g := range from {
		p[g.Identity] = g.State
	}
	return p
}

func (p places) sorted() (all []*signalpb.Guest) {
	for _, identity := range slices.Sorted(maps.Keys(p)) {
		all = append(all, &signalpb.Guest{Identity: identity, State: p[identity]})
	}
	return all
}

// seats counts those that are kept for others than one identity.
func (p places) seats(besides string) (seats int) {
	for identity, state := range p {
		if state == signalpb.Guest_STATE_ADMITTED && identity != besides {
			seats++
		}
	}
	return seats
}

// keepPlaces comes before a new era puts everybody out. A guest who was admitted waits
// again, since nobody could take that back while she is in no list.
func (s *State) keepPlaces() {
	kept := restorePlaces(s.entrance.returning.sorted())
	for _, g := range s.entrance.guests {
		kept[g.Guest.GetIdentity()] = signalpb.Guest_STATE_WAITING
	}
	for _, m := range s.members {
		if !Hidden(m.Participant) {
			kept[m.Participant.GetIdentity()] = signalpb.Guest_STATE_ADMITTED
		}
	}
	s.entrance.returning = kept
}

// LapsePlaces returns the entry that frees the places which are still kept, or nil if there are none.
func (s *State) LapsePlaces() *logpb.Entry {
	if len(s.entrance.returning) == 0 {
		return nil
	}
	return &logpb.Entry{Detail: &logpb.Entry_PlacesLapsed{PlacesLapsed: true}}
}
