//go:build !race

package seeded

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/worker/owner"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// about makes an admin call about an identity, and returns the code of its rejection, or 0.
func (d *desk) about(identity, change string) signalpb.Error_Code {
	return d.command(&clusterpb.Command{Identity: identity, Change: changeOf(change)}).GetRejected().GetCode()
}

// crash has the next owner start from a snapshot.
func (d *desk) crash() {
	d.w.Run(owner.SnapshotInterval + time.Second)
	d.move((*Worker).Kill)
}

// signed is a transfer token with attributes, as keys and values in turn.
func (d *desk) signed(identity string, attributes ...string) *clusterpb.Admission {
	d.w.Run(10 * ms)
	admission := d.admission(identity)
	admission.Participant.Attributes = map[string]string{}
	for i := 0; i < len(attributes); i += 2 {
		admission.Participant.Attributes[attributes[i]] = attributes[i+1]
	}
	return admission
}

func (d *desk) attributesWith(admission *clusterpb.Admission) string {
	d.join(admission)
	return fmt.Sprint(d.state().Identified(admission.Participant.Identity).GetParticipant().GetAttributes())
}

// knockWith returns the session of a guest who waits.
func (d *desk) knockWith(admission *clusterpb.Admission) *deskSession {
	admission.Grants.Wait = true
	secret := fmt.Appendf(nil, "%32d", d.w.random.Uint64())
	s := d.send(d.claim(), &clusterpb.ToWorker{Kind: &clusterpb.ToWorker_Attach{
		Attach: &clusterpb.Attach{Room: d.room, Epoch: d.claim().Epoch, Secret: secret, Admission: admission},
	}})
	d.w.Run(50 * ms)
	return s
}

func TestSomebodyRemovedAfterTimingOutIsNotInvitedBack(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.join(d.admission("ada"))
		eve := d.join(d.admission("eve"))
		eve.hangUp()
		d.w.Run(owner.ResumeWindow + 2*time.Second)
		expect(t, "her removal", d.about("eve", `leave {}`), 0)
		back := eve.resume()
		expect(t, "her resume", back.closed.GetCode(), signalpb.Error_CODE_GONE)
		removed := func(e *signalpb.Event) bool { return e.GetLeft().GetReason() == signalpb.Leave_REASON_REMOVED }
		expect(t, "her feed says that she was removed", slices.ContainsFunc(back.events, removed), true)
	})
}

func TestDecisionsOutlastAnyNumberOfDepartures(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.join(d.admission("ada"))
		passes := map[string]*clusterpb.Admission{}
		for _, identity := range []string{"demoted", "labelled", "plain", "unwanted", "removed"} {
			passes[identity] = d.signed(identity, "role", "host")
			s := d.join(passes[identity])
			switch identity {
			case "demoted":
				d.about(identity, `grants {publish: false}`)
			case "labelled":
				d.about(identity, `attributes {values {key: "role" value: "viewer"}}`)
			}
			s.ask(`leave {}`)
		}
		d.about("removed", `leave {}`)
		for i := range 1030 {
			d.join(d.admission(fmt.Sprint(i))).submit(changeOf(`leave {}`))
		}
		d.admin(`policy {locked: true}`)
		expect(t, "a removal of somebody who left long ago", d.about("unwanted", `leave {}`), 0)
		ada := d.join(d.admission("ada"))
		d.crash()
		ada.resume()
		expect(t, "the demoted is let in", d.join(passes["demoted"]).attached != nil, true)
		expect(t, "and may publish", d.state().Identified("demoted").GetParticipant().GetGrants().GetPublish(), false)
		expect(t, "the API's attribute", d.attributesWith(passes["labelled"]), "map[role:viewer]")
		expect(t, "the lock lets in who has been there", d.join(passes["plain"]).attached != nil, true)
		for _, identity := range []string{"unwanted", "removed", "stranger"} {
			expect(t, "the lock's answer to the "+identity, d.join(d.admission(identity)).closed.GetCode(), forbidden)
		}
		d.admin(`end {}`)
		expect(t, "in the next meeting she may publish", d.join(passes["demoted"]).attached.GetGrants().GetPublish(), true)
	})
}

func TestAnOldTokenDoesNotUndoAChangeOfGrants(t *testing.T) {
	atDesk(t, func(d *desk) {
		sign := func(grants *signalpb.Grants) *clusterpb.Admission {
			admission := d.signed("eve")
			admission.Grants = grants
			return admission
		}
		with := func(admission *clusterpb.Admission) *signalpb.Grants { return d.join(admission).attached.GetGrants() }
		host, speaker := &signalpb.Grants{Publish: true, Moderate: true}, &signalpb.Grants{Publish: true}
		viewer, first := sign(&signalpb.Grants{Subscribe: true}), sign(host)
		d.join(first)
		d.about("eve", `grants {moderate: false subscribe: true}`)
		with(viewer)
		second := sign(host)
		expect(t, "after a visit with an older token, a reload moderates", with(second).GetModerate(), false)
		expect(t, "a newer token with other grants subscribes", with(sign(speaker)).GetSubscribe(), false)
		for _, old := range []*clusterpb.Admission{first, second} {
			if got := with(old); got.GetModerate() || got.GetSubscribe() {
				t.Errorf("an old token then gives %v", got)
			}
		}
		d.about("eve", `grants {microphone: false}`)
		if got := with(sign(speaker)); got.Microphone == nil || got.GetModerate() {
			t.Errorf("after a mute under the old token, a reload gives %v", got)
		}
		expect(t, "the app promotes her again", with(sign(host)).GetModerate(), true)
		expect(t, "her first token moderates", with(first).GetModerate(), false)
	})
}

func TestTheNewestWordOnEachAttributeHolds(t *testing.T) {
	set := func(d *desk, key, value string) {
		d.about("bo", fmt.Sprintf(`attributes {values {key: %q value: %q}}`, key, value))
	}
	for name, script := range map[string]func(*testing.T, *desk){
		"the app's clock is ahead": func(t *testing.T, d *desk) {
			admission := d.signed("bo", "role", "speaker")
			admission.IssuedUs += 3e6
			d.join(admission)
			set(d, "role", "viewer")
			expect(t, "with the same token", d.attributesWith(admission), "map[role:viewer]")
		},
		"another key is set later": func(t *testing.T, d *desk) {
			d.join(d.signed("bo"))
			set(d, "role", "speaker")
			newer := d.signed("bo", "role", "viewer")
			set(d, "hand", "up")
			expect(t, "with a newer token", d.attributesWith(newer), "map[hand:up role:viewer]")
		},
		"tokens take a key over": func(t *testing.T, d *desk) {
			first := d.signed("bo", "role", "owner")
			d.join(first)
			set(d, "role", "speaker")
			expect(t, "with a newer token", d.attributesWith(d.signed("bo", "role", "host")), "map[role:host]")
			expect(t, "with the first", d.attributesWith(first), "map[role:host]")
			expect(t, "with one that lacks the key", d.attributesWith(d.signed("bo")), "map[]")
			expect(t, "with the first again", d.attributesWith(first), "map[]")
		},
		"a key is deleted": func(t *testing.T, d *desk) {
			first := d.signed("bo", "hand", "up")
			d.join(first)
			set(d, "hand", "")
			bo := d.join(d.signed("bo"))
			expect(t, "he sets it", bo.ask(`attributes {values {key: "hand" value: "up"}}`), 0)
			expect(t, "and again", bo.ask(`attributes {values {key: "hand" value: "down"}}`), 0)
			expect(t, "with the first token", d.attributesWith(first), "map[]")
		},
	} {
		t.Run(name, func(t *testing.T) { atDesk(t, func(d *desk) { script(t, d) }) })
	}
}

func TestARemovalOutlastsTheTokenInUse(t *testing.T) {
	atDesk(t, func(d *desk) {
		spare, used := d.admission("eve"), d.admission("eve")
		used.ExpiresUs = used.IssuedUs + 5e6
		d.join(used)
		d.about("eve", `leave {}`)
		d.join(d.admission("mal"))
		d.about("mal", `leave {}`)
		d.admin(`end {}`)
		d.crash()
		expect(t, "an older token that lasts longer", d.join(spare).closed.GetCode(), forbidden)
		undated := d.admission("eve")
		undated.IssuedUs = 0
		for _, when := range []string{"starts the next meeting", "joins it"} {
			expect(t, "a token with no iat "+when, d.join(undated).closed.GetCode(), forbidden)
			expect(t, "somebody else "+when, d.join(d.admission("ada")).attached != nil, true)
		}
		expect(t, "the older token in that meeting", d.join(spare).closed.GetCode(), forbidden)
	})
}

func TestADenialAllowsForTheClockThatAGuestsTokenShowed(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.join(d.admission("ada"))
		first := d.admission("eve")
		d.w.Run(500 * ms)
		second := d.admission("eve")
		first.IssuedUs, second.IssuedUs = first.IssuedUs+10e6, second.IssuedUs+10e6
		d.knockWith(first)
		d.admin(`admit {identity: "eve" deny: true}`)
		expect(t, "a token from before the denial", d.knockWith(second).closed.GetCode(), forbidden)
	})
}

func TestAGuestCanBeTurnedAwayUntilSheHasJoined(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.join(d.admission("ada"))
		for i, c := range []struct {
			admitted, byIdentity bool
		}{{true, false}, {true, true}, {false, true}} {
			name := fmt.Sprint("guest", i)
			admission := d.admission(name)
			d.knockWith(admission).hangUp()
			d.w.Run(50 * ms)
			if c.admitted {
				d.admin(fmt.Sprintf(`admit {identity: %q}`, name))
			}
			identity, change := "", fmt.Sprintf(`admit {identity: %q deny: true}`, name)
			if c.byIdentity {
				identity, change = name, `leave {}`
			}
			expect(t, fmt.Sprintf("%+v: the call", c), d.about(identity, change), 0)
			expect(t, fmt.Sprintf("%+v: her return", c), d.knockWith(admission).closed.GetCode(), forbidden)
		}
	})
}

func TestAnAdmittedGuestHasASeat(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.join(d.admission("ada"))
		d.admin(`policy {max_participants: 2}`)
		gus := d.admission("gus")
		d.knockWith(gus).hangUp()
		d.knockWith(d.admission("hal"))
		d.admin(`admit {identity: "gus"}`)
		expect(t, "a second admission", d.about("", `admit {identity: "hal"}`), signalpb.Error_CODE_LIMIT)
		expect(t, "somebody who needs none", d.join(d.admission("bob")).closed.GetCode(), signalpb.Error_CODE_LIMIT)
		host := d.admission("host")
		host.Grants.Moderate = true
		d.join(host)
		expect(t, "he gets in, though a moderator came first", d.knockWith(gus).attached != nil, true)
	})
}

func TestAMessageDoesNotFindAHiddenParticipant(t *testing.T) {
	atDesk(t, func(d *desk) {
		admission := d.admission("recorder")
		admission.Grants = &signalpb.Grants{Hidden: true, Subscribe: true}
		eve, recorder := d.join(d.admission("eve")), d.join(admission)
		expect(t, "Eve's message", eve.ask(fmt.Sprintf(`message {to: %d}`, recorder.attached.GetParticipant())), notFound)
		expect(t, "the API's", d.about("recorder", `message {}`), 0)
	})
}

func TestMakingARoomIsOneDecision(t *testing.T) {
	atDesk(t, func(d *desk) {
		create := func(digest uint64, policy, metadata string) *signalpb.Event {
			return d.command(&clusterpb.Command{Id: digest + 1, Digest: digest, Create: true, Change: changeOf(policy), Metadata: new(metadata)})
		}
		first := create(1, `policy {waiting_room: true}`, "agenda")
		expect(t, "the outcome", first.GetMetadata().GetValue(), "agenda")
		expect(t, "the waiting room", d.state().Policy().GetWaitingRoom(), true)
		expect(t, "a repeat gets the same", proto.Equal(create(1, `policy {waiting_room: true}`, "agenda"), first), true)
		expect(t, "metadata over the limit", create(2, `policy {waiting_room: false}`, strings.Repeat("x", room.MaxMetadata+1)).GetRejected().GetCode(), signalpb.Error_CODE_LIMIT)
		expect(t, "the waiting room after that", d.state().Policy().GetWaitingRoom(), true)
		d.admin(`end {}`)
		expect(t, "a policy over the limit", create(3, `policy {max_participants: 9999}`, "").GetRejected().GetCode(), signalpb.Error_CODE_LIMIT)
		expect(t, "the meeting is still over", d.state().Ended(), true)
	})
}

func TestAnOlderGatewaysRepeatOfMakingARoomChangesNothing(t *testing.T) {
	for _, metadata := range []string{"", "agenda"} {
		t.Run(metadata, func(t *testing.T) {
			atDesk(t, func(d *desk) {
				open := changeOf(`policy {locked: false}`)
				d.command(&clusterpb.Command{Id: 1, RestId: 2, Digest: 1, Create: true, Change: open, Metadata: new(metadata)})
				d.admin(`policy {locked: true}`)
				d.admin(`metadata {value: "changed"}`)
				d.command(&clusterpb.Command{Id: 1, Digest: 1, Create: true, Change: open})
				d.command(&clusterpb.Command{Id: 2, Digest: 1, Create: true, Change: changeOf(`metadata {value: "agenda"}`)})
				expect(t, "the lock", d.state().Policy().GetLocked(), true)
				expect(t, "the metadata", d.state().RosterHead().Metadata, "changed")
			})
		})
	}
}

func TestARemovalOutlastsItsMeetingThoughTheLogKnowsNothingOfTheToken(t *testing.T) {
	atDesk(t, func(d *desk) {
		eve := d.admission("eve")
		eve.IssuedUs, eve.ExpiresUs = 0, 0
		d.join(eve)
		d.about("eve", `leave {}`)
		d.admin(`end {}`)
		d.join(d.admission("bob"))
		expect(t, "her join to the next meeting", d.join(eve).closed.GetCode(), forbidden)
	})
}

func TestAKeyThatMadeARoomWithoutAPolicyTakesNoneLater(t *testing.T) {
	atDesk(t, func(d *desk) {
		first := &clusterpb.Command{Id: 2, Digest: 1, Create: true}
		d.command(first)
		other := d.command(&clusterpb.Command{Id: 1, RestId: 2, Digest: 3, Create: true, Change: changeOf(`policy {locked: true}`)})
		expect(t, "the other body", other.GetRejected().GetCode(), signalpb.Error_CODE_INVALID)
		expect(t, "the lock", d.state().Policy().GetLocked(), false)
		expect(t, "the first call's repeat", d.command(first).GetRejected(), nil)
	})
}

func TestAKeyIsFreeAfterARefusalThatAsksForAnotherTry(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.join(d.admission("ada"))
		try := func(id, attempt uint64) *clusterpb.Command {
			return &clusterpb.Command{Room: d.room, Epoch: d.claim().Epoch, Id: id, Digest: 1, Attempt: attempt, Change: messageOf(room.MaxMessage)}
		}
		id := uint64(1)
		for ; d.command(try(id, 1e6+id)).GetRejected().GetRetryAfterMs() == 0; id++ {
			d.w.Require(id < 1e4, "schedule", "nothing is refused")
		}
		d.w.Run(2 * time.Second)
		expect(t, "a late copy of the refused call is refused", d.command(try(id, 1e6+id)).GetRejected() != nil, true)
		done := d.command(try(id, 2e6))
		expect(t, "the next try", done.GetRejected(), nil)
		expect(t, "its repeat", d.command(try(id, 3e6)).GetPosition(), done.GetPosition())
	})
}

func TestAKeyLapsesTenMinutesAfterItsMeetingsEnd(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.join(d.admission("ada"))
		d.join(d.admission("eve"))
		create := func() uint64 {
			return d.command(&clusterpb.Command{Id: 1, Digest: 1, Create: true, Temporary: true, Change: changeOf(`policy {locked: true}`)}).GetPosition()
		}
		first := create()
		d.w.Run(2 * time.Minute)
		d.admin(`end {}`)
		d.w.Run(9 * time.Minute)
		expect(t, "a repeat, 9 minutes after the end", create(), first)
		expect(t, "it leaves the meeting ended", d.state().Ended(), true)
		d.join(d.admission("eve"))
		d.about("eve", `leave {}`) // That keeps the log.
		d.admin(`end {}`)
		d.w.Run(65 * time.Second)
		second := create()
		expect(t, "the same call after 10 minutes makes the room", d.state().Policy().GetLocked() && second != first, true)
		d.crash()
		expect(t, "and its repeat", create(), second)
	})
}

func TestAReadmitIsForOneMeeting(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.join(d.admission("ada"))
		readmit := func(meetingID uint64) signalpb.Error_Code {
			return d.command(&clusterpb.Command{MeetingId: meetingID, Change: changeOf(`readmit {identity: "eve"}`)}).GetRejected().GetCode()
		}
		first := d.claim().Epoch
		d.admin(`end {}`)
		d.join(d.admission("eve"))
		d.about("eve", `leave {}`)
		expect(t, "one for the last meeting", readmit(first), notFound)
		d.admin(`end {}`)
		expect(t, "one for this meeting, after its end", readmit(d.claim().Epoch), 0)
	})
}

func TestARememberedRefusalIsSmall(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.join(d.admission("ada"))
		name := strings.Repeat("\U000E0001", 256)
		for identity, changes := range map[string][]string{name: {`leave {}`}, "": {`readmit {identity: "` + name + `"}`, `admit {identity: "` + name + `"}`}} {
			for _, change := range changes {
				before := proto.Size(d.state().Snapshot())
				expect(t, "the answer", d.about(identity, change), notFound)
				if grown := proto.Size(d.state().Snapshot()) - before; grown > 200 {
					t.Errorf("a refused %.7s adds %d bytes to the state", change, grown)
				}
			}
		}
	})
}

func TestARemovalGoesByWallTimeWhateverTheShardsClockSays(t *testing.T) {
	// Each is how far a clock is ahead of the shard's.
	for name, c := range map[string]struct{ app, gateway, worker time.Duration }{
		"the shard's is ahead":    {-time.Hour, -time.Hour, -time.Hour},
		"the shard's is behind":   {time.Hour, time.Hour, time.Hour},
		"the worker's is behind":  {worker: -time.Hour},
		"the worker's is ahead":   {worker: time.Hour},
		"the gateway's is behind": {gateway: -time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			atDesk(t, func(d *desk) {
				for _, sw := range d.w.Workers {
					sw.Wall = func() time.Time { return d.w.clock().Add(c.worker) }
				}
				sign := func(identity string, dated bool) *clusterpb.Admission {
					admission := d.admission(identity)
					admission.ClockSkewUs = c.gateway.Microseconds()
					admission.IssuedUs, admission.ExpiresUs = admission.IssuedUs+c.app.Microseconds(), admission.ExpiresUs+c.app.Microseconds()
					if !dated {
						admission.IssuedUs = 0
					}
					return admission
				}
				undated, second := sign("eve", false), sign("eve", true)
				d.join(undated)
				d.about("eve", `leave {}`)
				d.admin(`end {}`)
				d.w.Run(3 * time.Second)
				expect(t, "her token, in the next meeting", d.join(undated).closed.GetCode(), forbidden)
				expect(t, "her second token", d.join(second).closed.GetCode(), forbidden)
				expect(t, "a fresh one lets her in", d.join(sign("eve", true)).attached != nil, true)
			})
		})
	}
}

func TestDecisionsHoldAgainstATokenFromJustBeforeThemThoughTheShardsClockLags(t *testing.T) {
	const lag = 700 * ms // That is too little for servers to agree that a clock is wrong.
	atDesk(t, func(d *desk) {
		for _, sw := range d.w.Workers {
			sw.Wall = func() time.Time { return d.w.clock().Add(lag) }
		}
		rejoinAfter := func(identity, change string) *deskSession {
			d.join(d.admission(identity))
			spare := d.admission(identity)
			spare.IssuedUs, spare.Grants.Subscribe = spare.IssuedUs+lag.Microseconds(), false
			d.about(identity, change)
			return d.join(spare)
		}
		expect(t, "Eve's spare token", rejoinAfter("eve", `leave {}`).closed.GetCode(), forbidden)
		expect(t, "Bob's lifts his mute", rejoinAfter("bob", `grants {microphone: false}`).mayTalk(), false)
	})
}

func TestATokenThatOnlySpellsItsGrantsOtherwiseLiftsNothing(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.join(d.admission("eve"))
		d.about("eve", `grants {microphone: false}`)
		d.w.Run(time.Second)
		reload := d.admission("eve")
		reload.Grants.MoveTo, reload.Grants.Camera, reload.Grants.Message = []string{"b"}, new(true), new(true)
		expect(t, "she may talk", d.join(reload).mayTalk(), false)
	})
}

func TestTheNextMeetingKnowsThatTheAppsClockIsAhead(t *testing.T) {
	atDesk(t, func(d *desk) {
		sign := func() *clusterpb.Admission {
			token := d.admission("eve")
			token.IssuedUs += (20 * time.Second).Microseconds()
			return token
		}
		d.join(sign())
		spare := sign()
		d.admin(`end {}`)
		d.command(&clusterpb.Command{Create: true})
		d.about("eve", `leave {}`)
		expect(t, "her spare token", d.join(spare).closed.GetCode(), forbidden)
	})
}

func TestNothingIsGivenToSomebodyWhoseTokenIsForgotten(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.join(d.admission("host"))
		for i := range 1030 {
			d.join(d.admission(fmt.Sprint(i))).submit(changeOf(`leave {}`))
		}
		expect(t, "a promotion, which no newer token could end", d.about("0", `grants {moderate: true}`), signalpb.Error_CODE_INVALID)
		expect(t, "a mute", d.about("0", `grants {microphone: false}`), 0)
		expect(t, "its end", d.about("0", `grants {microphone: true}`), 0)
	})
}

func TestARemovalGoesByWallTimeBeforeAnybodyHasJoined(t *testing.T) {
	for _, wallAhead := range []time.Duration{3 * time.Second, -3 * time.Second} {
		t.Run(wallAhead.String(), func(t *testing.T) {
			atDesk(t, func(d *desk) {
				for _, sw := range d.w.Workers {
					sw.Wall = func() time.Time { return d.w.clock().Add(wallAhead) }
				}
				signed := func() *clusterpb.Admission {
					admission := d.admission("eve")
					admission.IssuedUs, admission.ClockSkewUs = admission.IssuedUs+wallAhead.Microseconds(), wallAhead.Microseconds()
					return admission
				}
				d.command(&clusterpb.Command{Create: true, ClockSkewUs: wallAhead.Microseconds()})
				old := signed()
				d.w.Run(time.Second)
				d.command(&clusterpb.Command{Identity: "eve", Change: changeOf(`leave {}`), ClockSkewUs: wallAhead.Microseconds()})
				d.w.Run(100 * ms)
				expect(t, "her old token", d.join(old).closed.GetCode(), forbidden)
				expect(t, "her new token gets in", d.join(signed()).attached != nil, true)
			})
		})
	}
}

func TestATokenFromJustAfterARemovalGetsInThoughTheShardsClockIsALittleFast(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.w.shardLag = -700 * ms
		skew := d.w.skewOf(d.w.Gateways[0])
		sign := func() *clusterpb.Admission {
			token := d.admission("eve")
			token.IssuedUs, token.ClockSkewUs = d.w.tokenTime(d.w.Now), skew
			return token
		}
		d.join(sign())
		spare := sign()
		d.w.Run(10 * ms)
		d.command(&clusterpb.Command{Identity: "eve", Change: changeOf(`leave {}`), ClockSkewUs: skew})
		fresh := sign()
		expect(t, "her spare token", d.join(spare).closed.GetCode(), forbidden)
		expect(t, "her new token", d.join(fresh).closed, nil)
	})
}

func TestARemovalTellsAnAppsClockFromAShards(t *testing.T) {
	for _, c := range []struct{ shardLag, appLead time.Duration }{{3 * time.Second, 0}, {300 * ms, 0}, {-3 * time.Second, 2 * time.Second}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			atDesk(t, func(d *desk) {
				for _, sw := range d.w.Workers {
					sw.Wall = func() time.Time { return d.w.clock().Add(c.shardLag) }
				}
				sign := func() *clusterpb.Admission {
					token := d.admission("eve")
					token.IssuedUs, token.ClockSkewUs = d.w.clock().Add(c.shardLag+c.appLead).UnixMicro(), c.shardLag.Microseconds()
					return token
				}
				d.join(sign())
				spare := sign()
				d.command(&clusterpb.Command{Identity: "eve", Change: changeOf(`leave {}`), ClockSkewUs: c.shardLag.Microseconds()})
				d.w.Run(50*ms + c.appLead)
				fresh := sign()
				expect(t, "her spare token", d.join(spare).closed.GetCode(), forbidden)
				expect(t, "her new token", d.join(fresh).closed, nil)
			})
		})
	}
}

func TestAFreshTokenGetsInOnceASlowShardsClockHasLeaptToWallTime(t *testing.T) {
	atDesk(t, func(d *desk) {
		lag := 20 * time.Second
		for _, sw := range d.w.Workers {
			sw.Wall = func() time.Time { return d.w.clock().Add(lag) }
		}
		sign := func() *clusterpb.Admission {
			token := d.admission("eve")
			token.IssuedUs, token.ClockSkewUs = d.w.clock().Add(lag).UnixMicro(), lag.Microseconds()
			return token
		}
		d.join(sign())
		d.w.Run(time.Minute)
		lag = ms
		spare := sign()
		d.command(&clusterpb.Command{Identity: "eve", Change: changeOf(`leave {}`), ClockSkewUs: lag.Microseconds()})
		d.w.Run(50 * ms)
		expect(t, "her spare token", d.join(spare).closed.GetCode(), forbidden)
		expect(t, "her new token", d.join(sign()).closed, nil)
	})
}
