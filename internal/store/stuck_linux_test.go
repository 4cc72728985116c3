package store

import (
	"cmp"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/cluster"
)

func raftID(p *cluster.Process) uint64 {
	var stamp struct{ Member uint64 }
	check(json.Unmarshal(must(os.ReadFile(filepath.Join(p.Disk(), "current.json"))), &stamp))
	return stamp.Member
}

// Three of the five are well, so the one that would stand first must not get the lead.
func TestAFollowerWhoseDiskIsStuckIsNotElected(t *testing.T) {
	t.Parallel()
	m, disks := startOnSlowDisks(t, 5)
	nodes := m.nodes()
	stuck := slices.MinFunc(nodes[1:], func(a, b *cluster.Process) int { return cmp.Compare(raftID(a), raftID(b)) })
	disks[stuck].SetDelay(7 * time.Second)
	for range 75 {
		m.workers[0].change(time.Now())
		time.Sleep(20 * time.Millisecond)
	}
	takeWaits(m.workers...)
	m.kill(nodes[0])
	m.workers[0].change(time.Now())
	m.await("the change", func() bool { return pending(m.workers...) == 0 })
	if waited := slices.Max(takeWaits(m.workers...)); waited >= 2*time.Second {
		t.Errorf("a change waited %v", waited)
	}
	m.checkAcknowledged(m.workers...)
	m.kill(stuck)
}
