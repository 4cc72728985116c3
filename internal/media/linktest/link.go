// Package linktest is one direction of a seeded network path, for tests in virtual time.
package linktest

import (
	"iter"
	"math/rand/v2"
	"slices"
	"time"
)

const headers = 28 // IPv4 and UDP

// Link is a drop-tail bottleneck, and then delay and random loss. A test may change it at any time.
type Link struct {
	Rate  int // in bits a second; 0 has no bottleneck
	Queue time.Duration
	// Bucket makes the bottleneck a policer, which has no queue and passes at most this many bytes at once.
	Bucket  int
	Delay   time.Duration
	Jitter  time.Duration // a random extra delay, which reorders unless InOrder
	InOrder bool
	Loss    float64
	// Stalled holds back all datagrams until this time.
	Stalled time.Duration
	Random  *rand.Rand

	// Overflowed counts the datagrams that found the queue full.
	Overflowed int
	// Drained is when the queue will be empty.
	Drained time.Duration

	refilled time.Duration // when the bucket will be full
	flights  []flight      // by arrival
}

type flight struct {
	arrives time.Duration
	data    []byte
}

// Send keeps data, and reports whether it will arrive.
func (l *Link) Send(data []byte, now time.Duration) bool {
	if !l.enqueue(len(data), now) || l.Random.Float64() < l.Loss {
		return false
	}
	arrives := max(now, l.Drained, l.Stalled) + l.Delay + time.Duration(l.Random.Int64N(int64(l.Jitter)+1))
	i := len(l.flights)
	if l.InOrder && i > 0 {
		arrives = max(arrives, l.flights[i-1].arrives)
	}
	for i > 0 && l.flights[i-1].arrives > arrives {
		i--
	}
	l.flights = slices.Insert(l.flights, i, flight{arrives, data})
	return true
}

// enqueue reports whether the bottleneck has room for a datagram.
func (l *Link) enqueue(size int, now time.Duration) bool {
	if l.Bucket > 0 {
		refilled := max(l.refilled, now) + l.timeFor(size+headers)
		if refilled-now > l.timeFor(l.Bucket) {
			l.Overflowed++
			return false
		}
		l.refilled = refilled
	} else if l.Rate > 0 {
		drained := max(l.Drained, now) + l.timeFor(size+headers)
		if drained-now > l.Queue {
			l.Overflowed++
			return false
		}
		l.Drained = drained
	}
	return true
}

func (l *Link) timeFor(bytes int) time.Duration {
	return time.Duration(bytes) * 8 * time.Second / time.Duration(l.Rate)
}

// Arrivals takes the datagrams that have arrived by now, and yields each with its time.
func (l *Link) Arrivals(now time.Duration) iter.Seq2[[]byte, time.Duration] {
	return func(yield func([]byte, time.Duration) bool) {
		for len(l.flights) > 0 && l.flights[0].arrives <= now {
			f := l.flights[0]
			l.flights = l.flights[1:]
			if !yield(f.data, f.arrives) {
				return
			}
		}
	}
}
