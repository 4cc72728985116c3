package gateway

import (
	"slices"
	"sync/atomic"

	"github.com/lanternwork/lantern/internal/gateway/admin"
	"github.com/lanternwork/lantern/internal/slice"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// clientSession is a client's place in a room, and all that it takes to attach the
// client to the next owner. The room's lock guards it.
type clientSession struct {
	client *client
	room   *localRoom
	secret []byte

	// admission is set until a join has had its first Attached. Its Retry says
	// that some worker may have the join, which then can never be refused.
	admission    *clusterpb.Admission
	expectedSize uint32

	participant atomic.Uint32
	// position is the last one that the feed has accounted for.
	position uint64
	ssrcs    []uint32
	// transport is that of the last Route, plus one.
	transport         uint64
	transportSequence uint32

	// session is 0 while there is none. It is live from its Attached on.
	session    uint64
	worker     *worker
	epoch      uint64
	live       bool
	attachment uint32
	// served is the claim of the client's last Attached, and tried that of the
	// last attempt at a session.
	served, tried *logpb.Claim
	// handedOff is set from a change of epoch until the next Attached.
	handedOff bool
	// roomDeleted is set when the room is deleted. The client waits for the
	// last events of its session, and gets no other.
	roomDeleted bool
	// unsent holds the refusals that an outage would bring for the requests that
	// were dropped since the last Attached, and that no worker has had.
	unsent []*signalpb.Refusal
	// overtaken lists the requests that the client is about to repeat for an
	// Attached, and that no worker has had.
	overtaken []uint64
	notices   notices
}

// handle takes any message from the client but its first.
func (s *clientSession) handle(m *signalpb.ClientMessage) *signalpb.Error {
	if ping := m.GetPing(); ping != nil {
		s.client.socket.Reply(encode(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Pong{Pong: ping}}))
		return nil
	}
	s.room.mu.Lock()
	defer s.room.mu.Unlock()
	switch kind := m.GetKind().(type) {
	case *signalpb.ClientMessage_Request:
		if kind.Request.GetCounter() == 0 {
			return failure(signalpb.Error_CODE_INVALID, "request counters start at 1")
		}
		s.request(kind.Request)
	case *signalpb.ClientMessage_Confirm:
		s.pass(&clusterpb.ToWorker{Kind: &clusterpb.ToWorker_Confirm{Confirm: kind.Confirm}})
	case *signalpb.ClientMessage_Report:
		s.pass(&clusterpb.ToWorker{Kind: &clusterpb.ToWorker_Report{Report: kind.Report}})
	case *signalpb.ClientMessage_Reach:
		if s.live && kind.Reach.GetEpoch() == s.epoch {
			s.worker.noteReach(s.session, kind.Reach.GetLost())
		}
	case *signalpb.ClientMessage_Join, *signalpb.ClientMessage_Resume:
		return failure(signalpb.Error_CODE_INVALID, "only the first message may be a Join or a Resume")
	}
	// Any other kind is from a newer client.
	return nil
}

// request passes a request on, refuses it or drops it. A dropped one is not
// lost: an Attached is still to come, after which the client sends it again.
func (s *clientSession) request(m *signalpb.Request) {
	counter := m.GetCounter()
	if m.GetAttachment() != s.attachment {
		if !m.GetRetry() {
			s.overtake(counter)
		}
		return
	}
	overtaken := slices.Contains(s.overtaken, counter)
	s.overtaken = slice.Without(s.overtaken, counter)
	refusable := !m.GetRetry() || overtaken
	// A client ignores the refusal of a retry unless it is final. This one can be: the
	// client sends no further copy before another Attached, which the refusal precedes.
	refusal := func() *signalpb.Refusal { return &signalpb.Refusal{Counter: counter, Final: overtaken} }
	switch v := s.client.g.health.verdict(s.room.shard); {
	// The worker would refuse it too, but may have just gone silent, and then nobody could.
	case refusable && v.refuses():
		refused := refusal()
		refused.Error = v.refusal()
		s.refuse(refused)
	case s.live:
		requests.Inc()
		s.pass(&clusterpb.ToWorker{Kind: &clusterpb.ToWorker_Request{Request: m}, StoreAvailable: s.room.expectsStore()})
	case refusable && len(s.unsent) < messageBurst:
		s.unsent = append(s.unsent, refusal())
	}
}

func (s *clientSession) overtake(counter uint64) {
	if len(s.overtaken) < messageBurst {
		s.overtaken = append(s.overtaken, counter)
	}
}

func (s *clientSession) pass(m *clusterpb.ToWorker) {
	if s.live {
		m.Session = s.session
		s.worker.send(m)
	}
}

// refuse needs no lock.
func (s *clientSession) refuse(refusal *signalpb.Refusal) {
	refusals.WithLabelValues(admin.Word(refusal.GetError().GetCode())).Inc()
	s.client.socket.Send(encode(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Refusal{Refusal: refusal}}), 0)
}

// fresh reports a join that no worker can have.
func (s *clientSession) fresh() bool { return s.admission != nil && !s.admission.GetRetry() }

// behind reports a session with an earlier owner than the room's.
func (s *clientSession) behind() bool { return s.session != 0 && s.epoch < s.room.claim.GetEpoch() }

// fallback returns the claim to try in an outage. The store may have fallen before
// it told the room's new owner, while the last one forwards on and needs its clients
// to roll slots. So attempts alternate between the two.
func (s *clientSession) fallback() *logpb.Claim {
	claim, last := s.room.claim, s.served
	if s.tried == claim && last != nil && last.GetEpoch() < claim.GetEpoch() && !s.room.g.fleet.worker(last.GetOwner()).lost() {
		return last
	}
	return claim
}

// attach opens a session with a claim's owner, unless its link is down.
func (s *clientSession) attach(claim *logpb.Claim) {
	s.tried = claim
	w, epoch := s.room.g.fleet.worker(claim.GetOwner()), claim.GetEpoch()
	attach := &clusterpb.Attach{
		Room: s.room.name, Epoch: epoch, Secret: s.secret, Admission: s.admission,
		Participant: s.participant.Load(), Position: s.position, Ssrcs: s.ssrcs, TransportSequence: s.transportSequence,
	}
	if s.session = w.open(s, &clusterpb.ToWorker{Kind: &clusterpb.ToWorker_Attach{Attach: attach}, StoreAvailable: s.room.expectsStore()}); s.session == 0 {
		return
	}
	s.worker, s.epoch = w, epoch
	if s.admission != nil {
		s.admission.Retry = true
	}
}

// endSession forgets the session with the worker, and ignores whatever else comes for it.
func (s *clientSession) endSession() {
	if s.session != 0 {
		// Once the next epoch's media has come, the client drops what is left of this one.
		s.client.socket.Flush()
		s.worker.forget(s.session)
		s.session, s.worker, s.live = 0, nil, false
	}
}

// evict sends the client to another gateway. A join has nothing to resume, and
// may yet commit, so its connection ends without an answer.
func (s *clientSession) evict(why string) {
	if s.admission != nil {
		s.end(nil)
		return
	}
	s.end(failure(signalpb.Error_CODE_RESUME, "%s", why))
}

// end closes the connection, and tells the worker.
func (s *clientSession) end(reason *signalpb.Error) {
	s.client.end(reason)
	if s.session != 0 {
		s.worker.send(&clusterpb.ToWorker{Session: s.session, Kind: &clusterpb.ToWorker_Detach{Detach: &clusterpb.Detach{}}})
	}
	s.endSession()
	delete(s.room.clientSessions, s)
}

// leave is the last call on a client session.
func (s *clientSession) leave() {
	s.room.mu.Lock()
	s.end(nil)
	s.room.mu.Unlock()
	s.client.g.rooms.release(s.room)
}
