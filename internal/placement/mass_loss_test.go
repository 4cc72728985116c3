package placement

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/knownbug"
)

// Bug 4113. Rooms are claimed for workers that are about to die, and each of those deaths counts against them.
func TestTheLossOfManyWorkersAtOnceQuarantinesNoRoom(t *testing.T) {
	knownbug.Expect(t, "innocent rooms were quarantined")
	const lost, spread = 30, 300 * time.Millisecond
	f := newFleet(t, lost)
	f.populate(60, 3)
	f.run(2 * clearAfter)
	for _, m := range f.members {
		f.kill(m)
		f.run(max(spread/lost, TickEvery))
	}
	f.run(time.Second)
	if len(f.alerts) > 0 {
		t.Errorf("%d innocent rooms were quarantined", len(f.alerts))
	}
}
