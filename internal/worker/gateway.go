package worker

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/link"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// gatewayConn is the sending side of a gateway's link.
type gatewayConn interface {
	Send(m proto.Message)
	SendWithin(m proto.Message, wait time.Duration)
}

// gateway is one gateway's link, and the sessions on it.
type gateway struct {
	conn     gatewayConn
	mu       sync.Mutex
	sessions map[uint64]*session
}

// session is one client connection's attachment to one epoch of a room.
type session struct {
	gateway *gateway
	id      uint64
	owner   atomic.Pointer[owner]
	ended   atomic.Bool
	// resumes says that it is a participant's, and so needs no entry in the log.
	resumes bool
	// storeHint says that the gateway found the store available when it opened the session.
	storeHint bool
	// person is the owner's alone. It is nil until the client has been attached.
	person *person
	// So are these. A session that is behind gets its feed from a sweep, and has had it through position.
	behind   bool
	position uint64
}

func (w *worker) serveGateway(c *link.Conn) {
	g := &gateway{conn: c, sessions: map[uint64]*session{}}
	defer g.drop()
	keepalives := startKeepalives(w, c)
	for {
		m := &clusterpb.ToWorker{}
		if c.Receive(m) != nil {
			return
		}
		keepalives.received(m)
		w.fromGateway(g, m)
	}
}

func (w *worker) fromGateway(g *gateway, m *clusterpb.ToWorker) {
	switch kind := m.Kind.(type) {
	case *clusterpb.ToWorker_Attach:
		s := g.open(m)
		s.resumes = kind.Attach.Admission == nil
		enter := func() { w.route(s, kind.Attach.Room, kind.Attach.Epoch, func(o *owner) { o.attach(s, kind.Attach) }) }
		switch {
		case s.resumes:
			enter()
		case w.admissionQueue.enqueue(s, enter):
		case kind.Attach.Admission.Retry:
			s.detach(nil) // It may have committed, so it is not refused: the gateway asks again later.
		default:
			s.finish(forClient(kind.Attach.Epoch, &signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Closed{Closed: crowded()}}))
		}
	case *clusterpb.ToWorker_Command:
		s := g.open(m)
		w.route(s, kind.Command.Room, kind.Command.Epoch, func(o *owner) { o.command(s, kind.Command) })
	case *clusterpb.ToWorker_Detach:
		if s := g.session(m.Session); s != nil {
			s.abandon()
		}
	default:
		if s := g.session(m.Session); s != nil {
			if o := s.owner.Load(); o != nil {
				o.postBrief(func() { o.fromClient(s, m) })
			}
		}
	}
}

func (g *gateway) open(first *clusterpb.ToWorker) *session {
	g.mu.Lock()
	defer g.mu.Unlock()
	s := &session{gateway: g, id: first.Session, storeHint: first.StoreAvailable}
	g.sessions[s.id] = s
	return s
}

func (g *gateway) session(id uint64) *session {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.sessions[id]
}

// drop ends every session of a link that has closed.
func (g *gateway) drop() {
	g.mu.Lock()
	sessions := slices.Collect(maps.Values(g.sessions))
	g.mu.Unlock()
	for _, s := range sessions {
		s.abandon()
	}
}

// route gives the session to an owner. The caller holds the worker's lock, so
// the owner has not been forgotten, and will look at its mailbox once more.
func (s *session) route(o *owner, start func(*owner)) {
	s.owner.Store(o)
	o.post(func() { o.accept(s, func() { start(o) }) })
}

// end reports whether the session had not ended before.
func (s *session) end() bool {
	s.gateway.mu.Lock()
	defer s.gateway.mu.Unlock()
	delete(s.gateway.sessions, s.id)
	return !s.ended.Swap(true)
}

// abandon ends a session that the gateway has left.
func (s *session) abandon() {
	s.end()
	if o := s.owner.Load(); o != nil {
		o.post(func() { o.unbind(s) })
	}
}

// detach ends the session, and has the gateway look for the room's owner again.
// successor is nil unless the room was handed over.
func (s *session) detach(successor *logpb.Claim) {
	s.finish(&clusterpb.FromWorker{Kind: &clusterpb.FromWorker_Detach{Detach: &clusterpb.Detach{Successor: successor}}})
}

// finish sends a session's last message.
func (s *session) finish(m *clusterpb.FromWorker) {
	if s.end() {
		s.send(m)
	}
}

func (s *session) send(m *clusterpb.FromWorker) {
	m.Sessions = []uint64{s.id}
	s.gateway.conn.Send(m)
}

// forClient wraps a message for the gateway to pass on.
func forClient(epoch uint64, m *signalpb.ServerMessage) *clusterpb.FromWorker {
	m.Epoch = epoch
	return &clusterpb.FromWorker{Kind: &clusterpb.FromWorker_Message{Message: m}}
}
