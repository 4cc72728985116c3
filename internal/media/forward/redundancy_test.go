package forward

import (
	"testing"
	"time"
)

// Each packet here recovers one frame, and so has two forwarded, each with the one before it.
const twoRedundant = 2 * (28 + 5 + len("lostkept") + 16)

func TestRedundancyAllocatesNothing(t *testing.T) {
	const runs = 100
	b := newBench(t)
	b.talk(time.Second, microphone)
	b.members[1].downlink.lossiness.until = b.now + time.Hour
	var datagrams [][]byte
	for range runs + 2 {
		datagrams = append(datagrams, must(b.seal.EncryptRTP(nil, b.redundant(), nil)))
		b.now += frame
	}
	b.now -= (runs + 2) * frame
	receive := func() {
		b.members[0].Receive(datagrams[0], b.now)
		datagrams, b.now = datagrams[1:], b.now+frame
	}
	receive()
	b.sent = 0
	if allocations := testing.AllocsPerRun(runs, receive); allocations > 0 || b.sent != (runs+1)*twoRedundant {
		t.Errorf("%v allocations a packet, and %d bytes sent", allocations, b.sent)
	}
}

func TestAnotherLaneGetsRecoveredFramesAndRepeatsThem(t *testing.T) {
	here, there := newBench(t), newBench(t)
	there.members[0].Remove()
	there.members[1].downlink.lossiness.until = there.now + time.Hour
	here.sibling = there.room
	here.talk(frame, microphone)
	for range 2 {
		there.sent = 0
		here.forwards(must(here.seal.EncryptRTP(nil, here.redundant(), nil)))
		here.wait(frame)
	}
	if there.sent != twoRedundant {
		t.Errorf("%d bytes were sent, want %d", there.sent, twoRedundant)
	}
}
