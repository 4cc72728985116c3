package placement

import (
	"maps"
	"testing"
	"time"
)

// Clients whose gateway is lost too would wait for seconds to hear of any other worker.
func TestARoomThatLosesItsOwnerAndItsDestinationGoesToItsFormerStandby(t *testing.T) {
	f := newFleet(t, 12)
	f.populate(120, 10)
	before, old, young := maps.Clone(f.standbys), f.members[0], f.add()
	f.run(2 * warmUp)
	old.stopping = true
	f.run(standbyLead / 2)
	var bound []string
	for name, owner := range f.owners {
		if owner == old && f.standbys[name].member == young && before[name].member != young {
			bound = append(bound, name)
		}
	}
	if len(bound) < 5 {
		t.Fatalf("only %d rooms are bound for the young worker", len(bound))
	}
	f.kill(old)
	f.kill(young)
	f.emptied(old, young)
	for _, name := range bound {
		if f.owners[name] != before[name].member {
			t.Errorf("%s went to worker %d, and its clients have pairs with %d", name, f.owners[name].id(), before[name].id())
		}
	}
}

// People behind that gateway have not heard of the destination, and would reach it only once they have found another.
func TestADrainToANewStandbyWaitsWhileAGatewayIsSilent(t *testing.T) {
	f := newFleet(t, 2)
	f.populate(20, 10)
	old := f.members[0]
	young := f.add()
	f.run(2 * warmUp)
	f.GatewaySilentSince(f.time)
	old.stopping = true
	f.run(GatewayLeftWithin - time.Second)
	if f.roomsOn(young) > 0 {
		t.Errorf("%d rooms went to a worker that some of their people do not know", f.roomsOn(young))
	}
	f.expectWithin(f.emptied(old), 0, 2*time.Second)
}
