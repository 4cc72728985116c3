package session

import (
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/room/joining"
	"github.com/lanternwork/lantern/internal/slice"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// maxRemembered bounds each of a session's lists of requests that no worker has had.
const maxRemembered = 1000

// state is where a session stands with its room's owner.
//
//	detached -> attaching -> live
//	    ^___________|_________|      a handoff, a lost link, or the worker's Detach
//
// The room's deletion turns attaching and live into closing. Every state can lead to ended.
type state uint8

const (
	// detached: no worker has the session. The room keeps trying to attach it.
	detached state = iota
	// attaching: a worker has been sent an Attach, and has yet to answer.
	attaching
	// live: the client has had that worker's Attached.
	live
	// closing: the room has been deleted, and its owner's last events may be on their way.
	closing
	ended
)

// Hello is a client's first message, after the gateway has checked it.
type Hello struct {
	Secret []byte
	// MeetingID is any epoch of the meeting that the client means, or 0 if it named none.
	MeetingID uint64
	// CannotRejoin says that the client is too old to show in a join which stay that continues.
	CannotRejoin bool

	// These are for a join, and the rest for a resume.
	Admission    *clusterpb.Admission
	ExpectedSize uint32
	// Asked is no later than the client's first attempt with this secret.
	Asked time.Time
	// Expired says that the token no longer lets anybody in who is new to the meeting.
	Expired bool
	// Withdrawn says that the client has given the join up.
	Withdrawn bool
	// Unverified is set for a repeat whose token is no good. It is the answer, unless an earlier copy has got in.
	Unverified *signalpb.Error
	// Probe says that the client would try another gateway.
	Probe bool

	Participant uint32
	Position    uint64
	SSRCs       []uint32
	Sequence    uint32
	// Ticket is the claim of the client's last Attached, or nil if it cannot be read.
	Ticket *logpb.Claim
	// StoreID and Lineage are as in Store when the ticket was made.
	StoreID, Lineage uint64
}

// Session is a client's place in a room, and all that it takes to attach the client to the next owner.
type Session struct {
	// These are as in the session's Hello.
	probe, cannotRejoin bool
	// storeID names the store in which the session was last served, or is 0.
	storeID uint64

	room   *Room
	client Client
	// index is its place in the room's list.
	index   int
	entered time.Time
	state   state

	secret []byte
	// admission is set until a join has had its Attached. Its Retry says that some
	// worker may have the join, which the gateway then can never refuse.
	admission    *clusterpb.Admission
	expectedSize uint32
	asked        time.Time
	expired      bool
	unverified   *signalpb.Error
	// withdrawn is set once the client has given the join up. It then only looks for what an earlier copy has begun.
	withdrawn bool
	// waited is set once an owner has held the join as a guest's.
	waited bool
	// meetingID is any epoch of the meeting that the session is for, or 0 while any will do.
	meetingID   uint64
	participant uint32
	// position is the last one that the feed has accounted for.
	position uint64
	// unaccounted is the end of that feed, which the client has yet to be given.
	unaccounted unaccounted
	// lastEvent is the position of the feed's last event. readThrough is the client's own, if it was short of that.
	lastEvent, readThrough uint64
	route                  routeMemory
	// turnRoute is the last Route, if that had TURN credentials.
	turnRoute *signalpb.Route

	// subscription and number are set while a worker has the session. epoch stays afterwards.
	subscription *subscription
	number       uint64
	epoch        uint64
	// served is the claim of the last Attached, and tried that of the last attempt to attach.
	served, tried *logpb.Claim
	// lineage is the store's as of the last Attached. It is 0 if that is not known, or the room is known to have been deleted.
	lineage uint64
	// fallbackUntil is how long the session may stay with the last owner, since the next has not heard of its claim.
	fallbackUntil time.Time
	// handedOff is set from a change of epoch until the next Attached.
	handedOff bool
	// lingering is set while news for a crowd waits in the client's queue.
	lingering bool
	// urgent is set until the flush of a message that media is waiting for.
	urgent bool

	// attachment counts the client's Attached messages. It sends its open requests again after each.
	attachment uint32
	// dropped has the refusals that an outage would bring, for the requests that came
	// while the session was not live.
	dropped []*signalpb.Refusal
	// repeating lists the requests that no worker has had, although their next copy is a retry.
	repeating []uint64
	// goodbye is set once the client has said so. Its counter is the highest that has been used.
	goodbye   *signalpb.Goodbye
	goodbyeAt time.Time
	notices   notices
}

// Receive takes any message from the client but its first, and its pings.
func (s *Session) Receive(m *signalpb.ClientMessage) {
	switch kind := m.GetKind().(type) {
	case *signalpb.ClientMessage_Request:
		s.request(kind.Request)
	case *signalpb.ClientMessage_Confirm:
		s.pass(&clusterpb.ToWorker{Kind: &clusterpb.ToWorker_Confirm{Confirm: kind.Confirm}})
	case *signalpb.ClientMessage_Report:
		s.pass(&clusterpb.ToWorker{Kind: &clusterpb.ToWorker_Report{Report: kind.Report}})
	case *signalpb.ClientMessage_Lossy:
		s.pass(&clusterpb.ToWorker{Kind: &clusterpb.ToWorker_Lossy{Lossy: kind.Lossy}})
	case *signalpb.ClientMessage_Reach:
		if s.state == live && kind.Reach.GetEpoch() == s.epoch {
			s.subscription.Reach(s.number, s.participant, kind.Reach.GetLost())
		}
	case *signalpb.ClientMessage_Join, *signalpb.ClientMessage_Resume:
		s.End(Failure(signalpb.Error_CODE_INVALID, "only the first message may be a Join or a Resume"))
	}
	// Any other kind is from a newer client.
}

// SendDTLS is for a client whose DTLS ends in this gateway. A datagram is dropped if the link is full,
// and keys go only to the owner of the epoch.
func (s *Session) SendDTLS(epoch uint64, m *clusterpb.Dtls) {
	if m.GetKeys() == nil && !s.Congested() || m.GetKeys() != nil && epoch == s.epoch {
		s.pass(&clusterpb.ToWorker{Kind: &clusterpb.ToWorker_Dtls{Dtls: m}})
	}
}

// HasRead takes the position that the client has come to. Buffers on the way can hold
// minutes of a feed, so the owner must hear of a client that is behind, and keep what it lacks.
func (s *Session) HasRead(position uint64) {
	if position >= s.lastEvent {
		position = 0
	}
	if position != s.readThrough {
		s.readThrough = position
		s.tellReadThrough()
	}
}

func (s *Session) tellReadThrough() {
	s.pass(&clusterpb.ToWorker{Kind: &clusterpb.ToWorker_ReadThrough{ReadThrough: s.readThrough}})
}

// Congested reports that the link to the owner has no room for the session's messages.
func (s *Session) Congested() bool { return s.state == live && s.subscription.Full() }

// request passes a request on, refuses it or drops it. A dropped one is not lost: an
// Attached is still to come, after which the client sends it again.
func (s *Session) request(m *signalpb.Request) {
	counter := m.GetCounter()
	s.notices.asking = true
	switch {
	case counter == 0:
		s.End(Failure(signalpb.Error_CODE_INVALID, "request counters start at 1"))
		return
	case s.passGuestsLeave(m):
		return
	case m.GetAttachment() != s.attachment: // It crossed an Attached.
		if !m.GetRetry() {
			s.expectRepeat(counter)
		}
		return
	}
	repeated := slices.Contains(s.repeating, counter)
	s.repeating = slice.Without(s.repeating, counter)
	onlyCopy := !m.GetRetry() || repeated
	// A client ignores the refusal of a retry unless it is final. This one can be, since the
	// client sends no further copy before its next Attached, which comes after the refusal.
	store := s.room.host.Store()
	switch {
	// The worker would refuse it too, but may have just gone silent, and then nobody could.
	case onlyCopy && store.Outage != nil:
		s.connection().Refuse(&signalpb.Refusal{Counter: counter, Final: repeated, Error: store.Outage})
	case s.state == live:
		s.pass(&clusterpb.ToWorker{Kind: &clusterpb.ToWorker_Request{Request: m}, StoreAvailable: store.Expected})
	case onlyCopy && len(s.dropped) < maxRemembered:
		s.dropped = append(s.dropped, &signalpb.Refusal{Counter: counter, Final: repeated})
	}
}

func (s *Session) expectRepeat(counter uint64) {
	if len(s.repeating) < maxRemembered {
		s.repeating = append(s.repeating, counter)
	}
}

// refuseUnsent answers all that no worker can have.
func (s *Session) refuseUnsent(store Store) {
	for _, refusal := range s.dropped {
		refusal.Error = store.Outage
		s.connection().Refuse(refusal)
	}
	s.dropped = nil
	switch {
	case !s.freshJoin():
	case s.probe && store.InDoubt:
		s.finish(tryElsewhere)
	default:
		s.End(store.Outage)
	}
}

func (s *Session) pass(m *clusterpb.ToWorker) {
	if s.state == live {
		m.Session = s.number
		s.subscription.Send(m)
	}
}

func (s *Session) send(m *signalpb.ServerMessage) {
	s.connection().Queue(Encode(m))
	s.flushSoon()
}

func (s *Session) joining() bool { return s.admission != nil }

// freshJoin reports a join that no worker can have.
func (s *Session) freshJoin() bool { return s.joining() && !s.admission.GetRetry() }

// outdated reports a session with an earlier owner than the room's.
func (s *Session) outdated() bool { return s.subscription != nil && s.epoch < s.room.claim.GetEpoch() }

// detach forgets the worker's session, so that whatever else comes for it is ignored.
func (s *Session) detach() {
	if s.subscription == nil {
		return
	}
	s.account()
	// Once the next epoch's media has come, the client drops this epoch's messages.
	if s.lingering {
		s.lingering = false
		s.connection().Flush()
	}
	s.room.unsubscribe(s)
	s.state = detached
}

// Evict sends the client to another gateway. A join has nothing to resume, and
// may yet commit, so its connection ends without an answer.
func (s *Session) Evict(now time.Time, why string) {
	var reason *signalpb.Error
	if !s.joining() {
		reason = Failure(signalpb.Error_CODE_RESUME, "%s", why)
	}
	// A client that has said goodbye may never go elsewhere, so its leave stays this gateway's to finish.
	if client := s.client; s.Orphan(now) {
		client.End(Goodbye(reason))
		return
	}
	s.End(reason)
}

// End closes the connection, with a reason unless that is nil, and tells the worker.
// It must be called when a connection is lost, too. A second call does nothing.
func (s *Session) End(reason *signalpb.Error) {
	s.tellDetached()
	s.finish(Goodbye(reason))
}

func (s *Session) tellDetached() {
	if s.subscription != nil {
		s.subscription.Send(&clusterpb.ToWorker{Session: s.number, Kind: &clusterpb.ToWorker_Detach{Detach: &clusterpb.Detach{}}})
	}
}

func (s *Session) finish(last *signalpb.ServerMessage) {
	if s.unproven() && last.GetClosed() != nil { // A stranger learns nothing about the room.
		last = Goodbye(s.unverified)
	} else if s.withdrawn && last.GetClosed().GetCode() == signalpb.Error_CODE_UNAUTHENTICATED {
		last = Goodbye(Failure(signalpb.Error_CODE_GONE, "the join was withdrawn"))
	}
	if last.GetClosed().GetEnded() && s.lostByItsShard() {
		last = Goodbye(joining.SessionLost())
	}
	if last.GetClosed().GetLost() && s.mayBeRecoveredElsewhere() {
		last = Goodbye(Failure(signalpb.Error_CODE_RESUME, "the store has just begun a new era: keep to your last gateway"))
	}
	if s.cannotRejoin && last.GetClosed().GetCode() == signalpb.Error_CODE_REJOIN { //mutant:old-client
		// Its join would pass for a newcomer's, and could undo a removal or enter another meeting.
		last = Goodbye(Failure(signalpb.Error_CODE_GONE, "%s, and this client is too old to join again by itself: upgrade it", last.GetClosed().GetMessage()))
	}
	if s.state != ended {
		s.connection().End(last)
		s.detach()
		s.state = ended
		s.room.remove(s)
	}
}
