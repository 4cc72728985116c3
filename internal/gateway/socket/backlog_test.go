package socket

import (
	"testing"
	"unsafe"

	"github.com/lanternwork/lantern/internal/gateway/feed"
)

// Bug 4100. An event's bytes are shared, and what a socket keeps to find them must be counted, or be next to nothing.
func TestSmallEventsCostAStalledClientNoMoreThanItsBacklog(t *testing.T) {
	for name, c := range map[string]struct {
		keep func([]byte) feed.Selection
		most int
	}{
		"events of its own": {feed.Single, maxBacklog / 2},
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
