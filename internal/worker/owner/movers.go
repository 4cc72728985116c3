package owner

import (
	"maps"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// The other room is asked every inviteRepeat, and has inviteWait to answer. Those who join meanwhile are asked for until newcomersWait.
	inviteRepeat, inviteWait, newcomersWait = 250 * time.Millisecond, 4 * time.Second, time.Second
)

// movers holds a move back until the other room has invited its people, and answers such questions of other rooms.
// Nothing of a move that waits is logged: after a handoff it is asked for again.
type movers struct {
	*ownership
	journal *journal
	// questions has those that may yet be answered, by their ids.
	questions map[int64]*question
	lastID    int64
}

// question is what another room has said about the people of one move.
type question struct {
	// id is when it began, in microseconds, and counter is that of a participant's request.
	id      int64
	counter uint64
	sent    time.Duration
	// invited has a verdict for each participant about whom there is an answer.
	invited map[uint32]bool
	refusal *signalpb.Error
}

func (q *question) age(now time.Duration) time.Duration {
	return now - time.Duration(q.id)*time.Microsecond
}

// commandWaits reports that an admin command is a move which must wait.
func (m *movers) commandWaits(s *Session) bool {
	undecidedMove := s.command.GetChange().GetMove() != nil && m.state.Answer(s.command, m.clock()) == nil
	return undecidedMove && m.waits(s, 0, m.state.Command(s.command).GetMoving())
}

// requestWaits is commandWaits for a participant's request.
func (m *movers) requestWaits(s *Session, request *signalpb.Request) bool {
	return request.Change.GetMove() != nil && m.waits(s, request.Counter, m.state.Request(s.person.id, request.Counter, request.Change).GetMoving())
}

// waits asks the other room about those people of a move of whom it has said nothing yet.
func (m *movers) waits(s *Session, counter uint64, moving *logpb.Moving) bool {
	if !m.leavesRoom(moving) || m.obstacle(moving.To) != nil || !m.storeUp() {
		return false
	}
	now := m.clock()
	if s.question == nil || s.question.counter != counter {
		s.question = m.begin(counter, now)
	}
	q := s.question
	invite := &clusterpb.Invite{From: m.name, To: moving.To, FromLife: uint64(m.state.MeetingID()), AskedUs: q.id}
	for _, id := range moving.Participants {
		if _, answered := q.invited[id]; !answered {
			who := m.state.Member(id).Participant
			grants := &signalpb.Grants{Hidden: who.Grants.GetHidden(), Moderate: who.Grants.GetModerate()}
			invite.People = append(invite.People, &clusterpb.Invite_Mover{Participant: id, Identity: who.Identity, Grants: grants})
		}
	}
	patience := inviteWait
	if len(q.invited) > 0 {
		patience = newcomersWait
	}
	if len(invite.People) == 0 || q.age(now) >= patience {
		return false
	}
	if q.sent == 0 || now-q.sent >= inviteRepeat {
		q.sent = now
		m.host.Invite(invite)
	}
	return true
}

func (m *movers) begin(counter uint64, now time.Duration) *question {
	maps.DeleteFunc(m.questions, func(_ int64, q *question) bool { return q.age(now) >= inviteWait })
	m.lastID = max(now.Microseconds(), m.lastID+1)
	q := &question{id: m.lastID, counter: counter, invited: map[uint32]bool{}}
	m.questions[q.id] = q
	return q
}

func (m *movers) leavesRoom(moving *logpb.Moving) bool {
	return len(moving.GetParticipants()) > 0 && moving.To != "" && moving.To != m.name
}

// obstacle returns the reason why a room cannot be asked now, or nil.
func (m *movers) obstacle(to string) *signalpb.Error {
	down := func(shard int) bool { return m.host.Store.Linked(shard) && !m.host.Store.Available(shard) }
	switch {
	case m.state.Version() < version.Invitations:
		return room.UpgradeUnderWay()
	case slices.ContainsFunc(m.host.Store.Chain(to), down):
		return unavailable(refusedNoQuorum, "the store of the other room is down")
	}
	return nil
}

// keepInvited leaves those people in a move's entry whom the other room has invited. Without an answer it refuses the move.
func (m *movers) keepInvited(s *Session, entry *logpb.Entry) {
	moving, q := entry.GetMoving(), s.question
	s.question = nil
	if !m.leavesRoom(moving) {
		return
	}
	switch obstacle := m.obstacle(moving.To); {
	case obstacle != nil:
		room.Reject(entry, obstacle)
	case q == nil || q.counter != entry.Event.Counter || len(q.invited) == 0:
		room.Reject(entry, unavailable(refusedOwnerBusy, "the other room does not answer"))
	case q.refusal.GetRetryAfterMs() != 0:
		room.Reject(entry, q.refusal)
	default:
		result := entry.Event.GetMoveResult()
		moving.Participants = slices.DeleteFunc(moving.Participants, func(id uint32) bool {
			invited, answered := q.invited[id]
			if !invited {
				result.Moved, result.Stayed = result.Moved-1, result.Stayed+1
			}
			if answered && !invited {
				result.Refused, result.Refusal = result.Refused+1, q.refusal.GetMessage()
			}
			return !invited
		})
	}
}

// hear takes a question or an answer, and replies once all that the reply rests on has committed.
func (m *movers) hear(command *clusterpb.Command, reply func(*clusterpb.FromWorker)) {
	answer := &clusterpb.Invited{}
	if command.Invite != nil {
		var entry *logpb.Entry
		entry, answer = m.state.TakeMovers(command.Invite, m.clock())
		if entry != nil {
			m.journal.propose(entry)
		}
	} else if q := m.questions[command.Invited.GetAskedUs()]; q != nil {
		q.note(command.Invited)
		m.tickWithin(0)
	}
	m.journal.after(func() { reply(&clusterpb.FromWorker{Kind: &clusterpb.FromWorker_Invited{Invited: answer}}) })
}

func (q *question) note(answer *clusterpb.Invited) {
	for _, id := range answer.Accepted {
		q.invited[id] = true
	}
	for _, id := range answer.Refused {
		q.invited[id], q.refusal = false, answer.Refusal
	}
	q.sent = 0
}

// concernsMovers reports whether a command is a question or an answer. Those of version 5 have nothing that is known, and get an empty reply.
func concernsMovers(command *clusterpb.Command) bool {
	return command != nil && command.Id == 0 && command.Change == nil && !command.Create && command.Restore == nil
}
