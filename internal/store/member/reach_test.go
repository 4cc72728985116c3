package member

import (
	"maps"
	"strings"
	"sync/atomic"
	"testing"
)

func TestSupersededMachineStopsAndSaysWhy(t *testing.T) {
	t.Parallel()
	s := startStore(t, 3)
	era, n := s.era(), s.followers()[0]
	kill(n)
	old := n.cfg
	old.Data, old.Peers = t.TempDir(), maps.Clone(n.cfg.Peers)
	n.setDisk("")
	n.move()
	start(n)
	s.checkWhole(era, s.nodes...)

	runs := n.runs.Load()
	m, err := Start(t.Context(), old)
	if err == nil {
		m.Close()
	}
	if err == nil || !strings.Contains(err.Error(), "is running at "+s.addresses[n.cfg.Name]) {
		t.Errorf("the old machine got %v", err)
	}
	s.checkWhole(era, s.nodes...)
	if n.runs.Load() != runs {
		t.Error("the new machine had to start over")
	}
}

func TestAReplacedMachineWaitsWhileItsReplacementRestarts(t *testing.T) {
	t.Parallel()
	s := startStore(t, 3)
	era, n := s.era(), s.followers()[0]
	old := n.retire(&testStore{t: t, network: s.network, set: s.set, addresses: maps.Clone(s.addresses)})
	start(n)
	s.checkWhole(era, s.nodes...)

	var waits atomic.Bool
	old.cfg.OnWaiting = func(obstacle error) { waits.Store(strings.Contains(obstacle.Error(), "has been replaced")) }
	runs := n.runs.Load()
	start(old)
	s.eventually("the old machine waits beside the new", waits.Load)
	s.checkWhole(era, s.nodes...)
	if n.runs.Load() != runs {
		t.Error("the new machine had to start over")
	}

	kill(n, old)
	waits.Store(false)
	start(old)
	s.eventually("the old machine's fate", func() bool { return waits.Load() || old.serves() })
	if old.serves() {
		t.Fatal("the old machine has taken its vote back")
	}
	start(n)
	s.checkWhole(era, s.nodes...)

	// An operator who wants it back empties it.
	kill(n, old)
	old.setDisk("")
	start(old)
	s.eventually("the emptied machine serves", old.serves)
}
