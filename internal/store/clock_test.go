package store

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwork/lantern/proto/logpb"
)

func TestWallClockCountsOnlyIfNobodyKeptTheTime(t *testing.T) {
	const hour = int64(time.Hour / time.Microsecond)
	for _, c := range []struct {
		name       string
		live, kept bool
		// The last batch's time, a peer's reckoning and the wanted reading are relative to the wall clock.
		last, peer, want int64
	}{
		{name: "wall clock behind", live: true, last: hour, want: hour},
		{name: "wall clock ahead", live: true, last: -hour, want: -hour},
		{name: "restart after an hour", last: -hour, want: 0},
		{name: "restart with the wall clock behind", last: hour, want: hour},
		{name: "restart with the wall clock ahead", kept: true, last: -2 * hour, peer: -hour, want: -hour},
		{name: "long restart with the wall clock behind", kept: true, last: hour, peer: 2 * hour, want: 2 * hour},
	} {
		synctest.Test(t, func(t *testing.T) {
			clock := newClock()
			clock.raise(time.Now(), time.Now().UnixMicro()+c.last)
			clock.live = c.live
			time.AfterFunc(redialWait/2, func() {
				clock.remember(time.Now(), 0)
				if c.kept {
					clock.remember(time.Now(), time.Now().UnixMicro()+c.peer)
				}
			})
			clock.resume(t.Context())
			if got := clock.at(time.Now()) - time.Now().UnixMicro(); got != c.want {
				t.Errorf("%s: it is %d µs from the wall clock, want %d", c.name, got, c.want)
			}
		})
	}
}

// A leap would put a successor's timestamps that far from its predecessor's.
func TestShardClockRunsOnThroughARestartWithWallClocksAhead(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, 3, func(t *testing.T, s *virtualShard) {
		s.populate(1, 1)
		began, before := time.Now(), s.gateway.Time(0)
		for _, n := range s.byName {
			n.stop()
		}
		for _, n := range s.byName {
			n.cfg.wallError = 2 * time.Second
			n.start(s.TB)
		}
		var claim *logpb.Claim
		s.await("a claim", func() bool { claim = s.call(locate("later", true)).GetClaim(); return claim != nil })
		if ahead := time.Duration(claim.GetTimeUs())*time.Microsecond - before - time.Since(began); ahead > 500*time.Millisecond {
			t.Errorf("the shard's clock leapt %v", ahead)
		}
	})
}

// keepClocks restarts the nodes, and returns each one's copy of the shard's clock.
func (s *virtualShard) keepClocks() map[*localNode]*clock {
	clocks := map[*localNode]*clock{}
	for _, n := range s.all() {
		n.stop()
		started := make(chan *clock, 1)
		n.cfg.onClock = func(c *clock) { started <- c }
		s.start(n)
		clocks[n] = <-started
		s.awaitAll()
	}
	return clocks
}

func TestAFollowersDriftIsNoLeapWhenItLeads(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, 3, func(t *testing.T, s *virtualShard) {
		clocks := s.keepClocks()
		began, before := time.Now(), s.gateway.Time(0)
		for _, n := range s.followers() {
			clocks[n].offset.Add((5 * time.Second).Microseconds())
		}
		time.Sleep(2 * time.Second)
		s.leader().stop()
		var claim *logpb.Claim
		s.populate(1, 1)
		s.await("a claim", func() bool { claim = s.call(locate("later", true)).GetClaim(); return claim != nil })
		if ahead := time.Duration(claim.GetTimeUs())*time.Microsecond - before - time.Since(began); ahead.Abs() > 50*time.Millisecond {
			t.Errorf("the shard's clock leapt %v", ahead)
		}
	})
}

// The next leader would otherwise raise the shard's clock to that server's.
func TestAServerWhoseClockHasGainedIsSetBack(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, 3, func(t *testing.T, s *virtualShard) {
		clocks, worker := s.keepClocks(), s.populate(1, 1)[0]
		leaders := clocks[s.leader()]
		for range 3000 { // The leader's clock loses a tenth, which looks the same.
			time.Sleep(10 * time.Millisecond)
			leaders.offset.Add(-time.Millisecond.Microseconds())
		}
		time.Sleep(5 * time.Second)
		now := time.Duration(leaders.at(time.Now())) * time.Microsecond
		for role, reckoning := range map[string]time.Duration{"gateway": s.gateway.Time(0), "worker": worker.store.Time(0)} {
			if ahead := reckoning - now; ahead.Abs() > 10*time.Millisecond {
				t.Errorf("the %s is %v ahead", role, ahead)
			}
		}
	})
}
