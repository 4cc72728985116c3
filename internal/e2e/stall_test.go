package e2e

import (
	"context"
	"time"
)

const (
	// noticeableStall is well short of the 300 ms after which a worker drops what it had queued.
	noticeableStall = 150 * time.Millisecond
	trials          = 8
)

// lossless runs a trial in which no frame may be lost. Frames that wait out a
// stall of the machine are dropped on purpose, so a loss beside one is no verdict,
// and the trial is held again. Only this process's own clock says that there was one.
func (c *call) lossless(trial func() error) {
	c.t.Helper()
	for held := 1; ; held++ {
		ctx, stop := context.WithCancel(c.t.Context())
		longest := make(chan time.Duration, 1)
		go func() { longest <- longestStall(ctx) }()
		err := trial()
		stop()
		stall := <-longest
		if err == nil || stall < noticeableStall || held == trials {
			c.check(err)
			return
		}
		c.t.Logf("void, as the machine stalled for %v: %v", stall, err)
	}
}

func longestStall(ctx context.Context) (longest time.Duration) {
	for last := time.Now(); ctx.Err() == nil; {
		time.Sleep(5 * time.Millisecond)
		now := time.Now()
		longest, last = max(longest, now.Sub(last)), now
	}
	return longest
}
