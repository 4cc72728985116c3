package rtc

import (
	"testing"
	"time"
)

// Firefox gives an association up after six minutes in which nothing is acknowledged.
func TestALongOutageAcknowledgesOnlyWhatACrashCannotLose(t *testing.T) {
	onBench(t, func(b *bench) {
		b.up.channels.Withholds = true
		b.keepTicking()
		b.sends("abcde")
		for range 2 {
			waiting := b.client.channels.Pending()
			for range 5 * 60 {
				b.now, b.negotiator.awaited = b.now.Add(time.Second), 0
				b.pass(10 * time.Millisecond)
			}
			if b.ending != nil || b.client.channels.Pending() >= waiting {
				t.Fatalf("five minutes have acknowledged nothing, and the call's end is %v", b.ending)
			}
		}
		if got := b.crashes().crashes().keepsCommitting(10 * time.Second); got != "abcde" {
			t.Errorf("a successor commits %q", got)
		}
	})
}
