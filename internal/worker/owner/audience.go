package owner

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/slice"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// MaxSessions is the most that one participant may have. It has several sessions while a gateway has yet to notice that
	// it lost the client. Ending the older one could end the wrong one.
	MaxSessions = 4
	// Crowd is the least number of people for which a room saves on messages.
	Crowd = 32
	// News for a crowd waits for waitEach for everybody in it. Each event of a large
	// room would otherwise be a packet to every gateway.
	waitEach, maxCrowdWait = 200 * time.Microsecond, 100 * time.Millisecond
)

// audience holds a room's sessions, and sends them their feeds. What is for many crosses each gateway's link once.
type audience struct {
	*ownership
	journal   *journal
	retention *retention
	people    people

	// sessions has all that are open, bound to a participant or not.
	sessions      map[*Session]bool
	subscriptions []*subscription
	// fullFeed has the bound sessions that see every event.
	fullFeed []*Session
	// farewells end the sessions of people who are out, once the older records that their feeds lack have been fetched.
	farewells []func()
}

// subscription is a room's share of one gateway's link.
type subscription struct {
	gateway *Gateway
	// live sessions get each event as it commits. The others are behind, and in a sweep.
	live      []*Session
	listeners listeners
	lists     sentLists
	sweeps    [2]sweep
	// rosterCopy names the gateway's copy of the roster, which has been sent all changes through rosterVersion.
	rosterCopy    uint64
	rosterVersion room.RosterVersion
}

func (a *audience) subscriptionOf(g *Gateway) *subscription {
	i := slices.IndexFunc(a.subscriptions, func(sub *subscription) bool { return sub.gateway == g })
	if i < 0 {
		i, a.subscriptions = len(a.subscriptions), append(a.subscriptions, &subscription{gateway: g})
	}
	return a.subscriptions[i]
}

// rosterFor returns the roster for a join. If the room is a crowd and the gateway keeps a copy, then
// the participants and tracks are left out, and the update that must go first has their changes.
func (a *audience) rosterFor(g *Gateway, rosterCopy uint64) (_ *signalpb.Roster, update *clusterpb.FromWorker) {
	if rosterCopy == 0 || a.state.Size() < Crowd {
		return a.state.RosterToSend(), nil
	}
	sub := a.subscriptionOf(g)
	if sub.rosterCopy != rosterCopy {
		sub.rosterCopy, sub.rosterVersion = rosterCopy, 0
	}
	changes, version := a.state.RosterUpdate(sub.rosterVersion)
	changes.Subscription, sub.rosterVersion = rosterCopy, version
	return a.state.RosterHead(), &clusterpb.FromWorker{Kind: &clusterpb.FromWorker_Roster{Roster: changes}}
}

// all returns the open sessions in order, so that a seed replays.
func (a *audience) all() []*Session {
	return slices.SortedFunc(maps.Keys(a.sessions), func(a, b *Session) int { return cmp.Compare(a.id, b.id) })
}

func (a *audience) open(s *Session) { a.sessions[s] = true }

// bind makes a session a participant's. It gets no events until startFeeds.
func (a *audience) bind(s *Session, p *person) {
	if len(p.sessions) == MaxSessions {
		a.hangUp(p.sessions[0], &signalpb.Error{Code: signalpb.Error_CODE_RESUME, Message: "the participant has newer connections"})
	}
	s.person, s.subscription, p.sessions = p, a.subscriptionOf(s.gateway), append(p.sessions, s)
	s.subscription.lists.keepAt(s.listKeeper)
	if p.grants().GetFullFeed() {
		a.fullFeed = append(a.fullFeed, s)
	}
}

// close forgets a session.
func (a *audience) close(s *Session) {
	delete(a.sessions, s)
	if p := s.person; p != nil {
		s.setBehind(false)
		s.subscription.setLive(slice.Without(s.subscription.live, s))
		a.fullFeed = slice.Without(a.fullFeed, s)
		s.person, p.sessions = nil, slice.Without(p.sessions, s)
		p.absentSince, p.detachedAt, p.fedThrough = a.awake, a.clock(), a.journal.Committed()
	}
}

func (a *audience) closeAll() {
	for s := range a.sessions {
		s.setBehind(false)
		if s.person != nil {
			s.person.sessions, s.person = nil, nil
		}
	}
	clear(a.sessions)
	a.subscriptions, a.fullFeed, a.farewells = nil, nil, nil
}

// hangUp ends a client's connection, with a reason.
func (a *audience) hangUp(s *Session, reason *signalpb.Error) {
	a.close(s)
	s.finish(closed(a.epoch, reason))
}

// sendAway is hangUp for an answer that has to wait. It leaves to when the time for the farewell and the hang-up.
func (a *audience) sendAway(s *Session, reason *signalpb.Error, when func(func()), farewell func()) {
	when(func() {
		farewell()
		a.hangUp(s, reason)
	})
}

func atOnce(f func()) { f() }

// loseFeed ends a session whose participant must join again without the rest of its
// feed. The log hears of that first, so that its next join inherits a moderator's mutes.
func (a *audience) loseFeed(s *Session, id uint32, last *clusterpb.FromWorker) {
	finish := func() {
		a.close(s)
		s.finish(last)
	}
	if a.phase != Running {
		finish()
		return
	}
	if entry := a.state.LoseFeed(id); entry != nil {
		a.journal.propose(entry)
	}
	a.unbind(s)
	a.journal.after(finish)
}

// unbind leaves a session open, as nobody's.
func (a *audience) unbind(s *Session) {
	a.close(s)
	a.open(s)
}

// dismiss ends the sessions of somebody who is out. One that is behind is first sent the rest
// of its feed, with the fate of its requests and the reason, if that is within most bytes.
func (a *audience) dismiss(p *person, why string, most int) {
	through := a.journal.Committed()
	for _, s := range slices.Clone(p.sessions) {
		behind := s.behind
		s.transferToken = a.state.TransferTokenFor(p.secretHash)
		if !behind {
			s.transferToken = a.state.AfterWholeFeed(s.transferToken)
		}
		farewell := func() {
			if behind && a.retention.holds(s.position) && !s.ended.Load() {
				a.sendLast(s, &p.reader, s.position, through, most)
			}
			a.hangUp(s, gone(why))
		}
		if behind && a.retention.awaits(s.position) {
			a.unbind(s)
			a.farewells = append(a.farewells, farewell)
		} else {
			farewell()
		}
	}
}

// backfilled ends the sessions that dismiss had to keep.
func (a *audience) backfilled() {
	for _, farewell := range a.farewells {
		farewell()
	}
	a.farewells = nil
}

// crowdWait is how long the room's news may wait for more.
func (a *audience) crowdWait() time.Duration {
	if len(a.people) < Crowd {
		return 0
	}
	return min(time.Duration(len(a.people))*waitEach, maxCrowdWait)
}

// broadcast sends every live session a message that follows all that has committed.
func (a *audience) broadcast(m *clusterpb.FromWorker, wait time.Duration) {
	m.Audience = uint32(len(a.people))
	for _, sub := range a.subscriptions {
		a.heedLink(sub, a.journal.Committed())
		sendToAll(sub.live, m, wait)
	}
}

func delivery(position uint64, event []byte) *clusterpb.FromWorker {
	return &clusterpb.FromWorker{Kind: &clusterpb.FromWorker_Delivery{Delivery: &clusterpb.Delivery{Position: position, Event: event}}}
}

// deliver puts the event of a position that has just committed in the feeds that it belongs in.
func (a *audience) deliver(position uint64) {
	r := a.journal.At(position)
	if !r.Shown {
		return
	}
	m := delivery(position, a.journal.Event(position))
	if r.Everybody {
		a.deliverToAll(position, r, m)
		return
	}
	to := a.named(r.Audience)
	// This event may itself fill a link, and must not then be sent a second time from the log.
	for _, s := range to {
		a.heedLink(s.subscription, position-1)
	}
	unseen := func(s *Session) bool { return s.behind || !r.SeenBy(&s.person.reader, position) }
	if len(r.Also) > 0 {
		for _, together := range byGateway(slices.DeleteFunc(slices.Clone(to), unseen)) {
			sendToAll(together, m, 0)
		}
		return
	}
	for _, s := range to {
		if !unseen(s) {
			s.send(m)
		}
	}
}

// named returns the sessions that may see an event which is not for everybody. The caller must not change them.
func (a *audience) named(event room.Audience) []*Session {
	to := slices.Clip(a.fullFeed)
	for _, id := range append(slices.Compact([]uint32{event.Actor, event.Other}), event.Also...) {
		if p := a.people[id]; p != nil && !p.grants().GetFullFeed() {
			to = append(to, p.sessions...)
		}
	}
	return to
}
