package member

import (
	"maps"
	"strings"
	"testing"
)

func TestSupersededMachineStopsAndSaysWhy(t *testing.T) {
	t.Parallel()
	s := startStore(t, 3)
	era, n := s.era(), s.followers()[0]
	kill(n)
	old := n.cfg
	old.Data, old.Peers = n.saveDisk(), maps.Clone(n.cfg.Peers)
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
