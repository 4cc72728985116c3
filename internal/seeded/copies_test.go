//go:build !race

package seeded

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/worker"
	"github.com/lanternwork/lantern/internal/worker/owner"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// sentLogs has what the store has sent workers of one room's log.
type sentLogs struct {
	prepares []*clusterpb.Prepare
	assigns  []*clusterpb.Assign
}

func (r *Room) watchLogs(to ...*Worker) *sentLogs {
	sent := &sentLogs{}
	for _, sw := range to {
		deliver := sw.shards.onMessage
		sw.shards.onMessage = func(shard int, m *clusterpb.FromStore) {
			if m.GetPrepare().GetLog().GetRoom() == r.name {
				sent.prepares = append(sent.prepares, m.GetPrepare())
			} else if m.GetAssign().GetLog().GetRoom() == r.name {
				sent.assigns = append(sent.assigns, m.GetAssign())
			}
			deliver(shard, m)
		}
	}
	return sent
}

func (s *sentLogs) wholeLogs() (count int) {
	for _, m := range s.prepares {
		if m.Prepared == 0 {
			count++
		}
	}
	for _, m := range s.assigns {
		if m.Prepared == 0 {
			count++
		}
	}
	return count
}

// requireTrueState compares the owner's state with what the whole log adds up to.
func (r *Room) requireTrueState() {
	r.w.Until(func() bool { return !r.failing() && r.running().State().Position() == uint64(len(r.records)) })
	if r.w.Err() == nil {
		state := r.running().State()
		r.w.Require(proto.Equal(state.Snapshot(), r.replay(state.Position()).Snapshot()), "P1", "the successor's state is not the log's")
	}
}

func TestAStandbysCopyOutlastsSnapshotsAndLeaders(t *testing.T) {
	schedule(t, ShortBlocks, func(w *World, r *Room) {
		w.Store.trusting = true
		w.Run(3 * second)
		sent := r.watchLogs(w.Workers...)
		for range 4 {
			r.Visit()
			w.Store.Depose(200 * ms)
			w.Run(owner.SnapshotInterval)
		}
		r.at(successorRuns, func() {
			kept, stored := r.running().Status().Log.First(), w.Store.table.Room(r.name).First()
			w.Require(stored > 1 && kept >= stored, "expectation", "the copy begins at %d, and the store's log at %d", kept, stored)
		})
		r.Owner().Kill()
		r.requireTrueState()
		w.Require(sent.wholeLogs() == 0, "expectation", "the whole log is sent %d times", sent.wholeLogs())
		w.Require(len(sent.assigns) == 1 && len(sent.assigns[0].Log.Records) < 50, "expectation", "the claim brings more than the newest records")
	}, "standbys used")
}

func TestAStandbyKeepsTheCopyOfARoomInWhichNothingHappens(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.w.Store.trusting = true
		d.join(d.admission("ada"))
		d.w.Run(4 * worker.PreparationTimeout)
		standby := d.w.workerOf(d.w.Store.table.Room(d.room).Standby)
		expect(t, "copies", standby.DropPreparations(), 1)
	})
}

func TestAStandbyDropsTheCopyOfALogThatHasGone(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.w.Store.trusting = true
		d.join(d.admission("ada"))
		d.w.Run(2 * second)
		d.endAndForget()
		d.w.Run(2 * worker.PreparationTimeout)
		for _, sw := range d.w.Workers {
			expect(t, "copies", sw.DropPreparations(), 0)
		}
	})
}

func TestAStandbyThatHasLostItsCopyIsSentAnother(t *testing.T) {
	schedule(t, ShortBlocks, func(w *World, r *Room) {
		w.Store.trusting = true
		w.Run(3 * second)
		sent := r.watchLogs(r.Standby())
		r.Standby().DropPreparations()
		w.Run(7 * second)
		r.crash()
		w.Require(sent.wholeLogs() == 1 && len(sent.assigns) == 1 && sent.assigns[0].Prepared != 0, "expectation", "the standby is sent %d whole logs and %d Assigns", sent.wholeLogs(), len(sent.assigns))
	})
}

// The copy has dropped the records from before the snapshot, which are many.
func TestAStandbyFetchesTheOlderRecordsThatAClientMissed(t *testing.T) {
	atDesk(t, func(d *desk) {
		ada, bob := d.join(d.admission("ada")), d.join(d.admission("bob"))
		d.w.Until(func() bool { return d.owner().Owner(d.room, d.claim().Epoch).Status().UntilSnapshot > 20*second })
		d.w.Until(func() bool { return d.owner().Owner(d.room, d.claim().Epoch).Status().UntilSnapshot < 8*second })
		bob.hangUp()
		for range 20 {
			ada.submit(messageOf(4 << 10))
		}
		d.w.Run(10 * second)
		d.move((*Worker).Kill)
		expect(t, "the claim built on a copy", d.w.Seen["standbys used"], 1)
		bob = bob.resume()
		d.w.Run(second)
		expect(t, "messages that he is sent", len(bob.heard()), 20)
	})
}

// After a restore, the same owner may write other records at the positions that its standby has.
func TestACopyFromAnotherLineageIsNotContinued(t *testing.T) {
	schedule(t, ShortBlocks, func(w *World, r *Room) {
		w.Store.trusting = true
		w.Run(3 * second)
		sent := r.watchLogs(w.Workers...)
		w.Store.lineage++
		w.Store.Depose(200 * ms)
		w.Run(3 * second)
		w.Require(sent.wholeLogs() == 1, "expectation", "the whole log is sent %d times", sent.wholeLogs())
	})
}

// Each change here commits after the standby's last Prepare, and so comes with the claim.
func TestAStandbyTakesOverWithWhatItsOwnerWroteSince(t *testing.T) {
	failAfterCopy(t, joinCommitted, func(r *Room) { r.Visit() })
}

func TestAStandbyUsesNoKeysThatWereReplacedSince(t *testing.T) {
	failAfterCopy(t, keysCommitted, func(r *Room) { r.Clients[0].reconnect() })
}

// failAfterCopy makes a change just after the standby's copy was brought up to date, and fails the owner soon after a step.
func failAfterCopy(t *testing.T, s step, change func(*Room)) {
	for name, fault := range map[string]func(*Worker){"a kill": (*Worker).Kill, "a pause": func(sw *Worker) { sw.Pause(2 * second) }} {
		t.Run(name, func(t *testing.T) {
			schedule(t, ShortBlocks, func(w *World, r *Room) {
				sent := r.watchLogs(w.Workers...)
				w.Store.trusting = true
				w.Until(func() bool { return len(sent.prepares) > 0 })
				change(r)
				r.at(s, func() {
					w.after(40*ms, nil, func() {
						w.Require(len(sent.prepares) == 1, "schedule", "the copy has had the change")
						fault(r.Owner())
					})
				})
				w.Until(func() bool { return len(sent.assigns) > 0 })
				w.Require(sent.wholeLogs() == 0, "expectation", "the whole log is sent")
				r.requireTrueState()
				w.Run(4 * second)
			}, "standbys used")
		})
	}
}
