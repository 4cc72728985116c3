//go:build !race

package worker

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// drainPrepared drains a room to a worker that prepares it, and calls meanwhile
// before that answers. It returns the Assigns that the worker is then sent.
func (r *simRoom) drainPrepared(meanwhile func(*simWorker)) (assigns []*clusterpb.Assign) {
	w, epoch := r.w, r.claim.Epoch
	for _, sw := range w.workers {
		sw.shards.hello.Prepares = true
		sw.shards.onMessage = func(shard int, m *clusterpb.FromStore) {
			if m.GetPrepare().GetLog().GetRoom() == r.name {
				meanwhile(sw)
			} else if m.GetAssign().GetLog().GetRoom() == r.name {
				assigns = append(assigns, proto.CloneOf(m.GetAssign()))
			}
			sw.fromStore(shard, m)
		}
	}
	r.owner().stopping.Store(true)
	w.run(2 * second)
	w.require(r.claim.Epoch == epoch+1 && r.claim.Cause == logpb.Claim_CAUSE_DRAINED, "P6", "the drain ends with %v", r.claim)
	return assigns
}

func TestAPreparedSuccessorAppliesWhatWasLoggedMeanwhile(t *testing.T) {
	schedule(t, shortBlocks, func(w *world, r *simRoom) {
		var visitor *simClient
		assigns := r.drainPrepared(func(sw *simWorker) {
			sw.shards.leader.stall(600 * ms)
			visitor = r.visit()
		})
		if len(assigns) != 1 || assigns[0].Prepared == 0 || len(assigns[0].Log.Records) < 3 || assigns[0].Log.Snapshot != nil {
			t.Fatalf("the successor is sent %v", assigns)
		}
		state := r.running().state
		w.until(func() bool { return state.Position() == uint64(len(r.records)) })
		w.require(state.Member(visitor.id) != nil && proto.Equal(state.Snapshot(), r.replay(state.Position()).Snapshot()), "P1", "the successor's state is not the log's")
	})
}

func TestASuccessorThatHasLostItsPreparationAsksForTheWholeLog(t *testing.T) {
	schedule(t, shortBlocks, func(w *world, r *simRoom) {
		assigns := r.drainPrepared(func(sw *simWorker) {
			sw.shards.leader.stall(50 * ms)
			w.after(20*ms, &sw.process, func() { clear(sw.preparations) })
		})
		if len(assigns) != 2 || assigns[0].Prepared == 0 || assigns[1].Prepared != 0 {
			t.Errorf("the successor is sent %d Assigns", len(assigns))
		}
	})
}

// suspect has a worker prepare the room as it is now, as the store does when the owner falls silent.
func (r *simRoom) suspect() func(*simWorker) {
	log := mustMarshal(r.w.store.table.Room(r.name).Log(0, true))
	return func(sw *simWorker) {
		m := &clusterpb.Prepare{Log: &logpb.Log{}, Standby: true}
		mustUnmarshal(log, m.Log)
		sw.fromStore(0, &clusterpb.FromStore{Kind: &clusterpb.FromStore_Prepare{Prepare: m}})
	}
}

func TestAWrongSuspicionIsInvisible(t *testing.T) {
	schedule(t, shortBlocks, func(w *world, r *simRoom) {
		keyframes, claims := w.seen["keyframes"], len(r.claims)
		for i := range 100 {
			sw, prepare := w.workers[i%len(w.workers)], r.suspect()
			w.after(0, &sw.process, func() { prepare(sw) })
			r.flows(100 * ms)
		}
		w.store.trusting = true
		w.run(preparationLife + 100*ms)
		for _, sw := range w.workers {
			expect(t, "preparations left", len(sw.preparations), 0)
		}
		expect(t, "keyframes", w.seen["keyframes"], keyframes)
		expect(t, "claims", len(r.claims), claims)
		expect(t, "links to the suspect", w.seen["links between workers"], 0)
	})
}

// The owner has raised its ceilings since the preparation was made, and used them.
func TestAStalePreparationIsNotContinued(t *testing.T) {
	schedule(t, shortBlocks, func(w *world, r *simRoom) {
		stale := r.suspect()
		w.run(8 * second)
		for _, sw := range w.workers {
			sw.shards.onMessage = func(shard int, m *clusterpb.FromStore) {
				if assign := m.GetAssign(); assign.GetLog().GetRoom() == r.name && w.seen["stale preparations"] == 0 {
					w.seen["stale preparations"]++
					stale(sw)
					last := len(assign.Log.Records) - 1
					assign.Prepared = assign.Log.First + uint64(last) - 1
					assign.Log = &logpb.Log{Room: r.name, Claim: assign.Log.Claim, First: assign.Prepared + 1, Records: assign.Log.Records[last:]}
				}
				sw.fromStore(shard, m)
			}
		}
		r.crash()
	}, "stale preparations")
}

func TestManyLostPreparationsCostOneWholeLogEach(t *testing.T) {
	t.Parallel()
	w := newWorld(1, slices.Repeat([]*logpb.Settings{shortBlocks}, 40)...)
	w.chatty = false
	w.run(2 * second)
	victim, wholeLogs := w.workers[0], 0
	rooms := w.store.table.RoomsOf(victim.self.Id)
	for _, sw := range w.workers {
		seen := map[string]bool{}
		sw.shards.onMessage = func(shard int, m *clusterpb.FromStore) {
			if assign := m.GetAssign(); assign != nil && seen[assign.Log.Room] {
				wholeLogs++
			} else if assign != nil {
				seen[assign.Log.Room], assign.Prepared = true, 1
			}
			sw.fromStore(shard, m)
		}
	}
	victim.kill()
	w.run(300 * ms)
	expect(t, "whole logs sent", wholeLogs, len(rooms))
	expect(t, "a room is not running", slices.ContainsFunc(w.rooms, (*simRoom).failing), false)
	w.verdict(t)
}

func TestADrainDoesNotWaitForAnOldOwnerThatHasBeenFailed(t *testing.T) {
	schedule(t, shortBlocks, func(w *world, r *simRoom) {
		var stalled time.Duration
		r.at(claimCommitted, func() {
			previous := r.previous()
			previous.pause(10 * second)
			stalled = w.now
			w.after(70*ms, nil, func() { w.store.overdue = previous.self.Id })
		})
		r.owner().drain()
		w.until(func() bool { return stalled != 0 && r.claim.Cause == logpb.Claim_CAUSE_RELEASED && !r.failing() })
		if waited := w.now - stalled; waited > handoffStateTimeout/2 {
			t.Errorf("the room runs again after %v", waited)
		}
	})
}

// The store has no cause to fail the old owner, so only the successor's own patience ends the wait.
func TestASuccessorCannotReachAHealthyOldOwner(t *testing.T) {
	schedule(t, shortBlocks, func(w *world, r *simRoom) {
		for _, sw := range w.workers {
			sw.dialWorker = func(*handoffLink) {}
			sw.handoffLinks.links = nil
		}
		r.trouble(w.now)
		r.owner().drain()
		w.run(2*handoffStateTimeout + 200*ms)
		w.require(r.claim.Cause == logpb.Claim_CAUSE_RELEASED && !r.failing(), "P6", "the room still waits under %v", r.claim)
	})
}
