package store

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/disk/disktest"
	"github.com/lanternwork/lantern/internal/sim/cluster"
)

func TestSlowQuorumKeepsItsLeader(t *testing.T) {
	t.Parallel()
	// A slow leader may hand over once, so that commits wait for its log and not for its database too.
	for name, c := range map[string]struct {
		slowLeads bool
		delay     time.Duration
		terms     int
	}{
		"slow follower":   {false, 200 * time.Millisecond, 1},
		"slower follower": {false, 450 * time.Millisecond, 1},
		"slow leader":     {true, 200 * time.Millisecond, 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			disk := disktest.NewSlowDisk(t)
			m := startMeeting(t)
			slow := m.nodes()[1]
			m.kill(slow)
			disk.Start(func() { check(slow.Restart(t.Context())) })
			m.awaitAll()
			for leader := m.nodes()[0]; (leader == slow) != c.slowLeads; leader = m.nodes()[0] {
				check(leader.Pause())
				m.await("another leader", func() bool { return m.inspect().GetLeader() != leader.Name })
				check(leader.Resume())
				m.write()
			}
			others := m.nodes()[1:]
			m.kill(others[slices.IndexFunc(others, func(p *cluster.Process) bool { return p != slow })])

			terms := map[uint64]bool{m.inspect().GetTerm(): true}
			disk.SetDelay(c.delay)
			stop := keepChanging(t.Context(), m.workers...)
			takeWaits(m.workers...)
			for began := time.Now(); time.Since(began) < 6*time.Second; {
				terms[m.inspect().GetTerm()] = true
			}
			waits := takeWaits(m.workers...)
			if len(terms) > c.terms || len(waits) == 0 {
				t.Fatalf("%d terms in 6 s, and %d changes acknowledged", len(terms), len(waits))
			}
			slices.Sort(waits)
			t.Logf("%d terms; changes waited %v at the median, and %v at most", len(terms), waits[len(waits)/2], waits[len(waits)-1])

			began, term := time.Now(), m.inspect().GetTerm()
			m.workers[0].kill()
			m.await("the takeover", func() bool { return held(m.workers[1]) == 4 })
			// The claim waits for a place among the commits in flight, and each of those may wait for two syncs.
			if took := time.Since(began); took > 8*c.delay {
				t.Errorf("a worker's rooms moved after %v", took)
			}
			if now := m.inspect().GetTerm(); now != term {
				t.Errorf("the takeover cost a term")
			}
			stop()
			disk.SetDelay(0)
			m.checkAcknowledged(m.workers...)
		})
	}
}
