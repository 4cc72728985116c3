package rtc

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/proto/livekitpb"
)

func TestPacketsThatAResumeHeldBackAreAwaited(t *testing.T) {
	var s sequencer
	var got []uint32
	note := func(due []*livekitpb.DataPacket) {
		for _, packet := range due {
			got = append(got, packet.Sequence)
		}
	}
	send := func(numbers ...uint32) {
		for _, number := range numbers {
			note(s.take(&livekitpb.DataPacket{Sequence: number}))
		}
	}
	send(7, 8, 11, 13)
	if s.last != 8 {
		t.Errorf("the client would be told that all up to %d have come", s.last)
	}
	send(8, 9, 10, 11, 12, 13, 15)
	note(s.skipBelow(15))
	send(14, 16)
	if !slices.Equal(got, []uint32{7, 8, 9, 10, 11, 12, 13, 15, 16}) || s.earlyBytes != 0 {
		t.Errorf("the room gets %v, and %d bytes wait", got, s.earlyBytes)
	}
}

func TestAGapIsGivenUpOnceTheClientShowsThatItIsNotResuming(t *testing.T) {
	onBench(t, func(b *bench) {
		order := &b.messages.order
		order.take(&livekitpb.DataPacket{Sequence: 1})
		order.take(&livekitpb.DataPacket{Sequence: 3})
		b.clientSays(`ping{}`)
		b.socket.answerPings()
		b.settle()
		if order.last != 3 {
			t.Errorf("the packets after %d still wait", order.last)
		}
	})
}

// Her socket has broken unnoticed. She holds "b" back during one attempt to resume, and sends "c" before the next.
func TestAPacketThatItsSDKRepeatsLateIsNotLost(t *testing.T) {
	for _, heldUp := range []string{"", `ping{}`} {
		onBench(t, func(b *bench) {
			b.keepTicking()
			b.sends("a")
			b.socket.fake().stalled = true
			b.client.sequence++
			b.sends("c")
			got := b.keepsCommitting(time.Second)
			if heldUp != "" {
				b.clientSays(heldUp)
			}
			got += b.keepsCommitting(30 * time.Second)
			b.resumes()
			b.client.sequence = 1
			b.sends("bc")
			got += b.keepsCommitting(time.Second)
			if got != "abc" {
				t.Errorf("after {%s} the room takes %q", heldUp, got)
			}
		})
	}
}

func TestASocketsAnswerGivesUpNoGapThatIsNewerThanTheQuestion(t *testing.T) {
	onBench(t, func(b *bench) {
		order := &b.messages.order
		order.take(&livekitpb.DataPacket{Sequence: 1})
		order.take(&livekitpb.DataPacket{Sequence: 3})
		b.clientSays(`ping{}`)
		order.take(&livekitpb.DataPacket{Sequence: 4})
		order.take(&livekitpb.DataPacket{Sequence: 6})
		b.socket.answerPings()
		b.settle()
		if order.last != 4 {
			t.Errorf("the packets after %d still wait", order.last)
		}
	})
}
