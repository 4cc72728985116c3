package store

import (
	"io"
	"net/http"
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
	check(slow.Pause())
	leader := slow
	m.await("a leader that runs", func() bool { leader = m.nodes()[0]; return leader != slow })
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

// The tests in virtual time hold up only the log's writes. Here every sync hangs, for longer than the test waits for anything.
func TestALeaderWhoseSyncsHangHoldsUpNoChange(t *testing.T) {
	t.Parallel()
	m, hung, disk := startWithSlowDisk(t, true)
	disk.SetDelay(2 * time.Minute)
	m.write()
	defer keepChanging(t.Context(), m.workers...)()
	m.await("another leader", func() bool { return m.inspect().GetLeader() != hung.Name })
	m.awaitProgress(m.workers...)
	m.checkWhole()
	m.kill(hung)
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
