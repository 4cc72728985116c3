package client

import (
	"errors"
	"math/rand/v2"
	"time"
)

// The browser SDK has the same values. "Timeouts" in docs/protocol.md explains
// them, and a test on each side compares them with that table.
const (
	// silence is how long an expected thing may be missing before the client asks why.
	silence = 300 * time.Millisecond
	// stall takes the place of silence for media that has been steady. A handoff is announced sooner than this.
	stall = 150 * time.Millisecond
	// steadyAfter is how long media must come, with no pause of half a stall, to be steady.
	steadyAfter = 500 * time.Millisecond
	// beatInterval spaces routine ICE checks, and is how long a gateway may go unheard.
	beatInterval = 5 * time.Second
	// idleInterval is how long gateway and worker may both go unheard. The worker
	// sends something every second, so beyond this the room may have moved.
	idleInterval = 1200 * time.Millisecond
	// keepAlive is how long the client may say nothing to its gateway.
	keepAlive = 10 * time.Second
	// dialTimeout is long because a slow dial does not hold up the next one.
	dialTimeout = 8 * time.Second
	// settledAfter is how long a connection must last to end a run of failures.
	settledAfter = time.Second

	firstBackoff = 100 * time.Millisecond
	lastBackoff  = 2 * time.Second
	// darkBackoff takes its place after failed dials while the worker is silent too, since a gateway's return may bring media back.
	darkBackoff = time.Second

	// lostAfter is when the gateway hears that the worker is silent.
	lostAfter = 600 * time.Millisecond
	// probeMargin is how much later than the Route that tells of them a probe's packets may come.
	probeMargin = 120 * time.Millisecond
	// leapLasts is how long a round trip must have been over a stall longer than it was, before that is reported.
	leapLasts = 8 * time.Second
	// longestGap is how long after a handoff a stream is still waited for.
	longestGap = 30 * time.Second
)

// A join may be passed on by gateways that are in doubt joinProbes times, within joinProbing. Then it asks for their answer.
const joinProbes, joinProbing = 4, 500 * time.Millisecond

// Backoff is how long to wait after a number of failures in a row, the last of
// which was err: 100 ms doubling to 2 s, or the service's hint if that is
// longer, spread so that a crowd does not come back together.
func Backoff(failures int, err error) time.Duration { return backoffUpTo(lastBackoff, failures, err) }

func backoffUpTo(last time.Duration, failures int, err error) time.Duration {
	half := min(firstBackoff<<min(max(failures-1, 0), 5), last) / 2
	var hint time.Duration
	if refusal, ok := errors.AsType[*Error](err); ok {
		hint = refusal.RetryAfter
	}
	return max(half, hint) + rand.N(max(half, hint/2))
}

// A client that is in a hurry makes quickDials with no back-off, since a load balancer may pick the same silent gateway again.
const quickDials = 3

// dialWaitLimit is how long the newest of a number of unanswered dials has
// before another starts, given how long the last successful one took.
func dialWaitLimit(unanswered int, lastDial time.Duration) time.Duration {
	wait := (silence + 2*lastDial) << min(max(unanswered-quickDials, 0), 5)
	return min(wait+rand.N(wait/4), dialTimeout)
}

// pongTimeout is how long a pong may take, beyond the round trip, after a number
// of silent connections in a row. A large message on a slow link holds the pong
// up on every connection, and must get through in the end.
func pongTimeout(silent int) time.Duration {
	const overflowGuard = 20
	return silence << min(max(silent-1, 0), overflowGuard)
}
