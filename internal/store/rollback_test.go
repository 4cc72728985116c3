package store

import (
	"flag"
	"testing"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/cluster/clustertest"
)

// The disks agree with each other, and only the workers know that there was a later era.
func TestDisksFromAnEarlierEraStartANewOne(t *testing.T) {
	t.Parallel()
	m := startMeeting(t)
	nodes := m.nodes()
	for _, p := range nodes {
		check(p.SaveDisk())
	}
	m.kill(nodes...)
	check(nodes[1].EmptyDisk())
	check(nodes[2].EmptyDisk())
	m.start(nodes...)
	later := m.inspect().GetEra()
	if later <= m.era {
		t.Fatalf("era %d follows %d", later, m.era)
	}

	m.kill(nodes...)
	for _, p := range nodes {
		check(p.RollBackDisk())
	}
	m.start(nodes...)
	if now := m.inspect().GetEra(); now <= later {
		t.Errorf("era %d follows %d", now, later)
	}
}

var earlierBuild = flag.String("store.earlier", "", "the lantern command of an earlier release, for TestUpgradeAndRollBack")

func TestUpgradeAndRollBack(t *testing.T) {
	if *earlierBuild == "" {
		t.Skip("needs -store.earlier")
	}
	m := startMeeting(t)
	defer keepChanging(t.Context(), m.workers...)()
	for round, binary := range []string{*earlierBuild, clustertest.OwnBinary(t), *earlierBuild, clustertest.OwnBinary(t)} {
		for _, p := range m.cluster.Processes(cluster.Store) {
			m.kill(p)
			if round >= 2 && p.Name == "s2" {
				check(p.EmptyDisk())
			}
			p.SetBinary(binary)
			m.start(p)
			// Every mixture of builds has each kind of leader, and a restart of all its nodes.
			for range 2 {
				leader := m.nodes()[0]
				check(leader.Pause())
				m.await("another leader", func() bool { return m.inspect().GetLeader() != leader.Name })
				check(leader.Resume())
				m.awaitProgress(m.workers...)
			}
			nodes := m.nodes()
			m.kill(nodes...)
			m.start(nodes...)
			m.awaitProgress(m.workers...)
			m.checkWhole()
		}
	}
}
