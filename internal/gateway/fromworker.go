package gateway

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// A write to a client costs far more than the bytes in it. So news for a crowd
// waits for more news, except on its way to whoever asked for it. The wait grows
// with the crowd, which holds a room to about 10,000 writes a second, however
// many gateways it is spread over.
const (
	crowd      = 32
	lingerEach = 100 * time.Microsecond
	maxLinger  = 150 * time.Millisecond
)

// workerMessage is a worker's message, with the work that all its recipients share done once.
type workerMessage struct {
	*clusterpb.FromWorker
	// encoded is a message that goes to every recipient as it is.
	encoded []byte
	within  time.Duration
	actor   uint32
}

func prepare(m *clusterpb.FromWorker) *workerMessage {
	n := &workerMessage{FromWorker: m}
	delivery, talkers := m.GetDelivery(), m.GetMessage().GetTalkers()
	if talkers != nil {
		n.encoded = encode(m.GetMessage())
	}
	if size := max(int(m.GetAudience()), len(m.GetSessions())); size >= crowd && (delivery != nil || talkers != nil) {
		var event signalpb.Event
		_ = proto.Unmarshal(delivery.GetEvent(), &event)
		n.within, n.actor = min(time.Duration(size)*lingerEach, maxLinger), event.GetActor()
	}
	if delivery != nil {
		deliveries.Add(float64(len(m.GetSessions())))
	}
	return n
}

// hear takes a worker's message for one of the client's sessions, past or present.
func (s *clientSession) hear(session uint64, n *workerMessage) {
	s.room.mu.Lock()
	defer s.room.mu.Unlock()
	if session != s.session {
		return
	}
	switch kind := n.GetKind().(type) {
	case *clusterpb.FromWorker_Delivery:
		s.deliver(kind.Delivery, n)
	case *clusterpb.FromWorker_Message:
		s.tell(kind.Message, n)
	case *clusterpb.FromWorker_Detach:
		if s.roomDeleted || !s.room.follow(kind.Detach.GetSuccessor()) {
			s.detached()
		}
	}
}

// linkLost takes the end of the link that carried a session.
func (s *clientSession) linkLost(session uint64) {
	s.room.mu.Lock()
	defer s.room.mu.Unlock()
	if session == s.session {
		s.detached()
	}
}

// detached takes the end of a session that the gateway did not ask for.
func (s *clientSession) detached() {
	s.endSession()
	if s.roomDeleted {
		s.end(gone())
		return
	}
	s.room.retryLater()
}

// deliver turns the positions since the client's last event into a counted run.
func (s *clientSession) deliver(m *clusterpb.Delivery, n *workerMessage) {
	within := n.within
	if n.actor == s.participant.Load() {
		within = 0
	}
	if m.GetPosition() > s.position {
		s.client.socket.Account(s.epoch, s.position+1, m.GetPosition(), m.GetEvent(), within)
		s.position = m.GetPosition()
	}
}

func (s *clientSession) tell(m *signalpb.ServerMessage, n *workerMessage) {
	switch kind := m.GetKind().(type) {
	case *signalpb.ServerMessage_Attached:
		s.attached(kind.Attached)
	case *signalpb.ServerMessage_Route:
		s.routed(kind.Route)
	case *signalpb.ServerMessage_Closed:
		s.client.endWith(m)
		s.endSession()
		delete(s.room.clientSessions, s)
		return
	}
	encoded := n.encoded
	if encoded == nil {
		encoded = encode(m)
	}
	s.client.socket.Send(encoded, n.within)
}

// attached completes an Attached, and makes the session live.
func (s *clientSession) attached(m *signalpb.Attached) {
	r := s.room
	if s.admission != nil {
		s.participant.Store(m.GetParticipant())
		s.admission, s.position = nil, m.GetRoster().GetPosition()
	} else if s.handedOff {
		reattachSeconds.Observe(time.Since(r.followed).Seconds())
	}
	if s.attachment++; s.attachment == 1 {
		r.g.connections.prove(s.client.conn)
	}
	s.worker.noteAttached(s.session, personOf(r.name, s.participant.Load()))
	for _, dropped := range s.unsent {
		s.overtake(dropped.GetCounter())
	}
	s.live, s.handedOff, s.unsent, s.served = true, false, nil, s.tried
	if m.Attachment, m.Ticket = s.attachment, r.ticket; s.behind() {
		m.Ticket = r.g.sealTicket(r.name, s.served)
	}
	if m.GetRoute() != nil {
		s.routed(m.GetRoute())
	}
}

// routed completes a Route, and notes the highest SSRC that each slot has been given.
func (s *clientSession) routed(m *signalpb.Route) {
	m.IceServers = s.client.g.relay.servers(s.room.name, s.participant.Load(), time.Now())
	sameTransport := s.transport == 0 || s.transport == m.GetTransport()+1
	s.transport, s.transportSequence = m.GetTransport()+1, m.GetTransportSequence()
	if !sameTransport || len(s.ssrcs) != len(m.GetSsrcs()) {
		s.ssrcs = make([]uint32, len(m.GetSsrcs()))
	}
	for slot, ssrc := range m.GetSsrcs() {
		s.ssrcs[slot] = max(s.ssrcs[slot], ssrc)
	}
}
