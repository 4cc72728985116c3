package owner

import (
	"math"
	"slices"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/room/replica"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// listeners remembers which of some sessions see an event for everybody, and which see a message for everybody.
// To ask 3,000 readers takes a hundred times as long as to decide the event, and their answers seldom change.
// It must be emptied when the sessions or their grants change. Its zero value is empty.
type listeners [2]struct {
	numbers []uint64
	// through is the last position for which the numbers hold.
	through uint64
}

// of returns the numbers of the sessions that lack an event for everybody, and see it without being named in it. The caller must not
// change them. Positions must not fall. It also returns how many sessions it had to ask.
func (l *listeners) of(sessions []*Session, message bool, position uint64) (numbers []uint64, asked int) {
	list := &l[0]
	if message {
		list = &l[1]
	}
	if position <= list.through {
		return list.numbers, 0
	}
	list.numbers, list.through = list.numbers[:0], math.MaxUint64
	for _, s := range sessions {
		switch {
		case s.unbound():
			continue
		case s.position >= position:
			list.through = min(list.through, s.position)
		case s.person.reader.Sees(room.Audience{Everybody: true, Message: message}, position):
			list.numbers = append(list.numbers, s.id)
		}
		list.through = min(list.through, s.person.reader.SteadyThrough(position))
	}
	return list.numbers, len(sessions)
}

func (l *listeners) forget() { l[0].through, l[1].through = 0, 0 }

func (sub *subscription) setLive(live []*Session) {
	sub.live = live
	sub.listeners.forget()
}

// forgetListeners follows a change of somebody's grants.
func (a *audience) forgetListeners() {
	for _, sub := range a.subscriptions {
		sub.listeners.forget()
	}
}

// seers returns those of some sessions that lack an event and see it.
func seers(sessions []*Session, r *replica.Record, position uint64) (to []*Session) {
	for _, s := range sessions {
		if !s.unbound() && s.position < position && r.SeenBy(&s.person.reader, position) {
			to = append(to, s)
		}
	}
	return to
}

// widens reports whether an event for everybody names somebody who would not see it otherwise.
func (a *audience) widens(event room.Audience, position uint64) bool {
	blind := func(id uint32) bool {
		p := a.people[id]
		return p != nil && !p.reader.Sees(room.Audience{Everybody: true, Message: event.Message}, position)
	}
	return blind(event.Actor) || blind(event.Other) || slices.ContainsFunc(event.Also, blind)
}

// deliverToAll lets an event wait to share a packet, which costs far more than the bytes in it, except on its way to the actor.
func (a *audience) deliverToAll(position uint64, r *replica.Record, m *clusterpb.FromWorker) {
	m.Audience = uint32(len(a.people))
	widens, actor := a.widens(r.Audience, position), a.people[r.Actor]
	for _, sub := range a.subscriptions {
		a.heedLink(sub, position-1) //mutant:full-link
		wait := a.crowdWait()
		if actor != nil && slices.ContainsFunc(actor.sessions, func(s *Session) bool { return s.subscription == sub && !s.behind }) {
			wait = 0
		}
		if widens {
			sendToAll(seers(sub.live, r, position), m, wait)
			continue
		}
		numbers, _ := sub.listeners.of(sub.live, r.Message, position)
		a.sendToList(sub, numbers, m, wait)
	}
}
