package worker

import (
	"iter"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/slice"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// News for a crowd waits for waitEach for everybody in it. Each event of a large
// room would otherwise be a packet to every gateway.
const crowd, waitEach, maxCrowdWait = 32, 200 * time.Microsecond, 100 * time.Millisecond

// audience is a room's attached sessions, grouped so that a room-wide message
// is sent once to each gateway.
type audience struct {
	groups   []audienceGroup
	fullFeed []*session
}

type audienceGroup struct {
	gateway *gateway
	// readers are those of the sessions that may read the room's messages.
	sessions, readers []uint64
}

func (a *audience) group(g *gateway) int {
	return slices.IndexFunc(a.groups, func(group audienceGroup) bool { return group.gateway == g })
}

func (a *audience) add(s *session) {
	i := a.group(s.gateway)
	if i < 0 {
		i, a.groups = len(a.groups), append(a.groups, audienceGroup{gateway: s.gateway})
	}
	a.groups[i].sessions = append(a.groups[i].sessions, s.id)
	if room.MayRead(s.person.grants) {
		a.groups[i].readers = append(a.groups[i].readers, s.id)
	}
	if s.person.grants.GetFullFeed() {
		a.fullFeed = append(a.fullFeed, s)
	}
}

func (a *audience) remove(s *session) {
	i := a.group(s.gateway)
	a.groups[i].readers = slice.Without(a.groups[i].readers, s.id)
	if a.groups[i].sessions = slice.Without(a.groups[i].sessions, s.id); len(a.groups[i].sessions) == 0 {
		a.groups = slices.Delete(a.groups, i, i+1)
	}
	a.fullFeed = slice.Without(a.fullFeed, s)
}

// broadcast sends a message to a whole room. A packet costs far more than the bytes in it, so
// it may wait to share one, except on its way to the actor, who may be nil.
func (o *owner) broadcast(m *clusterpb.FromWorker, onlyReaders bool, actor *person, wait time.Duration) {
	m.Audience = uint32(len(o.people))
	for _, group := range o.audience.groups {
		if m.Sessions = group.sessions; onlyReaders {
			m.Sessions = group.readers
		}
		switch {
		case len(m.Sessions) == 0:
		case wait == 0 || actor.isOn(group.gateway):
			group.gateway.conn.Send(m)
		default:
			group.gateway.conn.SendWithin(m, wait)
		}
	}
}

// crowdWait is how long the room's news may wait for more.
func (o *owner) crowdWait() time.Duration {
	if len(o.people) < crowd {
		return 0
	}
	return min(time.Duration(len(o.people))*waitEach, maxCrowdWait)
}

func (p *person) isOn(g *gateway) bool {
	return p != nil && slices.ContainsFunc(p.sessions, func(s *session) bool { return s.gateway == g })
}

func delivery(position uint64, event []byte) *clusterpb.FromWorker {
	return &clusterpb.FromWorker{Kind: &clusterpb.FromWorker_Delivery{Delivery: &clusterpb.Delivery{Position: position, Event: event}}}
}

// deliver puts a committed position's event in the feeds that it belongs in.
func (o *owner) deliver(position uint64) {
	r := o.journal.At(position)
	if !r.Shown {
		return
	}
	m := delivery(position, o.journal.Event(position))
	if r.Everybody {
		o.broadcast(m, r.Readers, o.people[r.Actor], o.crowdWait())
		return
	}
	o.people[r.Actor].deliver(m)
	if r.Other != r.Actor {
		o.people[r.Other].deliver(m)
	}
	for _, s := range o.audience.fullFeed {
		if id := s.person.id; id != r.Actor && id != r.Other {
			s.send(m)
		}
	}
}

// deliver is tell for an event, which must not overtake the history that a session still lacks.
func (p *person) deliver(m *clusterpb.FromWorker) {
	if p == nil {
		return
	}
	for _, s := range p.sessions {
		if !s.behind {
			s.send(m)
		}
	}
}

// feedOf yields the positions of a participant's events, after one and through another.
func (o *owner) feedOf(p *person, after, through uint64) iter.Seq[uint64] {
	return o.journal.Feed(p.id, p.grants, after, through)
}

func historyGone() *signalpb.Error { return rejoin("the log no longer reaches back to that position") }

func retiredKey() *signalpb.Error {
	return rejoin("a message that was missed is sealed under a retired key")
}

// replay sends a participant's feed after one position and through another.
func (o *owner) replay(s *session, p *person, after, position uint64) {
	sent := after
	for at := range o.feedOf(p, after, position) {
		event := o.journal.Event(at)
		if event == nil {
			o.hangUp(s, retiredKey())
			return
		}
		s.send(delivery(at, event))
		sent = at
	}
	if sent < position {
		// It may have been away when a snapshot brought the other feeds up to date.
		s.send(delivery(position, nil))
	}
}

// finishFeed sends somebody who left while away the rest of its feed, which
// holds the fate of its last requests and the reason why it is out.
func (o *owner) finishFeed(s *session, attach *clusterpb.Attach) {
	if attach.Position+1 < o.journal.First() || !o.state.Spent(attach.Secret) {
		return
	}
	from := attach.Position
	for position := from + 1; position <= o.journal.Committed(); position++ {
		var entry logpb.Entry
		r := o.journal.At(position)
		if !r.Everybody || r.Readers || proto.Unmarshal(r.Entry, &entry) != nil || entry.GetCredentials() == nil {
			continue
		}
		gone := &person{id: entry.Event.GetLeft().GetParticipant(), secretHash: entry.GetCredentials().SecretHash, grants: entry.GetCredentials().Grants}
		switch {
		case !gone.holds(attach.Secret):
		case entry.Event.GetJoined() != nil:
			from = position // Nothing from before the join is this participant's to see.
		case o.missed(gone, from, position) > shortHistory:
			return // That is too much to send at once, to a client that is out of the call anyway.
		default:
			o.replay(s, gone, from, position)
			return
		}
	}
}
