package store

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/health"
)

func (n *localNode) leads() bool { return n.replica.Load().member.Leading() }

// hurry does for a while what the nodes' probers do while a worker is overdue. It ends early if done says so.
func (s *virtualShard) hurry(limit time.Duration, done func() bool) (took time.Duration) {
	began := time.Now()
	for ; time.Since(began) < limit && !done(); time.Sleep(5 * time.Millisecond) {
		for _, n := range s.all() {
			n.replica.Load().member.Raft().Hurry(health.QuickAfter)
		}
	}
	return time.Since(began)
}

func TestAHurriedElectionReplacesOnlyASilentLeader(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []time.Duration{0, 24 * time.Millisecond} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			inVirtualTime(t, 3, func(t *testing.T, s *virtualShard) {
				s.setRoundTrip(roundTrip)
				workers := s.populate(2, 4)
				stop := keepChanging(t.Context(), workers...)
				leader, followers := s.leader(), s.followers()
				changed := followers[0].replica.Load().member.Raft().LeaderChanged()
				s.hurry(2*time.Second, func() bool { return false })
				select {
				case <-changed:
					t.Fatal("a sound leader was given up")
				default:
				}

				raft := leader.replica.Load().member.Raft()
				file, checkpoint := raft.Suspend() // Its links stay open.
				took := s.hurry(time.Second, func() bool { return slices.ContainsFunc(followers, (*localNode).leads) })
				// Raft's own timeout is 200 ms at least.
				if took > 125*time.Millisecond+5*roundTrip/2 {
					t.Errorf("the election took %v", took)
				}
				check(raft.Resume(file, checkpoint))
				s.awaitProgress(workers...)
				stop()
				s.checkAcknowledged(workers...)
			})
		})
	}
}
