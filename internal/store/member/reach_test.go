package member

import (
	"context"
	"maps"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/link"
	"github.com/lanternwork/lantern/internal/link/memnet"
	"github.com/lanternwork/lantern/internal/store/virtualtime"
)

func TestSupersededMachineStopsAndSaysWhy(t *testing.T) {
	t.Parallel()
	supersede(t, startStore(t, 3))
}

func TestASecondNodeOfOneNameIsRefusedAcrossRegions(t *testing.T) {
	t.Parallel()
	virtualtime.Test(t, func(t *testing.T) {
		network := new(memnet.Network)
		network.SetRoundTrip(120 * time.Millisecond) // Twice over, since each node is behind a proxy.
		supersede(t, newStoreOn(link.WithDialer(context.Background(), network), t, 3, network.NewAddress).begin())
	})
}

// supersede moves a node to a new machine, and then starts the old one again.
func supersede(t *testing.T, s *testStore) {
	era, n := s.era(), s.followers()[0]
	kill(n)
	old := n.cfg
	old.Data, old.Peers = t.TempDir(), maps.Clone(n.cfg.Peers)
	n.setDisk("")
	n.move()
	start(n)
	s.checkWhole(era, s.nodes...)

	runs := n.runs.Load()
	m, err := Start(s.network, old)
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
