//go:build !race

package seeded

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternwork/lantern/proto/clusterpb"
)

// Two tabs of her phone join at once, and the store fails just as the first of them is logged.
func TestTwoJoinsThatAreBothGivenUpEndNoCall(t *testing.T) {
	for _, order := range [][]int{{0, 1}, {1, 0}} {
		t.Run(fmt.Sprint(order), func(t *testing.T) {
			atDesk(t, func(d *desk) {
				laptop := d.arrive(d.asking("ada"))
				joins := []*clusterpb.Attach{d.asking("ada"), d.asking("ada")}
				tabs := []*deskSession{d.sendCopy(joins[0]), d.sendCopy(joins[1])}
				state := d.owner().Owner(d.room, d.claim().Epoch).State()
				d.w.Until(func() bool { return state.Holder(laptop.secret) == 0 })
				d.w.Store.Depose(5 * time.Second)
				for _, i := range order {
					d.w.Run(time.Second)
					tabs[i].hangUp()
					d.sendCopy(&clusterpb.Attach{Secret: joins[i].Secret, Expired: joins[i].Admission, Withdrawn: true})
				}
				d.w.Run(5 * time.Second)
				expect(t, "her call on the laptop has ended", laptop.closed != nil, false)
				expect(t, "the laptop joins again", d.arrive(laptop.again("ada")).attached != nil, true)
			})
		})
	}
}

// The second tab's turn comes once the first has been withdrawn, when the laptop is on its way back.
func TestAJoinThatIsGivenUpEndsNoCallThatIsOnItsWayBack(t *testing.T) {
	atDesk(t, func(d *desk) {
		laptop := d.arrive(d.asking("ada"))
		state := d.owner().Owner(d.room, d.claim().Epoch).State()
		giveUp := func(meanwhile func()) {
			join := d.asking("ada")
			tab := d.sendCopy(join)
			d.w.Until(func() bool { return state.Holder(join.Secret) != 0 })
			d.w.Store.Depose(3 * time.Second)
			meanwhile()
			d.w.Run(time.Second)
			tab.hangUp()
			d.sendCopy(&clusterpb.Attach{Secret: join.Secret, Expired: join.Admission, Withdrawn: true})
			d.w.Run(4 * time.Second)
		}
		var back *deskSession
		giveUp(func() {})
		giveUp(func() { back = d.sendCopy(laptop.ticketed()) })
		expect(t, "the answer to the laptop's resume", back.closed.GetCode(), codeRejoin)
		expect(t, "the laptop joins again", d.arrive(laptop.again("ada")).attached != nil, true)
	})
}
