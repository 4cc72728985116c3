package socket

import (
	"testing"
	"unsafe"

	"github.com/lanternwork/lantern/internal/gateway/feed"
)

func forOne(event []byte) feed.Selection { return feed.Single(event, 1) }

// Bug 4100. An event's bytes are shared, and what a socket keeps to find them must be counted, or be next to nothing.
func TestSmallEventsCostAStalledClientNoMoreThanItsBacklog(t *testing.T) {
	for name, c := range map[string]struct {
		keep func([]byte) feed.Selection
		most int
	}{
		"events of its own": {forOne, maxBacklog / 2},
		"events of a crowd": {new(feed.Log).Add, maxBacklog / 8},
	} {
		w, event := newWire(), make([]byte, 12)
		w.open(0)
		most := 0
		for position := uint64(1); position <= maxBacklog && !w.socket.output.lagged; position++ {
			held := 0
			for i := range w.socket.output.queue {
				held += cap(w.socket.output.queue[i].feed.events) * int(unsafe.Sizeof(feed.Selection{}))
			}
			most = max(most, held)
			w.socket.Account(1, position, position, c.keep(event))
		}
		if most > c.most || !w.socket.output.lagged {
			t.Errorf("%s: the socket held %d bytes in selections, want %d at most. Cut off: %v", name, most, c.most, w.socket.output.lagged)
		}
	}
}

func TestClientsThatStallTogetherStayWithinOneBudget(t *testing.T) {
	const clients, size = 200, 16 << 10
	budget, message := new(Budget), make([]byte, size)
	stalled := func() *wire {
		w := newWire()
		w.socket.output.budget = budget
		w.open(0)
		return w
	}
	// Neither of these keeps much of its own.
	modest, sharing := stalled(), stalled()
	var log feed.Log
	var all []*wire
	for range clients {
		all = append(all, stalled())
	}
	for position := uint64(1); position < maxBacklog/size*3/4; position++ {
		held := 0
		for _, w := range all {
			w.socket.Queue(message)
			held += size * len(w.socket.output.queue)
		}
		if most := maxExcess + clients*(ownShare+2*size); held > most {
			t.Fatalf("the sockets hold %d bytes, want %d at most", held, most)
		}
		modest.socket.Queue(message[:10])
		sharing.socket.Account(1, position, position, log.Add(message))
	}
	if modest.socket.Ending() || sharing.socket.Ending() {
		t.Error("a client within its share was cut off")
	}
	for i, w := range all {
		if i%2 == 0 {
			w.socket.Abandon()
		}
		w.socket.Flush()
		w.open(1 << 30)
		w.sent = nil
	}
	if left := budget.excess.Load(); left != 0 {
		t.Errorf("%d bytes of the budget were not given back", left)
	}
}

// Bug 4664.
func TestASmallRoomsEventsCountOnceAgainstTheBudget(t *testing.T) {
	const readers, events, size = 30, 200, 16 << 10
	budget := new(Budget)
	var all []*wire
	for range readers {
		w := newWire()
		w.socket.output.budget = budget
		w.open(0)
		all = append(all, w)
	}
	for position := uint64(1); position <= events; position++ {
		event := feed.Single(make([]byte, size), readers)
		for _, w := range all {
			w.socket.Account(1, position, position, event)
		}
	}
	if spent := budget.excess.Load(); spent > events*size*3/2 {
		t.Errorf("%d bytes of events have taken %d of the budget", events*size, spent)
	}
}
