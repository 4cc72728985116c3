//go:build !race

package seeded

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/worker/owner"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestADroppedGuestsExpiredTokenCountsOnlyForAWhile(t *testing.T) {
	for away, want := range map[time.Duration]signalpb.Error_Code{20 * time.Second: 0, 45 * time.Second: signalpb.Error_CODE_UNAUTHENTICATED} {
		t.Run(away.String(), func(t *testing.T) {
			atDesk(t, func(d *desk) {
				d.join(d.admission("host"))
				d.admin(`policy {waiting_room: true}`)
				join := d.asking("eve")
				guest := d.sendCopy(join)
				d.w.Run(time.Second)
				expect(t, "the guests", d.guests(), "eve waiting")
				guest.hangUp()
				d.w.Run(away)
				d.admin(`policy {waiting_room: false}`)
				expect(t, "her repeat", d.expired(join).closed.GetCode(), want)
			})
		})
	}
}

func TestAMeetingWhoseEndWouldOpenTheRoomWaitsLonger(t *testing.T) {
	for _, policy := range []string{`policy {locked: true}`, `policy {waiting_room: true}`} {
		t.Run(policy, func(t *testing.T) {
			atDesk(t, func(d *desk) {
				chair := d.addModerators(1)[0]
				chair.ask(policy)
				chair.submit(changeOf(`leave {}`))
				d.w.Run(2 * time.Minute)
				expect(t, "it runs after a breakout", d.meetingRuns(), true)
			})
		})
	}
}

func TestATemporaryLockWaitsForItsFirstParticipant(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.command(&clusterpb.Command{Create: true, Temporary: true, Change: changeOf(`policy {locked: true}`)})
		d.w.Run(2 * time.Minute)
		expect(t, "the lock holds", d.locksOut(), true)
		d.admin(`policy {arrival_timeout: 30}`)
		d.w.Run(2 * time.Second)
		expect(t, "it runs past a timeout that the app has set", d.meetingRuns(), false)
	})
}

func (d *desk) encoder() *clusterpb.Admission {
	admission := d.admission("encoder")
	admission.Transport.Unsignalled, admission.Transport.OpusPayloadType, admission.Grants.Publish = true, 111, true
	admission.Tracks = []*signalpb.Track{changeOf(`publish {source: SOURCE_MICROPHONE codec: CODEC_OPUS mid: "a" layers {}}`).GetPublish()}
	return admission
}

func TestAMutedEncoderThatTimedOutComesBackUnmuted(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.join(d.admission("host"))
		d.join(d.encoder()).hangUp()
		d.admin(fmt.Sprintf(`mute {track: %d muted: true}`, d.state().Tracks()[0].Id))
		d.timeOut()
		expect(t, "the people left", d.state().Size(), 1)
		d.join(d.encoder())
		expect(t, "its track is muted", d.state().Tracks()[0].Muted, false)
	})
}

func TestAnEncoderWhoseLeaveIsOnItsWayIsGone(t *testing.T) {
	atDesk(t, func(d *desk) {
		first := d.join(d.encoder())
		first.submit(changeOf(`leave {}`))
		second := d.sendCopy(&clusterpb.Attach{Secret: first.secret, Participant: first.attached.Participant})
		d.w.Run(time.Second)
		expect(t, "a second request to leave", second.closed.GetCode(), signalpb.Error_CODE_GONE)
	})
}

func TestAGuestWhoIsTurnedAwayDoesNotGetInByALateCopy(t *testing.T) {
	for name, turnAway := range map[string]func(d *desk) (undo string){
		"by her newer pages": func(d *desk) string {
			for range owner.MaxSessions {
				defer d.wait(d.asking("eve")).hangUp()
			}
			d.w.Run(time.Second)
			return `admit {identity: "eve"}`
		},
		"by a denial": func(d *desk) string {
			d.admin(`admit {identity: "eve" deny: true}`)
			d.w.Run(time.Second)
			return `readmit {identity: "eve"}`
		},
	} {
		t.Run(name, func(t *testing.T) {
			atDesk(t, func(d *desk) {
				d.join(d.admission("host"))
				join := d.asking("eve")
				first := d.wait(join)
				d.admin(turnAway(d))
				expect(t, "she is refused", first.closed != nil, true)
				expect(t, "so is a late copy", d.wait(join).closed != nil, true)
			})
		})
	}
}

func TestNeitherAnOutageNorAnUpgradeCostsADroppedGuestHerToken(t *testing.T) {
	for _, upgrading := range []bool{false, true} {
		t.Run(fmt.Sprint("upgrading ", upgrading), func(t *testing.T) {
			atDesk(t, func(d *desk) {
				if upgrading {
					d.foundAtPreviousVersion()
				}
				d.join(d.admission("host"))
				join := d.asking("eve")
				d.wait(join).hangUp()
				d.w.Run(2 * owner.GuestWindow)
				d.w.Store.Depose(time.Minute)
				d.w.Run(time.Minute + 5*time.Second)
				expect(t, "her repeat", d.expired(join).closed, nil)
				expect(t, "the guests", d.guests(), "eve waiting")
			})
		})
	}
}

func TestUnlockingAnEmptyMeetingLeavesTimeToCome(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.command(&clusterpb.Command{Create: true, Temporary: true, Change: changeOf(`policy {locked: true}`)})
		d.w.Run(time.Minute)
		d.admin(`policy {locked: false}`)
		d.w.Run(20 * time.Second)
		expect(t, "it runs", d.meetingRuns(), true)
	})
}

func TestALockAloneKeepsNoRecordingGoing(t *testing.T) {
	for policy, want := range map[string]int{`policy {locked: true}`: 0, `policy {locked: true empty_timeout: 3600}`: 1} {
		t.Run(policy, func(t *testing.T) {
			atDesk(t, func(d *desk) {
				chair := d.addModerators(1)[0]
				chair.ask(policy)
				d.record()
				chair.ask(`leave {}`)
				d.timeOut()
				expect(t, "the meeting runs", d.meetingRuns(), true)
				expect(t, "its recordings", len(d.state().Recordings().Announced()), want)
			})
		})
	}
}

func TestARecordersGrantsCannotBeChanged(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.join(d.admission("host"))
		recorder := d.joinAsRecorder(d.record(), 1).attached.Participant
		expect(t, "the change", d.about(d.state().Member(recorder).Participant.Identity, `grants {subscribe: false}`), signalpb.Error_CODE_INVALID)
	})
}

func TestANewOwnerGoesOnWithAnEmptyMeetingsWait(t *testing.T) {
	for _, madeAgain := range []bool{false, true} {
		t.Run(fmt.Sprint("made again ", madeAgain), func(t *testing.T) {
			atDesk(t, func(d *desk) {
				d.join(d.admission("ada")).submit(changeOf(`leave {}`))
				d.w.Run(22 * time.Second)
				if madeAgain {
					d.command(&clusterpb.Command{Create: true})
				}
				d.move((*Worker).Kill)
				expect(t, "it runs just after the crash", d.meetingRuns(), true)
				d.w.Run(12 * time.Second)
				expect(t, "it runs 37 s after she left", d.meetingRuns(), madeAgain)
			})
		})
	}
}

// Its answer names the first worker's certificate.
func TestAnEncoderOutlastsAMoveBeforeItsHandshake(t *testing.T) {
	atDesk(t, func(d *desk) {
		first := d.join(d.encoder())
		first.hangUp()
		d.move((*Worker).Kill)
		d.w.Run(2 * time.Second)
		expect(t, "it must make a new offer", d.state().Identified("encoder") == nil, false)
		expect(t, "the certificate", string(d.owner().Plane.Certificate.Fingerprint()), string(first.attached.Route.Fingerprint))
		d.w.Run(7 * time.Second)
		expect(t, "it is waited for, long after a handshake's time", d.state().Identified("encoder") != nil, false)
	})
}

// A gateway numbers a WHIP client's leave by its own clock.
func TestAnEncoderCanLeaveThroughAGatewayWhoseClockIsBehindTheLastOnes(t *testing.T) {
	atDesk(t, func(d *desk) {
		encoder := d.join(d.encoder())
		d.w.Store.Depose(5 * time.Second)
		d.w.Run(3 * time.Second)
		encoder.counter = 60_000
		encoder.submit(changeOf(`leave{}`))
		d.w.Run(5 * time.Second)
		expect(t, "the refusals of its leave in an outage", len(encoder.refusals), 1)
		encoder.counter = 1000
		encoder.submit(changeOf(`leave{}`))
		d.w.Run(time.Second)
		expect(t, "the people left after its repeat", d.state().Size(), 0)
	})
}
