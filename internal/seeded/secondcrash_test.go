//go:build !race

package seeded

import (
	"testing"
	"time"
)

// The first successor still remembers a store outage, and so gives video new SSRCs. The second no longer does.
func TestASecondCrashSendsNothingOnAnSSRCThatTheFirstSuccessorHadLeft(t *testing.T) {
	for seed := range uint64(12) {
		w := New(seed, nil)
		w.Controlled = 1
		r := w.Rooms[0]
		w.Run(4 * time.Second)
		w.Store.Depose(3 * time.Second)
		w.Run(3*time.Second + 9700*ms)
		for range 2 {
			r.Owner().Kill()
			w.Run(200*ms + time.Duration(seed)*20*ms)
		}
		w.Finish()
		w.Verdict(t, "rolls")
	}
}
