package seeded

import (
	"math"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/link"
)

const messagesOnLinks = "messages on links"

// simConn is one end of an ordered link. Closing it loses some of what is in flight.
type simConn struct {
	w       *World
	in      *process
	other   *simConn
	latency time.Duration
	// distance is added to the time of each message, with no jitter.
	distance time.Duration
	// busy is when the last message arrives, and nothing arrives after cut.
	busy, cut time.Duration
	receive   func([]byte)
	closed    func()
	done      chan struct{}
	// lingers has a Close lose nothing, as when the network has taken all that was sent.
	lingers bool
	// timedOut, if it is set, runs when a hold-up has kept this end from hearing anything for idleTimeout.
	timedOut           func()
	idleTimeout, heard time.Duration

	// rate is how many bytes a second the network takes, or 0 for all at once.
	// The rest waits in the production queue, from which one write at a time is on its way.
	rate    int
	queue   link.Queue
	writing int
}

func (w *World) link(a, b *process, latency time.Duration) (near, far *simConn) {
	end := func(in *process) *simConn {
		c := &simConn{w: w, in: in, latency: latency, cut: math.MaxInt64, closed: func() {}, done: make(chan struct{})}
		in.conns = append(in.conns, c)
		return c
	}
	near, far = end(a), end(b)
	near.other, far.other = far, near
	if b.dead {
		far.Close()
	}
	return near, far
}

// linkServers is link for two servers, which may be in different regions.
func (w *World) linkServers(a, b *process, latency time.Duration) (near, far *simConn) {
	near, far = w.link(a, b, latency)
	near.distance, far.distance = w.distance, w.distance
	return near, far
}

// listen has a link decode each message as a new M.
func listen[M any, P interface {
	*M
	proto.Message
}](c *simConn, handle func(P)) {
	c.receive = func(data []byte) {
		m := P(new(M))
		mustUnmarshal(data, m)
		handle(m)
	}
}

func mustUnmarshal(data []byte, m proto.Message) {
	if err := proto.Unmarshal(data, m); err != nil {
		panic(err)
	}
}

func (c *simConn) open() bool { return c != nil && c.cut == math.MaxInt64 }

func (c *simConn) Send(m proto.Message) { c.SendWithin(m, 0) }

func (c *simConn) SendWithin(m proto.Message, wait time.Duration) {
	c.enqueue(wait, func() error { return c.queue.Add(m) })
}

func (c *simConn) SendFor(room string, m proto.Message, wait time.Duration) {
	c.enqueue(wait, func() error { return c.queue.AddFor(room, m) })
}

func (c *simConn) Full(room string) bool {
	if c == nil || !c.queue.Full(room) {
		return false
	}
	c.w.Seen["rooms that found a link full"]++
	return true
}

func (c *simConn) Backlog() int { return c.queue.Len() + c.writing }

func (c *simConn) enqueue(wait time.Duration, add func() error) {
	if !c.open() {
		return
	}
	if wait > 0 {
		c.w.Seen["messages that may wait"]++
	}
	if err := add(); err != nil {
		panic(err)
	}
	c.write()
}

// write puts what is waiting on the network, as fast as that takes it.
func (c *simConn) write() {
	for c.writing == 0 && c.queue.Len() > 0 && c.open() {
		frames := c.queue.Take(nil)
		if c.rate > 0 {
			c.writing = len(frames)
			length := time.Duration(len(frames)) * time.Second / time.Duration(c.rate)
			c.stall(length)
			c.w.after(length, c.in, func() {
				c.writing = 0
				c.write()
			})
		}
		for len(frames) > 0 {
			var data []byte
			data, frames = link.Cut(frames)
			c.carry(data)
		}
	}
}

func (c *simConn) carry(data []byte) {
	w := c.w
	w.note(uint64(len(data)))
	at := max(c.busy, w.Now+c.held()+c.distance+c.latency/2+w.upTo(c.latency))
	w.Seen[messagesOnLinks]++
	c.busy = at
	w.after(at-w.Now, c.other.in, func() {
		if at <= c.cut && c.other.open() {
			c.other.heard = w.Now
			c.other.receive(data)
		}
	})
}

func (c *simConn) Done() <-chan struct{} { return c.done }

func (c *simConn) Close() {
	switch {
	case !c.open():
	case c.lingers:
		c.giveUp()
	default:
		c.closeAfter(c.w.upTo(2 * c.latency))
	}
}

// giveUp is a Close that loses nothing: what was sent arrives, however late, and the end as much as a second after that.
func (c *simConn) giveUp() {
	if c.open() {
		c.closeAfter(max(c.busy-c.w.Now, 0) + c.w.upTo(pick(c.w, 0, time.Second, time.Second)))
	}
}

// holdUp stalls a link, and has each end give it up if that takes longer than its timeout.
func (c *simConn) holdUp(length, timeout time.Duration) {
	if c.open() {
		c.stall(length)
		if length > timeout {
			c.w.Seen["links that delivered after they were given up"]++
			c.w.after(timeout, nil, c.giveUp)
		}
		c.other.heard = c.w.Now // Pings are not modelled.
		c.other.watchSilence()
	}
}

// watchSilence looks at this end once a second, for as long as the other is held up.
func (c *simConn) watchSilence() {
	switch w := c.w; {
	case w.Now >= c.other.busy:
	case c.timedOut != nil && w.Now-c.heard >= c.idleTimeout:
		w.Seen["links that their receivers timed out"]++
		c.timedOut()
	default:
		w.after(time.Second, c.in, c.watchSilence)
	}
}

func (c *simConn) closeAfter(linger time.Duration) {
	c.cut = c.w.Now + c.distance + linger
	close(c.done)
	c.w.after(0, c.in, func() { c.closed() })
	c.w.after(c.held()+c.distance+linger+1, c.other.in, c.other.Close)
}

// held returns for how long a partition holds back what is sent now. Only links among workers and gateways are held.
func (c *simConn) held() time.Duration {
	if c.in.far == c.other.in.far || c.w.Now >= c.w.heals || c.w.exempt(c.in) || c.w.exempt(c.other.in) {
		return 0
	}
	c.w.Seen["messages held by a partition"]++
	return c.w.heals - c.w.Now
}

// stall holds up what is sent for a time, as a lost TCP segment does.
func (c *simConn) stall(length time.Duration) { c.busy = max(c.busy, c.w.Now+length) }

// datagram delivers over UDP: late, out of order or never.
func (w *World) datagram(deliver func()) {
	if !w.chance(w.loss) {
		w.after(5*ms+w.upTo(w.jitter), nil, deliver)
	}
}

func mustMarshal(m proto.Message) []byte { return orPanic(proto.Marshal(m)) }
