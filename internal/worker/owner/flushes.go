package owner

import (
	"cmp"
	"time"

	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// A gateway is asked every flushRepeat, and has flushWait to answer. It acknowledges nothing more for longer than flushLife.
	flushRepeat, flushWait, flushLife = 250 * time.Millisecond, 2 * time.Second, 2500 * time.Millisecond
)

// flushes holds a move back until the movers' gateways have committed the packets that they have acknowledged, since a
// room takes nothing from a stay that has ended. Nothing of that is logged: after a handoff the move is asked for again.
type flushes struct {
	*ownership
	people people
	movers *movers
	// requests has the moves that wait, and all later requests of their askers.
	requests []heldRequest
}

type heldRequest struct {
	session *Session
	asker   *person
	request *signalpb.Request
}

// flush is how far somebody's gateway has come. It is named by when it began.
type flush struct {
	began, asked time.Duration
	done         bool
}

// holdsUp reports that a session's change must wait, and asks those whom it waits for.
func (f *flushes) holdsUp(s *Session, change *signalpb.Change) (waits bool) {
	now := f.clock()
	since := s.heldSince
	s.heldSince = 0
	if since != 0 && now-since >= flushWait {
		return false
	}
	for _, id := range f.state.TetheredMovers(change, s.command.GetIdentity()) {
		p := f.people[id]
		if p == nil || len(p.sessions) == 0 || !p.keyed || !f.storeUp() {
			continue
		}
		if now-p.flush.began > flushLife {
			p.flush = flush{began: now}
		}
		if p.flush.done {
			continue
		}
		waits, s.heldSince = true, cmp.Or(since, now)
		if now-p.flush.asked >= flushRepeat {
			p.flush.asked = now
			p.tell(f.forClient(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Flush{Flush: uint64(p.flush.began)}}))
		}
	}
	return waits
}

func (*flushes) note(p *person, report *signalpb.Report) {
	p.flush.done = p.flush.done || report.Flushed != 0 && report.Flushed == uint64(p.flush.began)
}

// keep reports whether a participant's request must wait, and then keeps it for release.
func (f *flushes) keep(s *Session, request *signalpb.Request) bool {
	p := s.person
	moves := p.grants().GetModerate() && f.state.Undecided(p.id, request.Counter)
	waits := p.held || moves && (f.movers.requestWaits(s, request) || f.holdsUp(s, request.Change))
	if !waits {
		return false
	}
	p.held, f.requests = true, append(f.requests, heldRequest{s, p, request})
	f.tickWithin(busyTickInterval)
	return true
}

// release decides the requests that need wait no longer. A client whose session has ended sends its own again.
func (f *flushes) release(decide func(*Session, *signalpb.Request)) {
	held := f.requests
	f.requests = nil
	for _, h := range held {
		h.asker.held = false
	}
	for _, h := range held {
		if !h.session.unbound() && !f.keep(h.session, h.request) {
			decide(h.session, h.request)
		}
	}
}
