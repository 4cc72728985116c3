package store

import (
	"bytes"
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/disk/disktest"
)

// meeting is a store of real processes, with workers whose rooms have some history.
type meeting struct {
	*shard
	cluster *cluster.Cluster
	workers []*fakeWorker
	era     uint32
}

func startMeeting(t *testing.T) *meeting {
	s, c := startProcesses(t)
	m := &meeting{shard: s, cluster: c}
	m.begin()
	return m
}

func (m *meeting) begin() {
	m.workers, m.era = m.populate(2, 4), m.inspect().GetEra()
	for len(m.read("room-0").GetRecords()) < 2 {
		m.write()
	}
}

func (m *meeting) write() {
	m.Helper()
	stop := keepChanging(m.Context(), m.workers...)
	m.awaitProgress(m.workers...)
	stop()
	m.await("every change", func() bool { return pending(m.workers...) == 0 })
}

// nodes lists the leader first.
func (m *meeting) nodes() []*cluster.Process {
	leader := m.cluster.Process(m.inspect().GetLeader())
	others := slices.DeleteFunc(slices.Clone(m.cluster.Processes(cluster.Store)), func(p *cluster.Process) bool { return p == leader })
	return append([]*cluster.Process{leader}, others...)
}

func (m *meeting) kill(nodes ...*cluster.Process) { endAll(nodes, (*cluster.Process).Kill) }

func (m *meeting) cutPower(nodes ...*cluster.Process) { endAll(nodes, (*cluster.Process).CutPower) }

func endAll(nodes []*cluster.Process, end func(*cluster.Process) error) {
	for _, p := range nodes {
		_ = end(p) // Damage may have ended it already.
	}
	for _, p := range nodes {
		<-p.Exited()
	}
}

// start waits until the whole store votes.
func (m *meeting) start(nodes ...*cluster.Process) {
	m.Helper()
	for _, p := range nodes {
		check(p.Restart(m.Context()))
	}
	m.awaitAll()
}

// recoverFrom starts the store when one node has its disk, and the others have lost theirs.
func (m *meeting) recoverFrom(kept *cluster.Process, emptied []*cluster.Process) {
	m.Helper()
	check(kept.Restart(m.Context()))
	var gone []string
	for _, p := range emptied {
		check(p.Restart(m.Context()))
		gone = append(gone, p.Name)
	}
	// It refuses until every node answers.
	m.await("the recovery", func() bool { return m.cluster.Recover(m.Context(), 0, "--gone", strings.Join(gone, ",")) == nil })
	m.awaitAll()
}

// awaitAll restarts any node that exits, as a supervisor would.
func (m *meeting) awaitAll() {
	m.Helper()
	m.await("every node to be ready", func() bool {
		if err := context.Cause(m.cluster.Context()); err != nil {
			m.Fatal(err)
		}
		return !slices.ContainsFunc(m.cluster.Processes(cluster.Store), func(p *cluster.Process) bool {
			select {
			case <-p.Exited():
				check(p.Restart(m.Context()))
			default:
			}
			ctx, cancel := context.WithTimeout(m.Context(), 100*time.Millisecond)
			defer cancel()
			return p.Ready(ctx) != nil
		})
	})
}

func (m *meeting) checkWhole() {
	m.Helper()
	m.checkAcknowledged(m.workers...)
	m.checkEra(m.era, 4)
}

// logOf returns a node's first segment, which is its only one in these tests.
func logOf(p *cluster.Process) string {
	return must(filepath.Glob(filepath.Join(p.Disk(), "replica-*", "*.wal")))[0]
}

// changeEntry flips one bit in each copy of an acknowledged entry.
func (m *meeting) changeEntry(p *cluster.Process) {
	m.Helper()
	digest := entryAt("room-0", 2)[36:44]
	flipped := append([]byte{digest[0] ^ 1}, digest[1:]...)
	m.await("the entry to reach the disk", func() bool {
		before := must(os.ReadFile(logOf(p)))
		after := bytes.ReplaceAll(before, digest, flipped)
		check(disktest.Rewrite(logOf(p), before, after))
		return !bytes.Equal(before, after)
	})
}

func TestFlippedBitDoesNotReplaceTheGoodCopies(t *testing.T) {
	t.Parallel()
	for name, emptied := range map[string]bool{"with their disks": false, "with empty disks": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := startMeeting(t)
			nodes := m.nodes()
			m.changeEntry(nodes[0])
			for _, p := range append(nodes[1:], nodes[0]) {
				m.kill(p)
				if emptied {
					check(p.EmptyDisk())
				}
				m.start(p)
			}
			m.checkWhole()
		})
	}
}

// The source of a copy is a follower if there is one, so that is the copy to damage.
func TestDamagedSourceIsPassedOverAndHealsItself(t *testing.T) {
	t.Parallel()
	m := startMeeting(t)
	nodes := m.nodes()
	damaged, before := nodes[1], logOf(nodes[1])
	m.changeEntry(damaged)
	m.kill(nodes[2])
	check(nodes[2].EmptyDisk())
	m.start(nodes[2])
	m.checkWhole()
	m.await("a new copy", func() bool { _, err := os.Stat(before); return err != nil })
	m.awaitAll()
	if found := metric(t, damaged, "lantern_store_damage_found_total"); found == 0 {
		t.Error("the damage was not counted")
	}

	// The new copy counts: without it a majority would be lost here.
	m.cutPower(nodes...)
	check(nodes[0].EmptyDisk())
	m.start(nodes...)
	m.checkWhole()
}

func TestDamagedDiskWithTheLongestLogCountsAsLost(t *testing.T) {
	t.Parallel()
	m := startMeeting(t)
	nodes := m.nodes()
	m.cutPower(nodes[1:]...)
	m.await("the outage", func() bool { return !m.gateway.Available(0) }) // The leader has logged more than they did.
	m.cutPower(nodes[0])
	before := must(os.ReadFile(logOf(nodes[0])))
	after := bytes.Clone(before)
	used := len(bytes.TrimRight(before, "\x00"))
	clear(after[used/4 : used/2])
	check(disktest.Rewrite(logOf(nodes[0]), before, after))
	m.start(nodes...)
	m.checkWhole()
}

func TestAnyDamageToOneNodeLosesNothing(t *testing.T) {
	t.Parallel()
	for i, damage := range disktest.Damages {
		t.Run(damage.Name, func(t *testing.T) {
			t.Parallel()
			m, random := startMeeting(t), rand.New(rand.NewPCG(uint64(i), 0))
			strike := func(p *cluster.Process, suffix string) {
				for _, path := range disktest.Files(p.Disk()) {
					if !strings.HasSuffix(path, suffix) {
						continue
					}
					if err := damage.Strike(path, 40, random); err != nil && !os.IsNotExist(err) {
						t.Fatal(err)
					}
				}
			}
			for turn, suffix := range []string{".wal", ".tmp", ".json", ""} {
				t.Logf("files ending in %q", suffix)
				// One node is struck as it runs, and goes on for as long as it can.
				nodes := m.nodes()
				victim := nodes[turn%2]
				victim.AllowCrash()
				strike(victim, suffix)
				m.write()
				m.kill(victim)
				m.start(victim)
				m.checkWhole()

				// One is struck while all are down, when its log may be the longest.
				nodes = m.nodes()
				m.cutPower(nodes[1], nodes[2], nodes[0])
				strike(nodes[0], suffix)
				m.start(nodes...)
				m.checkWhole()
			}
		})
	}
}
