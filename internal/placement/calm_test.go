package placement

import (
	"testing"
	"time"
)

// Bug 4626. The disturbance comes when rooms are bound for an added worker, and some have arrived.
func TestNoRoomMovesForBalanceUntilTheFleetIsCalm(t *testing.T) {
	for name, c := range map[string]struct {
		disturb func(*fleet)
		wait    time.Duration
	}{
		"a zone is killed": {func(f *fleet) { f.kill(f.members[0]); f.kill(f.members[1]); f.kill(f.members[2]) }, GatewayLeftWithin},
		"another fault":    {func(f *fleet) { f.Disturb(f.time) }, calmAfter},
		"a silent gateway": {func(f *fleet) {
			silent := f.time
			f.eachTick = func() {
				if f.time.Sub(silent) >= GatewayLeftWithin {
					silent = time.Time{}
				}
				f.GatewaySilentSince(silent)
			}
		}, GatewayLeftWithin},
	} {
		t.Run(name, func(t *testing.T) {
			f := laidOut(t, 9, 1, 3)
			f.populate(900, 12)
			f.run(GatewayLeftWithin)
			for range 3 {
				f.add()
			}
			f.until(func() bool { return len(f.moves) > 3 })
			c.disturb(f)
			before := f.peopleBalanced()
			f.expectWithin(f.until(func() bool { return f.peopleBalanced() > before }), c.wait, c.wait+2*time.Second)
		})
	}
}

// Bug 4630. The machines that wake have their old rooms to give up, and their gateways' old sessions to close.
func TestAZoneThatWakesIsRefilledOnlyOnceItHasSettled(t *testing.T) {
	f := laidOut(t, 9, 1, 3)
	f.populate(900, 12)
	zone := f.members[:3]
	for _, m := range zone {
		m.unlinked = true
	}
	cutOff(true, zone...)
	f.run(15 * time.Second)
	for _, m := range zone {
		m.unlinked = false
	}
	cutOff(false, zone...)
	f.expectWithin(f.until(func() bool { return f.roomsOn(zone[0]) > 0 }), calmAfter, calmAfter+2*time.Second)
}
