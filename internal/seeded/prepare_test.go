//go:build !race

package seeded

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/worker"
	"github.com/lanternwork/lantern/internal/worker/handoff"
	"github.com/lanternwork/lantern/internal/worker/owner"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// drainPrepared drains a room to a worker that prepares it, and calls meanwhile
// before that answers. It returns the Assigns that the worker is then sent.
func (r *Room) drainPrepared(meanwhile func(*Worker)) (assigns []*clusterpb.Assign) {
	w, epoch := r.w, r.Claim.Epoch
	for _, sw := range w.Workers {
		sw.shards.onMessage = func(shard int, m *clusterpb.FromStore) {
			if m.GetPrepare().GetLog().GetRoom() == r.name && !m.GetPrepare().Routine {
				meanwhile(sw)
			} else if m.GetAssign().GetLog().GetRoom() == r.name {
				assigns = append(assigns, proto.CloneOf(m.GetAssign()))
			}
			sw.FromStore(shard, m)
		}
	}
	r.Owner().Stopping.Store(true)
	w.Run(2 * second)
	w.Require(r.Claim.Epoch == epoch+1 && r.Claim.Cause == logpb.Claim_CAUSE_DRAINED, "P6", "the drain ends with %v", r.Claim)
	return assigns
}

func TestAPreparedSuccessorAppliesWhatWasLoggedMeanwhile(t *testing.T) {
	schedule(t, ShortBlocks, func(w *World, r *Room) {
		var visitor *Client
		assigns := r.drainPrepared(func(sw *Worker) {
			sw.shards.leader.stall(600 * ms)
			visitor = r.Visit()
		})
		if len(assigns) != 1 || assigns[0].Prepared == 0 || len(assigns[0].Log.Records) < 3 || assigns[0].Log.Snapshot != nil {
			t.Fatalf("the successor is sent %v", assigns)
		}
		state := r.running().State()
		w.Until(func() bool { return state.Position() == uint64(len(r.records)) })
		w.Require(state.Member(visitor.id) != nil && proto.Equal(state.Snapshot(), r.replay(state.Position()).Snapshot()), "P1", "the successor's state is not the log's")
	})
}

func TestASuccessorThatHasLostItsPreparationAsksForTheWholeLog(t *testing.T) {
	schedule(t, ShortBlocks, func(w *World, r *Room) {
		assigns := r.drainPrepared(func(sw *Worker) {
			sw.shards.leader.stall(50 * ms)
			w.after(20*ms, &sw.process, func() { sw.DropPreparations() })
		})
		if len(assigns) != 2 || assigns[0].Prepared == 0 || assigns[1].Prepared != 0 {
			t.Errorf("the successor is sent %d Assigns", len(assigns))
		}
	})
}

// suspect has a worker prepare the room as it is now, as the store does when the owner falls silent.
func (r *Room) suspect() func(*Worker) {
	log := mustMarshal(r.w.Store.table.Room(r.name).Log(0, true))
	return func(sw *Worker) {
		m := &clusterpb.Prepare{Log: &logpb.Log{}, Standby: true, Kept: &clusterpb.Kept{Lineage: r.w.Store.lineage}}
		mustUnmarshal(log, m.Log)
		sw.FromStore(0, &clusterpb.FromStore{Kind: &clusterpb.FromStore_Prepare{Prepare: m}})
	}
}

func TestAWrongSuspicionIsInvisible(t *testing.T) {
	schedule(t, ShortBlocks, func(w *World, r *Room) {
		keyframes, claims := w.Seen["keyframes"], len(r.claims)
		for i := range 100 {
			sw, prepare := w.Workers[i%len(w.Workers)], r.suspect()
			w.after(0, &sw.process, func() { prepare(sw) })
			r.flows(100 * ms)
		}
		w.Store.trusting = true
		w.Run(worker.PreparationTimeout + owner.TickInterval + 100*ms)
		for _, sw := range w.Workers {
			expect(t, "preparations left", sw.DropPreparations(), len(w.Store.table.StandbyRoomsOf(sw.ID)))
		}
		expect(t, "keyframes", w.Seen["keyframes"], keyframes)
		expect(t, "claims", len(r.claims), claims)
		expect(t, "links to the suspect", w.Seen["links between workers"], 0)
	})
}

// The owner has raised its ceilings since the preparation was made, and used them.
func TestAStalePreparationIsNotContinued(t *testing.T) {
	schedule(t, ShortBlocks, func(w *World, r *Room) {
		stale := r.suspect()
		w.Run(8 * second)
		for _, sw := range w.Workers {
			sw.shards.onMessage = func(shard int, m *clusterpb.FromStore) {
				if assign := m.GetAssign(); assign.GetLog().GetRoom() == r.name && w.Seen["stale preparations"] == 0 {
					w.Seen["stale preparations"]++
					stale(sw)
					last := len(assign.Log.Records) - 1
					assign.Prepared = assign.Log.First + uint64(last) - 1
					assign.Log = &logpb.Log{Room: r.name, Claim: assign.Log.Claim, First: assign.Prepared + 1, Records: assign.Log.Records[last:]}
				}
				sw.FromStore(shard, m)
			}
		}
		r.crash()
	}, "stale preparations")
}

func TestManyLostPreparationsCostOneWholeLogEach(t *testing.T) {
	t.Parallel()
	w := New(1, slices.Repeat([]*logpb.Settings{ShortBlocks}, 40)...)
	w.chatty = false
	w.Run(2 * second)
	victim, wholeLogs := w.Workers[0], 0
	rooms := w.Store.table.RoomsOf(victim.self.Id)
	for _, sw := range w.Workers {
		seen := map[string]bool{}
		sw.shards.onMessage = func(shard int, m *clusterpb.FromStore) {
			if assign := m.GetAssign(); assign != nil && seen[assign.Log.Room] {
				wholeLogs++
			} else if assign != nil {
				seen[assign.Log.Room], assign.Prepared = true, 1
			}
			sw.FromStore(shard, m)
		}
	}
	victim.Kill()
	w.Run(300 * ms)
	expect(t, "whole logs sent", wholeLogs, len(rooms))
	expect(t, "a room is not running", slices.ContainsFunc(w.Rooms, (*Room).failing), false)
	w.Verdict(t)
}

func TestADrainDoesNotWaitForAnOldOwnerThatHasBeenFailed(t *testing.T) {
	schedule(t, ShortBlocks, func(w *World, r *Room) {
		var stalled time.Duration
		r.at(claimCommitted, func() {
			previous := r.previous()
			previous.Pause(10 * second)
			stalled = w.Now
			w.after(70*ms, nil, func() { w.Store.overdue = previous.self.Id })
		})
		r.Owner().Drain()
		w.Until(func() bool { return stalled != 0 && r.Claim.Cause == logpb.Claim_CAUSE_RELEASED && !r.failing() })
		if waited := w.Now - stalled; waited > handoff.StateTimeout/2 {
			t.Errorf("the room runs again after %v", waited)
		}
	})
}

// The store has no cause to fail the old owner, so only the successor's own timeout ends the wait.
func TestASuccessorCannotReachAHealthyOldOwner(t *testing.T) {
	schedule(t, ShortBlocks, func(w *World, r *Room) {
		for _, sw := range w.Workers {
			sw.Handoffs.Dial = func(*handoff.Link) {}
		}
		r.trouble(w.Now)
		r.Owner().Drain()
		w.Run(2*handoff.StateTimeout + 200*ms)
		w.Require(r.Claim.Cause == logpb.Claim_CAUSE_RELEASED && !r.failing(), "P6", "the room still waits under %v", r.Claim)
	})
}
