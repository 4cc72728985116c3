package e2e

import (
	"fmt"
	"slices"
	"testing"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func (c *call) era() uint32 {
	shard, err := c.Inspect(c.context(), 0)
	c.check(err)
	return shard.GetEra()
}

// restartSite kills every server, and starts each again once withDisk has dealt with the store's.
func (c *call) restartSite(withDisk func(store *cluster.Process) error) {
	c.t.Helper()
	servers := slices.Concat(c.Processes(cluster.Store), c.Processes(cluster.Worker), c.Processes(cluster.Gateway))
	for _, p := range servers {
		_ = p.CutPower() // A test may have killed it already.
	}
	c.check(withDisk(servers[0]))
	for _, p := range servers {
		c.revive(p)
	}
}

// isTurnedAwayByARestore restarts every server on the saved disk, and checks that p is told to join again.
func (p *person) isTurnedAwayByARestore() {
	p.t.Helper()
	var resumed, told bool
	p.mu.Lock()
	p.events = nil
	p.onMessage = func(m *signalpb.ServerMessage) {
		resumed = resumed || !told && m.GetAttached() != nil
		told = told || m.GetClosed().GetCode() == signalpb.Error_CODE_REJOIN
	}
	p.mu.Unlock()
	p.call.restartSite((*cluster.Process).RollBackDisk)
	p.call.await(func() error {
		p.mu.Lock()
		defer p.mu.Unlock()
		if !told && !resumed {
			return fmt.Errorf("%s has had no answer", p.name)
		}
		if resumed {
			p.t.Errorf("%s goes on in the restored log", p.name)
		}
		return nil
	})
}

// Nothing can tell this from a restart on old disks, which lack index ceilings.
func TestKeysDoNotOutliveBothTheStoreAndTheirOwner(t *testing.T) {
	c := startCall(t, 1)
	p := c.pair()
	epoch, era := p.bob.Session().Epoch, c.era()
	p.bob.mu.Lock()
	p.bob.onMessage = func(m *signalpb.ServerMessage) {
		if m.GetAttached() != nil {
			clear(p.bob.slots) // A new transport numbers its pictures afresh.
		}
	}
	p.bob.mu.Unlock()
	c.restartSite(func(*cluster.Process) error { return nil })
	c.await(func() error {
		if p.bob.Session().Epoch == epoch {
			return fmt.Errorf("bob is still in epoch %d", epoch)
		}
		return nil
	})
	p.flows()
	for _, who := range []*person{p.ada, p.bob} {
		if s := who.Stats(); s.Reconnects == 0 || s.Rejoins > 0 {
			t.Errorf("%s should have made a handshake, and nothing more: %+v", who.name, s)
		}
	}
	if now := c.era(); now != era {
		t.Errorf("era %d became %d", era, now)
	}
}

func TestKeysOutliveAnOwnerThatRanThroughTheStoresRestart(t *testing.T) {
	c := startCall(t, 2)
	p, store := c.pair(), c.Process("s1")
	c.check(store.CutPower())
	c.revive(store)
	// The first change may have been proposed before the owner heard of the new leader.
	for range 2 {
		c.await(func() error { return p.ada.SetAttributes(map[string]string{"hand": "up"}).Wait(c.context()) })
	}
	p.bob.handOff((*cluster.Process).Kill)
	p.flows()
	keptTheirKeys(t, p.ada, p.bob)
}

func TestAClientWithATicketForAClaimThatTheLogLacksJoinsAgain(t *testing.T) {
	c := startCall(t, 2)
	ada := c.join("ada")
	c.check(c.Process("s1").SaveDisk())
	ada.handOff((*cluster.Process).Kill)
	lost := ada.Session().Epoch
	ada.isTurnedAwayByARestore()
	if now := c.join("bob").Session().Epoch; now <= lost {
		t.Errorf("epoch %x follows %x", now, lost)
	}
}

func TestAClientThatKnowsMoreThanTheLogJoinsAgain(t *testing.T) {
	c := startCall(t, 1)
	ada := c.join("ada")
	c.check(c.Process("s1").SaveDisk())
	ada.must(ada.SetAttributes(map[string]string{"hand": "up"}))
	ada.isTurnedAwayByARestore()
}
