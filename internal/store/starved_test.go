package store

import (
	"context"
	"sync"
	"testing"
	"time"
)

// Its stops are too short for an election or the watchdog.
func TestAStarvedLeaderHandsOver(t *testing.T) {
	t.Parallel()
	m := startMeeting(t)
	stop := keepChanging(t.Context(), m.workers...)
	leader := m.nodes()[0]
	ctx, feed := context.WithCancel(t.Context())
	var starving sync.WaitGroup
	defer starving.Wait()
	defer feed()
	starving.Go(func() { _ = leader.Stutter(ctx, 40*time.Millisecond, 50*time.Millisecond) })
	began := time.Now()
	m.await("another leader", func() bool { return m.inspect().GetLeader() != leader.Name })
	t.Log("another node served after", time.Since(began))
	m.awaitProgress(m.workers...)
	stop()
	m.checkAcknowledged(m.workers...)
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
