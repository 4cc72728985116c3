//go:build !race

package worker

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/knownbug"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// leadByOlderBuild elects a leader that names no history.
func leadByOlderBuild(w *world) {
	w.store.history = 0
	w.store.depose(time.Second)
	w.run(2 * time.Second)
}

// expectBreak checks whether the log has had one since somebody joined under an epoch.
func expectBreak(t *testing.T, d *desk, served uint64, joiner *deskSession, want bool) {
	t.Helper()
	state := orPanic(room.Load(d.log()))
	expect(t, "a break", state.Lost(room.Epoch(served), state.Position()), want)
	expect(t, "her own position is lost", state.Lost(room.Epoch(served), joiner.position), false)
	d.w.verdict(t)
}

// Any new term of such a leader may follow a restore.
func TestUnderAnOlderLeaderKeysOutliveACrashOnlyWithinATerm(t *testing.T) {
	for name, c := range map[string]struct{ olderFirst, newTerm, broken bool }{
		"a plain crash":                {true, false, false},
		"from one such term to a next": {true, true, true},
		"from a named history":         {false, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDesk()
			if c.olderFirst {
				leadByOlderBuild(d.w)
			}
			ada := d.join(d.pass("ada"))
			served := d.claim().Epoch
			if d.owner().kill(); c.newTerm {
				leadByOlderBuild(d.w)
			}
			d.w.run(6 * time.Second)
			expectBreak(t, d, served, ada, c.broken)
		})
	}
}

func TestADrainUnderAnOlderLeaderNeedsTheOwnersWordForTheTerm(t *testing.T) {
	d := newDesk()
	ada := d.join(d.pass("ada"))
	served := d.claim().Epoch
	d.owner().shards.onLeader = func(int) {}
	leadByOlderBuild(d.w)
	d.move((*simWorker).drain)
	expectBreak(t, d, served, ada, true)
}

// withoutAppends keeps a worker's entries from the store.
type withoutAppends struct{ store }

func (s withoutAppends) Send(shard int, m *clusterpb.ToStore) {
	if m.GetAppend() == nil {
		s.store.Send(shard, m)
	}
}

// handsOver drains the owner, and reports whether it handed the room over.
func handsOver(d *desk) bool {
	epoch := d.claim().Epoch
	d.move((*simWorker).drain)
	return d.claim().Epoch == epoch+1
}

func TestAnOwnerHandsNothingOverBeforeItsBreakHasCommitted(t *testing.T) {
	d := newDesk()
	d.join(d.pass("ada"))
	epoch := d.claim().Epoch
	d.owner().kill()
	for _, sw := range d.w.workers {
		sw.store = withoutAppends{sw.store}
	}
	leadByOlderBuild(d.w)
	d.w.until(func() bool { return d.claim().Epoch > epoch })
	d.w.run(100 * ms)
	expect(t, "it hands over", handsOver(d), false)
}

// Its word for the first may have committed in a history that was lost, and a successor may have run on that.
func TestAnOwnerHandsOverWithoutItsWordForOneHistoryButNotForTwo(t *testing.T) {
	for _, c := range []struct {
		histories        int
		hearsLast, hands bool
	}{{1, true, true}, {1, false, true}, {2, true, false}, {2, false, false}} {
		d := newDesk()
		d.join(d.pass("ada"))
		d.owner().store = withoutAppends{d.owner().store}
		for i := range c.histories {
			if i == c.histories-1 && !c.hearsLast {
				d.owner().shards.onLeader = func(int) {}
			}
			d.w.store.history++
			d.w.store.depose(time.Second)
			d.w.run(2 * time.Second)
		}
		expect(t, fmt.Sprintf("with %+v it hands over", c), handsOver(d), c.hands)
	}
}

// withoutHistories makes a worker as deaf to them as one of an older build.
type withoutHistories struct{ store }

func (withoutHistories) History(int) uint64 { return 0 }

// Neither of those builds leaves anything by which the successor could tell this from a plain crash.
func TestKeysDoNotOutliveAnOlderOwnerAndAnOlderLeaderTogether(t *testing.T) {
	knownbug.Expect(t, "a break")
	d := newDesk()
	leadByOlderBuild(d.w)
	for _, sw := range d.w.workers {
		sw.store = withoutHistories{sw.store}
	}
	ada := d.join(d.pass("ada"))
	served := d.claim().Epoch
	d.owner().kill()
	for _, sw := range d.w.workers {
		sw.store = sw.shards
	}
	leadByOlderBuild(d.w)
	d.w.run(6 * time.Second)
	expectBreak(t, d, served, ada, true)
}
