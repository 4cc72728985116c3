package session

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/gateway/feed"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// An event of a large room has thousands of recipients, and thousands of events may come in a second. So an
// event only sets a bit in each session. The session's client is given a page of them at once, or
// as many as have come when the call ends or the client is given anything else.

// fanOut is what a room keeps to hand its events out.
type fanOut struct {
	log feed.Log
	// unaccounted has the sessions that have been given positions in the present call.
	unaccounted []*Session
}

// unaccounted is the positions from first on, with their events. There are none if first is 0.
type unaccounted struct {
	first  uint64
	events feed.Selection
	// listed says that the room's fanOut lists the session.
	listed bool
}

// deliver adds an event to feeds, and counts the positions since each one's last.
func (r *Room) deliver(now time.Time, m *clusterpb.FromWorker, d *clusterpb.Delivery) {
	var event signalpb.Event
	var selected feed.Selection
	hasEvent, position := len(d.GetEvent()) > 0, d.GetPosition()
	if hasEvent && audienceOf(m) >= smallCrowd {
		_ = proto.Unmarshal(d.GetEvent(), &event) // If it has no actor, everybody waits.
	}
	if hasEvent && audienceOf(m) >= crowd {
		selected = r.fanOut.log.Add(d.GetEvent())
	} else if hasEvent {
		selected = feed.Single(d.GetEvent(), Recipients(m))
	}
	lingers := hasEvent && r.linger(now, m, event.GetJoined() != nil)
	give := func(s *Session) {
		if position <= s.position {
			return
		}
		s.extendFeed(position, selected)
		if !hasEvent { // A mere count is not worth a packet, and leaves with the next.
			return
		}
		s.lastEvent, s.notices.asking = position, false
		if lingers && event.GetActor() != s.participant {
			s.lingering = true
		} else {
			s.flushSoon()
		}
	}
	if d.GetSubscription() == 0 {
		for s := range r.recipients(m) {
			give(s)
		}
	}
	for _, to := range r.listed(now, m, d) {
		if to.session.number == to.number {
			give(to.session)
		}
	}
}

// recipientList is one that a worker has a subscription keep. Given counts its sessions, with those that were over by then.
type recipientList struct {
	members []recipient
	given   int
}

// recipient is a session in a list. It has left that once its number is another.
type recipient struct {
	session *Session
	number  uint64
}

// listed returns the members of the list that a delivery names, if any, and first gives that the message's sessions.
// To pass over a delivery would leave a silent hole in feeds. So if the list is not the worker's, the sessions attach again.
func (r *Room) listed(now time.Time, m *clusterpb.FromWorker, d *clusterpb.Delivery) []recipient {
	sub := r.subscription(d.GetSubscription())
	if sub == nil {
		return nil
	}
	list := &sub.lists[int(d.GetList())%len(sub.lists)]
	if len(m.GetSessions()) > 0 {
		clear(list.members)
		list.members, list.given = list.members[:0], len(m.GetSessions())
		for s := range r.recipients(m) {
			list.members = append(list.members, recipient{s, s.number})
		}
	}
	if list.given == int(d.GetListed()) {
		return list.members
	}
	for _, s := range r.all() {
		if s.subscription == sub {
			s.tellDetached()
			s.lose(now)
		}
	}
	return nil
}

func (s *Session) extendFeed(position uint64, selected feed.Selection) {
	u := &s.unaccounted
	if !u.events.Extend(selected) {
		s.account()
		u.events = selected
	}
	if u.first == 0 {
		u.first = s.position + 1
	}
	if !u.listed {
		u.listed, s.room.fanOut.unaccounted = true, append(s.room.fanOut.unaccounted, s)
	}
	s.position = position
}

// account gives the client the rest of its feed so far.
func (s *Session) account() {
	if u := &s.unaccounted; u.first != 0 {
		s.client.Account(s.epoch, u.first, s.position, u.events)
		u.first, u.events = 0, feed.Selection{}
	}
}

// connection returns the client, for something that must follow its feed so far.
func (s *Session) connection() Client {
	s.account()
	return s.client
}

func (f *fanOut) accountAll() {
	for _, s := range f.unaccounted {
		s.account()
		s.unaccounted.listed = false
	}
	clear(f.unaccounted)
	f.unaccounted = f.unaccounted[:0]
}
