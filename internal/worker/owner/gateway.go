package owner

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/clusterpb"
)

// GatewayConn is the sending side of a gateway's link, which rooms share fairly.
type GatewayConn interface {
	SendFor(room string, m proto.Message, wait time.Duration)
	Full(room string) bool
	Backlog() int
}

// Gateway is one gateway's link, and the sessions on it.
type Gateway struct {
	conn     GatewayConn
	mu       sync.Mutex
	sessions map[uint64]*Session
}

// NewGateway returns a link that has no sessions yet.
func NewGateway(conn GatewayConn) *Gateway {
	return &Gateway{conn: conn, sessions: map[uint64]*Session{}}
}

// Receive passes a message on to its session's owner. If the message opens
// sessions, it returns them for the worker to route. They are all for one room and epoch.
func (g *Gateway) Receive(m *clusterpb.ToWorker) (opened []*Session) {
	switch kind := m.Kind.(type) {
	case *clusterpb.ToWorker_Attach:
		a := kind.Attach
		s := &Session{id: m.Session, room: a.Room, epoch: a.Epoch, storeHint: m.StoreAvailable, listKeeper: m.Subscription}
		a.Admission = cmp.Or(a.Admission, a.Expired)
		if a.Admission != nil {
			s.join = a
			return g.open(s)
		}
		s.resume = &clusterpb.Resumption{Secret: a.Secret, MeetingId: a.MeetingId, Participant: a.Participant, Position: a.Position, Served: a.Served, ServedBy: a.ServedBy, Recoverable: a.Recoverable, Fallback: a.Fallback, Ssrcs: a.Ssrcs, TransportSequence: a.TransportSequence}
		return g.open(s)
	case *clusterpb.ToWorker_Resumes:
		sessions := make([]*Session, len(kind.Resumes.Items))
		for i, item := range kind.Resumes.Items {
			sessions[i] = &Session{id: item.Session, room: kind.Resumes.Room, epoch: kind.Resumes.Epoch, resume: item, batched: true, listKeeper: m.Subscription}
		}
		return g.open(sessions...)
	case *clusterpb.ToWorker_Command:
		return g.open(&Session{id: m.Session, room: kind.Command.Room, epoch: kind.Command.Epoch, storeHint: m.StoreAvailable, command: kind.Command})
	case *clusterpb.ToWorker_Detach:
		if s := g.session(m.Session); s != nil {
			s.abandon()
		}
	default:
		if s := g.session(m.Session); s != nil {
			if o := s.owner.Load(); o != nil {
				o.hear(s, m)
			}
		}
	}
	return nil
}

func (g *Gateway) open(sessions ...*Session) []*Session {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, s := range sessions {
		s.gateway, g.sessions[s.id] = g, s
	}
	return sessions
}

func (g *Gateway) forget(s *Session) {
	g.mu.Lock()
	defer g.mu.Unlock()
	delete(g.sessions, s.id)
}

func (g *Gateway) session(id uint64) *Session {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.sessions[id]
}

// Drop ends every session of a link that has closed.
func (g *Gateway) Drop() {
	g.mu.Lock()
	sessions := slices.Collect(maps.Values(g.sessions))
	g.mu.Unlock()
	for _, s := range sessions {
		s.abandon()
	}
}
