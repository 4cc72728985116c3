package joining

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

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
func (e *Entrance) keepPlaces(members []*logpb.Member) {
	kept := restorePlaces(e.returning.sorted())
	for _, g := range e.guests {
		kept[g.Guest.GetIdentity()] = signalpb.Guest_STATE_WAITING
	}
	for _, m := range members {
		if !m.Participant.GetGrants().GetHidden() {
			kept[m.Participant.GetIdentity()] = signalpb.Guest_STATE_ADMITTED
		}
	}
	e.returning = kept
}

// LapsePlaces returns the entry that frees the places which are still kept, or nil if there are none.
func (e *Entrance) LapsePlaces() *logpb.Entry {
	if len(e.returning) == 0 {
		return nil
	}
	return &logpb.Entry{Detail: &logpb.Entry_PlacesLapsed{PlacesLapsed: true}}
}

// ApplyLapse frees the places that are still kept.
func (e *Entrance) ApplyLapse() { e.returning = nil }

// ApplyNewEra comes before a new era puts the members out. The log may lack a removal, so it vouches for nobody who had timed out.
func (e *Entrance) ApplyNewEra(members []*logpb.Member) {
	unvouched := func(departed *logpb.Former) *logpb.Former {
		departed = proto.CloneOf(departed)
		departed.Interrupted, departed.TimedOut = awaySecret(departed), 0
		return departed
	}
	for i, departed := range e.recent {
		e.recent[i] = unvouched(departed)
	}
	e.archive = e.archive.replaced(unvouched)
	e.keepPlaces(members)
}
