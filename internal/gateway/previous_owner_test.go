package gateway_test

import (
	"testing"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/cluster/clustertest"
)

// In these tests the cluster's upgrade is not finished, so an owner may be of the previous release.

func TestTheRepeatOfACallThatFoundNoMeetingIsForNoLaterOne(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Binary: clustertest.Release(t, clustertest.LastRelease), StoreNodes: 1, Gateways: 2, Workers: 1, Loops: 1})
	for _, g := range c.Processes(cluster.Gateway) {
		g.SetBinary(clustertest.Binary(t))
		must(t, g.Drain())
		must(t, g.Restart(t.Context()))
		must(t, g.Ready(t.Context()))
	}
	checkFirstAnswers(t, c)
}
