package store

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/health"
	"github.com/lanternwork/lantern/internal/knownbug"
)

func TestSlowQuorumKeepsItsLeader(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		slowLeads bool
		delay     time.Duration
	}{
		"slow follower":   {false, 200 * time.Millisecond},
		"slower follower": {false, 450 * time.Millisecond},
		"slow leader":     {true, 200 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inVirtualTime(t, 3, func(t *testing.T, s *virtualShard) { checkSlowQuorum(t, s, c.slowLeads, c.delay) })
		})
	}
}

func checkSlowQuorum(t *testing.T, s *virtualShard, slowLeads bool, delay time.Duration) {
	workers, followers := s.populate(2, 4), s.followers()
	slow := followers[0]
	if slowLeads {
		slow = s.leader()
	}
	crash(followers[1])
	s.awaitVoters(2)

	terms := map[uint64]bool{s.inspect().GetTerm(): true}
	slow.setDiskDelay(delay)
	stop := keepChanging(t.Context(), workers...)
	for began := time.Now(); time.Since(began) < 6*time.Second; {
		terms[s.inspect().GetTerm()] = true
	}
	waits := takeWaits(workers...)
	if len(terms) > 1 || len(waits) == 0 {
		t.Fatalf("%d terms in 6 s, and %d changes acknowledged", len(terms), len(waits))
	}
	slices.Sort(waits)
	t.Logf("changes waited %v at the median, and %v at most", waits[len(waits)/2], waits[len(waits)-1])

	term := s.inspect().GetTerm()
	began := time.Now()
	workers[0].kill()
	s.await("the takeover", func() bool { return held(workers[1]) == 4 })
	// The claim waits for a place among the commits in flight, and each of those may wait for two syncs.
	if took := time.Since(began); took > 5*delay {
		t.Errorf("a worker's rooms moved after %v", took)
	}
	if now := s.inspect().GetTerm(); now != term {
		t.Errorf("the takeover cost a term")
	}
	stop()
	slow.setDiskDelay(0)
	s.checkAcknowledged(workers...)
}

// A stall of most workers looks like a partition, and for 3 s a verdict then needs a gateway's word.
func TestACrashJustAfterAllWorkersStalledWaitsOnlyForAGateway(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, 3, func(t *testing.T, s *virtualShard) {
		workers := s.populate(2, 4)
		for _, silent := range []bool{true, false} {
			for _, w := range workers {
				w.silent.Store(silent)
			}
			time.Sleep(200 * time.Millisecond)
		}
		workers[0].kill()
		time.Sleep(time.Second)
		if held(workers[1]) == 4 {
			t.Fatal("a closed link alone was believed")
		}
		go s.reportLost(workers[0])
		time.Sleep(health.RestEvery)
		if held(workers[1]) != 4 {
			t.Error("the gateway's word did not move the rooms")
		}
	})
}

// The other two are a quorum, so no change waits for the leader's disk, however slow or stuck.
func TestLeaderWithASlowDiskDelaysNobody(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		delay     time.Duration
		handsOver bool
	}{"slow": {500 * time.Millisecond, false}, "stuck": {4 * time.Second, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inVirtualTime(t, 3, func(t *testing.T, s *virtualShard) { checkSlowLeader(t, s, c.delay, c.handsOver) })
		})
	}
}

func checkSlowLeader(t *testing.T, s *virtualShard, delay time.Duration, handsOver bool) {
	workers, slow, era := s.populate(2, 4), s.leader(), s.inspect().GetEra()
	stop := keepChanging(t.Context(), workers...)
	slow.setDiskDelay(delay)
	time.Sleep(2 * time.Second)
	if handsOver {
		s.await("another leader", func() bool { return s.leader() != slow })
	}
	waits := new(tally).add(takeWaits(workers...)...)
	if waits.total == 0 || waits.quantile(0.99) >= 500 || waits.quantile(1) >= 2000 {
		t.Errorf("%d changes waited %v ms at p99, and %v at most", waits.total, waits.quantile(0.99), waits.quantile(1))
	}
	slow.setDiskDelay(0)
	applied := func(n *localNode) uint64 { return n.replica.Load().member.Raft().Status().Applied }
	behind := applied(s.leader())
	s.await("its disk to catch up", func() bool { return applied(slow) >= behind })
	// The mended node can lead again. The others stop in turn until it is chosen.
	s.await("it to be chosen", func() bool {
		leader := s.leader()
		if leader != slow {
			leader.stop()
			s.start(leader)
		}
		return leader == slow
	})
	s.awaitProgress(workers...)
	stop()
	s.await("every change", func() bool { return pending(workers...) == 0 })
	s.checkAcknowledged(workers...)
	s.checkEra(era, 4)
	s.checkNoRoomMoved()
}

// Three of the five are well, so the one that would stand first must not get the lead.
func TestAFollowerWhoseDiskIsStuckIsNotElected(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, 5, func(t *testing.T, s *virtualShard) {
		workers, leader := s.populate(2, 4), s.leader()
		stuck := slices.MinFunc(s.followers(), func(a, b *localNode) int {
			return cmp.Compare(raftID(a.replica.Load()), raftID(b.replica.Load()))
		})
		stuck.setDiskDelay(7 * time.Second)
		for range 75 {
			workers[0].change(time.Now())
			time.Sleep(20 * time.Millisecond)
		}
		takeWaits(workers...)
		crash(leader)
		workers[0].change(time.Now())
		s.await("the change", func() bool { return pending(workers...) == 0 })
		if waited := slices.Max(takeWaits(workers...)); waited >= 2*time.Second {
			t.Errorf("a change waited %v", waited)
		}
		s.checkAcknowledged(workers...)
	})
}

// Until a write returns, a disk that hangs is just like a slow one, for which nothing may be refused.
func TestChangesAreRefusedWithinASecondIfMostDisksHang(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "changes are still taken")
	inVirtualTime(t, 3, func(t *testing.T, s *virtualShard) {
		s.populate(1, 1)
		for _, n := range s.followers() {
			n.setDiskDelay(20 * time.Second)
		}
		time.Sleep(time.Second)
		if s.gateway.Available(0) {
			t.Error("changes are still taken")
		}
		time.Sleep(5 * time.Second)
		if s.gateway.Available(0) {
			t.Error("after 6 s the shard counts as slow")
		}
	})
}
