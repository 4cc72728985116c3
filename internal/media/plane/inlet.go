package plane

import (
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwork/lantern/internal/media/ice"
	"github.com/lanternwork/lantern/internal/prefetch"
	"github.com/lanternwork/lantern/internal/udp"
)

const (
	// maxBatches bounds one reading of a socket, so that a flood cannot keep a loop from its other work.
	// So does its time, since a standby's checks are answered as they are read, and cost ten times as much as media.
	// That is minReadTime, or as long as the loop's last round took. A starved loop would otherwise read one batch in each round.
	maxBatches, minReadTime = 32, 10 * time.Millisecond
	// A socket that one loop has emptied is left alone by the others for this long.
	readSpacing = 400 * time.Microsecond
	// A worker that cannot keep up would forward only what is too late to be played. So input is dropped from a socket
	// that was last empty staleSocket ago, and from an inbox once it may have waited for staleInput in both together.
	staleSocket, staleInput = 400 * time.Millisecond, 600 * time.Millisecond
	// maxCallers bounds an inlet's callers. Each matters only until its partition's next turn.
	maxCallers = 4096
)

// Receiver is the receiving half of a udp.Socket.
type Receiver interface {
	Receive() []udp.Datagram
	DiscardInput()
	TakeOverflows() uint32
}

// inlet is one of the port's sockets. The kernel gives it all datagrams of some clients.
// Any loop may read it, but only one at a time, so that they stay in order.
type inlet struct {
	socket Receiver
	// emptied is when it last had no input, or 0 if the plane has been idle since. All that it holds came later.
	emptied instant

	mu sync.Mutex
	// behind says that the last reading left input.
	behind bool
	// stall is the end of the last stall that its input was dropped for.
	stall time.Duration
	// callers has the transport that each unknown address has named in a check. Only that transport's partition
	// can verify the check, so what comes right behind it follows it there.
	callers map[netip.AddrPort]ice.ID
}

// read sorts the port's input into inboxes, and reports whether it left any.
func (l *Loop) read() (left bool) {
	for _, in := range l.plane.inlets {
		if in.due(l.now) && in.mu.TryLock() {
			left = in.read(l) || left
			in.mu.Unlock()
		}
	}
	return left
}

// due reports whether the socket is worth reading.
func (in *inlet) due(now time.Duration) bool {
	emptied := in.emptied.get()
	return emptied == 0 || now >= emptied+readSpacing
}

func (in *inlet) read(l *Loop) (left bool) {
	l.advance()
	in.dropStale(l)
	l.inputSince = in.emptied.get()
	left = true
	all, strays, until := 0, 0, l.now+max(minReadTime, l.roundTime)
	for batch := 0; left && batch < maxBatches && (batch == 0 || l.plane.now() < until); batch++ {
		datagrams := in.socket.Receive()
		left = len(datagrams) == udp.Batch
		all, strays = all+len(datagrams), strays+in.dispatch(l, datagrams)
	}
	if strays > 0 {
		strayDrops.Add(float64(strays))
		l.plane.meter.strayTime.Add(int64(l.plane.now()-l.now) * int64(strays) / int64(all))
	}
	in.note(left, l.now, &l.plane.meter.inletsBehind)
	return left
}

// dropStale empties the socket after a stall, or if its input has waited for too long.
func (in *inlet) dropStale(l *Loop) {
	emptied := in.emptied.get()
	switch {
	case in.stall != l.stall:
		in.stall = l.stall
		in.socket.DiscardInput() //mutant:stalled-socket
	case emptied == 0:
	case l.now-emptied > staleSocket:
		in.socket.DiscardInput()
		discards.Inc()
		l.plane.meter.discarded.Store(true)
	default:
		return
	}
	if emptied != 0 {
		l.plane.meter.deaf.Add(int64(l.now-emptied) / int64(len(l.plane.inlets)))
	}
	in.emptied.set(l.now)
}

// note takes whether the socket still has input, and keeps count of the sockets that have.
func (in *inlet) note(left bool, now time.Duration, behind *atomic.Int32) {
	if !left {
		in.emptied.set(now)
	}
	switch {
	case left && !in.behind:
		behind.Add(1)
	case !left && in.behind:
		behind.Add(-1)
	}
	in.behind = left
}

// dispatch is the one way in. It returns how many of the datagrams were for nobody.
func (in *inlet) dispatch(l *Loop, datagrams []udp.Datagram) (strays int) {
	if len(datagrams) == 0 {
		return 0
	}
	var batch [udp.Batch]recipient
	recipients := batch[:len(datagrams)]
	l.plane.directory.recipients(datagrams, recipients)
	for _, to := range recipients {
		if to.partition != nil {
			prefetch.Value(&to.partition.inbox)
		}
	}
	for i, to := range recipients {
		if d := &datagrams[i]; len(d.Data) > 0 && in.deliver(l, d, to) {
			l.traffic.received(len(d.Data))
		} else {
			strays++
		}
	}
	return strays
}

// deliver reports whether anybody has taken a datagram.
func (in *inlet) deliver(l *Loop, d *udp.Datagram, to recipient) bool {
	if isSTUN(d.Data) {
		return in.dispatchSTUN(l, d, to)
	}
	if to.partition == nil {
		if id, called := in.callers[d.From]; called {
			to.partition = l.plane.directory.partition(id)
		}
	}
	if to.partition != nil {
		to.partition.accept(l, to.peer, d)
	}
	return to.partition != nil || l.passOn(d.From, d.Data)
}

func (in *inlet) noteCaller(from netip.AddrPort, id ice.ID) {
	if len(in.callers)%maxCallers == 0 {
		in.callers = map[netip.AddrPort]ice.ID{}
	}
	in.callers[from] = id
}

// isSTUN follows RFC 7983.
func isSTUN(datagram []byte) bool { return datagram[0] < 4 }
