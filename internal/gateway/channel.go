package gateway

import (
	"sync"
	"time"

	"github.com/lanternwork/lantern/internal/gateway/session"
	"github.com/lanternwork/lantern/internal/link"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

const (
	// longFanOut is the number of recipients that take longer than waking a thread.
	longFanOut = 128
	// With maxInbox bytes waiting, the link waits for the room, and so the worker for the link. A room hears messages
	// about as fast as a link decodes them, so that takes a starved gateway. Each counts as messageCost more than its list and event.
	maxInbox, messageCost = 8 << 20, 2 << 10
)

// channel is a [session.Channel]. It belongs to one connection of a worker's link, so
// nothing that is meant for a lost one can reach the next.
type channel struct {
	room   *localRoom
	worker *worker
	conn   *link.Conn
	id     uint64

	mu sync.Mutex
	// inbox has the worker's messages that the room has yet to hear, and size their bytes. If there are any, the room's mail has an action that takes them.
	inbox []*clusterpb.FromWorker
	size  int
}

// subscribe returns nil if the link is down. If its first dial is under way, the room is told when that succeeds.
func (w *worker) subscribe(r *localRoom) session.Channel {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.conn == nil {
		if w.broken == nil {
			w.waiting[r] = true
		}
		return nil
	}
	c := &channel{room: r, worker: w, conn: w.conn}
	c.id = w.listenLocked(c)
	r.addChannel(c)
	return c
}

func (c *channel) ID() uint64 { return c.id }
func (c *channel) Full() bool { return c.conn.Full(c.room.name) }

func (c *channel) Send(m *clusterpb.ToWorker) {
	switch m.GetKind().(type) {
	case *clusterpb.ToWorker_Request:
		requests.Inc()
		c.conn.SendFor(c.room.name, m, c.room.g.untilGrid(m.GetRequest()))
	case *clusterpb.ToWorker_Attach, *clusterpb.ToWorker_Resumes, *clusterpb.ToWorker_Confirm:
		c.conn.SendFor(c.room.name, m, 0)
		c.conn.Hurry() // Media waits for these.
	default:
		c.conn.SendFor(c.room.name, m, 0)
	}
}

func (c *channel) Open() uint64 {
	w := c.worker
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.conn != c.conn {
		return w.g.fleet.numbers.Add(1) // The room is about to hear that the link is lost.
	}
	return w.listenLocked(c)
}

func (c *channel) Forget(number uint64) { c.worker.forget(number) }

func (c *channel) Close() {
	c.room.removeChannel(c)
	c.worker.forget(c.id)
}

func (c *channel) Reach(number uint64, participant uint32, lost bool) {
	w := c.worker
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.listeners[number] != nil {
		w.reach.attached[number] = person{c.room.name, participant}
		w.reach.note(number, lost)
	}
}

// hear runs in the link's turn. It leaves long work to a goroutine, so that a takeover's
// rooms are served side by side, and a large room's news holds up no other room.
func (c *channel) hear(m *clusterpb.FromWorker) {
	if m.GetDelivery() != nil {
		deliveries.Add(float64(session.Recipients(m)))
	}
	const numberSize = 8
	c.mu.Lock()
	c.inbox, c.size = append(c.inbox, m), c.size+messageCost+numberSize*len(m.GetSessions())+len(m.GetDelivery().GetEvent())
	first, full := len(c.inbox) == 1, c.size >= maxInbox
	c.mu.Unlock()
	switch {
	case full:
		c.room.do(c.emptyInbox)
	case !first:
	case m.GetWelcomes() != nil || session.Recipients(m) >= longFanOut:
		c.room.turns.delegate(0, func() { c.room.run(c.emptyInbox) })
	default:
		c.room.post(c.emptyInbox)
	}
}

func (c *channel) emptyInbox(now time.Time, sessions *session.Room) {
	c.mu.Lock()
	messages := c.inbox
	c.inbox, c.size = nil, 0
	c.mu.Unlock()
	sessions.Hear(now, messages...)
}

func (c *channel) linkLost(number uint64) {
	if number == c.id {
		c.room.post(func(now time.Time, sessions *session.Room) { sessions.LinkLost(now, c) })
	}
}
