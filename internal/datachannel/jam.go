package datachannel

import (
	"encoding/binary"
	"net"
	"sync"
	"time"
)

// jamAfter is how long the window must stay closed while every reader waits for a message.
const jamAfter = 500 * time.Millisecond

// jamWatch is an association's connection. It notices a message that is larger than the window,
// and so never becomes whole. pion's SCTP would wait for the rest of that for ever.
type jamWatch struct {
	net.Conn
	jammed func()

	mu sync.Mutex
	// busy counts the readers that are not waiting for a message.
	busy int
	// closed is when the client was first told of a closed window, since a reader was last busy.
	closed time.Time
}

func (w *jamWatch) Write(packet []byte) (int, error) {
	if window, told := advertisedWindow(packet); told && w.stuck(window, time.Now()) {
		w.jammed()
	}
	return w.Conn.Write(packet)
}

func (w *jamWatch) stuck(window uint32, now time.Time) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if window > 0 || w.busy > 0 {
		w.closed = time.Time{}
		return false
	}
	if w.closed.IsZero() {
		w.closed = now
	}
	return now.Sub(w.closed) >= jamAfter
}

func (w *jamWatch) addBusy(readers int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.busy, w.closed = w.busy+readers, time.Time{}
}

// advertisedWindow reads the SACK chunk of one of our own packets, if that has one (RFC 9260, sections 3.2 and 3.3.4).
func advertisedWindow(packet []byte) (window uint32, found bool) {
	const commonHeader, chunkHeader, sack, sackSize, windowAt = 12, 4, 3, 16, 8
	for at := commonHeader; at+sackSize <= len(packet); at += max(chunkHeader, (int(binary.BigEndian.Uint16(packet[at+2:]))+3)&^3) {
		if packet[at] == sack {
			return binary.BigEndian.Uint32(packet[at+windowAt:]), true
		}
	}
	return 0, false
}
