// A run is one goroutine, so the race detector would only make it slow.
//go:build !race

package seeded

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/internal/worker/owner"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// Each test here is a schedule that breaks a promise if one rule of the design
// is left out. mutants_test.go leaves them out.

const second = time.Second

// schedule plays a script on a call that is under way, beside a bystander's.
func schedule(t *testing.T, settings *logpb.Settings, script func(*World, *Room), reached ...string) {
	t.Helper()
	scheduleWith(t, 0, settings, script, reached...)
}

// scheduleWith is schedule for a share of clients that keep a pair to their standby.
func scheduleWith(t *testing.T, controlled float64, settings *logpb.Settings, script func(*World, *Room), reached ...string) {
	t.Helper()
	t.Parallel()
	w := New(1, settings, ShortBlocks)
	w.Controlled = controlled
	w.Run(4500 * ms)
	script(w, w.Rooms[0])
	w.Until(func() bool { return len(w.traps) == 0 })
	w.Run(second)
	w.Finish()
	w.Verdict(t, append(reached, "checks of P6")...)
}

// leave keeps clients from their gateways, so that they cannot follow an SSRC change or a handoff.
func leave(length time.Duration, clients ...*Client) {
	for _, c := range clients {
		c.Disconnect(length)
		c.trouble(length)
	}
}

func (r *Room) crash() {
	r.Owner().Kill()
	r.w.Run(3500 * ms) // Any sooner, and the room is suspected of killing its owners.
}

func TestAZombieCommitsNothing(t *testing.T) {
	schedule(t, ShortBlocks, func(w *World, r *Room) {
		for _, g := range w.Gateways {
			g.Isolate(4 * second)
		}
		zombie := r.Owner()
		zombie.Isolate(2 * second)
		zombie.hideFromWorkers(func() bool { return zombie.shards.isolated })
	}, "CAUSE_FAILED")
}

// Its successor would tell it to stop, if it could reach it.
func TestAZombieThatNobodyCanTellCommitsNothing(t *testing.T) {
	schedule(t, ShortBlocks, func(w *World, r *Room) {
		w.heals, r.Owner().far = w.Now+4*second, true
		for _, g := range w.Gateways {
			g.far = true
			g.Isolate(4 * second)
		}
		r.Owner().Isolate(2 * second)
	}, "CAUSE_FAILED")
}

func TestAnAssignWaitsOutAStallWhileTheOldOwnerStillSends(t *testing.T) {
	schedule(t, ShortBlocks, func(_ *World, r *Room) {
		r.at(claimCommitted, func() { r.Owner().Pause(200 * ms) })
		r.Owner().Isolate(2 * second)
	}, "CAUSE_FAILED")
}

func TestAZombieThatWakesSendsNothing(t *testing.T) {
	schedule(t, ShortBlocks, func(_ *World, r *Room) { r.Owner().Pause(2 * second) }, "CAUSE_FAILED")
}

// After a longer pause, all that waited at the socket is too old to be read in any case.
func TestAZombieThatNobodyHasToldSendsNothingAfterAShortPause(t *testing.T) {
	// Its clients must move on during the pause, and whether they have depends on the moment.
	for before := 100 * ms; before <= 300*ms; before += 50 * ms {
		t.Run(before.String(), func(t *testing.T) {
			schedule(t, ShortBlocks, func(w *World, r *Room) {
				zombie := r.Owner()
				zombie.Isolate(3 * second)
				zombie.hideFromWorkers(func() bool { return zombie.shards.isolated })
				w.Run(before)
				zombie.Pause(350 * ms)
			}, "CAUSE_FAILED")
		})
	}
}

func TestASuccessorThatStallsDiscardsWhatWasRelayed(t *testing.T) {
	// Whether relayed packets are on their way depends on the moment.
	for _, after := range []time.Duration{5 * ms, 10 * ms, 20 * ms, 30 * ms, 50 * ms} {
		t.Run(after.String(), func(t *testing.T) {
			schedule(t, ShortBlocks, func(w *World, r *Room) {
				leave(300*ms, r.Clients[0])
				r.at(successorRuns, func() { w.after(after, nil, func() { r.Owner().Pause(2 * second) }) })
				r.Owner().Drain()
			}, "CAUSE_FAILED")
		})
	}
}

func TestAnOldOwnerThatStallsDiscardsWhatWasRelayed(t *testing.T) {
	schedule(t, ShortBlocks, func(w *World, r *Room) {
		leave(300*ms, r.Clients[0])
		r.at(handoffStateArrived, func() {
			r.previous().Pause(2 * second)
			w.after(150*ms, nil, r.Owner().Kill)
		})
		r.Owner().Drain()
	}, "CAUSE_FAILED")
}

// A drain may wait for a client that has just lost its gateway, so this one loses it after the claim.
func TestAnOldOwnerThatStallsDiscardsWhatWasRelayedToAnAbsentClient(t *testing.T) {
	schedule(t, ShortBlocks, func(w *World, r *Room) {
		r.at(claimCommitted, func() { leave(300*ms, r.Clients[0]) })
		r.at(handoffStateArrived, func() {
			r.previous().Pause(2 * second)
			w.after(150*ms, nil, r.Owner().Kill)
		})
		r.Owner().Drain()
	}, "CAUSE_FAILED")
}

func TestLeadersFallWithCommitsInFlight(t *testing.T) {
	schedule(t, ShortBlocks, func(w *World, _ *Room) {
		for range 40 {
			w.Until(func() bool { return len(w.Store.inFlight) > 60 })
			w.Store.Depose(150 * ms)
			w.Run(200 * ms)
		}
	}, "commits that nobody heard of")
}

func TestAnOwnerDiesWithChangesUncommitted(t *testing.T) {
	schedule(t, ShortBlocks, func(w *World, r *Room) {
		w.Store.Depose(second)
		w.Run(600 * ms)
		r.Owner().Kill()
	})
}

func TestRepliesAreLost(t *testing.T) {
	schedule(t, ShortBlocks, func(w *World, r *Room) {
		for range 100 {
			r.Owner().CutLinks()
			w.Run(60*ms + w.upTo(60*ms))
		}
	})
}

func TestAnAssignIsLostWithItsLeader(t *testing.T) {
	schedule(t, ShortBlocks, func(w *World, r *Room) {
		r.at(claimCommitted, func() { w.Store.Depose(200 * ms) })
		r.Owner().Kill()
	})
}

func TestAJoinCommitsAndItsOwnerDies(t *testing.T) {
	schedule(t, ShortBlocks, func(_ *World, r *Room) {
		r.at(joinCommitted, r.Owner().Kill)
		r.Visit()
	}, "CAUSE_FAILED")
}

// A first attempt is held up on the way, its retry meets an outage, and then the
// first arrives with the store back.
func overtake(w *World, r *Room, attempt func() *Client) {
	w.chatty = false
	w.Store.Depose(1500 * ms)
	w.Run(second)
	w.upset(1650 * ms)
	for _, g := range w.Gateways {
		g.timeout = time.Minute // Only the worker refuses.
		g.linkTo(r.Owner()).stall(1500 * ms)
	}
	c := attempt()
	w.Run(50 * ms)
	for _, g := range w.Gateways {
		g.linkTo(r.Owner()).stall(1600 * ms) // The Detach comes later still.
		g.standAside()
	}
	c.conn.Close()
}

func TestARetriedJoinOvertakesItsFirstAttempt(t *testing.T) {
	schedule(t, ShortBlocks, func(w *World, r *Room) { overtake(w, r, r.Visit) })
}

func TestARetriedChangeOvertakesItsFirstAttempt(t *testing.T) {
	schedule(t, ShortBlocks, func(w *World, r *Room) {
		overtake(w, r, func() *Client {
			r.Clients[0].submit(&signalpb.Change{Kind: &signalpb.Change_Message{Message: &signalpb.AppMessage{}}})
			return r.Clients[0]
		})
	}, "changes refused")
}

func (w *World) untilJustBeforeASnapshot(r *Room) {
	w.Until(func() bool { return r.running().Status().UntilSnapshot < 1500*ms })
}

func TestAClientIsAwayAcrossASnapshotAndACrash(t *testing.T) {
	schedule(t, index.DefaultSettings(), func(w *World, r *Room) {
		w.untilJustBeforeASnapshot(r)
		leave(20*second, r.Clients[0])
		w.Run(10 * second)
		r.crash()
	})
}

// Nothing that happens is for this client, so only the owner can move its feed on.
func TestAnIdleClientIsBrieflyAwayAtEverySnapshot(t *testing.T) {
	schedule(t, index.DefaultSettings(), func(w *World, r *Room) {
		w.chatty = false
		w.every(second, nil, func() {
			if w.Now < 100*second {
				r.Clients[1].watching = 0
			}
		})
		for range 3 {
			w.untilJustBeforeASnapshot(r)
			leave(3*second, r.Clients[0])
			w.Run(5 * second)
		}
		w.Run(max(101*second-w.Now, 0))
	})
}

func TestAnOwnerDiesBeforeItsKeysCommit(t *testing.T) {
	schedule(t, ShortBlocks, func(w *World, r *Room) {
		c := r.Visit()
		w.Until(func() bool { return r.running().State().Member(c.id).GetSealedKeys() != nil })
		w.Store.Depose(second)
		w.Run(500 * ms)
		r.Owner().Kill()
	}, "new transports")
}

func TestAnOwnerDiesBeforeItLogsAStreamsName(t *testing.T) {
	schedule(t, ShortBlocks, func(w *World, r *Room) {
		r.Clients[0].reconnect()
		w.Until(func() bool { return r.Clients[0].transport.keyed })
		w.Store.Depose(3 * second)
		w.Run(2500 * ms)
		r.Owner().Kill()
	})
}

func TestAWorkerIsAssignedAnEpochThatItHasRun(t *testing.T) {
	schedule(t, index.DefaultSettings(), func(w *World, r *Room) {
		w.chatty = false
		// An entry of its own would show the worker that the epoch has been used.
		r.at(claimCommitted, func() { r.Owner().shards.leader.stall(second) })
		r.Owner().Kill()
		w.Run(150 * ms)
		w.after(0, &r.Owner().process, func() { r.running().Stop() })
		w.Run(20 * ms)
		r.Owner().shards.dial()
		// A second start has the same ICE credentials, and so sends nothing until a client's routine check.
		w.Run(100 * ms)
		for _, c := range r.Clients {
			c.transport.check()
		}
	})
}

func TestAnOutageOutlastsEveryBlockAndTimeout(t *testing.T) {
	schedule(t, ShortBlocks, func(w *World, r *Room) {
		w.Store.Depose(70 * second)
		w.Run(3 * second)
		leave(71*second, w.Rooms[1].Clients[0])
		r.Visit()
		r.Owner().Drain()
		w.Run(75 * second)
		r.crash()
		w.Rooms[1].crash()
	}, "rolls", "checks of P7", "joins refused", "changes refused", "CAUSE_DRAINED")
}

// A gateway refuses first attempts itself. Only the owner can refuse a retry.
func TestARetryIsRefusedInAnOutage(t *testing.T) {
	schedule(t, ShortBlocks, func(w *World, r *Room) {
		w.Store.Depose(10 * second)
		w.Run(2 * second)
		c := r.Clients[0]
		underWay := func(r *simRequest) bool { return r.sends > 0 && r.asked > w.Store.fell+second }
		w.Until(func() bool { return slices.ContainsFunc(c.undecided, underWay) })
		c.Disconnect(100 * ms)
		w.Run(9 * second)
	}, "checks of P7", "changes refused")
}

func TestAnOwnerDiesWithItsBlocksUsedUp(t *testing.T) {
	schedule(t, ShortBlocks, func(w *World, r *Room) {
		// The raise is proposed, and never commits.
		w.Until(func() bool { return r.running().Media().Checkpointing() })
		w.Store.Depose(21 * second)
		leave(20*second, r.Clients...)
		w.Run(19 * second)
		r.Owner().Kill()
		w.Run(3 * second)
	})
}

func TestOwnerAfterOwnerChangesSSRCUnloggedAndDies(t *testing.T) {
	schedule(t, ShortBlocks, func(w *World, r *Room) {
		for range 2 {
			w.Store.Depose(20 * second)
			w.Run(19 * second)
			r.Owner().Kill()
			w.Run(1150 * ms)
		}
	}, "rolls")
}

func TestAChangedSSRCsFirstCeilingCommitsUnheard(t *testing.T) {
	schedule(t, ShortBlocks, func(w *World, r *Room) {
		w.Store.Depose(16 * second)
		var spring func()
		spring = func() {
			logged := r.replay(uint64(len(r.records))).Member(r.Clients[0].id).Progress.Slots
			if logged[index.FirstVideo].Ssrc == index.InitialSSRC(index.FirstVideo) {
				r.at(checkpointCommitted, spring)
				return
			}
			w.Store.Depose(21 * second)
			leave(20*second, r.Clients...)
		}
		spring()
		w.Until(func() bool { return len(w.traps) == 0 })
		w.Run(19 * second)
		r.Owner().Kill()
		w.Run(3 * second)
	}, "rolls")
}

func TestTakeoversThatAClientMissesAddUp(t *testing.T) {
	schedule(t, LongJumps, func(_ *World, r *Room) {
		r.Clients[0].Deafen(10 * second)
		for range 3 {
			r.crash()
		}
	}, "rolls")
}

func TestTakeoversThatAClientFollowsNeverChangeSSRC(t *testing.T) {
	schedule(t, LongJumps, func(w *World, r *Room) {
		w.loss = 0.01
		for range 6 {
			r.crash()
		}
		w.Require(w.Seen["rolls"] == 0, "P5", "sequence numbers restart %d times without need", w.Seen["rolls"])
	}, "retransmissions")
}

func TestAPublisherComesBackInAnotherPartition(t *testing.T) {
	schedule(t, ShortBlocks, func(w *World, r *Room) {
		for i := range 4 {
			r.Owner().crowd(i % 2)
			r.Clients[0].reconnect()
			for _, track := range r.Clients[0].tracks {
				track.sequence = uint16(50_000 - 10_000*i)
			}
			w.Run(3 * second)
		}
		w.Require(r.running().Media().Partitions() == 2, "schedule", "the room has one partition")
	})
}

func TestADrainLosesNoFrameAndNeedsNoKeyframe(t *testing.T) {
	schedule(t, ShortBlocks, func(w *World, r *Room) {
		requireNoLoss := r.watchFrames()
		for range 3 {
			r.Clients[0].absence = 150 * ms // So that it needs the relay.
			r.Clients[0].conn.Close()
			r.Owner().Drain()
			w.Run(2 * second)
		}
		requireNoLoss()
	}, "CAUSE_DRAINED")
}

func TestEveryMishapAtEveryStepOfAHandoff(t *testing.T) { playEveryMishap(t, 0) }

func playEveryMishap(t *testing.T, controlled float64) {
	for _, m := range mishaps {
		for _, s := range steps {
			handoffs := map[string]func(*Worker){"drain": (*Worker).Drain}
			if s == claimCommitted || s == successorRuns || s == clientMoved {
				handoffs["crash"] = (*Worker).Kill
			}
			for name, begin := range handoffs {
				t.Run(name+", "+string(s)+", "+m.name, func(t *testing.T) {
					scheduleWith(t, controlled, ShortBlocks, func(_ *World, r *Room) {
						r.at(s, func() { m.inject(r) })
						begin(r.Owner())
					})
				})
			}
		}
	}
}

func TestAHandoffStateNeverComes(t *testing.T) {
	schedule(t, ShortBlocks, func(w *World, r *Room) {
		r.at(claimCommitted, func() { r.previous().Pause(10 * second) })
		r.Owner().Drain()
		w.Run(5 * second)
	})
}

func TestANewLeaderDoesNotTakeOldDeathsForAMassFailure(t *testing.T) {
	schedule(t, ShortBlocks, func(w *World, r *Room) {
		r.crash()
		r.crash()
		w.Store.Depose(200 * ms)
		r.Owner().Isolate(10 * second)
		w.Run(second)
		w.Require(r.Owner().healthy(), "P6", "%s stays on a worker that cannot commit", r.name)
	})
}

func TestEveryWorkerDies(t *testing.T) {
	schedule(t, ShortBlocks, func(w *World, _ *Room) {
		for _, sw := range w.Workers {
			sw.Kill()
		}
	}, "CAUSE_FAILED")
}

func TestARoomThatPanicsHarmsNoOther(t *testing.T) {
	bug := func() { panic("planted") }
	for place, plant := range map[string]func(*owner.Owner){
		"owner": func(o *owner.Owner) { o.Post(bug) },
		"loop":  func(o *owner.Owner) { o.Media().FromNext(nil) },
	} {
		t.Run(place, func(t *testing.T) {
			t.Parallel()
			// Every worker has a room, and the last shares the first one's worker and loop.
			w := New(1, slices.Repeat([]*logpb.Settings{ShortBlocks}, 5)...)
			r := w.Rooms[0]
			w.Run(4500 * ms)
			w.plant = func(o *owner.Owner) {
				if o.Room() == r.name {
					plant(o)
				}
			}
			w.after(0, &r.Owner().process, func() { w.plant(r.running()) })
			r.trouble(w.Now + 20*second)
			w.Run(20 * second)

			census := w.Store.term.Placer.Census()
			if !w.Store.term.Placer.Quarantined(r.name) || census.Quarantined != 1 || census.Failed != 0 {
				t.Errorf("only %s should be quarantined, and no worker failed: %+v", r.name, census)
			}
			if len(r.claims) > 12 {
				t.Errorf("%d claims in 20 s show no back-off", len(r.claims))
			}
			if rooms := w.Store.table.RoomsOf(r.Owner().self.Id); len(rooms) != 1 {
				t.Errorf("its worker runs %v", rooms)
			}
			// With the bug gone the same people carry on.
			w.plant = nil
			w.Finish()
			w.Verdict(t, "checks of P6")
		})
	}
}

// watchFrames returns a check that every frame from now on has been played, with no keyframe and no change of SSRC.
func (r *Room) watchFrames() (requireNoLoss func()) {
	w := r.w
	keyframes, first := w.Seen["keyframes"], r.Clients[0].tracks[0].frame
	return func() {
		for _, c := range r.Clients {
			for _, track := range c.watches.tracks {
				packets := 1
				if track.video {
					packets = 2
				}
				for frame := first; frame < track.frame-5; frame++ {
					w.Require(c.transport.frames[[2]uint32{track.id, frame}] >= packets, "P6", "%s lost frame %d of track %q", c.name, frame, track.mid())
				}
			}
		}
		w.Require(w.Seen["keyframes"] == keyframes && w.Seen["rolls"] == 0, "P6", "a drain cost a keyframe or a roll")
	}
}
