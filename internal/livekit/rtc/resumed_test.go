package rtc

import "testing"

// An SDK repeats what follows that number, so one that is too high loses a packet.
func TestAResumeNamesTheLastPacketBeforeTheFirstThatIsMissing(t *testing.T) {
	onBench(t, func(b *bench) {
		b.sends("ab")
		b.socket.fake().stalled = true
		b.client.sequence++
		b.sends("d")
		b.resumes()
		var last uint32
		for _, m := range b.told() {
			last = max(last, m.GetResumed().GetLastSequence())
		}
		if last != 2 {
			t.Errorf("she is told that all through %d have come", last)
		}
	})
}
