package store

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/disk/disktest"
)

// startOnSlowDisks returns a store whose disks have no delay yet.
func startOnSlowDisks(t *testing.T, size int) (*meeting, map[*cluster.Process]*disktest.SlowDisk) {
	var spare []*disktest.SlowDisk
	for range size {
		spare = append(spare, disktest.NewSlowDisk(t))
	}
	s, c := startProcessesOf(t, size)
	m, disks := &meeting{shard: s, cluster: c}, map[*cluster.Process]*disktest.SlowDisk{}
	for i, p := range m.nodes() {
		m.kill(p)
		disks[p] = spare[i]
		spare[i].Start(func() { check(p.Restart(t.Context())) })
		m.awaitAll()
	}
	m.begin()
	return m, disks
}

// startWithSlowDisk returns such a store of three, and one of its nodes with its disk.
func startWithSlowDisk(t *testing.T, slowLeads bool) (*meeting, *cluster.Process, *disktest.SlowDisk) {
	m, disks := startOnSlowDisks(t, 3)
	slow := m.nodes()[1]
	if slowLeads {
		slow = m.nodes()[0]
	}
	return m, slow, disks[slow]
}

// The slow node's log is behind, so the other must win, with a vote that takes longer than any election timeout.
func TestSlowQuorumElectsALeader(t *testing.T) {
	t.Parallel()
	m, slow, disk := startWithSlowDisk(t, false)
	defer keepChanging(t.Context(), m.workers...)()
	leader := m.nodes()[0]
	check(slow.Pause())
	// Raft sends 512 messages ahead, which wait in the socket.
	const applied = "lantern_store_log_index"
	for until := metric(t, leader, applied) + 700; metric(t, leader, applied) < until; {
		m.inspect()
	}
	disk.SetDelay(500 * time.Millisecond)
	m.kill(leader)
	check(slow.Resume())
	began := time.Now()
	m.await("another leader", func() bool { return m.inspect().GetLeader() != leader.Name })
	t.Log("another node served after", time.Since(began))
	disk.SetDelay(0)
	m.checkAcknowledged(m.workers...)
}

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
			m, slow, disk := startWithSlowDisk(t, c.slowLeads)
			others := m.nodes()[1:]
			m.kill(others[slices.IndexFunc(others, func(p *cluster.Process) bool { return p != slow })])
			m.awaitVoters(2)

			terms := map[uint64]bool{m.inspect().GetTerm(): true}
			disk.SetDelay(c.delay)
			stop := keepChanging(t.Context(), m.workers...)
			takeWaits(m.workers...)
			for began := time.Now(); time.Since(began) < 6*time.Second; {
				terms[m.inspect().GetTerm()] = true
			}
			waits := takeWaits(m.workers...)
			if len(terms) > 1 || len(waits) == 0 {
				t.Fatalf("%d terms in 6 s, and %d changes acknowledged", len(terms), len(waits))
			}
			slices.Sort(waits)
			t.Logf("changes waited %v at the median, and %v at most", waits[len(waits)/2], waits[len(waits)-1])

			term := m.inspect().GetTerm()
			began := time.Now()
			m.workers[0].kill()
			m.await("the takeover", func() bool { return held(m.workers[1]) == 4 })
			t.Log("a worker's rooms moved after", time.Since(began))
			// The claim waits for a place among the commits in flight, and each of those may wait for two syncs.
			if took := time.Since(began); took > 5*c.delay {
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

// The other two are a quorum, so no change waits for the leader's disk, however slow or stuck.
func TestLeaderWithASlowDiskDelaysNobody(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		delay     time.Duration
		handsOver bool
	}{"slow": {500 * time.Millisecond, false}, "stuck": {4 * time.Second, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m, slow, disk := startWithSlowDisk(t, true)
			stop := keepChanging(t.Context(), m.workers...)
			disk.SetDelay(c.delay)
			takeWaits(m.workers...)
			if time.Sleep(2 * time.Second); c.handsOver {
				m.await("another leader", func() bool { return m.inspect().GetLeader() != slow.Name })
			}
			waits := new(tally).add(takeWaits(m.workers...)...)
			if waits.total == 0 || waits.quantile(0.99) >= 500 || waits.quantile(1) >= 2000 {
				t.Errorf("%d changes waited %v ms at p99, and %v at most", waits.total, waits.quantile(0.99), waits.quantile(1))
			}
			disk.SetDelay(0)
			behind := metric(t, m.nodes()[0], "lantern_store_log_index")
			m.await("its disk to catch up", func() bool { return metric(t, slow, "lantern_store_log_index") >= behind })
			// The mended node can lead again. The others stop in turn until it is chosen.
			for leader := m.nodes()[0]; leader != slow; leader = m.nodes()[0] {
				check(leader.Drain())
				m.start(leader)
			}
			m.awaitProgress(m.workers...)
			stop()
			m.await("every change", func() bool { return pending(m.workers...) == 0 })
			m.checkWhole()
			m.checkNoRoomMoved()
		})
	}
}

func TestHungDiskIsUnreadyAndAnotherNodeMayRestart(t *testing.T) {
	t.Parallel()
	m, hung, disk := startWithSlowDisk(t, false)
	other := m.nodes()[1]
	if other == hung {
		other = m.nodes()[2]
	}
	disk.SetDelay(15 * time.Second)
	m.await("the node with the hung disk is unready", func() bool {
		response, err := http.Get("http://" + hung.Ops.String() + "/readyz")
		check(err)
		defer response.Body.Close()
		return strings.Contains(string(must(io.ReadAll(response.Body))), "disk is stalled")
	})
	check(other.Drain())
	check(other.Restart(t.Context()))
	defer keepChanging(t.Context(), m.workers...)()
	m.awaitProgress(m.workers...)
	m.checkAcknowledged(m.workers...)
	m.kill(hung)
}
