package worker

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// session is one client connection's attachment to one epoch of a room, or one admin command.
type session struct {
	gateway *gateway
	id      uint64
	room    string
	epoch   uint64
	owner   atomic.Pointer[owner]
	ended   atomic.Bool
	// storeHint says that the gateway found the store available when it opened the session.
	storeHint bool
	// batched says that it came in a Resumes, and is answered in a Welcomes.
	batched bool
	// full says that the worker had no room for a newcomer when this repeated join came.
	full bool

	// The rest is the owner's alone. One of these three opened the session, and is kept until it is attached.
	join    *clusterpb.Attach
	resume  *clusterpb.Resumption
	command *clusterpb.Command
	// These are set while it is bound to a participant.
	person       *person
	subscription *subscription
	// A session that is behind gets its feed from a sweep, and has had it through position.
	behind   bool
	position uint64
	// guestList is the one that its client shows, or nil if that is empty.
	guestList *clusterpb.FromWorker
	// displaced says that its identity joined on another connection while its join was in the waiting room.
	displaced bool
}

func (s *session) unbound() bool { return s.person == nil }

func (s *session) setBehind(behind bool) {
	switch {
	case behind && !s.behind:
		sessionsBehind.Inc()
	case s.behind && !behind:
		sessionsBehind.Dec()
	}
	s.behind = behind
}

// end reports whether the session had not ended before.
func (s *session) end() bool {
	s.gateway.forget(s)
	return !s.ended.Swap(true)
}

// abandon ends a session that the gateway has left.
func (s *session) abandon() {
	s.end()
	if o := s.owner.Load(); o != nil {
		o.intake.addEnd(s)
	}
}

// finish sends a session's last message.
func (s *session) finish(m *clusterpb.FromWorker) {
	if s.end() {
		s.send(m)
	}
}

func (s *session) send(m *clusterpb.FromWorker) { sendToAll([]*session{s}, m, 0) }

// sendToAll sends one message for some sessions of one room and gateway.
func sendToAll(sessions []*session, m *clusterpb.FromWorker, wait time.Duration) {
	if len(sessions) == 0 {
		return
	}
	m.Sessions = slices.Grow(m.Sessions[:0], len(sessions))
	for _, s := range sessions {
		m.Sessions = append(m.Sessions, s.id)
	}
	sessions[0].gateway.conn.SendFor(sessions[0].room, m, wait)
}

// detach ends some of a room's sessions, and has their gateways look for its owner again.
// successor is nil unless the room was handed over.
func detach(sessions []*session, successor *logpb.Claim) {
	detachWith(sessions, &clusterpb.Detach{Successor: successor})
}

func detachWith(sessions []*session, why *clusterpb.Detach) {
	m := &clusterpb.FromWorker{Kind: &clusterpb.FromWorker_Detach{Detach: why}}
	for _, together := range byGateway(sessions) {
		sendToAll(slices.DeleteFunc(together, func(s *session) bool { return !s.end() }), m, 0)
	}
}

// byGateway groups sessions, and keeps their order.
func byGateway(sessions []*session) (groups [][]*session) {
	index := map[*gateway]int{}
	for _, s := range sessions {
		i, known := index[s.gateway]
		if !known {
			i, groups = len(groups), append(groups, nil)
			index[s.gateway] = i
		}
		groups[i] = append(groups[i], s)
	}
	return groups
}
