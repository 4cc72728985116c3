package rtc

import (
	"slices"
	"strings"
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

// livekit-client spends a number on a packet that it finds too large.
func TestAGapIsGivenUpAsSoonAsTheClientShowsThatItIsNotResuming(t *testing.T) {
	onBench(t, func(b *bench) {
		b.sends("a")
		b.client.sequence++
		b.sends("c")
		if got := b.keepsCommitting(100 * time.Millisecond); got != "ac" {
			t.Errorf("the room takes %q", got)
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
		b.messages.questionGaps()
		order.take(&livekitpb.DataPacket{Sequence: 4})
		order.take(&livekitpb.DataPacket{Sequence: 6})
		b.socket.answerPings()
		b.settle()
		if order.last != 4 {
			t.Errorf("the packets after %d still wait", order.last)
		}
	})
}

// holdsBack spends a number, as livekit-client does on a packet that is sent during an attempt to resume. That attempt has left its socket.
func (b *bench) holdsBack() {
	b.client.sequence++
	b.socket.fake().left = true
}

// sendsFile sends some packets of 60 KB.
func (b *bench) sendsFile(packets int) (size int) {
	for range packets {
		b.client.send(&livekitpb.DataPacket{User: &livekitpb.UserPacket{Payload: make([]byte, 60_000)}})
	}
	return packets * 60_000
}

// Her socket has broken unnoticed, and she sends as much behind a packet that she holds back as her SDK lets her.
func TestAPacketThatIsHeldBackAheadOfAFileIsNotLost(t *testing.T) {
	onBench(t, func(b *bench) {
		b.keepTicking()
		b.sends("a")
		b.socket.fake().stalled = true
		b.client.sequence++
		size := b.sendsFile(42)
		got := b.keepsCommitting(10 * time.Second)
		if last := b.messages.order.last; last != 1 {
			t.Fatalf("she would be told that all up to %d have come", last)
		}
		b.resumes()
		b.client.sequence = 1
		b.sends("b")
		got += b.keepsCommitting(time.Minute)
		if !strings.HasPrefix(got, "ab") || len(got) != 2+size {
			t.Errorf("the room takes %d bytes, which begin with %.2q", len(got), got)
		}
	})
}

func TestAFileGoesOnBehindANumberThatIsNeverSent(t *testing.T) {
	for _, justResumed := range []bool{false, true} {
		onBench(t, func(b *bench) {
			b.keepTicking()
			b.sends("a")
			if justResumed {
				b.resumes()
			}
			b.client.sequence++
			size := b.sendsFile(25)
			if got := b.keepsCommitting(time.Minute); len(got) != 1+size {
				t.Errorf("if she has just resumed (%v), the room takes %d bytes", justResumed, len(got))
			}
		})
	}
}

func TestAPacketIsAwaitedForAsLongAsAnICERestartMayTake(t *testing.T) {
	onBench(t, func(b *bench) {
		b.keepTicking()
		b.sends("a")
		b.socket.fake().stalled = true
		b.client.sequence++
		b.sends("c")
		b.resumes()
		got := b.keepsCommitting(17 * time.Second)
		b.client.sequence = 1
		b.sends("bc")
		got += b.keepsCommitting(time.Second)
		if got != "abc" {
			t.Errorf("the room takes %q", got)
		}
	})
}
