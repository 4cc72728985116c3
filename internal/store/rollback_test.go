package store

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/room/epochs"
)

// The disks agree with each other, and only the workers know that there was a later era.
func TestEpochsRiseThoughTheDisksAreFromAnEarlierEra(t *testing.T) {
	t.Parallel()
	m := startMeeting(t)
	nodes := m.nodes()
	for _, p := range nodes {
		check(p.SaveDisk())
	}
	m.cutPower(nodes...)
	check(nodes[1].EmptyDisk())
	check(nodes[2].EmptyDisk())
	m.recoverFrom(nodes[0], nodes[1:])
	later := m.inspect().GetEra()
	if later <= m.era {
		t.Fatalf("era %d follows %d", later, m.era)
	}

	m.cutPower(nodes...)
	for _, p := range nodes {
		check(p.RollBackDisk())
	}
	for epochs.GenerationAt(time.Now()) <= later { // Generations are numbered by the second.
		time.Sleep(100 * time.Millisecond)
	}
	m.start(nodes...)
	m.await("a claim above the lost era's", func() bool {
		return epochs.Epoch(m.call(locate("room-0", false)).GetClaim().GetEpoch()).Generation() > later
	})
}
