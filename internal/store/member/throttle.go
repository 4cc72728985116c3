package member

import (
	"context"
	"io"
	"sync/atomic"
	"time"
)

const (
	// Rates are in bytes a second.
	startRate = 8 << 20
	maxRate   = 1 << 30
	// The least rate is this, and growthFactor times that at which the log grows. So however slow the
	// answers, a copy gains on the log. A link that could not carry that would not do for a leader either.
	floorRate    = 4 << 20
	growthFactor = 2
	// burst takes under 3 ms on the slowest link that a node may have.
	burst = 64 << 10

	probeLinkEvery = 25 * time.Millisecond
	// queueLimit is how much a copy may add to the round trip.
	queueLimit = 4 * time.Millisecond
)

// throttle sends bulk data at whatever rate the link has to spare. TCP would take
// its share by filling the link's queue, where Raft's messages would then wait. So
// this backs off as soon as the round trip grows, as LEDBAT does (RFC 6817).
type throttle struct {
	rate atomic.Int64
	// limited means that the rate has held a write back since the last probe.
	limited atomic.Bool

	due time.Time // The writer's.
	// The rest is the prober's.
	shortest, previous time.Duration
}

// startThrottle times ping, which crosses the same link, until ctx ends. appended counts the log's bytes.
func startThrottle(ctx context.Context, ping func() error, appended func() int64) *throttle {
	t := &throttle{}
	t.rate.Store(startRate)
	go func() {
		for started, before := time.Now(), appended(); ctx.Err() == nil; pause(ctx, probeLinkEvery) {
			began := time.Now()
			if ping() == nil {
				t.observe(time.Since(began))
			}
			growth := float64(appended()-before) / max(time.Since(started), probeLinkEvery).Seconds()
			t.rate.Store(max(t.rate.Load(), floorRate+int64(growthFactor*growth)))
		}
	}()
	return t
}

func (t *throttle) observe(roundTrip time.Duration) {
	if t.shortest == 0 || roundTrip < t.shortest {
		t.shortest = roundTrip
	}
	// One slow answer is more often a busy CPU than a queue.
	queue := min(roundTrip, t.previous) - t.shortest
	t.previous = roundTrip
	switch rate := t.rate.Load(); {
	case queue > queueLimit:
		t.rate.Store(rate * 3 / 4)
	case t.limited.Swap(false) && roundTrip-t.shortest <= queueLimit:
		t.rate.Store(min(rate*9/8, maxRate))
	}
}

// write is for one goroutine at a time.
func (t *throttle) write(w io.Writer, b []byte) (written int, err error) {
	for len(b) > 0 && err == nil {
		// A short debt is carried, since a sleep takes about a millisecond at least.
		if wait := time.Until(t.due); wait > time.Millisecond {
			t.limited.Store(true)
			time.Sleep(wait)
		} else if wait < -time.Millisecond {
			t.due = time.Now()
		}
		var n int
		n, err = w.Write(b[:min(len(b), burst)])
		b, written = b[n:], written+n
		t.due = t.due.Add(time.Duration(int64(n) * int64(time.Second) / t.rate.Load()))
	}
	return written, err
}

// throttled is a writer behind a throttle.
type throttled struct {
	to io.Writer
	*throttle
}

func (t throttled) Write(b []byte) (int, error) { return t.write(t.to, b) }

// throttleTo paces w, which writes to a peer, until ctx ends.
func (m *Member) throttleTo(ctx context.Context, name string, w io.Writer, appended func() int64) io.Writer {
	return throttled{w, startThrottle(ctx, func() error {
		_, err := m.peers.ask(ctx, answerTimeout, name, statusPath, nil)
		return err
	}, appended)}
}
