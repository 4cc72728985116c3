package e2e

import (
	"context"
	"errors"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// noticeableStall is well short of the 300 ms after which a worker drops what it had queued.
	noticeableStall = 150 * time.Millisecond
	trials          = 8
)

// ticked is when this process last came round to its clock, and woke when it last did so after a stall.
var ticked, woke atomic.Pointer[time.Time]

func TestMain(m *testing.M) {
	ticked.Store(new(time.Now()))
	woke.Store(new(time.Time))
	go func() {
		for range time.Tick(5 * time.Millisecond) {
			now := time.Now()
			if now.Sub(*ticked.Load()) >= noticeableStall {
				woke.Store(&now)
			}
			ticked.Store(&now)
		}
	}()
	os.Exit(m.Run())
}

// stalledSince goes only by this process's own clock, which no server can slow.
func stalledSince(t time.Time) bool {
	return time.Since(*ticked.Load()) >= noticeableStall || woke.Load().After(t)
}

// lossless runs a trial in which no frame may be lost. Frames that wait out a stall
// of the machine are dropped on purpose, so a loss beside one is no verdict, and the
// trial is held again.
func (c *call) lossless(trial func() error) {
	c.t.Helper()
	for held := 1; ; held++ {
		began := time.Now()
		err := trial()
		if err == nil || !stalledSince(began) || held == trials {
			c.check(err)
			return
		}
		c.t.Logf("void, as the machine stalled: %v", err)
	}
}

// refusedInAStall waits for a request's outcome. A store that has stood still
// with the machine is rightly taken to be down, for a moment.
func (p *person) refusedInAStall(ctx context.Context, r *client.Request) bool {
	began := time.Now()
	refusal, ok := errors.AsType[*client.Error](r.Wait(ctx))
	if !ok || refusal.Code != signalpb.Error_CODE_UNAVAILABLE || !stalledSince(began.Add(-time.Second)) {
		return false
	}
	p.t.Logf("%s asks again, as the machine stalled: %v", p.name, refusal)
	time.Sleep(refusal.RetryAfter)
	return true
}
