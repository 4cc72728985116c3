//go:build !race

package seeded

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/knownbug"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/internal/worker/owner"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// endAndListBills returns the identities of all summaries in the log, once its meeting has ended.
func (d *desk) endAndListBills() string {
	d.admin(`end {}`)
	return d.billed()
}

func TestAMeetingThatOldDisksBringBackBillsNobodyAgain(t *testing.T) {
	for name, meanwhile := range map[string]func(*desk){
		"nothing else happens": func(*desk) {},
		"the owner crashes":    func(d *desk) { d.move((*Worker).Kill) },
		"the owner is drained": func(d *desk) { d.move((*Worker).Drain) },
		"her session times out": func(d *desk) {
			d.arrive(d.asking("bob"))
			d.w.Until(func() bool { return d.state().Identified("ada") == nil })
		},
	} {
		t.Run(name, func(t *testing.T) {
			atDesk(t, func(d *desk) {
				d.arrive(d.asking("ada"))
				restore := d.backUpDisks()
				d.endAndForget()
				d.w.Run(standbyLag)
				restore()
				d.w.Require(d.state().Identified("ada") != nil, "schedule", "the meeting is not back")
				meanwhile(d)
				d.about("bob", `leave {}`)
				expect(t, "the summaries", d.endAndListBills(), map[bool]string{true: "bob"}[name == "her session times out"])
			})
		})
	}
}

// The owner is lost with the disks. Ada has left since they were copied, Bob is still there, and so is Cy, who resumes.
func TestAfterALossOnlyThoseWhoWereStillThereAreBilled(t *testing.T) {
	for name, want := range map[string]string{"the standby runs": "bob cy", "the standby is lost too": "cy"} {
		t.Run(name, func(t *testing.T) {
			atDesk(t, func(d *desk) {
				ada, _, cy := d.arrive(d.asking("ada")), d.arrive(d.asking("bob")), d.arrive(d.asking("cy"))
				d.w.Run(standbyLag)
				restore, resume := d.backUpDisks(), cy.ticketed()
				ada.ask(`leave {}`)
				d.w.Run(100 * ms)
				d.inTheOutage(d.owner().Kill)
				if want == "cy" {
					d.inTheOutage(d.standby().Kill)
				}
				restore()
				d.w.Run(3 * time.Second)
				d.w.Require(d.state().Identified("ada") != nil, "schedule", "the log has her leave")
				d.arrive(resume)
				d.w.Run(3 * time.Second)
				d.move((*Worker).Kill)
				expect(t, "the summaries", d.endAndListBills(), want)
			})
		})
	}
}

// The log has her count, as it does of anybody with media. A reading that goes on from it would pass for a sign of her.
func TestASuccessorsReadingsShowNoDoubtedSessionToGoOn(t *testing.T) {
	atDesk(t, func(d *desk) {
		handBack := d.backUpDisks()
		d.arrive(d.asking("ada"))
		handBack()
		d.w.Require(d.state().Identified("ada").Tally.GetUsage() != nil, "schedule", "the log has no count")
		restore := d.backUpDisks()
		d.endAndForget()
		d.w.Run(standbyLag)
		restore()
		d.w.Run(3 * time.Second)
		d.move((*Worker).Kill)
		expect(t, "the summaries", d.endAndListBills(), "")
	})
}

func TestSomebodyWhoLeftInHerOwnersLastMomentIsNotBilledAgain(t *testing.T) {
	for phase := time.Duration(0); phase < 200*ms; phase += 15 * ms { // Readings leave with the owner's heartbeats.
		t.Run(phase.String(), func(t *testing.T) {
			atDesk(t, func(d *desk) {
				ada, _ := d.arrive(d.asking("ada")), d.arrive(d.asking("bob"))
				d.w.Run(standbyLag)
				restore := d.backUpDisks()
				d.w.Run(time.Second + phase)
				ada.submit(changeOf(`leave {}`))
				d.w.Until(func() bool { return ada.closed != nil })
				d.owner().Kill()
				restore()
				d.w.Run(3 * time.Second)
				d.w.Require(d.state().Identified("ada") != nil, "schedule", "the log has her leave")
				expect(t, "the summaries", d.endAndListBills(), "bob")
			})
		})
	}
}

func TestAPowerCutThatLosesNothingBillsEverybody(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.arrive(d.asking("ada"))
		d.w.Run(standbyLag)
		d.inTheOutage(d.owner().Kill)
		d.inTheOutage(d.standby().Kill)
		d.w.Store.betweenLeaders(func() { d.w.Store.lineage++ })
		d.w.Run(3 * time.Second)
		expect(t, "the summaries", d.endAndListBills(), "ada")
	})
}

func TestANewEraBillsSomebodyWithoutMediaByTheStandbysReadings(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.arrive(d.asking("ada"))
		d.w.Run(standbyLag)
		d.inTheOutage(d.owner().Kill)
		d.beginEraOn(nil)
		expect(t, "the summaries", d.billed(), "ada")
	})
}

func TestARemovalHoldsAgainstASessionThatIsRecoveredAfterIt(t *testing.T) {
	atDesk(t, func(d *desk) {
		ada := d.arrive(d.asking("ada"))
		d.newEra(true)
		d.arrive(d.asking("bob"))
		expect(t, "the removal's answer", d.about("ada", `leave {}`), 0)
		ada.stayAwake()
		d.w.Run(5 * time.Second)
		expect(t, "her rejoin with a fresh token", d.arrive(ada.again("ada")).closed.GetCode(), signalpb.Error_CODE_FORBIDDEN)
		expect(t, "a join that her app asks for", d.arrive(d.asking("ada")).attached != nil, true)
	})
}

func TestASuccessorThatIsShortOfMemoryFetchesOnlyTheHistoryThatIsNeeded(t *testing.T) {
	for name, resumes := range map[string]bool{"somebody lacks it": true, "nobody does": false} {
		t.Run(name, func(t *testing.T) {
			atDesk(t, func(d *desk) {
				ada, sender := d.join(d.admission("ada")), d.join(d.admission("sender"))
				const burst = owner.SnapshotGrowth/room.MaxMessage + 10
				ada.hangUp()
				for range burst {
					sender.submit(messageOf(room.MaxMessage))
					d.w.Run(5 * ms)
				}
				d.w.Run(100 * ms)
				fetched := 0
				d.move(func(owner *Worker) {
					owner.Kill()
					for _, sw := range d.w.Workers {
						sw.Memory.Note(0.7)
						sw.shards.onMessage = func(shard int, m *clusterpb.FromStore) {
							fetched += len(m.GetHistory().GetRecords())
							sw.FromStore(shard, m)
						}
					}
				})
				sender.resume()
				expect(t, "the records that were fetched unasked", fetched, 0)
				if resumes {
					ada = ada.resume()
					d.w.Run(8 * time.Second)
					expect(t, "her messages", len(ada.heard()), burst)
					return
				}
				d.about("ada", `leave {}`)
				d.w.Run(owner.RetentionWindow + 2*owner.SnapshotInterval)
				expect(t, "the records that were fetched in the end", fetched, 0)
				expect(t, "the store has dropped them", d.log().First > burst, true)
			})
		})
	}
}

// lastBill returns the one summary that the log has, after any recount.
func lastBill(entries []*logpb.Entry) *signalpb.Summary {
	var bills []*signalpb.Summary
	for _, entry := range entries {
		if len(entry.Summaries) > 0 {
			bills = entry.Summaries
		} else if recount := entry.GetRecount(); recount != nil {
			bills = recount.Summaries
		}
	}
	return bills[0]
}

func TestWhatPassesWhileALeaveIsPendingIsBilled(t *testing.T) {
	w := New(1, room.Open(room.Version).GetOpened())
	w.chatty, w.loss = false, 0
	r := w.Rooms[0]
	w.Run(10 * second)
	c := r.Clients[0]
	r.mayLeave = c.id
	r.trouble(time.Hour) // The checker does not expect a sender to leave.
	w.Store.Depose(20 * second)
	c.submit(&signalpb.Change{Kind: &signalpb.Change_Leave{Leave: &signalpb.Leave{}}})
	w.Run(19 * second)
	passed := c.transport.passed
	w.Run(3 * second)
	w.Verdict(t)
	if bill := lastBill(r.loggedEntries()); bill.Usage.UplinkBytes < passed.Uplink || bill.Usage.UplinkBytes > c.transport.passed.Uplink || bill.Seconds < 29 {
		t.Errorf("%+v bytes had passed a second before the outage ended, and she is billed {%v}", passed, bill)
	}
}

func TestSomebodyWhoHangsUpWhileHerRemovalIsPendingIsNotBilledForTheOutage(t *testing.T) {
	w := New(1, room.Open(room.Version).GetOpened())
	w.chatty, w.loss = false, 0
	r := w.Rooms[0]
	w.Run(5 * second)
	c, d := r.Clients[0], &desk{w: w, room: r.name, links: map[*Worker]*simConn{}}
	w.Verdict(t)
	w.Rooms = nil // The checkers of rooms and clients know no removals.
	w.Store.Depose(20 * second)
	removal := &clusterpb.Command{Room: r.name, Id: 1, Epoch: d.claim().Epoch, Change: changeOf(fmt.Sprintf(`leave {participant: %d}`, c.id))}
	d.send(d.claim(), &clusterpb.ToWorker{Kind: &clusterpb.ToWorker_Command{Command: removal}})
	w.Run(3 * second)
	for _, each := range r.Clients {
		each.dead, each.transport.silent = true, true
	}
	w.Run(20 * second)
	expect(t, "the seconds of her stay", lastBill(d.entries()).Seconds, 8)
}

func TestTheAppIsToldOfTheTimeForWhichAnEndWasPending(t *testing.T) {
	atDesk(t, func(d *desk) {
		app := d.listen(t)
		admission := d.admission("host")
		admission.Grants.Moderate = true
		host := d.join(admission)
		d.w.Store.Depose(20 * second)
		host.submit(changeOf(`end {}`))
		d.w.Run(22 * second)
		app.waitUntil("the end", func() bool { return app.has("desk:room.ended") })
		expect(t, "the seconds of her stay", app.seconds, 20)
	})
}

func TestAnEndThatIsHandedBackBeforeItCommitsHasTheTimeOfTheOutage(t *testing.T) {
	atDesk(t, func(d *desk) {
		restore, admission := d.backUpDisks(), d.admission("host")
		admission.Grants.Moderate = true
		host := d.join(admission)
		d.w.Run(5 * second)
		d.w.after(10*ms, nil, func() { host.submit(changeOf(`end {}`)) })
		restore() // That is an outage of a second, and a roll call of two.
		expect(t, "the seconds of her stay", lastBill(d.entries()).Seconds, 8)
	})
}

// With her owner and its standby lost, nothing tells her from somebody who was only away.
func TestSomebodyWhoTimedOutInALostLogAndComesBackIsNotBilledAgain(t *testing.T) {
	knownbug.Expect(t, "the summaries")
	atDesk(t, func(d *desk) {
		d.arrive(d.asking("bob"))
		ada := d.arrive(d.asking("ada"))
		restore, resume := d.backUpDisks(), ada.ticketed()
		ada.hangUp()
		d.w.Until(func() bool { return d.billed() == "ada" })
		d.inTheOutage(d.owner().Kill)
		d.inTheOutage(d.standby().Kill)
		restore()
		d.arrive(resume)
		expect(t, "the summaries", d.endAndListBills(), "")
	})
}

// Nobody times out in an outage, so her owner goes on reading her until it dies.
func TestANewEraBillsNoTimeAfterSomebodyHasHungUp(t *testing.T) {
	knownbug.Expect(t, "her time is that of her stay, or is marked")
	atDesk(t, func(d *desk) {
		s, ada := d.w.Store, d.arrive(d.asking("ada"))
		d.w.Run(standbyLag)
		s.Depose(20 * second)
		ada.hangUp()
		d.w.Run(19 * second)
		d.owner().Kill()
		s.restore = func() { s.lineage++ }
		d.w.Run(8 * second)
		bill := lastBill(d.entries())
		expect(t, "her time is that of her stay, or is marked", bill.Seconds <= 7 || bill.Vanished, true)
	})
}

func TestALeaveThatAnOutageHeldUpEndsTheStayWhenItWasWanted(t *testing.T) {
	for name, leave := range map[string]func(*desk, *deskSession){
		"it is pending": func(d *desk, s *deskSession) {
			s.submit(changeOf(`leave {}`))
			d.w.Run(22 * second)
		},
		"her gateway asks after the outage": func(d *desk, s *deskSession) {
			d.w.Run(22 * second)
			request := &signalpb.Request{Counter: 1, Change: changeOf(`leave {}`)}
			s.link.Send(&clusterpb.ToWorker{Session: s.id, Kind: &clusterpb.ToWorker_Request{Request: request}, GoodbyeAgeMs: 22_000})
		},
	} {
		t.Run(name, func(t *testing.T) {
			atDesk(t, func(d *desk) {
				ada := d.join(d.admission("ada"))
				d.w.Run(5 * second)
				d.w.Store.Depose(20 * second)
				leave(d, ada)
				d.w.Run(second)
				expect(t, "the seconds of her stay", lastBill(d.entries()).Seconds, 5)
			})
		})
	}
}

func (d *desk) entries() (all []*logpb.Entry) {
	log := d.log()
	for i, record := range log.Records {
		all = append(all, orPanic(room.EntryOf(log.First+uint64(i), record)))
	}
	return all
}

func TestAWorkerThatForwardsOnWithNoStoreIsBilledThoughItsLastReadingsAreLost(t *testing.T) {
	knownbug.Expect(t, "bytes have passed, and she is billed")
	billStays(t, 0.02, func(w *World, r *Room) {
		w.losesReadings = true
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

// Version 6 has no floors for ids.
func TestWebhookIDsRiseAfterARestoreInAnUnfinishedUpgrade(t *testing.T) {
	knownbug.Expect(t, "later ids are higher")
	atDesk(t, func(d *desk) {
		d.foundAtPreviousVersion()
		d.loseASuccessorAndItsWebhooks(t)
	})
}

func TestADrainWhoseClaimCommitsAsTheStoreRebootsKeepsItsKeys(t *testing.T) {
	knownbug.Expect(t, "the breaks that drop its keys")
	atDesk(t, func(d *desk) {
		s := d.w.Store
		d.arrive(d.asking("ada"))
		old, successor := d.claim(), d.standby()
		s.betweenLeaders(func() {
			s.commitChange(func(b *roomlog.PendingBatch) {
				b.PutClaim(d.room, &logpb.Claim{Owner: successor.self, Cause: logpb.Claim_CAUSE_DRAINED, Lineage: old.Lineage})
			})
			s.lineage++
		})
		expect(t, "the breaks that drop its keys", len(d.state().Snapshot().GetBreaks()), 0)
	})
}
