package worker

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/link"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// gatewayConn is the sending side of a gateway's link, which rooms share fairly.
type gatewayConn interface {
	SendFor(room string, m proto.Message, wait time.Duration)
	Full(room string) bool
	Backlog() int
}

// gateway is one gateway's link, and the sessions on it.
type gateway struct {
	conn     gatewayConn
	mu       sync.Mutex
	sessions map[uint64]*session
}

func (w *worker) serveGateway(c *link.Conn) {
	g := &gateway{conn: c, sessions: map[uint64]*session{}}
	defer g.drop()
	defer w.keepalives.forget(c)
	w.keepalives.answer(w, c, false)
	c.SetReadDeadline(time.Now().Add(gatewayTimeout))
	for {
		m := &clusterpb.ToWorker{}
		if c.Receive(m) != nil {
			return
		}
		if m.GetKeepalive() != nil {
			c.SetReadDeadline(time.Now().Add(gatewayTimeout))
		}
		if m.GetKeepalive().GetAsk() {
			w.keepalives.answer(w, c, true)
		}
		w.fromGateway(g, m)
	}
}

func (w *worker) fromGateway(g *gateway, m *clusterpb.ToWorker) {
	switch kind := m.Kind.(type) {
	case *clusterpb.ToWorker_Attach:
		a := kind.Attach
		s := &session{id: m.Session, room: a.Room, epoch: a.Epoch, storeHint: m.StoreAvailable}
		if a.Admission = cmp.Or(a.Admission, a.Expired); a.Admission != nil {
			s.join = a
			w.queueJoin(g.open(s)[0])
			return
		}
		s.resume = &clusterpb.Resumption{Secret: a.Secret, Life: a.Life, Participant: a.Participant, Position: a.Position, Served: a.Served, ServedBy: a.ServedBy, Recoverable: a.Recoverable, Fallback: a.Fallback, Ssrcs: a.Ssrcs, TransportSequence: a.TransportSequence}
		w.route(g.open(s))
	case *clusterpb.ToWorker_Resumes:
		sessions := make([]*session, len(kind.Resumes.Items))
		for i, item := range kind.Resumes.Items {
			sessions[i] = &session{id: item.Session, room: kind.Resumes.Room, epoch: kind.Resumes.Epoch, resume: item, batched: true}
		}
		if len(sessions) > 0 {
			w.route(g.open(sessions...))
		}
	case *clusterpb.ToWorker_Command:
		w.route(g.open(&session{id: m.Session, room: kind.Command.Room, epoch: kind.Command.Epoch, storeHint: m.StoreAvailable, command: kind.Command}))
	case *clusterpb.ToWorker_Evictions:
		w.takeEvictions(kind.Evictions)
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
}

// queueJoin routes a join when it is its turn, or turns it away at once.
func (w *worker) queueJoin(s *session) {
	s.full = w.refusesJoin()
	enter := func() {
		// Those who were ahead of it in the queue may have filled the fleet.
		s.full = s.full || w.now() < time.Duration(w.census.fullUntil.Load()) && w.refusesJoin()
		w.route([]*session{s})
	}
	switch retry := s.join.Admission.Retry; {
	case !retry && s.full: // Only its room's owner can tell whether a retry is a newcomer's.
		s.finish(closed(s.epoch, full()))
	case w.admissionQueue.enqueue(s, enter):
	case retry:
		refusedJoinQueue.Inc()
		detach([]*session{s}, nil) // It may have committed, so it is not refused: the gateway asks again later.
	default:
		refusedJoinQueue.Inc()
		s.finish(closed(s.epoch, crowded()))
	}
}

func (w *worker) refusesJoin() bool {
	return w.reopening.refuses(time.Duration(w.census.fullUntil.Load()), func() int { return w.plane.Load().People }, w.now())
}

func (g *gateway) open(sessions ...*session) []*session {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, s := range sessions {
		s.gateway, g.sessions[s.id] = g, s
	}
	return sessions
}

func (g *gateway) forget(s *session) {
	g.mu.Lock()
	defer g.mu.Unlock()
	delete(g.sessions, s.id)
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
