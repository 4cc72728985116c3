package store

import (
	"bytes"
	"os"
	"slices"
	"testing"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/disk/disktest"
)

func startOnSmallDisks(t *testing.T, size int) (*shard, *cluster.Cluster) {
	s, c := startProcesses(t)
	for _, p := range c.Processes(cluster.Store) {
		check(p.Kill())
		check(p.EmptyDisk())
		disktest.Mount(t, p.Disk(), size)
		check(p.Restart(t.Context()))
		check(p.Ready(t.Context()))
	}
	return s, c
}

// Once the disks are mounted nothing here restarts a node, and one that exits fails the test.
func TestDisksFillUnderRunningNodes(t *testing.T) {
	if !disktest.MayMount(t) {
		return
	}
	s, c := startOnSmallDisks(t, 1<<30)
	nodes := c.Processes(cluster.Store)
	workers := s.populate(3, 12)
	stop := keepChanging(t.Context(), workers...)
	era := s.inspect().GetEra()
	s.bePunctual()
	snapshot := func() {
		slices.MaxFunc(workers, byRooms).snapshot(0, noise(100<<10))
	}

	// fill keeps disks full until one of their nodes has had a write fail, and then for as long as meanwhile takes.
	fill := func(meanwhile func(), full ...*cluster.Process) {
		failures := func() (count int) {
			for _, p := range full {
				count += bytes.Count(must(os.ReadFile(p.Log())), []byte("the disk is full"))
			}
			return count
		}
		before := failures()
		var frees []func()
		for _, p := range full {
			frees = append(frees, disktest.Fill(t, p.Disk()))
		}
		// The log has space in hand for two segments, which snapshots use up.
		s.await("a write to fail", func() bool {
			snapshot()
			return failures() > before
		})
		meanwhile()
		for _, free := range frees {
			free()
		}
		for _, p := range full {
			check(p.Ready(t.Context()))
		}
		s.awaitVoters(3)
		s.awaitProgress(workers...)
	}
	progress := func() { s.awaitProgress(workers...) }

	fill(progress, c.Process(s.inspect().GetLeader()))
	follower := nodes[0]
	if follower.Name == s.inspect().GetLeader() {
		follower = nodes[1]
	}
	fill(progress, follower)
	fill(func() {
		// Only the first node has run out so far.
		s.await("the outage", func() bool {
			snapshot()
			return !s.gateway.Available(0)
		})
	}, nodes...)

	stop()
	s.await("every change", func() bool { return pending(workers...) == 0 })
	s.checkAcknowledged(workers...)
	s.checkNoRoomMoved()
	s.checkEra(era, 12)
}
