package store

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/liveness"
)

// virtualMachine wakes a node that is starved in only 10 ms of every 50.
type virtualMachine struct {
	meter   *liveness.Starvation
	starved *atomic.Bool
}

func (m virtualMachine) Woke(due, now time.Time) (share float64, next time.Time) {
	if m.starved.Load() {
		time.Sleep(time.Until(now.Truncate(50 * time.Millisecond).Add(40 * time.Millisecond)))
	}
	return m.meter.Woke(due, time.Now())
}

// Only its meter is held up, so neither an election nor the watchdog can bring the change.
func TestAStarvedLeaderHandsOver(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, 3, func(t *testing.T, s *virtualShard) {
		workers, leader := s.populate(2, 4), s.leader()
		stop := keepChanging(t.Context(), workers...)
		leader.starved.Store(true)
		s.await("another leader", func() bool { return s.leader() != leader })
		s.awaitProgress(workers...)
		stop()
		s.checkAcknowledged(workers...)
	})
}

// Each commit takes longer than Raft waits for an heir to catch up.
func TestASlowLeaderHandsOverAtTheFirstTry(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, 3, func(t *testing.T, s *virtualShard) {
		workers, leader := s.populate(2, 4), s.leader()
		stop := keepChanging(t.Context(), workers...)
		s.setRoundTrip(400 * time.Millisecond)
		time.Sleep(3 * time.Second)
		heir := s.followers()[0].replica.Load()
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		if err := leader.replica.Load().member.Raft().Transfer(ctx, raftID(heir)); err != nil {
			t.Errorf("the lead has not passed: %v", err)
		}
		s.awaitProgress(workers...)
		stop()
		s.checkAcknowledged(workers...)
	})
}

func TestAStarvedNodeDoesNotSucceedACrashedLeader(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, 3, func(t *testing.T, s *virtualShard) {
		leader, followers := s.leader(), s.followers()
		// It is the one that would stand first.
		slices.SortFunc(followers, func(a, b *localNode) int { return cmp.Compare(raftID(a.replica.Load()), raftID(b.replica.Load())) })
		followers[0].starved.Store(true)
		time.Sleep(5 * time.Second)
		crash(leader)
		for !slices.ContainsFunc(followers, (*localNode).leads) {
			time.Sleep(time.Millisecond)
		}
		if followers[0].leads() {
			t.Error("the starved node leads")
		}
	})
}

func TestTheLeadGoesRoundOnceIfEveryLeaderStarves(t *testing.T) {
	var nodes [3]hunger
	var told [3]float64
	leader, handovers := 0, 0
	for now := time.Unix(1e9, 0); now.Before(time.Unix(1e9, 0).Add(starvedMemory)); now = now.Add(100 * time.Millisecond) {
		for i := range nodes {
			var share float64
			var leave bool
			if i == leader {
				share = 0.5
			}
			told[i], leave = nodes[i].judge(now, share, i == leader)
			for heir := range nodes {
				if leave && 2*told[heir] < share {
					leader, handovers, leave = heir, handovers+1, false
				}
			}
		}
	}
	if handovers != 2 {
		t.Errorf("%d handovers among three nodes", handovers)
	}
}
