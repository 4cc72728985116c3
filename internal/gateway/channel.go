package gateway

import (
	"time"

	"github.com/lanternwork/lantern/internal/gateway/session"
	"github.com/lanternwork/lantern/internal/link"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// channel is a [session.Channel]. It belongs to one connection of a worker's link, so
// nothing that is meant for a lost one can reach the next.
type channel struct {
	room         *localRoom
	worker       *worker
	conn         *link.Conn
	id           uint64
	takesBatches bool
}

// subscribe returns nil if the link is down.
func (w *worker) subscribe(r *localRoom) session.Channel {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.conn == nil {
		return nil
	}
	c := &channel{room: r, worker: w, conn: w.conn, takesBatches: w.takesBatches}
	c.id = w.listenLocked(c)
	return c
}

func (c *channel) ID() uint64         { return c.id }
func (c *channel) TakesBatches() bool { return c.takesBatches }
func (c *channel) Full() bool         { return c.conn.Full(c.room.name) }

func (c *channel) Send(m *clusterpb.ToWorker) {
	if m.GetRequest() != nil {
		requests.Inc()
	}
	c.conn.SendFor(c.room.name, m, 0)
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
func (c *channel) Close()               { c.worker.forget(c.id) }

func (c *channel) Reach(number uint64, participant uint32, lost bool) {
	w := c.worker
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.listeners[number] != nil {
		w.reach.attached[number] = personOf(c.room.name, participant)
		w.reach.note(number, lost)
	}
}

func (c *channel) hear(m *clusterpb.FromWorker) {
	if m.GetDelivery() != nil {
		deliveries.Add(float64(len(m.GetSessions())))
	}
	c.room.do(func(now time.Time, sessions *session.Room) { sessions.Hear(now, m) })
}

func (c *channel) linkLost(number uint64) {
	if number == c.id {
		c.room.do(func(now time.Time, sessions *session.Room) { sessions.LinkLost(now, c) })
	}
}
