package placement

import (
	"testing"
	"time"
)

// Bug 4153. Each case makes some moves, and then gives the placer a reason for more, which a rule must hold back.
func TestANewLeaderRemembersTheLastMoves(t *testing.T) {
	for name, c := range map[string]struct {
		before, after func(*fleet)
		calm          time.Duration
	}{
		"a worker that has shed takes nothing back": {
			before: func(f *fleet) {
				f.populate(240, 10)
				f.add()
				f.run(10 * time.Second)
			},
			after: func(f *fleet) {
				for name, owner := range f.owners {
					if owner == f.members[2] {
						f.resize(name, 50)
					}
				}
			},
			calm: reversalTime / 2,
		},
		"a drain suspends evening out": {
			before: func(f *fleet) {
				f.populate(200, 10)
				f.members[0].stopping = true
				f.emptied(f.members[0])
				f.kill(f.members[0])
			},
			after: func(f *fleet) { f.add() },
			calm:  reversalTime / 2,
		},
		"a takeover holds up a drain": {
			before: func(f *fleet) {
				f.add()
				f.add()
				f.run(time.Second)
				f.populate(200, 10)
				f.kill(f.members[0])
				f.emptied(f.members[0])
			},
			after: func(f *fleet) { f.members[1].stopping = true },
			calm:  settleTime - 100*time.Millisecond,
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, 2)
			c.before(f)
			moves := len(f.moves)
			f.elect()
			c.after(f)
			f.run(c.calm)
			if moves == 0 || len(f.moves) > moves {
				t.Errorf("%d rooms moved before the election, and %d after it", moves, len(f.moves)-moves)
			}
		})
	}
}

func TestANewLeaderGivesClientsTimeToPairWithARecentStandby(t *testing.T) {
	f := newFleet(t, 3)
	f.populate(3, 10)
	f.kill(f.members[0])
	f.emptied(f.members[0])
	f.run(settleTime / 2)
	taken := f.moves[0].Room
	f.elect()
	f.GatewaySilentSince(f.time.Add(-time.Second))
	owner := f.owners[taken]
	owner.stopping = true
	f.expectWithin(f.until(func() bool { return f.owners[taken] != owner }), GatewayLeftWithin-2*time.Second, GatewayLeftWithin)
}

func TestANewLeaderSpreadsAPile(t *testing.T) {
	f := newFleet(t, 2)
	f.populate(40, 3)
	f.kill(f.members[0])
	f.kill(f.members[1])
	first := f.add()
	f.until(func() bool { return f.roomsOn(first) == 40 })
	f.elect()
	f.add()
	f.run(20 * time.Second)
	f.expectEven(2, 1.5)
}
