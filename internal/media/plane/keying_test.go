package plane

import (
	"net/netip"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/media/handshake"
	"github.com/lanternwork/lantern/internal/udp"
)

// idleHandshakes counts the handshakes that begin. None of them ends.
type idleHandshakes struct{ begun int }

func (h *idleHandshakes) Start(handshake.Client) handshake.Session {
	h.begun++
	return h
}

func (*idleHandshakes) Receive([]byte) {}
func (*idleHandshakes) Cancel()        {}

func TestANewTransportDoesNotResetTheLimitOnHandshakes(t *testing.T) {
	now, handshakes := time.Hour, &idleHandshakes{}
	plane := New(func() time.Duration { return now }, handshakes, testKeys{})
	socket := &stubSocket{}
	loop := addLoop(plane, socket)
	room, _ := bareRoom(plane)
	h, from := room.Connect(1, "ada", newTransport()), netip.MustParseAddrPort("192.0.2.1:1")
	room.Start()
	reconnect := func(times int, spacing time.Duration) (begun int) {
		handshakes.begun = 0
		for range times {
			now += spacing - readSpacing
			h = h.Replace(newTransport())
			room.each(inTurn(func(*partition) { peerOf(h).passed(udp.Path{Remote: from}, true) }))
			loop.Pass()
			now += readSpacing
			socket.input = []udp.Datagram{{Data: []byte{22}, From: from}}
			loop.Pass()
		}
		return handshakes.begun
	}
	if begun := reconnect(500, 10*ms); begun != 3+4 {
		t.Errorf("%d handshakes began in 5 s", begun)
	}
	now += time.Minute
	loop.Pass()
	if begun := reconnect(3, 10*ms); begun != 3 {
		t.Errorf("%d handshakes of 3 began after a calm", begun)
	}
}
