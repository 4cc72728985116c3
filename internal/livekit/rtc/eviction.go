package rtc

import (
	"time"

	"github.com/lanternwork/lantern/internal/media/handshake"
	"github.com/lanternwork/lantern/proto/livekitpb"
)

// A stopping gateway asks each client to resume, and the gateway that she comes to takes her call over. If her handshake never
// ends she must join again instead, and so do some SDKs if one attempt to resume fails. She then drops her data channels, and repeats nothing.
// So the gateway first lets those run empty, and gives her a token with which the next can fetch what she misses meanwhile.

const (
	// A channel that has brought nothing for longQuiet is empty. A client that never pauses for that long gets choosyFor, and then shortQuiet must do.
	longQuiet, shortQuiet, choosyFor = 500 * time.Millisecond, 10 * time.Millisecond, 5 * time.Second
	// EvictionTimeout is how long a call may wait for that, as through a store outage. Supervisors commonly allow a stop 30 s.
	EvictionTimeout = 20 * time.Second
	// rejoinWait is how long a client may go on sending once it is told. livekit-client does so for up to 500 ms, so that not all come at once.
	rejoinWait = 3 * time.Second
	// balancerWait is how long a balancer has to notice the stop, and emptyWait how long a call that can move then has to run empty.
	balancerWait, emptyWait = 1500 * time.Millisecond, time.Second
	// resumeWait is how long a client has to find another gateway. After that it may be waiting for this one's successor.
	resumeWait = 3 * time.Second
	// missedWait bounds how long fetching the missed packets may hold a join up.
	missedWait = 3 * time.Second
)

// eviction is how far a stopping gateway has come with a call.
type eviction struct {
	// began is zero until the gateway stops. attempts counts the client's resumes here since.
	began    time.Time
	attempts int
	// asked is when the client was asked to resume, or zero, and told says that it has been told to join again.
	asked time.Time
	told  bool
}

func (c *call) evict() {
	c.eviction.began = c.now
	c.planEviction()
}

// planEviction also follows a resume that has come back to the stopping gateway.
func (c *call) planEviction() {
	e := &c.eviction
	e.attempts, e.asked, c.deliveries.withholding = e.attempts+1, time.Time{}, false
	attempt, wait := e.attempts, max(balancerWait, c.settled.Sub(c.now))
	since := c.now.Add(wait)
	var try func()
	try = func() {
		if e.attempts == attempt && !c.left && !c.sendAwayIfEmpty(c.since(since)) {
			c.after(shortQuiet, try)
		}
	}
	c.after(wait, try)
}

// sendAwayIfEmpty reports whether it has.
func (c *call) sendAwayIfEmpty(waited time.Duration) bool {
	silence, movable := c.messages.silence(), c.movable()
	if !movable && c.socket != nil && waited < handshake.Timeout {
		return false
	}
	overdue := waited > EvictionTimeout || movable && waited > emptyWait
	quiet := silence > longQuiet || (movable || waited > choosyFor) && silence > shortQuiet
	c.deliveries.withholding = c.deliveries.withholding || quiet || overdue
	// livekit-client joins again if it must resume with an offer open.
	negotiating := movable && c.negotiator.awaited != 0
	if empty := quiet && len(c.deliveries.sent) == 0 && !negotiating; !empty && !overdue {
		return false
	}
	c.save()
	if movable {
		c.eviction.asked = c.now
		c.askForResume()
		return true
	}
	c.eviction.told = c.socket != nil
	c.send(rejoin(livekitpb.DisconnectReason_SERVER_SHUTDOWN, "").message())
	c.readLastPackets(rejoinWait)
	return true
}

// awaitSuccessor ends a call that no gateway has asked for, once her token has all that a successor needs.
func (c *call) awaitSuccessor() {
	e := c.eviction
	if e.began.IsZero() || c.left {
		return
	}
	idle := !e.asked.IsZero() && c.since(e.asked) > resumeWait && c.socket == nil && c.messages.settled()
	if idle || c.since(e.began) > EvictionTimeout && c.movable() {
		c.end(moved("the gateway has stopped"))
	}
}
