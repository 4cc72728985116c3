package seeded

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// vary has all media change at random times between two rates, of which one is over ten times the other.
func (w *World) vary(length time.Duration) {
	for end := w.Now + length; w.Now < end && w.Err() == nil; w.Run(w.upTo(700 * ms)) {
		w.screens = !w.screens
	}
}

// billShortStays plays stays of about 15 s, and compares the summaries at their ends with the bytes that passed. It returns those that were estimated.
func billShortStays(t *testing.T, tolerance float64, fault func(*World, *Room)) (estimated uint64) {
	t.Helper()
	return billStays(t, tolerance, func(w *World, r *Room) {
		w.vary(7 * second)
		fault(w, r)
		w.vary(4 * second)
	})
}

// billStays is billShortStays for any stay.
func billStays(t *testing.T, tolerance float64, stay func(*World, *Room)) (estimated uint64) {
	t.Helper()
	worst := 0.0
	for seed := range *seeds/25 + 3 {
		w := New(seed, room.Open(room.Version).GetOpened())
		w.chatty, w.loss = false, 0
		r := w.Rooms[0]
		w.Run(second)
		stay(w, r)
		c := r.Clients[0]
		for _, each := range r.Clients {
			each.transport.silent = true
			each.trouble(time.Hour)
		}
		w.Run(100 * ms)
		r.mayLeave = c.id
		c.submit(&signalpb.Change{Kind: &signalpb.Change_Leave{Leave: &signalpb.Leave{}}})
		var bills []*signalpb.Summary
		w.Run(300 * ms)
		for _, entry := range r.loggedEntries() {
			bills = append(bills, entry.Summaries...)
		}
		w.Require(len(bills) == 1, "usage", "she has %d bills", len(bills))
		w.Verdict(t)
		billed, passed := bills[0].Usage, c.transport.passed
		miss := max(math.Abs(float64(billed.UplinkBytes)/float64(passed.Uplink)-1), math.Abs(float64(billed.DownlinkBytes)/float64(passed.Downlink)-1))
		w.Require(miss <= tolerance, "usage", "%+v bytes have passed, and she is billed {%v}", passed, billed)
		high := billed.UplinkBytes > passed.Uplink || billed.DownlinkBytes > passed.Downlink
		w.Require(!high || billed.EstimatedBytes > 0, "usage", "only %+v bytes have passed, and she is billed {%v}", passed, billed)
		w.Require(bills[0].Crashes > 0 || bills[0].UnmeasuredSeconds == 0, "usage", "with no crash, %d s are unmeasured", bills[0].UnmeasuredSeconds)
		w.Verdict(t)
		worst, estimated = max(worst, miss), estimated+billed.EstimatedBytes
	}
	t.Logf("the worst stay is %.2f%% out", 100*worst)
	return estimated
}

func billWithinOnePercent(t *testing.T, fault func(*World, *Room)) {
	t.Helper()
	t.Parallel()
	expect(t, "the bytes that are estimated", billShortStays(t, 0.01, fault), 0)
}

// Each crash may take 0.25% and the frame in hand, which together can pass 1% of a stay that is shorter than 20 s.
func TestAShortStayIsBilledWithinOnePercentThroughCrashes(t *testing.T) {
	billWithinOnePercent(t, func(w *World, r *Room) {
		w.vary(5 * second)
		r.Owner().Kill()
		w.vary(4 * second)
		r.Owner().Kill()
	})
}

func TestAShortStayIsBilledWithinOnePercentThroughAPauseAndADrain(t *testing.T) {
	billWithinOnePercent(t, func(w *World, r *Room) {
		r.Owner().Pause(second)
		w.vary(4 * second)
		r.Owner().Drain()
	})
}

func TestAStayIsBilledUpToACrashInAnOutage(t *testing.T) {
	billWithinOnePercent(t, func(w *World, r *Room) {
		w.Store.Depose(10 * second)
		w.vary(3 * second)
		r.Owner().Kill()
		w.Run(10 * second)
	})
}

func TestAReplacedOwnersBytesAreNotBilled(t *testing.T) {
	billWithinOnePercent(t, func(w *World, r *Room) {
		zombie := r.Owner()
		zombie.hideFromWorkers(func() bool { return true })
		for _, c := range r.Clients {
			c.Disconnect(2 * second)
		}
		w.screens = true
		zombie.Isolate(time.Hour)
		w.Run(3 * second)
	})
}

func TestAStandbyThatIsPassedOverPassesItsReadingsOn(t *testing.T) {
	billWithinOnePercent(t, func(w *World, r *Room) {
		standby := r.Standby()
		standby.stopDeadline = time.Minute // Without one, a standby that drains would still take over.
		w.Run(20 * ms)
		w.Store.term.Placer.Drain(standby.self.Id, true)
		w.Run(10 * ms)
		r.Owner().Kill()
		w.Until(func() bool { return r.Claim.Cause == logpb.Claim_CAUSE_FAILED })
		w.Require(r.Owner() != standby, "schedule", "the standby has taken over")
	})
}

// The estimate misses by what the rate has changed, where the last reading would miss by eight seconds.
func TestAStaleReadingGivesWayToTheEstimate(t *testing.T) {
	t.Parallel()
	estimated := billShortStays(t, 0.05, func(w *World, r *Room) {
		w.losesReadings, w.screens = true, true
		w.Run(8 * second)
		r.Owner().Kill()
	})
	expect(t, "some bytes are estimated", estimated > 0, true)
}

// A steady call is logged ever more rarely, so each fault comes when over a tenth of it is unlogged. No standby hears the owner.
func TestABillDoesNotDependOnHowItsOwnerEnded(t *testing.T) {
	for name, fault := range map[string]func(*World, *Room){
		"a crash":               func(_ *World, r *Room) { r.Owner().Kill() },
		"the loss of the store": func(_ *World, r *Room) { r.Owner().Isolate(5 * second) },
		"a crash with no spare": func(w *World, r *Room) {
			owner := r.Owner()
			for _, sw := range w.Workers {
				if sw != owner {
					sw.exit()
				}
			}
			w.Run(2 * second)
			owner.injure("is killed", 5*second)
			owner.exit()
			w.after(4*second, nil, w.addWorker)
			r.trouble(w.Now + 10*second)
		},
		"a crash in a drain": func(_ *World, r *Room) {
			r.at(claimCommitted, func() { r.previous().Kill() })
			r.Owner().Drain()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			estimated := billStays(t, 0.02, func(w *World, r *Room) {
				w.losesReadings = true
				w.Run(36 * second)
				fault(w, r)
				w.Run(10 * second)
			})
			expect(t, "some bytes are estimated", estimated > 0, true)
		})
	}
}

// The standby's last reading is a second old, in which it should have had dozens.
func TestAReadingCountsOnlyUntilTheNextIsOverdue(t *testing.T) {
	t.Parallel()
	billStays(t, 0.015, func(w *World, r *Room) {
		w.Run(20 * second)
		w.losesReadings = true
		w.Run(second)
		r.Owner().Kill()
		w.Run(3 * second)
	})
}

func TestADrainThatFencesATallyLosesNothing(t *testing.T) {
	t.Parallel()
	billStays(t, 0.001, func(w *World, r *Room) {
		for range 4 {
			w.vary(3 * second)
			owner := r.Owner()
			owner.shards.leader.stall(2 * second) // What it proposes meanwhile reaches the store after the claim.
			w.vary(second)
			owner.Drain()
		}
		w.vary(3 * second)
	})
}

// The last release adds up every tally's bytes.
func TestTheLastReleaseBillsALogOfItsVersionAlike(t *testing.T) {
	t.Parallel()
	w := New(1, nil)
	w.chatty = false
	r := w.Rooms[0]
	r.trouble(10 * second)
	(&desk{w: w}).foundAtPreviousVersion()
	w.vary(12 * second)
	r.Owner().Kill()
	w.vary(6 * second)
	r.Owner().Drain()
	w.vary(6 * second)
	w.Verdict(t)
	c, state, added := r.Clients[0], r.replay(uint64(len(r.records))), uint64(0)
	for _, entry := range r.loggedEntries() {
		for _, tally := range entry.GetTallies().GetTallies() {
			if tally.Participant == c.id {
				added += tally.Usage.GetDownlink()
			}
		}
	}
	expect(t, "the room's version", state.Version(), version.Previous)
	if passed := c.transport.passed.Downlink; added > passed || added < passed/2 {
		t.Errorf("%d bytes have passed, and her tallies add up to %d", passed, added)
	}
}

// One of three people has left, and been summed up, since the old disks were copied.
func TestANewEraBillsByTheStandbysReadingsIfTheOwnerIsLost(t *testing.T) {
	for _, disks := range []string{"whole", "old", "empty"} {
		t.Run(disks, func(t *testing.T) {
			t.Parallel()
			w := New(1, room.Open(room.Version).GetOpened())
			w.chatty, w.loss, w.Store.trusting = false, 0, true
			r, s := w.Rooms[0], w.Store
			w.Run(20 * second)
			old, leaver := slices.Clone(s.batches), r.Clients[0]
			r.mayLeave = leaver.id
			r.trouble(w.Now + time.Hour)
			leaver.submit(&signalpb.Change{Kind: &signalpb.Change_Leave{Leave: &signalpb.Leave{}}})
			w.Run(200 * ms)
			w.Verdict(t)

			// The checkers of rooms and clients know no eras.
			w.Rooms = nil
			for _, c := range r.Clients {
				c.dead = true
			}
			r.Owner().Kill()
			s.betweenLeaders(func() {
				s.restore = func() {
					s.batches, s.lineage = map[string][]simBatch{"whole": s.batches, "old": old}[disks], s.lineage+1
				}
			})
			w.Run(5 * second)
			var billed []uint32
			for _, summary := range (&desk{w: w, room: r.name}).summariesOfEnds() {
				billed = append(billed, summary.Participant)
				i := slices.IndexFunc(r.Clients, func(c *Client) bool { return c.id == summary.Participant })
				passed := r.Clients[i].transport.passed.Uplink
				w.Require(math.Abs(float64(summary.Usage.UplinkBytes)/float64(passed)-1) < 0.01, "usage", "%d bytes have passed, and she is billed {%v}", passed, summary.Usage)
			}
			w.Verdict(t)
			expect(t, "how many are billed", len(billed), 2)
			expect(t, "she who left is billed again", slices.Contains(billed, leaver.id), false)
		})
	}
}

func (d *desk) summariesOfEnds() (all []*signalpb.Summary) {
	log := d.log()
	for i, record := range log.Records {
		if entry := orPanic(room.EntryOf(log.First+uint64(i), record)); entry.Event.GetEnded() != nil {
			all = append(all, entry.Summaries...)
		}
	}
	return all
}

// The store takes the worker to have stopped when it last heard it, and only the worker knows better.
func TestAWorkerThatForwardsOnWithNoStoreAndNoSpareIsBilledForThat(t *testing.T) {
	billStays(t, 0.02, func(w *World, r *Room) {
		w.Run(20 * second)
		owner := r.Owner()
		for _, sw := range w.Workers {
			if sw != owner {
				sw.exit()
			}
		}
		w.Run(2 * second)
		owner.Isolate(time.Hour)
		r.trouble(w.Now + 20*second)
		w.after(12*second, nil, w.addWorker)
		w.Run(20 * second)
	})
}
