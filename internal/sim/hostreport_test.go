package sim

import (
	"testing"

	"github.com/lanternwork/lantern/internal/sim/check"
	"github.com/lanternwork/lantern/internal/sim/share"
)

func TestStolenTimeExplainsOnlyARunThatIsVoidAlready(t *testing.T) {
	const stalled = "the generator stalled"
	for name, c := range map[string]struct {
		void, roles string
		stolen      float64
		noisy       bool
	}{
		"the only host":         {stalled, "all", 0.12, true},
		"a generator's host":    {stalled, "gateway+" + share.Clients, 0.12, true},
		"a worker's host":       {stalled, "worker", 0.12, false},
		"a host that is spared": {stalled, "all", 0.01, false},
		"a limit was missed":    {"", "all", 0.12, false},
	} {
		r := Report{Report: &check.Report{Void: c.void}, Hosts: []HostReport{{Roles: c.roles, Machine: share.Machine{Stolen: c.stolen}}}}
		r.explainVoid()
		if noisy := r.Noise != ""; noisy != c.noisy || r.Void != c.void {
			t.Errorf("%s: the noise is %q, and the run is void for %q", name, r.Noise, r.Void)
		}
	}
}
