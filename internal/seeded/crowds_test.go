//go:build !race

package seeded

import (
	"strconv"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/worker/owner"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// churn has more people come and go than the log keeps whole records of.
func (d *desk) churn() {
	for i := range 1100 {
		d.arrive(d.asking("visitor " + strconv.Itoa(i))).ask(`leave {}`)
	}
}

func TestACrowdMakesTheLogForgetNoSleeper(t *testing.T) {
	remove := func(d *desk) { d.about("ada", `leave {}`) }
	phone := func(d *desk) { d.arrive(d.asking("ada")).ask(`leave {}`) }
	era := func(d *desk) { d.newEra(false); d.arrive(d.asking("host")) }
	churn, timeOut := (*desk).churn, (*desk).timeOut
	for name, c := range map[string]struct {
		before       func(*desk)
		steps        []func(*desk)
		resume, join signalpb.Error_Code
	}{
		"she timed out":             {nil, []func(*desk){timeOut, churn}, codeRejoin, 0},
		"before an era":             {nil, []func(*desk){timeOut, churn, era}, codeRejoin, 0},
		"an era put her out":        {nil, []func(*desk){era, churn}, codeRejoin, 0},
		"removed after a time-out":  {nil, []func(*desk){timeOut, remove, churn}, codeGone, forbidden},
		"removed long after it":     {nil, []func(*desk){timeOut, churn, remove}, codeGone, forbidden},
		"removed after an era":      {nil, []func(*desk){era, churn, remove}, codeGone, forbidden},
		"removed before an era":     {nil, []func(*desk){remove, churn, era}, codeGone, forbidden},
		"removed in a continuation": {era, []func(*desk){remove, churn}, codeGone, forbidden},
		"her phone has left":        {nil, []func(*desk){phone, churn}, codeGone, codeGone},
		"that, before an era":       {nil, []func(*desk){phone, churn, era}, codeGone, codeGone},
	} {
		t.Run(name, func(t *testing.T) {
			atDesk(t, func(d *desk) {
				d.arrive(d.asking("host"))
				if c.before != nil {
					c.before(d)
				}
				ada := d.arrive(d.asking("ada"))
				ada.ask(`message {}`)
				ada.hangUp()
				for _, step := range c.steps {
					step(d)
				}
				d.w.Run(owner.SnapshotInterval + time.Second)
				d.move((*Worker).Kill)
				expect(t, "her resume", ada.wake().closed.GetCode(), c.resume)
				expect(t, "her join", d.arrive(ada.again("ada")).closed.GetCode(), c.join)
			})
		})
	}
}

func TestAGuestWithAnExpiredTokenOutwaitsACrowd(t *testing.T) {
	atDesk(t, func(d *desk) {
		meetingID, guest := d.arrive(d.asking("host")).attached.GetLife(), d.asking("ada")
		waiting := d.wait(guest)
		d.churn()
		waiting.hangUp()
		d.w.Run(owner.GuestWindow + 2*owner.TickInterval)
		repeat := &clusterpb.Attach{Room: d.room, Epoch: d.claim().Epoch, Secret: guest.Secret, MeetingId: meetingID, Expired: proto.CloneOf(guest.Admission)}
		back := d.send(d.claim(), &clusterpb.ToWorker{Kind: &clusterpb.ToWorker_Attach{Attach: repeat}})
		d.w.Run(300 * ms)
		expect(t, "her repeat", back.closed.GetCode(), 0)
		expect(t, "the list", d.guests(), "ada waiting")
	})
}

func TestAGuestWhoMissedHerAdmissionRejoinsOnlyAsHerself(t *testing.T) {
	for name, c := range map[string]struct {
		meanwhile func(*desk)
		want      signalpb.Error_Code
	}{
		"nothing":               {func(*desk) {}, 0},
		"her phone":             {func(d *desk) { d.arrive(d.asking("ada")).ask(`message {}`) }, codeGone},
		"her phone, and an era": {func(d *desk) { d.arrive(d.asking("ada")).ask(`message {}`); d.newEra(false) }, codeGone},
		"her phone, back after an era": {func(d *desk) {
			phone := d.arrive(d.asking("ada"))
			d.newEra(false)
			d.arrive(phone.again("ada")).ask(`message {}`)
		}, codeGone},
		"an era":      {func(d *desk) { d.newEra(false); d.admin(`policy {waiting_room: false}`) }, 0},
		"her removal": {func(d *desk) { d.about("ada", `leave {}`); d.w.Run(time.Second) }, forbidden},
	} {
		t.Run(name, func(t *testing.T) {
			atDesk(t, func(d *desk) {
				host := d.arrive(d.asking("host"))
				d.move((*Worker).Drain)
				host.resume()
				meetingID := d.claim().Epoch
				laptop := d.wait(d.asking("ada"))
				d.admin(`admit {identity: "ada"}`)
				d.w.Run(300 * ms)
				laptop.hangUp()
				d.timeOut()
				c.meanwhile(d)
				again := d.asking("ada")
				again.Admission.Previous = &signalpb.PreviousStay{Life: meetingID}
				expect(t, "her join", d.arrive(again).closed.GetCode(), c.want)
			})
		})
	}
}
