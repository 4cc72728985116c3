package forward

import (
	"testing"
	"time"
)

// In a drain a packet may wait in the old owner's queues, and then in the new one's.
func TestASwampedWorkerSendsNothingThatItsQueuesHaveHeldUp(t *testing.T) {
	for _, c := range []struct {
		swamped bool
		waited  time.Duration
		sent    bool
	}{{true, 700 * time.Millisecond, true}, {true, 800 * time.Millisecond, false}, {false, 800 * time.Millisecond, true}} {
		for _, ssrc := range []uint32{microphone, camera} {
			b := newBench(t)
			b.talk(2*time.Second, microphone, camera)
			datagram := b.next(ssrc)
			b.wait(c.waited)
			b.room.SetSwamped(c.swamped)
			before := b.members[1].quality.Sent
			b.members[0].Receive(datagram, b.now)
			b.room.Flush(b.now)
			if sent := b.members[1].quality.Sent > before; sent != c.sent {
				t.Errorf("a packet of %#x that waited %v, swamped: %v, was sent: %v", ssrc, c.waited, c.swamped, sent)
			}
		}
	}
}
