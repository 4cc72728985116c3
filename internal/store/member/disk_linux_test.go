package member

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/disk/disktest"
)

func TestFullDisks(t *testing.T) {
	if !disktest.MayMount(t) {
		return
	}
	s := newStore(t, 3)
	for _, n := range s.nodes {
		disktest.Mount(t, n.cfg.Data, 96<<20)
		t.Cleanup(func() { kill(n) })
	}
	start(s.nodes...)
	s.await(s.nodes...)
	// 8 MiB, in pieces: on a slow machine, one write of it would outlast its leader.
	for i := range 256 {
		s.eventually("ballast", func() bool { return s.put(fmt.Sprint("ballast/", i), make([]byte, 32<<10)) })
	}
	s.write(20)
	era := s.era()

	// With a quorum, a node that has no room for two copies gives up its old one.
	n := s.followers()[0]
	kill(n)
	free := disktest.Fill(t, n.cfg.Data)
	start(n)
	s.checkWhole(era, s.nodes...)
	free()

	// With none, every disk is evidence, so they wait for space.
	kill(s.nodes...)
	var undo []func()
	for _, n := range s.nodes {
		undo = append(undo, disktest.Fill(t, n.cfg.Data))
	}
	start(s.nodes...)
	s.checkHalted(s.nodes...)
	for _, free := range undo {
		free()
	}
	s.checkWhole(era, s.nodes...)
}

// A node with no room for two copies deletes its own only once a peer has verified the other.
func TestFullDiskKeepsItsCopyWhileTheOthersAreDamaged(t *testing.T) {
	if !disktest.MayMount(t) {
		return
	}
	s := newStore(t, 3)
	n := s.nodes[0]
	disktest.Mount(t, n.cfg.Data, 96<<20)
	t.Cleanup(func() { kill(n) })
	start(s.nodes...)
	s.await(s.nodes...)
	s.appendBatches(20, 5000)
	want, own := n.batches(), n.databasePath()
	kill(n)
	defer disktest.Fill(t, n.cfg.Data)()
	for _, other := range s.nodes[1:] {
		other.damageBatch(want[3])
	}
	start(n)
	s.eventually("both peers find their damage", func() bool {
		return !slices.ContainsFunc(s.nodes[1:], func(other *testNode) bool {
			return !other.use(func(m *Member) bool { return m.status().Damaged })
		})
	})
	time.Sleep(2 * retryPause)
	if _, err := verifyPath(own); err != nil {
		t.Errorf("the only good copy is gone: %v", err)
	}
}
