package member

import (
	"io"
	"time"
)

const (
	// Rates are in bytes a second. The highest leaves both ends most of their CPU and disk.
	startRate = 16 << 20
	maxRate   = 200 << 20
	// The least rate is this, and growthFactor times that at which the log grows. So however full the
	// link, a copy gains on the log. One that could not carry that would not do for a leader either.
	floorRate    = 4 << 20
	growthFactor = 2
	// burst takes under 3 ms on the slowest link that a node may have.
	burst = 64 << 10

	adjustEvery = 25 * time.Millisecond
	// queueLimit is how much a copy may add to the round trip.
	queueLimit = 4 * time.Millisecond
)

// throttle sends bulk data at whatever rate the link has to spare. TCP would take
// its share by filling the link's queue, where Raft's messages would then wait. So
// this backs off as soon as the round trip grows, as LEDBAT does (RFC 6817).
type throttle struct {
	to io.Writer
	// queue returns what the link's queue adds to the round trip, and appended counts the log's bytes.
	queue    func() time.Duration
	appended func() int64

	began          time.Time
	appendedBefore int64
	rate           float64
	// due is when the next write may go.
	due, adjusted time.Time
	// limited means that the rate has held a write back since it was adjusted.
	limited bool
}

func newThrottle(to io.Writer, queue func() time.Duration, appended func() int64) *throttle {
	now := time.Now()
	return &throttle{to: to, queue: queue, appended: appended, began: now, appendedBefore: appended(), rate: startRate, adjusted: now}
}

func (t *throttle) Write(b []byte) (written int, err error) {
	for len(b) > 0 && err == nil {
		// A short debt is carried, since a sleep takes about a millisecond at least.
		if wait := time.Until(t.due); wait > time.Millisecond {
			t.limited = true
			time.Sleep(wait)
		} else if wait < -time.Millisecond {
			t.due = time.Now()
		}
		var n int
		n, err = t.to.Write(b[:min(len(b), burst)])
		b, written = b[n:], written+n
		t.due = t.due.Add(time.Duration(float64(n) / t.rate * float64(time.Second)))
		if now := time.Now(); now.Sub(t.adjusted) >= adjustEvery {
			t.adjust(now)
		}
	}
	return written, err
}

func (t *throttle) adjust(now time.Time) {
	if t.queue() > queueLimit {
		t.rate *= 0.75
	} else if t.limited {
		t.rate = min(t.rate*1.125, maxRate)
	}
	growth := float64(t.appended()-t.appendedBefore) / now.Sub(t.began).Seconds()
	t.rate, t.adjusted, t.limited = max(t.rate, floorRate+growthFactor*growth), now, false
}
