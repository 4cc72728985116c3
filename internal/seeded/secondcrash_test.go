//go:build !race

package seeded

import (
	"testing"
	"time"
)

// The first successor still remembers a store outage, and so gives new SSRCs to people who do not resume. The second no longer does.
func TestASecondCrashSendsNothingOnAnSSRCThatTheFirstSuccessorHadLeft(t *testing.T) {
	for seed := range uint64(12) {
		w := New(seed, nil)
		w.Controlled = 1
		r := w.Rooms[0]
		w.Run(4 * time.Second)
		w.Store.Depose(3 * time.Second)
		w.Run(3*time.Second + 9500*ms)
		for _, c := range r.Clients {
			c.transport.controlled.confirms = true
		}
		r.cutSignalling(2 * time.Second)
		for range 2 {
			r.Owner().Kill()
			w.Run(640*ms + time.Duration(seed)*20*ms)
		}
		w.Finish()
		w.Verdict(t, "rolls")
	}
}
