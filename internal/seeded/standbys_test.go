//go:build !race

package seeded

import (
	"net/netip"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/knownbug"
	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/internal/media/speaker"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

func withStandbys(t *testing.T, script func(*World, *Room), reached ...string) {
	t.Helper()
	scheduleWith(t, 1, index.DefaultSettings(), script, reached...)
}

// cutSignalling keeps a room's clients from their gateways, and excuses no gap in their media.
func (r *Room) cutSignalling(length time.Duration) {
	r.w.chatty = false
	r.w.Run(100 * ms)
	for _, c := range r.Clients {
		c.Disconnect(length)
	}
}

// requireMovedTo checks that everybody sends to a worker, and has sound and picture from it.
func (r *Room) requireMovedTo(sw *Worker) {
	w := r.w
	w.Require(r.Owner() == sw, "P6", "the room has gone to %s, and not to its standby", r.Owner().Name)
	for _, c := range r.Clients {
		moved := w.sockets[c.transport.target].of == sw && uint32(c.mark) == uint32(r.Claim.Epoch) // Packets carry only that half.
		w.Require(moved && w.Now-min(c.played[0], c.played[1]) < 100*ms, "P6", "%s has no media through the standby", c.name)
	}
}

// crashUnannounced kills the owner while nobody has signalling, and then lets the room settle.
func (r *Room) crashUnannounced() {
	standby := r.Standby()
	r.cutSignalling(second)
	r.Owner().Kill()
	r.w.Run(400 * ms)
	r.requireMovedTo(standby)
	r.w.Run(4 * second)
}

// Every slot changes SSRC at the first crash after most store nodes have restarted.
func TestSlotsWithNewSSRCsReturnThroughTheStandbyWithNoGateway(t *testing.T) {
	withStandbys(t, func(w *World, r *Room) {
		w.Store.Depose(second)
		w.Store.lineage++
		w.Run(5 * second)
		for _, c := range r.Clients {
			c.transport.controlled.confirms = true
		}
		r.crashUnannounced()
	}, "rolls", movesWithoutSignalling)
}

// These clients are like browsers, which can learn of an SSRC only by signalling.
func TestACrashLongAfterARestartOfTheStoreNeedsNoGateway(t *testing.T) {
	withStandbys(t, func(w *World, r *Room) {
		w.Store.Depose(second)
		w.Store.lineage++
		w.Run(25 * second)
		ssrcChanges := w.Seen["rolls"]
		r.crashUnannounced()
		w.Run(10 * second)
		w.Require(w.Seen["rolls"] == ssrcChanges, "P6", "%d slots rolled at the crash", w.Seen["rolls"]-ssrcChanges)
	}, "rolls", movesWithoutSignalling)
}

// crashAfterDrains has most store nodes restart, and ends a number of moves with a crash while nobody has signalling.
func crashAfterDrains(t *testing.T, drains int) {
	withStandbys(t, func(w *World, r *Room) {
		w.Store.Depose(second)
		w.Store.lineage++
		w.Run(25 * second)
		for range drains {
			old := r.Owner()
			w.addWorker()
			old.Stopping.Store(true)
			w.Until(func() bool { return old.dead })
			w.Run(second)
		}
		r.crashUnannounced()
	}, movesWithoutSignalling)
}

func TestTheLastCrashThatKeysOutlastNeedsNoGateway(t *testing.T) { crashAfterDrains(t, 14) }

func TestACrashThatFindsKeysWornOutNeedsNoGateway(t *testing.T) {
	knownbug.Expect(t, "has no media through the standby")
	crashAfterDrains(t, 15)
}

func TestMediaReturnsThroughTheStandbyWithNoGateway(t *testing.T) {
	for name, fault := range map[string]func(*Worker){
		"a kill":       (*Worker).Kill,
		"a pause":      func(sw *Worker) { sw.Pause(2 * second) },
		"an isolation": func(sw *Worker) { sw.Isolate(8 * second) },
	} {
		t.Run(name, func(t *testing.T) {
			withStandbys(t, func(w *World, r *Room) {
				old, standby := r.Owner(), r.Standby()
				r.cutSignalling(9 * second)
				fault(old)
				w.Until(func() bool { return r.Owner() != old })
				w.Run(150 * ms)
				for range 20 { // The old owner wakes meanwhile, or goes on.
					r.requireMovedTo(standby)
					w.Run(200 * ms)
				}
				w.Run(6 * second)
				w.Require(w.Seen[iceRestarts] == 0, "P6", "somebody restarted ICE")
			}, "CAUSE_FAILED", movesWithoutSignalling)
		})
	}
}

func TestAStandbyIsReplaced(t *testing.T) {
	for name, reason := range map[string]func(*Room){
		"when it has taken over": (*Room).crashUnannounced,
		"when it is killed":      func(r *Room) { r.Standby().Kill() },
		"when it is drained":     func(r *Room) { r.Standby().Drain() },
		"when it is cut off":     func(r *Room) { r.Standby().Isolate(12 * second) },
		"though the news is lost": func(r *Room) {
			old := r.Standby()
			old.Kill()
			r.w.Until(func() bool { return r.Standby() != nil && r.Standby() != old })
			r.Owner().shards.leader.Close()
			r.w.Store.Depose(100 * ms)
		},
	} {
		t.Run(name, func(t *testing.T) {
			withStandbys(t, func(w *World, r *Room) {
				reason(r)
				w.Run(5 * second)
				r.crashUnannounced()
			})
		})
	}
}

func TestTheNewsOfAStandbyOvertakesTheAssign(t *testing.T) {
	withStandbys(t, func(w *World, r *Room) {
		next := r.Standby()
		deliver := next.shards.onMessage
		next.shards.onMessage = func(shard int, m *clusterpb.FromStore) {
			if m.GetAssign() == nil {
				deliver(shard, m)
				return
			}
			next.injure("is slow to get a log", 3*second)
			r.trouble(w.Now + 3*second)
			w.after(3*second, &next.process, func() { deliver(shard, m) })
		}
		r.Owner().Kill()
		w.Run(2900 * ms)
		w.Require(r.running() == nil && r.Standby() != nil, "schedule", "the Assign came first")
		w.Run(3 * second)
		for _, c := range r.Clients { // Their pairs to the second standby would outlast the next crash by themselves.
			w.Require(c.transport.route.Standby != 0, "P6", "%s has not been told of the standby", c.name)
		}
		r.crashUnannounced()
	})
}

func TestClientsRestartICEWhenTheStandbyIsOfNoUse(t *testing.T) {
	for name, spoil := range map[string]func(*Room){
		"it dies with the owner": func(r *Room) { r.Standby().Kill() },
		"they never reached it": func(r *Room) {
			old := r.Standby()
			old.Kill()
			r.w.Until(func() bool { return r.Standby() != nil && r.Standby() != old })
			next := r.Standby()
			next.firewalled = true
			next.injure("is firewalled", 600*ms)
			r.w.Run(500 * ms)
			r.at(successorRuns, func() { next.firewalled = false })
		},
	} {
		t.Run(name, func(t *testing.T) {
			withStandbys(t, func(w *World, r *Room) {
				spoil(r)
				r.Owner().Kill()
				w.Run(700 * ms)
				r.requireMovedTo(r.Owner())
			}, "CAUSE_FAILED")
		})
	}
}

func TestANominationThatIsLostIsRepeated(t *testing.T) {
	withStandbys(t, func(w *World, r *Room) {
		standby := r.Standby()
		r.cutSignalling(3 * second)
		r.Clients[0].Deafen(150 * ms)
		r.Owner().Kill()
		w.Run(800 * ms)
		r.requireMovedTo(standby)
	})
}

// She gets the successor's requests for keyframes all along, and sends those to the old owner.
func TestAPublisherWhoIsNominatedLateIsSeenAtOnce(t *testing.T) {
	for _, wait := range []time.Duration{2 * second, 2500 * ms, 3 * second, 3500 * ms, 4 * second} {
		t.Run(wait.String(), func(t *testing.T) {
			withStandbys(t, func(w *World, r *Room) {
				standby, late := r.Standby(), r.Clients[0].transport
				r.cutSignalling(7 * second)
				r.trouble(w.Now + 6*second)
				late.ignoresSTUN = true
				r.Owner().Kill()
				w.Run(wait)
				keyframes := w.Seen["keyframes"]
				w.Until(func() bool { return w.Seen["keyframes"] > keyframes })
				late.ignoresSTUN = false
				late.checking = netip.MustParseAddrPort(standby.Plane.Addresses()[0])
				late.controlled.restart()
				w.Until(func() bool { return w.sockets[late.target].of == standby })
				w.Run(450 * ms) // She makes one keyframe in 300 ms at most.
				r.requireMovedTo(standby)
			})
		})
	}
}

func TestTheFirstFlightShutsAnOldOwnerOutOfTheTalkerSlots(t *testing.T) {
	withStandbys(t, func(w *World, r *Room) {
		old := r.Owner()
		r.cutSignalling(3 * second)
		old.Isolate(3 * second)
		w.Until(func() bool { return r.Owner() != old })
		w.Run(50 * ms)
		for _, c := range r.Clients {
			for _, ssrc := range c.transport.route.Ssrcs[:speaker.TalkerSlots] {
				s := c.transport.streams[ssrc]
				w.Require(s != nil && s.highest > uint64(index.DefaultSettings().FirstIndex)+uint64(index.DefaultSettings().Guard), "P5", "%s would still play the old owner's sound on SSRC %d", c.name, ssrc)
			}
		}
	})
}

func TestClientsWhoHearNothingDoNotHaveAFreshWorkerFailed(t *testing.T) {
	withStandbys(t, func(w *World, r *Room) {
		standby := r.Standby()
		for _, c := range r.Clients[:2] {
			c.Deafen(5 * second)
		}
		r.Owner().Stopping.Store(true)
		w.Run(4 * second)
		w.Require(r.Owner() == standby && standby.Census.Reachable() == nil, "P6", "the worker is taken to be out of reach")
	}, "CAUSE_DRAINED")
}

func TestADrainThroughTheStandbyNeedsNoGatewayAndBarelyARelay(t *testing.T) {
	withStandbys(t, func(w *World, r *Room) {
		old, standby, requireNoLoss := r.Owner(), r.Standby(), r.watchFrames()
		r.cutSignalling(3 * second)
		old.Stopping.Store(true)
		w.Run(1500 * ms)
		r.requireMovedTo(standby)
		w.Require(old.dead, "P6", "the old owner still relays")
		w.Require(w.Seen[relayedPackets] <= 3*len(r.Clients)*3, "P6", "%d packets were relayed, which is over a frame for each viewer", w.Seen[relayedPackets])
		requireNoLoss()
	}, "CAUSE_DRAINED")
}

func TestACrashJustAfterADrainNeedsNoGateway(t *testing.T) {
	withStandbys(t, func(w *World, r *Room) {
		successor := r.Standby()
		r.Owner().Stopping.Store(true)
		w.Until(func() bool { return r.Owner() == successor })
		w.Run(200 * ms)
		r.crashUnannounced()
	}, "CAUSE_DRAINED", "CAUSE_FAILED")
}

func TestSomebodyWithNoSignallingKnowsTheNextStandbySoonAfterADrain(t *testing.T) {
	for _, delay := range []time.Duration{0, 300 * ms, 600 * ms} { // Owners tick on a shared grid.
		t.Run(delay.String(), func(t *testing.T) {
			withStandbys(t, func(w *World, r *Room) {
				successor := r.Standby()
				r.cutSignalling(4 * second)
				w.Run(delay)
				r.Owner().Stopping.Store(true)
				w.Until(func() bool { return r.Owner() == successor })
				w.Run(700 * ms)
				next := r.Standby()
				successor.Kill()
				w.Run(700 * ms)
				r.requireMovedTo(next)
				w.Run(4 * second)
			}, "CAUSE_DRAINED", "CAUSE_FAILED")
		})
	}
}

// One zone has the old owner, its successor and the clients' gateways.
func TestAZoneThatIsLostAtADrainsClaimNeedsNoGateway(t *testing.T) {
	withStandbys(t, func(w *World, r *Room) {
		old, successor := r.Owner(), r.Standby()
		old.Stopping.Store(true)
		w.Until(func() bool { return r.Owner() == successor })
		old.Kill()
		successor.Kill()
		for _, c := range r.Clients {
			c.Disconnect(3 * second)
		}
		w.Run(2 * second)
		r.requireMovedTo(r.Owner())
	}, "CAUSE_DRAINED", "CAUSE_FAILED")
}

func TestAWorkerThatStopsStaysUntilItIsReplacedAsAStandby(t *testing.T) {
	withStandbys(t, func(w *World, r *Room) {
		w.addWorker()
		standby := r.Standby()
		standby.Stopping.Store(true)
		w.Until(func() bool { return standby.dead })
		w.Require(r.Standby() != standby, "P6", "the standby has gone before its replacement was named")
	})
}

func TestADrainLosesNothingThoughThePairsToTheStandbyHaveDied(t *testing.T) {
	withStandbys(t, func(w *World, r *Room) {
		standby, requireNoLoss := r.Standby(), r.watchFrames()
		for _, c := range r.Clients {
			c.transport.cutOffFrom = standby
		}
		r.Owner().Stopping.Store(true)
		w.Run(1500 * ms)
		for _, c := range r.Clients {
			c.transport.cutOffFrom = nil
		}
		w.Run(1500 * ms)
		r.requireMovedTo(standby)
		requireNoLoss()
	}, "CAUSE_DRAINED", relayedPackets)
}

func TestDrainsLoseNoFrameInARoomWithBothKindsOfClient(t *testing.T) {
	scheduleWith(t, 1, ShortBlocks, func(w *World, r *Room) {
		w.Controlled = 0
		r.Clients[1].reconnect()
		w.Run(3 * second)
		requireNoLoss := r.watchFrames()
		for range 3 {
			r.Owner().Drain()
			w.Run(3 * second)
		}
		requireNoLoss()
	}, "CAUSE_DRAINED")
}

func TestEverybodyWithAStandbyReachesTheNewOwnerSoonBehindBusyGateways(t *testing.T) {
	t.Parallel()
	requireQuickMove(t, 50*ms, 1)
}

// Its pairs are still good when it wakes, and it has yet to hear that the room has gone on to a third worker.
func TestAStandbyThatStallsBeforeItsTakeoverSendsNoMedia(t *testing.T) {
	t.Parallel()
	// Not every instant leads to a nomination that is answered late.
	for _, wait := range []time.Duration{0, 14 * ms, 28 * ms} {
		t.Run(wait.String(), func(t *testing.T) {
			withStandbys(t, func(w *World, r *Room) {
				w.Run(wait)
				standby := r.Standby()
				deliver := standby.shards.onMessage
				standby.shards.onMessage = func(shard int, m *clusterpb.FromStore) {
					deliver(shard, m)
					if m.GetAssign() != nil {
						standby.shards.onMessage = deliver
						standby.Isolate(4 * second)
						standby.Pause(3 * second)
					}
				}
				standby.hideFromWorkers(func() bool { return standby.shards.isolated })
				r.Owner().Kill()
				w.Run(5 * second)
				w.Require(len(standby.left) > 0, "schedule", "nobody had moved on when it woke")
			})
		})
	}
}

// She sends nothing by herself for seconds, so the answer to the nomination is all that the new owner hears of her.
func TestSomebodyWhoOnlyListensHasMediaAtOnceFromALateOwner(t *testing.T) {
	withStandbys(t, func(w *World, r *Room) {
		listener := r.Visit()
		w.Run(3 * second)
		standby := r.Standby()
		listener.transport.reported = w.Now + 4*second
		for _, pair := range listener.transport.controlled.pairs {
			pair.checked = w.Now + 2*second
		}
		r.at(claimCommitted, func() { standby.shards.served.stall(500 * ms) })
		r.Owner().Kill()
		w.Run(second)
		r.requireMovedTo(standby)
	})
}

// The clients have been told of SSRCs that the log lacks.
func TestAStandbyTakesOverAtTheEndOfAnOutage(t *testing.T) {
	scheduleWith(t, 1, ShortBlocks, func(w *World, r *Room) {
		w.Store.Depose(40 * second)
		w.Run(40*second - ms)
		r.Owner().Kill()
	}, "rolls", "checks of P7", "CAUSE_FAILED")
}

func TestACrashAtTheEndOfAnOutageNeedsNoGateway(t *testing.T) {
	t.Parallel()
	// In the long one every slot that plays changes SSRC, and the transport-wide sequence outruns the log.
	for _, outage := range []time.Duration{4 * second, 150 * second} {
		t.Run(outage.String(), func(t *testing.T) {
			withStandbys(t, func(w *World, r *Room) {
				standby, epoch := r.Standby(), uint32(r.Claim.Epoch)
				r.Clients[0].transport.controlled.confirms = true
				r.cutSignalling(outage + 10*second)
				w.Store.Depose(outage)
				w.Run(outage - ms)
				r.Owner().Kill()
				w.Until(func() bool { return r.Owner() == standby })
				w.Run(1200 * ms)
				for _, c := range r.Clients {
					sent := c.transport.sequences
					_, resumed := sent[epoch+1]
					w.Require(!resumed || int16(sent[epoch+1][0]-sent[epoch][1]) > 0, "P5", "the sequence went from %v to %v", sent[epoch], sent[epoch+1])
				}
				r.requireMovedTo(standby)
				w.Run(12 * second)
			}, "CAUSE_FAILED", postedRoutes)
		})
	}
}

func TestEveryMishapAtEveryStepOfAHandoffToAStandby(t *testing.T) { playEveryMishap(t, 1) }

// Bug 4611. No client confirms the second standby, so the owner cannot tell whose gateway has frozen.
func TestANewSecondStandbyIsPostedToEverybodyTwice(t *testing.T) {
	const talkerSlots = 3 // Each carries a copy.
	withStandbys(t, func(w *World, r *Room) {
		before := r.Clients[0].transport.route
		for _, c := range r.Clients {
			c.transport.posted = nil
		}
		w.workerOf(w.Store.table.Room(r.name).StandbyDetails.GetSecond()).Kill()
		w.Until(func() bool { return r.Clients[0].transport.route.SecondStandby != before.SecondStandby })
		now := r.Clients[0].transport.route
		expect(t, "the first standby", now.Standby, before.Standby)
		for _, wait := range []time.Duration{1500 * ms, 3 * second} {
			w.Run(wait)
			for _, c := range r.Clients {
				copies := 0
				for _, route := range c.transport.posted {
					if route.SecondStandby == now.SecondStandby {
						copies++
					}
				}
				expect(t, "the posted routes that name it", copies, 2*talkerSlots)
			}
		}
	})
}
