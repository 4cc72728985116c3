package plane

import (
	"sync/atomic"
	"time"

	"github.com/lanternwork/lantern/internal/media/bwe"
)

// Traffic counts datagrams, and their bytes with IP and UDP headers.
type Traffic struct{ SentPackets, ReceivedPackets, SentBytes, ReceivedBytes uint64 }

func (t *Traffic) sent(size int) {
	t.SentPackets++
	t.SentBytes += uint64(size + bwe.Headers)
}

func (t *Traffic) received(size int) {
	t.ReceivedPackets++
	t.ReceivedBytes += uint64(size + bwe.Headers)
}

// trafficTotal is a running total that any goroutine may add to and read.
type trafficTotal struct{ sentPackets, receivedPackets, sentBytes, receivedBytes atomic.Uint64 }

func (t *trafficTotal) add(more Traffic) {
	if more != (Traffic{}) {
		t.sentPackets.Add(more.SentPackets)
		t.receivedPackets.Add(more.ReceivedPackets)
		t.sentBytes.Add(more.SentBytes)
		t.receivedBytes.Add(more.ReceivedBytes)
	}
}

func (t *trafficTotal) read() Traffic {
	return Traffic{t.sentPackets.Load(), t.receivedPackets.Load(), t.sentBytes.Load(), t.receivedBytes.Load()}
}

// RoomTraffic is a room's traffic, and the sum of the times for which its people have been sent media.
type RoomTraffic struct {
	Traffic
	ReceiverTime time.Duration
}

// Traffic returns the room's totals under this owner, which follow its media within 100 ms. Any goroutine may call it.
func (r *Room) Traffic() RoomTraffic {
	return RoomTraffic{r.totals.traffic.read(), time.Duration(r.totals.receiverTime.Load())}
}
