package worker

import (
	"cmp"
	"slices"
)

const (
	// Somebody who has missed up to promptHistory bytes is sent them at once. Those who have
	// missed over shortHistory are served apart, so that the others do not wait for them.
	promptHistory, shortHistory = 32 << 10, 1 << 20
	// A sweep's step sends about sweepFanOut bytes to its clients together. To each it sends
	// at least minSweepStep, which at a step every busyTickInterval outruns the room's budget.
	sweepFanOut, minSweepStep, maxSweepStep = 20 << 20, 32 << 10, 128 << 10
	// maxSweepChecks bounds a step over records that are for few of its clients.
	maxSweepChecks = 1 << 18
)

// sweep sends history to the sessions that are far behind. It moves through the log at a
// steady pace, and takes each along from its own position. So an event crosses a gateway's
// link once for all of them, where a copy for each could fill the link and the worker's memory.
type sweep struct {
	// riders are at or ahead of position. waiting holds those who came behind it, for the next pass.
	riders, waiting []*session
	position        uint64
}

// catchUp holds a room's sweeps, of a short way and of a long one.
type catchUp [2]sweep

func (c *catchUp) busy() bool {
	return slices.ContainsFunc(c[:], func(w sweep) bool { return len(w.riders)+len(w.waiting) > 0 })
}

// startFeed sends a session what its participant has missed since a position, and from then on the news.
func (o *owner) startFeed(s *session, after uint64) {
	missed := o.missed(s.person, after, o.journal.Committed())
	if missed <= promptHistory {
		o.audience.add(s)
		o.replay(s, s.person, after, o.journal.Committed())
		return
	}
	w := &o.catchUp[0]
	if missed > shortHistory {
		w = &o.catchUp[1]
	}
	if s.behind, s.position = true, after; len(w.riders) > 0 && after >= w.position {
		w.riders = append(w.riders, s)
	} else {
		w.waiting = append(w.waiting, s)
	}
	o.due = min(o.due, o.clock()+busyTickInterval)
}

// missed returns the size of a participant's events between two positions, or something over shortHistory.
func (o *owner) missed(p *person, after, through uint64) (size int) {
	for at := range o.feedOf(p, after, through) {
		if size += len(o.journal.At(at).Entry); size > shortHistory {
			break
		}
	}
	return size
}

// advance takes a sweep one step on.
func (o *owner) advance(w *sweep) {
	for _, s := range slices.Concat(w.riders, w.waiting) {
		if s.person != nil && s.position+1 < o.journal.First() {
			o.hangUp(s, historyGone())
		}
	}
	gone := func(s *session) bool { return s.person == nil }
	if w.riders, w.waiting = slices.DeleteFunc(w.riders, gone), slices.DeleteFunc(w.waiting, gone); len(w.riders) == 0 {
		if w.riders, w.waiting = w.waiting, nil; len(w.riders) == 0 {
			return
		}
	}
	w.position = slices.MinFunc(w.riders, func(a, b *session) int { return cmp.Compare(a.position, b.position) }).position
	bytes, checks := min(max(sweepFanOut/len(w.riders), minSweepStep), maxSweepStep), maxSweepChecks
	for ; bytes > 0 && checks > 0 && w.position < o.journal.Committed(); checks -= len(w.riders) {
		w.position++
		bytes -= o.sendToRiders(w)
	}
	if w.position == o.journal.Committed() {
		for _, s := range slices.DeleteFunc(w.riders, gone) {
			s.behind = false
			o.audience.add(s)
			s.send(delivery(w.position, nil))
			o.sendTalkers(s, true)
		}
		w.riders = nil
	}
}

// sendToRiders sends the event at a sweep's position to those who lack it, and returns its size if any did.
func (o *owner) sendToRiders(w *sweep) int {
	var to audience
	r := o.journal.At(w.position)
	for _, s := range w.riders {
		if s.person == nil || s.position >= w.position {
			continue
		}
		switch s.position = w.position; {
		case !r.SeenBy(s.person.id, s.person.grants):
		case o.journal.Event(w.position) == nil:
			o.hangUp(s, retiredKey())
		default:
			to.add(s)
		}
	}
	if len(to.groups) == 0 {
		return 0
	}
	m := delivery(w.position, o.journal.Event(w.position))
	for _, group := range to.groups {
		m.Sessions = group.sessions
		group.gateway.conn.Send(m)
	}
	return len(r.Entry)
}
