package worker

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/actor"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/slice"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// A participant has several sessions while a gateway has yet to notice that
	// it lost the client. Ending the older one could end the wrong one.
	maxSessions = 4
	// sessionsPerStep take about a millisecond to attach.
	sessionsPerStep = 64
	// These bound what can pile up behind a slow store.
	maxUncommitted, maxUncommittedSize = 1 << 16, 4 << 20

	retryAfterMs = 500
	// cutOffPatience outlasts the store's wait before it moves the rooms of
	// workers that it alone has lost.
	cutOffPatience = 6 * time.Second
)

func unavailable(why string) *signalpb.Error {
	return &signalpb.Error{Code: signalpb.Error_CODE_UNAVAILABLE, Message: why, RetryAfterMs: retryAfterMs}
}

func rejoin(why string) *signalpb.Error {
	return &signalpb.Error{Code: signalpb.Error_CODE_REJOIN, Message: why}
}

// expectsStore reports whether a change is likely to commit soon. If a gateway
// vouches for a store that this worker has lost, then either the link comes
// back, or the room moves and the change is repeated to its next owner.
func (o *owner) expectsStore(storeHint bool) bool {
	return o.storeUp() || storeHint && o.clock()-o.storeSeen < cutOffPatience
}

// outage says why a change could not commit soon.
func (o *owner) outage(storeHint bool) *signalpb.Error {
	switch {
	case o.storeUp():
		return unavailable("the room has too many changes waiting for the store")
	case storeHint:
		return unavailable("the room's worker cannot reach the store")
	}
	return unavailable("the store has no quorum")
}

// heldSession is a new session that waits for its turn.
type heldSession struct {
	session *session
	start   func()
}

// accept takes a new session, and runs start for it once the room is running.
// A drain's relayed media passes through the owner, so sessions then wait behind it.
func (o *owner) accept(s *session, start func()) {
	if o.phase == starting || o.phase == running && o.handoff.previous != nil {
		o.sessions[s] = true
		o.held = append(o.held, heldSession{s, start})
	} else {
		o.serve(s, start)
	}
}

// serveHeld serves a few of the sessions that wait, and leaves the rest for the next step.
func (o *owner) serveHeld() {
	for served := 0; o.phase != starting && len(o.held) > 0; served++ {
		if served == sessionsPerStep {
			actor.Signal(o.inbox.Filled)
			return
		}
		next := o.held[0]
		o.held[0], o.held = heldSession{}, o.held[1:]
		o.serve(next.session, next.start)
	}
}

func (o *owner) serve(s *session, start func()) {
	switch {
	case s.ended.Load():
	// An outage may have kept a drain's successor from hearing of its claim. Slots
	// must then go on rolling here, which takes a way to the clients.
	case o.phase == running, o.phase == replaced && s.resumes && !o.storeUp():
		o.sessions[s] = true
		start()
	default:
		delete(o.sessions, s)
		s.detach(o.handoff.successor)
	}
}

func (o *owner) attach(s *session, attach *clusterpb.Attach) {
	if attach.Admission != nil {
		o.admit(s, attach.Secret, attach.Admission)
		return
	}
	p := o.people[attach.Participant]
	switch {
	case p == nil && o.state.TimedOut(attach.Secret):
		o.hangUp(s, rejoin("the participant was away for too long"))
	case p == nil || !p.holds(attach.Secret):
		o.finishFeed(s, attach)
		o.turnAway(s, attach.Secret)
	case attach.Position < p.joinedAt:
		o.hangUp(s, &signalpb.Error{Code: signalpb.Error_CODE_INVALID, Message: "the position is from before the join"})
	case attach.Position > o.journal.Committed():
		o.hangUp(s, &signalpb.Error{Code: signalpb.Error_CODE_INVALID, Message: "the position is past the end of the log"})
	case attach.Position+1 < o.journal.First():
		o.hangUp(s, historyGone())
	case p.lacksSSRC(attach.Ssrcs):
		// The Route must not take the client back, so the partition rotates first.
		named := attach.Ssrcs
		attach.Ssrcs = nil
		p.peer.RotatePast(named, heldSession{s, func() { o.attach(s, attach) }})
	default:
		p.peer.ResumeSequence(attach.TransportSequence)
		p.resumedFrom, p.resumedAt = attach.Position, o.clock()
		o.welcome(s, p, attach.Position, nil)
	}
}

// turnAway ends the resume of somebody who is not in the room.
func (o *owner) turnAway(s *session, secret []byte) {
	if !o.state.Continues() || o.state.Spent(secret) {
		o.hangUp(s, &signalpb.Error{Code: signalpb.Error_CODE_GONE, Message: "the participant is not in the room"})
		return
	}
	// Without an epoch, this tells the client that the store may have forgotten a removal.
	o.unbind(s)
	s.finish(forClient(0, &signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Closed{Closed: rejoin("the store began a new era")}}))
}

func (o *owner) admit(s *session, secret []byte, admission *clusterpb.Admission) {
	if o.state.Holder(secret) == 0 {
		if !admission.Retry && !o.expectsStore(s.storeHint) {
			o.hangUp(s, o.outage(s.storeHint))
			return
		}
		entries, refusal := o.state.Admit(secret, admission)
		if refusal = cmp.Or(refusal, o.refuseGrowth()); refusal != nil {
			o.hangUp(s, refusal)
			return
		}
		if !o.ensureMeeting(s) {
			return
		}
		for _, entry := range entries {
			o.propose(entry)
		}
	}
	id, roster := o.state.Holder(secret), o.state.RosterToSend()
	o.after(func() { o.welcome(s, o.people[id], roster.Position, roster) })
}

// welcome binds a session to a participant, and starts its feed after a position.
func (o *owner) welcome(s *session, p *person, position uint64, roster *signalpb.Roster) {
	if s.ended.Load() {
		return
	}
	if len(p.sessions) == maxSessions {
		o.hangUp(p.sessions[0], &signalpb.Error{Code: signalpb.Error_CODE_RESUME, Message: "the participant has newer connections"})
	}
	s.person, p.sessions = p, append(p.sessions, s)

	attached := &signalpb.Attached{
		Room: o.name, Participant: p.id, Worker: o.worker.name,
		Roster: roster, Route: o.routeOf(p), Seamless: o.handoff.seamless,
	}
	if roster != nil {
		attached.Grants = room.Explicit(p.grants)
	}
	s.send(forClient(o.epoch, &signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Attached{Attached: attached}}))
	o.startFeed(s, position)
	if s.person == nil {
		return
	}
	o.sendTalkers(s, roster == nil)
	if len(p.paused) > 0 {
		s.send(o.pausedMessage(p))
	}
	for _, track := range p.tracks {
		if d := o.demands[track]; d != nil {
			s.send(d.message(o.epoch))
		}
	}
}

func (o *owner) fromClient(s *session, m *clusterpb.ToWorker) {
	p := s.person
	if p == nil || !o.forwarding() {
		return
	}
	switch kind := m.Kind.(type) {
	case *clusterpb.ToWorker_Request:
		if o.phase == running {
			o.request(s, kind.Request, m.StoreAvailable)
		}
	case *clusterpb.ToWorker_Confirm:
		p.peer.Confirm(kind.Confirm.Ssrcs)
	case *clusterpb.ToWorker_Report:
		if kind.Report.Epoch == o.epoch && !p.reported {
			p.reported = true
			clientGapSeconds.WithLabelValues(o.handoff.cause).Observe(float64(kind.Report.GapMs) / 1000)
			o.log.Info("client resumed", "participant", p.id, "identity", p.identity, "cause", o.handoff.cause, "gap_ms", kind.Report.GapMs)
		}
	}
}

// request decides a change, or refuses it if it could not commit soon. Even a
// retry can be refused here: copies sent to earlier owners are in the log or
// fenced, those sent to this one meet the same refusal, and a client that has
// sent one to a later owner drops this epoch's messages.
func (o *owner) request(s *session, request *signalpb.Request, storeHint bool) {
	p := s.person
	// A counter that the log has decided is answered by the feed.
	entry := o.state.Request(p.id, request.Counter, request.Change)
	if entry == nil {
		return
	}
	j := o.journal
	backlog := j.Last()-j.Committed() >= maxUncommitted || j.SizeAfter(j.Committed()) >= maxUncommittedSize
	if request.Counter > p.refused && o.expectsStore(storeHint) && !backlog {
		o.charge(&p.allowance, entry)
		o.propose(entry)
		return
	}
	p.refused = max(p.refused, request.Counter)
	refusal := &signalpb.Refusal{Counter: request.Counter, Error: o.outage(storeHint), Final: true}
	s.send(forClient(o.epoch, &signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Refusal{Refusal: refusal}}))
}

// hangUp ends a client's connection, with a reason.
func (o *owner) hangUp(s *session, reason *signalpb.Error) {
	o.unbind(s)
	s.finish(forClient(o.epoch, &signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Closed{Closed: reason}}))
}

func (o *owner) unbind(s *session) {
	delete(o.sessions, s)
	if p := s.person; p != nil {
		if !s.behind {
			o.audience.remove(s)
		}
		s.person, p.sessions = nil, slice.Without(p.sessions, s)
		p.absentSince, p.detachedAt = o.awake, o.clock()
	}
}

func (o *owner) detachAll() {
	for _, s := range slices.SortedFunc(maps.Keys(o.sessions), func(a, b *session) int { return cmp.Compare(a.id, b.id) }) {
		s.person = nil
		s.detach(o.handoff.successor)
	}
	clear(o.sessions)
	o.audience = audience{}
}

// tell sends a message on each of a participant's sessions.
func (p *person) tell(m *clusterpb.FromWorker) {
	if p == nil {
		return
	}
	for _, s := range p.sessions {
		s.send(m)
	}
}

// hangUpOn ends the sessions of somebody who is out. One that is still catching up is first sent
// the rest of its feed, with the fate of its requests and the reason, if that is within most bytes.
func (o *owner) hangUpOn(p *person, why string, most int) {
	for _, s := range slices.Clone(p.sessions) {
		if s.behind && s.position+1 >= o.journal.First() && o.missed(p, s.position, o.journal.Committed()) <= most {
			o.replay(s, p, s.position, o.journal.Committed())
		}
		o.hangUp(s, &signalpb.Error{Code: signalpb.Error_CODE_GONE, Message: why})
	}
}
