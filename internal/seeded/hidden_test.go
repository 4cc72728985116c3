//go:build !race

package seeded

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func (d *desk) viewer(identity string) *clusterpb.Admission {
	admission := d.admission(identity)
	admission.Grants.Hidden, admission.Grants.Publish = true, false
	return admission
}

func TestHiddenViewersDoNotProlongAMeetingThatPeopleHaveLeft(t *testing.T) {
	for _, timeout := range []int{0, 35} {
		for _, waits := range []bool{false, true} {
			t.Run(fmt.Sprint("timeout ", timeout, " wait ", waits), func(t *testing.T) {
				atDesk(t, func(d *desk) {
					ada := d.join(d.admission("ada"))
					d.admin(fmt.Sprintf(`policy {empty_timeout: %d}`, timeout))
					ada.submit(changeOf(`leave {}`))
					d.w.Run(20 * time.Second)
					eve := d.viewer("eve")
					eve.Grants.Wait = waits
					d.sendJoin(eve)
					d.w.Run(20 * time.Second)
					expect(t, "it runs", d.meetingRuns(), false)
				})
			})
		}
	}
}

func TestAHiddenViewerWaitsForAMeetingThatNobodyHasComeTo(t *testing.T) {
	atDesk(t, func(d *desk) {
		screen := d.join(d.viewer("lobby"))
		d.w.Run(2 * time.Minute)
		expect(t, "the screen is still there", screen.closed == nil && d.meetingRuns(), true)
		d.join(d.admission("ada")).submit(changeOf(`leave {}`))
		d.timeOut()
		expect(t, "it runs once she has come and gone", d.meetingRuns(), false)
	})
}

func TestARecorderDoesNotWaitForAMeetingThatNobodyHasComeTo(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.command(&clusterpb.Command{Create: true})
		expect(t, "the recorder is in", d.joinAsRecorder(d.record(), 1).attached != nil, true)
		d.timeOut()
		expect(t, "it runs", d.meetingRuns(), false)
	})
}

func TestALogOutlastsItsLastHiddenSession(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.join(d.admission("ada")).submit(changeOf(`leave {}`))
		d.w.Run(25 * time.Second)
		join := d.asking("eve")
		join.Admission.Grants = d.viewer("eve").Grants
		d.arrive(join).submit(changeOf(`leave {}`))
		d.w.Run(15 * time.Second)
		expect(t, "a late copy of her join gets in", d.arrive(join).attached != nil, false)
	})
}

func TestAnAdmittedHiddenGuestIsShownOnlyIfThereIsASeat(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.join(d.admission("host"))
		d.admin(`policy {max_participants: 1}`)
		join := d.asking("eve")
		join.Admission.Grants = d.viewer("eve").Grants
		d.wait(join).hangUp()
		d.admin(`admit {identity: "eve"}`)
		expect(t, "showing her", d.about("eve", `grants {hidden: false}`), signalpb.Error_CODE_LIMIT)
	})
}

// A room forgets hidden people altogether, so that an audience cannot fill its state.
func TestAHiddenViewerWhoLeftLongAgoCanBeSilenced(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.join(d.admission("host"))
		for i := range 1030 {
			d.join(d.viewer(fmt.Sprint(i))).submit(changeOf(`leave {}`))
		}
		expect(t, "taking her grant to write", d.about("0", `grants {message: false}`), 0)
		expect(t, "a promotion that no token could end", d.about("0", `grants {moderate: true}`), signalpb.Error_CODE_INVALID)
		expect(t, "a promotion of a stranger", d.about("nobody", `grants {moderate: true}`), signalpb.Error_CODE_NOT_FOUND)
		expect(t, "she may write when she is back", d.join(d.viewer("0")).attached.Grants.GetMessage(), false)
		expect(t, "another may", d.join(d.viewer("1")).attached.Grants.GetMessage(), true)
	})
}
