package forward

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestABurstAtAStreamsStartDoesNotOutrunASuccessor(t *testing.T) {
	for ssrc, number := range map[uint32]int{microphone: index.FirstAudio, camera: index.FirstVideo} {
		b := newBench(t)
		b.state.Add(b.state.Request(2, 2, &signalpb.Change{Kind: &signalpb.Change_Subscribe{Subscribe: &signalpb.Subscription{Track: 4}}}))
		b.handOff(logpb.Claim_CAUSE_FAILED)
		b.wait(time.Second)
		var delayed [][]byte
		for range 14 {
			delayed, b.now = append(delayed, b.next(ssrc)), b.now+frame
		}
		for _, datagram := range delayed {
			b.forwards(datagram)
			b.room.Flush(b.now)
		}
		old := b.members[1].slots.all[number]
		b.handOff(logpb.Claim_CAUSE_FAILED) // Before any checkpoint.
		b.talk(2*frame, ssrc)
		next := b.members[1].slots.all[number]
		if step := old.rate.between(old.timestamp, next.timestamp); old.packets == 0 || next.packets == 0 || step < 0 {
			t.Errorf("slot %d: after %d packets, the successor's %d step by %v", number, old.packets, next.packets, step)
		}
	}
}
