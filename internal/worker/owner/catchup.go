package owner

import (
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/room/epochs"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// The log is the only queue of a room's events. A session that has just resumed, or whose
// gateway's link is full, has a position in it, and is fed from there as the link allows.

const (
	// Somebody who has missed up to promptCatchUp bytes is sent them at once. Those who have
	// missed over shortCatchUp are served apart, so that the others do not wait for them.
	promptCatchUp, shortCatchUp = 32 << 10, 1 << 20
	// A sweep's step sends about sweepFanOut bytes to its clients together. To each it sends
	// at least minSweepStep, which at a step every busyTickInterval outruns the room's budget.
	sweepFanOut, minSweepStep, maxSweepStep = 20 << 20, 32 << 10, 128 << 10
	// maxSweepChecks bounds a room's step over records that are for few of its clients. It counts the readers
	// that are asked, and the records.
	maxSweepChecks = 1 << 18
)

// sweep sends past events to one gateway's sessions that are behind. It moves through the log at a
// steady pace, and takes each along from its own position. So an event crosses the link once
// for all of them, where a copy for each could fill the link and the worker's memory.
type sweep struct {
	// riders are at or ahead of position. waiting holds those who came behind it, for the next pass.
	riders, waiting []*Session
	position        uint64
}

func (w *sweep) busy() bool { return len(w.riders)+len(w.waiting) > 0 }

// startFeeds sends one gateway's sessions what they have missed since their positions, and from then on the news.
func (a *audience) startFeeds(sessions []*Session) {
	if len(sessions) == 0 {
		return
	}
	sub, through := sessions[0].subscription, a.journal.Committed()
	full := sub.gateway.conn.Full(a.name)
	// Most have missed the same events, so those are sent once, with a list of sessions.
	recipients := map[uint64][]*Session{}
	var missed []uint64
	var idle []*Session
	for _, s := range sessions {
		size := shortCatchUp + 1
		if a.retention.holds(s.position) {
			missed, size = a.missed(missed[:0], &s.person.reader, s.position, through)
		}
		if size > promptCatchUp || full && size > 0 {
			a.leaveBehind(s, size > shortCatchUp)
			continue
		}
		sub.setLive(append(sub.live, s))
		for _, at := range missed {
			recipients[at], s.position = append(recipients[at], s), at
		}
		if s.position < through { //mutant:idle-feed
			idle = append(idle, s)
		}
	}
	for _, at := range slices.Sorted(maps.Keys(recipients)) {
		a.sendEvent(at, recipients[at])
	}
	// They may have been away when a snapshot brought the other feeds up to date.
	sendToAll(slices.DeleteFunc(idle, (*Session).unbound), delivery(through, nil), 0)
}

// missed appends the positions of a participant's events between two others, and
// returns their size. It stops short once that is over shortCatchUp.
func (a *audience) missed(positions []uint64, reader *room.Reader, after, through uint64) (_ []uint64, size int) {
	for at := range a.journal.Feed(reader, after, through) {
		positions, size = append(positions, at), size+a.journal.At(at).EventSize()
		if size > shortCatchUp {
			break
		}
	}
	return positions, size
}

// sendEvent sends a past event to some of one gateway's sessions, and returns its size.
func (a *audience) sendEvent(position uint64, to []*Session) int {
	to = slices.DeleteFunc(to, (*Session).unbound)
	if len(to) == 0 {
		return 0
	}
	event := a.journal.Event(position)
	if event == nil {
		for _, s := range to {
			a.loseFeed(s, s.person.id, closed(a.epoch, retiredKey()))
		}
		return 0
	}
	sendToAll(to, delivery(position, event), 0)
	return len(event)
}

// heedLink stops the news for a gateway whose link is full. Its sessions have had their feeds through a position.
func (a *audience) heedLink(sub *subscription, position uint64) {
	if len(sub.live) == 0 || !sub.gateway.conn.Full(a.name) {
		return
	}
	for _, s := range sub.live {
		s.position = position
		a.leaveBehind(s, false)
	}
	sub.setLive(nil)
}

func (a *audience) leaveBehind(s *Session, far bool) {
	w := &s.subscription.sweeps[0]
	if far {
		w = &s.subscription.sweeps[1]
	}
	s.setBehind(true)
	if len(w.riders) > 0 && s.position >= w.position {
		w.riders = append(w.riders, s)
	} else {
		w.waiting = append(w.waiting, s)
	}
	a.tickWithin(busyTickInterval)
}

// catchUp takes each sweep one step on, and reports the sessions that are live again.
func (a *audience) catchUp(caughtUp func(...*Session)) {
	for _, sub := range a.subscriptions {
		for i := range sub.sweeps {
			w := &sub.sweeps[i]
			if w.busy() {
				caughtUp(a.advance(sub, w)...)
			}
			if w.busy() {
				a.tickWithin(busyTickInterval)
			}
		}
	}
	a.subscriptions = slices.DeleteFunc(a.subscriptions, func(sub *subscription) bool {
		return len(sub.live) == 0 && !sub.sweeps[0].busy() && !sub.sweeps[1].busy()
	})
}

// board starts a sweep's next pass if the last is over, and drops those whom it can no longer serve.
func (a *audience) board(w *sweep) {
	for _, s := range slices.Concat(w.riders, w.waiting) {
		if !s.unbound() && !a.retention.holds(s.position) && !a.retention.awaits(s.position) {
			a.loseFeed(s, s.person.id, closed(a.epoch, recordsGone()))
		}
	}
	w.riders, w.waiting = slices.DeleteFunc(w.riders, (*Session).unbound), slices.DeleteFunc(w.waiting, (*Session).unbound)
	if len(w.riders) == 0 {
		w.waiting = slices.DeleteFunc(w.waiting, func(s *Session) bool {
			ready := a.retention.holds(s.position)
			if ready {
				w.riders = append(w.riders, s)
			}
			return ready
		})
	}
}

func (a *audience) advance(sub *subscription, w *sweep) (caughtUp []*Session) {
	a.board(w)
	if len(w.riders) == 0 || sub.gateway.conn.Full(a.name) {
		return nil
	}
	w.position = slices.MinFunc(w.riders, func(a, b *Session) int { return cmp.Compare(a.position, b.position) }).position
	step := sweepStep{audience: a, sub: sub, riders: w.riders}
	bytes, checks := min(max(sweepFanOut/len(w.riders), minSweepStep), maxSweepStep), maxSweepChecks/len(a.subscriptions)
	for step.sent < bytes && step.checks < checks && w.position < a.journal.Committed() {
		w.position++
		step.send(w.position)
	}
	for _, s := range w.riders {
		s.position = max(s.position, w.position)
	}
	if w.position < a.journal.Committed() {
		return nil
	}
	caughtUp, w.riders = slices.DeleteFunc(w.riders, (*Session).unbound), nil
	for _, s := range caughtUp {
		s.setBehind(false)
	}
	sub.setLive(append(sub.live, caughtUp...))
	sendToAll(caughtUp, delivery(w.position, nil), 0)
	return caughtUp
}

// sweepStep sends a sweep's riders some events in a row. Their positions stay as they were before it.
type sweepStep struct {
	*audience
	sub       *subscription
	riders    []*Session
	listeners listeners
	// riding has the riders, once it is needed.
	riding map[*Session]bool
	// sent is in bytes, and checks counts the work of finding recipients.
	sent, checks int
}

func (w *sweepStep) send(position uint64) {
	w.checks++
	r := w.journal.At(position)
	if !r.Shown {
		return
	}
	if r.Everybody && !w.widens(r.Audience, position) {
		numbers, asked := w.listeners.of(w.riders, r.Message, position)
		w.checks += asked
		if len(numbers) == 0 {
			return
		}
		if event := w.journal.Event(position); event != nil {
			w.sendToList(w.sub, numbers, delivery(position, event), 0)
			w.sent += len(event)
			return
		}
	}
	candidates := w.riders
	if !r.Everybody {
		candidates = w.named(r.Audience)
	}
	w.checks += len(candidates)
	to := slices.DeleteFunc(seers(candidates, r, position), func(s *Session) bool { return !w.rides(s) })
	size := w.sendEvent(position, to)
	if lostFeeds := size == 0 && len(to) > 0; lostFeeds {
		w.listeners.forget()
	}
	w.sent += size
}

func (w *sweepStep) rides(s *Session) bool {
	if w.riding == nil {
		w.riding = make(map[*Session]bool, len(w.riders))
		for _, rider := range w.riders {
			w.riding[rider] = true
		}
	}
	return w.riding[s]
}

// sendLast sends somebody who is out the end of its feed, and reports whether it has. Over most
// bytes would be too much to send at once, to a client that has left the call anyway. A message under a retired key ends it too.
func (a *audience) sendLast(s *Session, reader *room.Reader, after, through uint64, most int) bool {
	missed, size := a.missed(nil, reader, after, through)
	if size > most {
		return false
	}
	for _, at := range missed {
		event := a.journal.Event(at)
		if event == nil {
			return false
		}
		s.send(delivery(at, event))
	}
	return true
}

// finishFeed sends somebody who went out while away the rest of its feed, which holds the fate of its last requests and what
// was done to its tracks. The last event says why it is out. Ending returns the one to send in its place, if any.
func (a *audience) finishFeed(s *Session, resume *clusterpb.Resumption, ending func(*signalpb.Event) *signalpb.Event) {
	if !a.retention.holds(resume.Position) {
		return
	}
	reader, end := a.journal.Session(resume.Secret, epochs.Epoch(resume.MeetingId), resume.Position, a.journal.Committed())
	last := &signalpb.Event{}
	if end == 0 || !a.sendLast(s, &reader, resume.Position, end-1, shortCatchUp) || proto.Unmarshal(a.journal.Event(end), last) != nil {
		return
	}
	last = ending(last)
	if last != nil {
		s.send(delivery(end, mustMarshal(last)))
	}
}

// messagesSinceJoin returns what a participant's feed has had so far that no roster shows, and whether that is all of it.
func (a *audience) messagesSinceJoin(reader *room.Reader) (messages []*signalpb.Event, whole bool) {
	if !a.retention.holds(reader.JoinedAt) { //mutant:missed-messages
		return nil, false
	}
	size := 0
	for at := range a.journal.Feed(reader, reader.JoinedAt, a.journal.Last()) {
		if !a.journal.At(at).Message {
			continue
		}
		encoded, event := a.journal.Event(at), &signalpb.Event{}
		size += len(encoded)
		if encoded == nil || size > shortCatchUp || proto.Unmarshal(encoded, event) != nil {
			return nil, false
		}
		messages = append(messages, event)
	}
	return messages, true
}
