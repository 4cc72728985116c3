package socket

import (
	"testing"
	"unsafe"

	"github.com/lanternwork/lantern/internal/knownbug"
)

// Bug 4100. An event's bytes are shared, but each socket keeps a slice header of its own for it.
func TestSmallEventsCostAStalledClientNoMoreThanItsBacklog(t *testing.T) {
	knownbug.Expect(t, "in slice headers alone")
	w, event := newWire(), make([]byte, 12)
	w.open(0)
	const headerSize = int(unsafe.Sizeof(event))
	held := 0
	for position := uint64(1); position <= maxBacklog && !w.socket.output.lagged; position++ {
		held = 0
		for _, queued := range w.socket.output.queue {
			held += cap(queued.feed.events) * headerSize
		}
		w.socket.Account(1, position, position, event)
	}
	// The margin is for the spare capacity of the slices.
	if held > maxBacklog*3/2 {
		t.Errorf("the socket held %d bytes in slice headers alone, and its backlog is limited to %d", held, maxBacklog)
	}
}
