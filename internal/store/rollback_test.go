package store

import (
	"testing"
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
