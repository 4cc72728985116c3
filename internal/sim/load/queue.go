package load

import (
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/lanternwork/lantern/internal/sim/check"
	"github.com/lanternwork/lantern/internal/sim/load/poll"
)

// buffers hold datagrams on their way. The one that was freed last is used next, while it is still in the CPU's cache.
var buffers = sync.Pool{New: func() any { return new([poll.MaxDatagram]byte) }}

// queue holds datagrams until their times, which must not go back.
type queue struct {
	// alarm, if there is one, is kept set for the earliest deadline.
	alarm   *timer
	alarmAt time.Duration // 0 while it is not set.
	flights []flight
	touched byte // Keeps the compiler from leaving out the reads in landed.
}

type flight struct {
	buffer *[poll.MaxDatagram]byte
	size   int
	passage
	// It may be handed on from the time that it lands, and must be by its deadline.
	deadline time.Duration
}

// passage says where a datagram comes from or goes to, and when it gets there.
type passage struct {
	peer  netip.AddrPort
	lands time.Duration
	// authentic says that it is SRTP or SRTCP under one of the client's keys, and opened that the checker has decrypted it, under an SRTP index.
	authentic, opened bool
	index             uint64
}

// add keeps a copy of a datagram.
func (q *queue) add(datagram []byte, p passage, deadline time.Duration) {
	buffer := buffers.Get().(*[poll.MaxDatagram]byte)
	q.flights = append(q.flights, flight{buffer, copy(buffer[:], datagram), p, deadline})
	q.wakeBy(deadline)
}

func (q *queue) wakeBy(deadline time.Duration) {
	if q.alarm != nil && deadline < check.Never && (q.alarmAt == 0 || deadline < q.alarmAt) {
		q.alarmAt = deadline
		q.alarm.set(deadline)
	}
}

func (f *flight) bytes() []byte { return f.buffer[:f.size] }

// landed returns the datagrams that have landed by now.
func (q *queue) landed(now time.Duration) []flight {
	n := 0
	for n < len(q.flights) && q.flights[n].lands <= now {
		n++
	}
	// Their bytes have left the CPU's cache by now. Fetching them together overlaps the waits for memory.
	const cacheLine = 64
	var touched byte
	for i := range q.flights[:n] {
		for at, d := 0, q.flights[i].bytes(); at < len(d); at += cacheLine {
			touched ^= d[at]
		}
	}
	q.touched = touched
	return q.flights[:n]
}

// drop forgets the first datagrams.
func (q *queue) drop(n int) {
	for i := range q.flights[:n] {
		buffers.Put(q.flights[i].buffer)
	}
	q.flights = slices.Delete(q.flights, 0, n)
}

// release forgets the datagrams that landed returned, and sets the alarm for the rest.
func (q *queue) release(landed []flight, now time.Duration) {
	if len(landed) == 0 && q.alarmAt > now {
		return
	}
	q.drop(len(landed))
	next := check.Never
	for i := 0; i < len(q.flights) && q.flights[i].lands < next; i++ {
		next = min(next, q.flights[i].deadline)
	}
	if next != q.alarmAt {
		q.alarmAt = 0
		q.wakeBy(next)
	}
}
