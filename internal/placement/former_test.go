package placement

import (
	"maps"
	"testing"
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
