// A run is one goroutine, so the race detector would only make it slow.
//go:build !race

package worker

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/knownbug"
	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// Each test here is a schedule that breaks a promise if one rule of the design
// is left out. mutants_test.go leaves them out.

const second = time.Second

// schedule plays a script on a call that is under way, beside a bystander's.
func schedule(t *testing.T, settings *logpb.Settings, script func(*world, *simRoom), reached ...string) {
	t.Helper()
	t.Parallel()
	w := newWorld(1, settings, shortBlocks)
	w.run(4500 * ms)
	script(w, w.rooms[0])
	w.until(func() bool { return len(w.traps) == 0 })
	w.run(second)
	w.finish()
	w.verdict(t, append(reached, "checks of P6")...)
}

// leave keeps clients from their gateways, so that they cannot follow a rotation or a handoff.
func leave(length time.Duration, clients ...*simClient) {
	for _, c := range clients {
		c.disconnect(length)
		c.trouble(length)
	}
}

func (r *simRoom) crash() {
	r.owner().kill()
	r.w.run(3500 * ms) // Any sooner, and the room is suspected of killing its owners.
}

func TestAZombieCommitsNothing(t *testing.T) {
	schedule(t, shortBlocks, func(w *world, r *simRoom) {
		for _, g := range w.gateways {
			g.isolate(4 * second)
		}
		zombie := r.owner()
		zombie.isolate(2 * second)
		zombie.hideFromWorkers(func() bool { return zombie.shards.isolated })
	}, "CAUSE_FAILED")
}

// Its successor would tell it to stop, if it could reach it.
func TestAZombieThatNobodyCanTellCommitsNothing(t *testing.T) {
	schedule(t, shortBlocks, func(w *world, r *simRoom) {
		w.heals, r.owner().far = w.now+4*second, true
		for _, g := range w.gateways {
			g.far = true
			g.isolate(4 * second)
		}
		r.owner().isolate(2 * second)
	}, "CAUSE_FAILED")
}

func TestAnAssignWaitsOutAStallWhileTheOldOwnerStillSends(t *testing.T) {
	schedule(t, shortBlocks, func(_ *world, r *simRoom) {
		r.at(claimCommitted, func() { r.owner().pause(200 * ms) })
		r.owner().isolate(2 * second)
	}, "CAUSE_FAILED")
}

func TestAZombieThatWakesSendsNothing(t *testing.T) {
	schedule(t, shortBlocks, func(_ *world, r *simRoom) { r.owner().pause(2 * second) }, "CAUSE_FAILED")
}

func TestASuccessorThatStallsDiscardsWhatWasRelayed(t *testing.T) {
	// Whether relayed packets are on their way depends on the moment.
	for _, after := range []time.Duration{5 * ms, 10 * ms, 20 * ms, 30 * ms, 50 * ms} {
		t.Run(after.String(), func(t *testing.T) {
			schedule(t, shortBlocks, func(w *world, r *simRoom) {
				leave(300*ms, r.clients[0])
				r.at(successorRuns, func() { w.after(after, nil, func() { r.owner().pause(2 * second) }) })
				r.owner().drain()
			}, "CAUSE_FAILED")
		})
	}
}

func TestAnOldOwnerThatStallsDiscardsWhatWasRelayed(t *testing.T) {
	schedule(t, shortBlocks, func(w *world, r *simRoom) {
		leave(300*ms, r.clients[0])
		r.at(handoffStateArrived, func() {
			r.previous().pause(2 * second)
			w.after(150*ms, nil, r.owner().kill)
		})
		r.owner().drain()
	}, "CAUSE_FAILED")
}

func TestLeadersFallWithCommitsInFlight(t *testing.T) {
	schedule(t, shortBlocks, func(w *world, _ *simRoom) {
		for range 40 {
			w.until(func() bool { return len(w.store.inFlight) > 60 })
			w.store.depose(150 * ms)
			w.run(200 * ms)
		}
	}, "commits that nobody heard of")
}

func TestAnOwnerDiesWithChangesUncommitted(t *testing.T) {
	schedule(t, shortBlocks, func(w *world, r *simRoom) {
		w.store.depose(second)
		w.run(600 * ms)
		r.owner().kill()
	})
}

func TestRepliesAreLost(t *testing.T) {
	schedule(t, shortBlocks, func(w *world, r *simRoom) {
		for range 100 {
			r.owner().cutLinks()
			w.run(60*ms + w.upTo(60*ms))
		}
	})
}

func TestAnAssignIsLostWithItsLeader(t *testing.T) {
	schedule(t, shortBlocks, func(w *world, r *simRoom) {
		r.at(claimCommitted, func() { w.store.depose(200 * ms) })
		r.owner().kill()
	})
}

func TestAJoinCommitsAndItsOwnerDies(t *testing.T) {
	schedule(t, shortBlocks, func(_ *world, r *simRoom) {
		r.at(joinCommitted, r.owner().kill)
		r.visit()
	}, "CAUSE_FAILED")
}

// A first attempt is held up on the way, its retry meets an outage, and then the
// first arrives with the store back.
func overtake(w *world, r *simRoom, attempt func() *simClient) {
	w.chatty = false
	w.store.depose(1500 * ms)
	w.run(second)
	w.upset(1650 * ms)
	for _, g := range w.gateways {
		g.patience = time.Minute // Only the worker refuses.
		g.linkTo(r.owner()).stall(1500 * ms)
	}
	c := attempt()
	w.run(50 * ms)
	for _, g := range w.gateways {
		g.linkTo(r.owner()).stall(1600 * ms) // The Detach comes later still.
		g.standAside()
	}
	c.conn.Close()
}

func TestARetriedJoinOvertakesItsFirstAttempt(t *testing.T) {
	schedule(t, shortBlocks, func(w *world, r *simRoom) { overtake(w, r, r.visit) })
}

func TestARetriedChangeOvertakesItsFirstAttempt(t *testing.T) {
	schedule(t, shortBlocks, func(w *world, r *simRoom) {
		overtake(w, r, func() *simClient {
			r.clients[0].submit(&signalpb.Change{Kind: &signalpb.Change_Message{Message: &signalpb.AppMessage{}}})
			return r.clients[0]
		})
	}, "changes refused")
}

func (w *world) untilJustBeforeASnapshot(r *simRoom) {
	w.until(func() bool { return r.running().history.snapshotDue-r.running().awake < 1500*ms })
}

func TestAClientIsAwayAcrossASnapshotAndACrash(t *testing.T) {
	schedule(t, index.DefaultSettings(), func(w *world, r *simRoom) {
		w.untilJustBeforeASnapshot(r)
		leave(20*second, r.clients[0])
		w.run(10 * second)
		r.crash()
	})
}

// Nothing that happens is for this client, so only the owner can move its feed on.
func TestAnIdleClientIsBrieflyAwayAtEverySnapshot(t *testing.T) {
	schedule(t, index.DefaultSettings(), func(w *world, r *simRoom) {
		w.chatty = false
		w.every(second, nil, func() {
			if w.now < 100*second {
				r.clients[1].watching = 0
			}
		})
		for range 3 {
			w.untilJustBeforeASnapshot(r)
			leave(3*second, r.clients[0])
			w.run(5 * second)
		}
		w.run(max(101*second-w.now, 0))
	})
}

func TestAnOwnerDiesBeforeItsKeysCommit(t *testing.T) {
	schedule(t, shortBlocks, func(w *world, r *simRoom) {
		c := r.visit()
		w.until(func() bool { return r.running().state.Member(c.id).GetSealedKeys() != nil })
		w.store.depose(second)
		w.run(500 * ms)
		r.owner().kill()
	}, "new transports")
}

func TestAnOwnerDiesBeforeItLogsAStreamsName(t *testing.T) {
	schedule(t, shortBlocks, func(w *world, r *simRoom) {
		r.clients[0].reconnect()
		w.until(func() bool { return r.clients[0].transport.keyed })
		w.store.depose(3 * second)
		w.run(2500 * ms)
		r.owner().kill()
	})
}

func TestAWorkerIsAssignedAnEpochThatItHasRun(t *testing.T) {
	schedule(t, index.DefaultSettings(), func(w *world, r *simRoom) {
		w.chatty = false
		// An entry of its own would show the worker that the epoch has been used.
		r.at(claimCommitted, func() { r.owner().shards.leader.stall(second) })
		r.owner().kill()
		w.run(150 * ms)
		w.after(0, &r.owner().process, func() { r.running().post(r.running().stop) })
		w.run(20 * ms)
		r.owner().shards.dial()
	})
}

func TestAnOutageOutlastsEveryBlockAndTimeout(t *testing.T) {
	schedule(t, shortBlocks, func(w *world, r *simRoom) {
		w.store.depose(70 * second)
		w.run(3 * second)
		leave(71*second, w.rooms[1].clients[0])
		r.visit()
		r.owner().drain()
		w.run(75 * second)
		r.crash()
		w.rooms[1].crash()
	}, "rolls", "checks of P7", "joins refused", "changes refused", "CAUSE_DRAINED")
}

func TestAnOwnerDiesWithItsBlocksUsedUp(t *testing.T) {
	schedule(t, shortBlocks, func(w *world, r *simRoom) {
		// The raise is proposed, and never commits.
		w.until(func() bool { return r.running().media.Checkpointing() })
		w.store.depose(21 * second)
		leave(20*second, r.clients...)
		w.run(19 * second)
		r.owner().kill()
		w.run(3 * second)
	})
}

func TestOwnerAfterOwnerRotatesUnloggedAndDies(t *testing.T) {
	schedule(t, shortBlocks, func(w *world, r *simRoom) {
		for range 2 {
			w.store.depose(20 * second)
			w.run(19 * second)
			r.owner().kill()
			w.run(1150 * ms)
		}
	}, "rolls")
}

func TestARotatedSlotsFirstCeilingCommitsUnheard(t *testing.T) {
	schedule(t, shortBlocks, func(w *world, r *simRoom) {
		w.store.depose(16 * second)
		var spring func()
		spring = func() {
			logged := r.replay(uint64(len(r.records))).Member(r.clients[0].id).Progress.Slots
			if logged[index.FirstVideo].Ssrc == index.InitialSSRC(index.FirstVideo) {
				r.at(checkpointCommitted, spring)
				return
			}
			w.store.depose(21 * second)
			leave(20*second, r.clients...)
		}
		spring()
		w.until(func() bool { return len(w.traps) == 0 })
		w.run(19 * second)
		r.owner().kill()
		w.run(3 * second)
	}, "rolls")
}

func TestTakeoversThatAClientMissesAddUp(t *testing.T) {
	schedule(t, longJumps, func(_ *world, r *simRoom) {
		r.clients[0].deafen(10 * second)
		for range 3 {
			r.crash()
		}
	}, "rolls")
}

func TestTakeoversThatAClientFollowsNeverRotate(t *testing.T) {
	schedule(t, longJumps, func(w *world, r *simRoom) {
		w.loss = 0.01
		for range 6 {
			r.crash()
		}
		w.require(w.seen["rolls"] == 0, "P5", "sequence numbers restart %d times without need", w.seen["rolls"])
	}, "retransmissions")
}

func TestAPublisherComesBackOnAnotherLoop(t *testing.T) {
	schedule(t, shortBlocks, func(w *world, r *simRoom) {
		for i := range 4 {
			r.owner().crowd(i % 2)
			r.clients[0].reconnect()
			for _, track := range r.clients[0].tracks {
				track.sequence = uint16(50_000 - 10_000*i)
			}
			w.run(3 * second)
		}
		w.require(r.running().media.Loops() == 2, "schedule", "the room is on one loop")
	})
}

func TestADrainLosesNoFrameAndNeedsNoKeyframe(t *testing.T) {
	schedule(t, shortBlocks, func(w *world, r *simRoom) {
		keyframes, first := w.seen["keyframes"], r.clients[0].tracks[0].frame
		for range 3 {
			r.clients[0].absence = 150 * ms // So that it needs the relay.
			r.clients[0].conn.Close()
			r.owner().drain()
			w.run(2 * second)
		}
		for _, c := range r.clients {
			for _, track := range c.watches.tracks {
				packets := 1
				if track.video {
					packets = 2
				}
				for frame := first; frame < track.frame-5; frame++ {
					w.require(c.transport.frames[[2]uint32{track.id, frame}] >= packets, "P6", "%s lost frame %d of track %q", c.name, frame, track.mid())
				}
			}
		}
		w.require(w.seen["keyframes"] == keyframes && w.seen["rolls"] == 0, "P6", "a drain cost a keyframe or a roll")
	}, "CAUSE_DRAINED")
}

// A client that is sent to a worker without its keys fails the schedule.
func TestADrainAfterRestartsOfMostStoreNodesNeedsNoHandshake(t *testing.T) {
	drainAfter := func(restarts int) func(*testing.T) {
		return func(t *testing.T) {
			if restarts > 3 {
				knownbug.Expect(t, "finished a handshake whose keys are not in the log")
			}
			schedule(t, newestShortBlocks(), func(w *world, r *simRoom) {
				for range restarts {
					restoreDisks(w, r)
					w.run(5 * second)
				}
				r.owner().drain()
				w.run(2 * second)
			}, "CAUSE_DRAINED")
		}
	}
	t.Run("three", drainAfter(3))
	t.Run("four", drainAfter(4))
}

func TestEveryMishapAtEveryStepOfAHandoff(t *testing.T) {
	for _, m := range mishaps {
		for _, s := range steps {
			handoffs := map[string]func(*simWorker){"drain": (*simWorker).drain}
			if s == claimCommitted || s == successorRuns || s == clientMoved {
				handoffs["crash"] = (*simWorker).kill
			}
			for name, begin := range handoffs {
				t.Run(name+", "+string(s)+", "+m.name, func(t *testing.T) {
					schedule(t, shortBlocks, func(_ *world, r *simRoom) {
						r.at(s, func() { m.inject(r) })
						begin(r.owner())
					})
				})
			}
		}
	}
}

func TestAHandoffStateNeverComes(t *testing.T) {
	schedule(t, shortBlocks, func(w *world, r *simRoom) {
		r.at(claimCommitted, func() { r.previous().pause(10 * second) })
		r.owner().drain()
		w.run(5 * second)
	})
}

func TestANewLeaderDoesNotTakeOldDeathsForAMassFailure(t *testing.T) {
	schedule(t, shortBlocks, func(w *world, r *simRoom) {
		r.crash()
		r.crash()
		w.store.depose(200 * ms)
		r.owner().isolate(10 * second)
		w.run(second)
		w.require(r.owner().healthy(), "P6", "%s stays on a worker that cannot commit", r.name)
	})
}

func TestEveryWorkerDies(t *testing.T) {
	schedule(t, shortBlocks, func(w *world, _ *simRoom) {
		for _, sw := range w.workers {
			sw.kill()
		}
	}, "CAUSE_FAILED")
}

func TestARoomThatPanicsHarmsNoOther(t *testing.T) {
	bug := func() { panic("planted") }
	for place, plant := range map[string]func(*owner){
		"owner": func(o *owner) { o.post(bug) },
		"loop":  func(o *owner) { o.media.FromNext(nil) },
	} {
		t.Run(place, func(t *testing.T) {
			t.Parallel()
			// Every worker has a room, and the last shares the first one's worker and loop.
			w := newWorld(1, slices.Repeat([]*logpb.Settings{shortBlocks}, 5)...)
			r := w.rooms[0]
			w.run(4500 * ms)
			w.plant = func(o *owner) {
				if o.name == r.name {
					plant(o)
				}
			}
			w.after(0, &r.owner().process, func() { w.plant(r.running()) })
			r.trouble(w.now + 20*second)
			w.run(20 * second)

			census := w.store.term.Placer.Census()
			if !w.store.term.Placer.Quarantined(r.name) || census.Quarantined != 1 || census.Failed != 0 {
				t.Errorf("only %s should be quarantined, and no worker failed: %+v", r.name, census)
			}
			if len(r.claims) > 12 {
				t.Errorf("%d claims in 20 s show no back-off", len(r.claims))
			}
			if rooms := w.store.table.RoomsOf(r.owner().self.Id); len(rooms) != 1 {
				t.Errorf("its worker runs %v", rooms)
			}
			// With the bug gone the same people carry on.
			w.plant = nil
			w.finish()
			w.verdict(t, "checks of P6")
		})
	}
}
