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
}

type flight struct {
	buffer *[poll.MaxDatagram]byte
	size   int
	peer   netip.AddrPort
	// It may be handed on from the time that it lands, and must be by its deadline.
	lands, deadline time.Duration
}

// add keeps a copy of a datagram.
func (q *queue) add(datagram []byte, peer netip.AddrPort, lands, deadline time.Duration) {
	buffer := buffers.Get().(*[poll.MaxDatagram]byte)
	q.flights = append(q.flights, flight{buffer, copy(buffer[:], datagram), peer, lands, deadline})
	q.wakeBy(deadline)
}

func (q *queue) wakeBy(deadline time.Duration) {
	if q.alarm != nil && deadline < check.Never && (q.alarmAt == 0 || deadline < q.alarmAt) {
		q.alarmAt = deadline
		q.alarm.set(deadline)
	}
}

// pop hands on the first datagram, whatever its time. It is for a queue without an alarm.
func (q *queue) pop(land func([]byte, netip.AddrPort, time.Duration)) {
	q.flights[0].land(land)
	q.flights[0], q.flights = flight{}, q.flights[1:]
}

func (f *flight) land(land func([]byte, netip.AddrPort, time.Duration)) {
	land(f.buffer[:f.size], f.peer, f.lands)
	buffers.Put(f.buffer)
}

// release hands on the datagrams that have landed by now.
func (q *queue) release(now time.Duration, land func([]byte, netip.AddrPort, time.Duration)) {
	landed := 0
	for ; landed < len(q.flights) && q.flights[landed].lands <= now; landed++ {
		q.flights[landed].land(land)
	}
	if landed == 0 && q.alarmAt > now {
		return
	}
	q.flights = slices.Delete(q.flights, 0, landed)
	next := check.Never
	for i := 0; i < len(q.flights) && q.flights[i].lands < next; i++ {
		next = min(next, q.flights[i].deadline)
	}
	if next != q.alarmAt {
		q.alarmAt = 0
		q.wakeBy(next)
	}
}
