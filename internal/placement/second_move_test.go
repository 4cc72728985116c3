package placement

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/knownbug"
)

// Bug 4151. Only a gateway can tell clients of an owner that was not their standby.
func TestARoomHasAStandbySoonAfterATakeover(t *testing.T) {
	knownbug.Expect(t, "have no standby")
	const soon = 800 * time.Millisecond
	f := newFleet(t, 6)
	f.populate(30, 3)
	f.kill(f.members[0])
	f.emptied(f.members[0])
	f.run(soon)
	if len(f.moves) == 0 {
		t.Fatal("no room was taken over")
	}
	exposed := 0
	for _, move := range f.moves {
		if f.standbys[move.Room].member == nil {
			exposed++
		}
	}
	if exposed > 0 {
		t.Errorf("%d of %d rooms have no standby %v after their takeover", exposed, len(f.moves), soon)
	}
}
