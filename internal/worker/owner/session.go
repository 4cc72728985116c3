package owner

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/lanternwork/lantern/internal/room/joining"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// Session is one client connection's attachment to one epoch of a room, or one admin command.
type Session struct {
	gateway *Gateway
	id      uint64
	room    string
	epoch   uint64
	owner   atomic.Pointer[Owner]
	ended   atomic.Bool
	// storeHint says that the gateway found the store available when it opened the session.
	storeHint bool
	// listKeeper is the number of the gateway's subscription, if that keeps lists of recipients.
	listKeeper uint64
	// batched says that it came in a Resumes, and is answered in a Welcomes.
	batched bool
	// WorkerFull says that the worker had no room for a newcomer when this join came.
	WorkerFull bool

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
	// turnedAway is why the waiting room has ended its join, or nil.
	turnedAway *signalpb.Error
	// storeConfirmed says that its join has waited for a commit, as one must that replaces a participant.
	storeConfirmed bool
	// move is the one that it has asked for and that waits, or nil.
	move *move
	// transferToken goes with its last message, if its participant has been moved.
	transferToken *logpb.TransferToken
}

// Room returns the name of the room that the session is for.
func (s *Session) Room() string { return s.room }

// Epoch returns the epoch that the session is for.
func (s *Session) Epoch() uint64 { return s.epoch }

// IsJoin reports whether a join with a good token opened the session. It is for use before the session has an owner.
func (s *Session) IsJoin() bool { return s.join != nil && !s.join.Unverified }

// IsRetry reports a repeated join, which may be that of a guest, or of somebody who is in already.
func (s *Session) IsRetry() bool { return s.join.GetAdmission().GetRetry() }

// Ended reports whether the session has had its last message, or its gateway has left it.
func (s *Session) Ended() bool { return s.ended.Load() }

// LinkFull reports that the gateway's link has no space for more of the room's messages.
func (s *Session) LinkFull() bool { return s.gateway.conn.Full(s.room) }

// RefuseFull turns a join away because the fleet is full.
func (s *Session) RefuseFull() { s.finish(closed(s.epoch, full())) }

// RefuseCrowded turns a join away because too many others are waiting.
func (s *Session) RefuseCrowded() {
	refusedJoinQueue.Inc()
	s.finish(closed(s.epoch, crowded()))
}

// Defer has the gateway repeat a join later, because too many others are waiting.
func (s *Session) Defer() {
	refusedJoinQueue.Inc()
	detach([]*Session{s}, nil)
}

func (s *Session) unbound() bool { return s.person == nil }

func (s *Session) setBehind(behind bool) {
	switch {
	case behind && !s.behind:
		sessionsBehind.Inc()
	case s.behind && !behind:
		sessionsBehind.Dec()
	}
	s.behind = behind
}

// end reports whether the session had not ended before.
func (s *Session) end() bool {
	s.gateway.forget(s)
	return !s.ended.Swap(true)
}

// abandon ends a session that the gateway has left.
func (s *Session) abandon() {
	s.end()
	if o := s.owner.Load(); o != nil {
		o.intake.addEnd(s)
	}
}

// finish sends a session's last message.
func (s *Session) finish(m *clusterpb.FromWorker) {
	if s.end() {
		m.TransferToken = s.transferToken
		s.send(m)
	}
}

func (s *Session) send(m *clusterpb.FromWorker) { sendToAll([]*Session{s}, m, 0) }

// sendToAll sends one message for some sessions of one room and gateway.
func sendToAll(sessions []*Session, m *clusterpb.FromWorker, wait time.Duration) {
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
func detach(sessions []*Session, successor *logpb.Claim) {
	Detach(sessions, &clusterpb.Detach{Successor: successor})
}

// Detach ends some of a room's sessions, and tells their gateways why.
func Detach(sessions []*Session, why *clusterpb.Detach) {
	m := &clusterpb.FromWorker{Kind: &clusterpb.FromWorker_Detach{Detach: why}}
	for _, together := range byGateway(sessions) {
		sendToAll(slices.DeleteFunc(together, func(s *Session) bool { return !s.end() }), m, 0)
	}
}

// byGateway groups sessions, and keeps their order.
func byGateway(sessions []*Session) (groups [][]*Session) {
	index := map[*Gateway]int{}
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

// MayBeInvited reports that a join has a transfer token. Only the room's owner can tell whether its invitation is still open.
func (s *Session) MayBeInvited() bool { return s.join.GetAdmission().GetTransferToken() != nil }

// TurnsBack reports that a join is for the meeting that its transfer token came from, which was carrying her a moment ago.
func (s *Session) TurnsBack() bool {
	return joining.LeadsBack(s.join.GetAdmission().GetTransferToken())
}
