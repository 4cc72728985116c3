package placement

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/knownbug"
)

// Bug 4610. A client of the last release has left the former first standby by then, and has checked the new one.
func TestACrashSoonAfterANewFirstStandbyLeadsToOneThatReleasedClientsKnow(t *testing.T) {
	knownbug.Expect(t, "released clients have a pair only with")
	f := newFleet(t, 5)
	f.populate(1, 10)
	owner, first, second := f.owners["room-0"], f.standbys["room-0"].member, f.seconds["room-0"].member
	first.stopping, second.stopping = true, true
	f.until(func() bool { return !f.standbys["room-0"].stopping })
	second.stopping, first.stopping = false, false
	named := f.standbys["room-0"].member
	f.run(700 * time.Millisecond)
	f.kill(owner)
	f.emptied(owner)
	if now := f.owners["room-0"]; now != named {
		t.Errorf("the room went to worker %d, and released clients have a pair only with %d", now.id(), named.id())
	}
}
