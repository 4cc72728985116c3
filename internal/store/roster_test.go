package store

import (
	"testing"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/cluster/clustertest"
)

// Their flags name two nodes of five, and both fail.
func TestWorkersAndGatewaysFindNodesThatTheirFlagsLack(t *testing.T) {
	c := clustertest.Start(t, cluster.Config{StoreNodes: 5})
	status := must(c.Inspect(t.Context(), 0))
	known := []*cluster.Process{c.Process(status.GetLeader())}
	for _, p := range c.Processes(cluster.Store) {
		if p != known[0] && len(known) < 2 {
			known = append(known, p)
		}
	}
	s := newShard(t, []string{known[0].Listen.String(), known[1].Listen.String()}, c.Credentials)
	workers := s.populate(2, 4)
	defer keepChanging(t.Context(), workers...)()
	for range 5 {
		s.awaitProgress(workers...)
	}
	for _, p := range known {
		check(p.Kill())
	}
	s.await("a leader that no flag names", func() bool { return s.inspect().GetTerm() > status.GetTerm() })
	s.awaitProgress(workers...)
	s.checkAcknowledged(workers...)
	s.checkNoRoomMoved()
}
