package owner

import (
	"slices"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/room/replica"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// To ask 3,000 readers whether they see an event takes a hundred times as long as to decide it. The answers
// change only with the live sessions and with their grants, so each subscription keeps the lists.

func (sub *subscription) setLive(live []*Session) {
	sub.live = live
	sub.forgetListeners()
}

func (sub *subscription) forgetListeners() {
	for i := range sub.listeners {
		sub.listeners[i] = sub.listeners[i][:0]
	}
}

// forgetListeners follows a change of somebody's grants.
func (a *audience) forgetListeners() {
	for _, sub := range a.subscriptions {
		sub.forgetListeners()
	}
}

// listenersOf returns the numbers of the live sessions that see an event for everybody which names none of them. The caller must not change them.
func (sub *subscription) listenersOf(message bool, position uint64) []uint64 {
	list := &sub.listeners[0]
	if message {
		list = &sub.listeners[1]
	}
	if len(*list) == 0 {
		*list = sub.appendSeers(*list, room.Audience{Everybody: true, Message: message}, position)
	}
	return *list
}

func (sub *subscription) appendSeers(numbers []uint64, event room.Audience, position uint64) []uint64 {
	for _, s := range sub.live {
		if s.person.reader.Sees(event, position) {
			numbers = append(numbers, s.id)
		}
	}
	return numbers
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
		m.Sessions = sub.listenersOf(r.Message, position)
		if widens {
			m.Sessions = sub.appendSeers(nil, r.Audience, position)
		}
		wait := a.crowdWait()
		if actor != nil && slices.ContainsFunc(actor.sessions, func(s *Session) bool { return s.subscription == sub && !s.behind }) {
			wait = 0
		}
		if len(m.Sessions) > 0 {
			sub.gateway.conn.SendFor(a.name, m, wait)
		}
	}
}
