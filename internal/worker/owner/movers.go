package owner

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// The other room is asked every inviteRepeat, and has inviteWait to answer. Those who join meanwhile are asked for until newcomersWait.
	inviteRepeat, inviteWait, newcomersWait = 250 * time.Millisecond, 4 * time.Second, time.Second
	// maxQuestion is about the most bytes in one. The rest of a move's people are asked for next.
	maxQuestion = 1 << 20
)

// movers holds a move back until the other room has invited its people and their gateways have flushed, and answers
// such questions of other rooms. Nothing of a move that waits is logged: after a handoff it is asked for again.
type movers struct {
	*ownership
	journal  *journal
	flushes  *flushes
	meeting  *meeting
	regulars *regulars
	// asking has the moves whose question may yet be answered, by their ids.
	asking map[int64]*move
	lastID int64
	// held has participants' moves that wait, and all their later requests. The reception keeps admin calls.
	held []clientRequest
}

// move is one that waits, for an admin call or for a participant's request.
type move struct {
	// Moving has its people, as they were last listed.
	*logpb.Moving
	// id is when it began, in microseconds, and counter is that of a request.
	id      int64
	counter uint64
	// newest is the last participant whom it had when it began. Any after her are newcomers.
	newest uint32
	// asked is when the other room was last asked, and flushBegan when a gateway first was.
	asked, flushBegan time.Duration
	// flushedFrom is the log's position at flushBegan, until the gateways have been asked a second time.
	flushedFrom uint64
	// invited has a verdict for each participant about whom there is an answer.
	invited map[uint32]bool
	refusal *signalpb.Error
}

func (v *move) age(now time.Duration) time.Duration {
	return now - time.Duration(v.id)*time.Microsecond
}

// mayMove reports whether a change is of a kind that can move people. Showing or hiding somebody moves her into her own meeting.
func mayMove(change *signalpb.Change) bool {
	return change.GetMove() != nil || change.GetGrants() != nil && change.GetGrants().Hidden != nil
}

// commandWaits reports that an admin command is a move which must wait.
func (m *movers) commandWaits(s *Session) bool {
	undecidedMove := mayMove(s.command.GetChange()) && m.state.Answer(s.command, m.clock()) == nil
	return undecidedMove && m.waits(s, 0, func() *logpb.Entry { return m.state.Command(s.command) })
}

// hold reports whether a participant's request must wait, and then keeps it for release. One that is shed waits only for her earlier ones.
func (m *movers) hold(r clientRequest) bool {
	decide := func() *logpb.Entry { return m.state.Request(r.asker.id, r.Counter, r.Change) }
	isMove := mayMove(r.Change) &&
		!r.shed //mutant:shed-moves
	if !r.asker.held && isMove && m.waits(r.session, r.Counter, decide) {
		r.asker.held = true
		m.tickWithin(busyTickInterval)
	}
	if r.asker.held {
		m.held = append(m.held, r)
	}
	return r.asker.held
}

// release decides the requests that need wait no longer. A client whose session has ended sends its own again.
func (m *movers) release(decide func(clientRequest)) {
	held := m.held
	m.held = nil
	for _, r := range held {
		r.asker.held = false
	}
	for _, r := range held {
		// The hint is too old to say anything.
		r.storeHint = false //mutant:shed-held
		if !r.session.unbound() && !m.hold(r) {
			decide(r)
		}
	}
}

// waits reports whether a session's move must wait. It lists the people afresh, by deciding the move, only when none of those that it has is awaited.
func (m *movers) waits(s *Session, counter uint64, decide func() *logpb.Entry) bool {
	begun := s.move != nil && s.move.counter == counter
	if begun && m.awaitsAnybody(s.move) {
		return true
	}
	moving := decide().GetMoving()
	if len(moving.GetParticipants()) == 0 {
		return false
	}
	if !begun {
		s.move = m.begin(counter, slices.Max(moving.Participants))
	}
	s.move.Moving = moving
	return m.awaitsAnybody(s.move)
}

func (m *movers) begin(counter uint64, newest uint32) *move {
	now := m.clock()
	maps.DeleteFunc(m.asking, func(_ int64, v *move) bool { return v.age(now) >= inviteWait })
	m.lastID = max(now.Microseconds(), m.lastID+1)
	m.asking[m.lastID] = &move{id: m.lastID, counter: counter, newest: newest, invited: map[uint32]bool{}}
	return m.asking[m.lastID]
}

func (m *movers) awaitsAnybody(v *move) bool {
	if !m.storeUp() || m.leavesRoom(v.Moving) && m.obstacle(v.To) != nil {
		return false
	}
	return m.awaitsInvitations(v) || m.awaitsConnections(v) ||
		m.awaitsGateways(v) //mutant:flush-movers
}

// unanswered returns those people of a move, in order, of whom the other room has said nothing yet.
func (m *movers) unanswered(v *move) []uint32 {
	return slices.DeleteFunc(slices.Clone(v.Participants), func(id uint32) bool {
		_, answered := v.invited[id]
		return answered || m.state.Member(id) == nil
	})
}

// lacksAnswer reports whether that is so of anybody but newcomers.
func (m *movers) lacksAnswer(v *move) bool {
	ids := m.unanswered(v)
	return len(v.invited) == 0 || len(ids) > 0 && ids[0] <= v.newest
}

// awaitsInvitations asks the other room about those people.
func (m *movers) awaitsInvitations(v *move) bool {
	if !m.leavesRoom(v.Moving) || v.refusal.GetRetryAfterMs() != 0 {
		return false
	}
	now, ids, timeout := m.clock(), m.unanswered(v), newcomersWait
	if m.lacksAnswer(v) {
		timeout = inviteWait
	}
	if len(ids) == 0 || v.age(now) >= timeout {
		return false
	}
	if v.asked != 0 && now-v.asked < inviteRepeat {
		return true
	}
	invite := &clusterpb.Invite{From: m.name, To: v.To, FromMeetingId: uint64(m.state.MeetingID()), AskedUs: v.id}
	for size := 0; len(ids) > 0 && size < maxQuestion; ids = ids[1:] {
		mover := m.state.Mover(ids[0], m.name, v.To, now)
		invite.People, size = append(invite.People, mover), size+proto.Size(mover)
	}
	v.asked = now
	m.host.Invite(invite)
	return true
}

// willLeave reports whether a move ends the session of one of its people.
func (m *movers) willLeave(v *move, id uint32) bool { return v.invited[id] || !m.leavesRoom(v.Moving) }

// awaitsConnections comes before the flushes, during which nobody's packets are taken.
func (m *movers) awaitsConnections(v *move) (waits bool) {
	if v.flushBegan != 0 || v.age(m.clock()) >= connectWait {
		return false
	}
	for _, id := range v.Participants {
		if m.willLeave(v, id) && m.flushes.awaitsConnection(id) {
			waits = true
		}
	}
	return waits
}

// awaitsGateways asks the gateways of those who will leave to flush. One's flush may commit packets for another, so several are then asked again.
func (m *movers) awaitsGateways(v *move) (waits bool) {
	now := m.clock()
	if v.flushBegan != 0 && now-v.flushBegan >= flushWait {
		return false
	}
	var calls []*person
	for _, id := range v.Participants {
		if p := m.flushes.callOf(id); p != nil && m.willLeave(v, id) {
			calls = append(calls, p)
		}
	}
	waits = m.flushes.askAll(calls)
	if waits && v.flushBegan == 0 {
		v.flushBegan, v.flushedFrom = now, m.state.Position()
	}
	if !waits && len(calls) > 1 && v.flushedFrom != 0 && m.state.Position() > v.flushedFrom {
		v.flushedFrom = 0
		m.flushes.forget(calls)
		return m.flushes.askAll(calls)
	}
	return waits
}

func (m *movers) leavesRoom(moving *logpb.Moving) bool {
	return len(moving.GetParticipants()) > 0 && moving.To != "" && moving.To != m.name
}

// obstacle returns the reason why a room cannot be asked now, or nil.
func (m *movers) obstacle(to string) *signalpb.Error {
	down := func(shard int) bool { return m.host.Store.Linked(shard) && !m.host.Store.Available(shard) }
	if slices.ContainsFunc(m.host.Store.Chain(to), down) {
		return unavailable(refusedNoQuorum, "the store of the other room is down")
	}
	return nil
}

// keepInvited leaves those people in a move's entry whom the other room has invited, unless they are still connecting. Without an answer it refuses the move.
func (m *movers) keepInvited(s *Session, entry *logpb.Entry) {
	moving, v := entry.GetMoving(), s.move
	s.move = nil
	if !m.leavesRoom(moving) {
		return
	}
	switch obstacle := m.obstacle(moving.To); {
	case obstacle != nil:
		room.Reject(entry, obstacle)
	case v != nil && v.counter == entry.Event.Counter && v.refusal.GetRetryAfterMs() != 0:
		room.Reject(entry, v.refusal)
	case v == nil || v.counter != entry.Event.Counter || m.lacksAnswer(v):
		room.Reject(entry, unavailable(refusedOwnerBusy, "the other room does not answer"))
	default:
		result := entry.Event.GetMoveResult()
		moving.Participants = slices.DeleteFunc(moving.Participants, func(id uint32) bool {
			invited, answered := v.invited[id]
			stays := !invited || m.flushes.connecting(id)
			if stays {
				result.Moved, result.Stayed = result.Moved-1, result.Stayed+1
			}
			if answered && !invited {
				result.Refused, result.Refusal = result.Refused+1, v.refusal.GetMessage()
			}
			return stays
		})
	}
}

// hear takes a question or an answer, and replies once all that the reply rests on has committed.
func (m *movers) hear(command *clusterpb.Command, reply func(*clusterpb.FromWorker)) {
	answer := &clusterpb.Invited{}
	if command.Invite != nil {
		var entry *logpb.Entry
		entry, answer = m.state.TakeMovers(command.Invite, func() *signalpb.Error { return m.overload(command.Invite) }, m.clock())
		if entry != nil {
			m.journal.propose(entry)
		}
	} else if v := m.asking[command.Invited.GetAskedUs()]; v != nil {
		v.note(command.Invited)
		m.tickWithin(0)
	}
	m.journal.after(func() { reply(&clusterpb.FromWorker{Kind: &clusterpb.FromWorker_Invited{Invited: answer}}) })
}

// overload returns the refusal that a question's people would get for the servers' load, if they came uninvited.
func (m *movers) overload(question *clusterpb.Invite) *signalpb.Error {
	isNewcomer := func(mover *clusterpb.Invite_Mover) bool { return !m.regulars.has(mover.Identity) }
	if m.host.Full() && slices.ContainsFunc(question.People, isNewcomer) {
		return full()
	}
	return m.meeting.crowdedOut()
}

func (v *move) note(answer *clusterpb.Invited) {
	for _, id := range answer.Accepted {
		v.invited[id] = true
	}
	for _, id := range answer.Refused {
		v.invited[id], v.refusal = false, answer.Refusal
	}
	v.asked = 0
}
