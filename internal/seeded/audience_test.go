//go:build !race

package seeded

import (
	"fmt"
	"strings"
	"testing"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/worker/owner"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestACrowdsNewsMayWaitExceptOnItsWayToTheActor(t *testing.T) {
	atDesk(t, func(d *desk) {
		waitsFor := func(s *deskSession) int {
			before := d.w.Seen["messages that may wait"]
			s.ask(`message {}`)
			return d.w.Seen["messages that may wait"] - before
		}
		ada := d.join(d.admission("ada"))
		clear(d.links) // The others come through another gateway.
		d.join(d.admission("bob"))
		expect(t, "gateways whose copy may wait in a small room", waitsFor(ada), 0)
		for i := range owner.Crowd {
			d.join(d.admission(fmt.Sprint(i)))
		}
		expect(t, "the same in a crowd", waitsFor(ada), 1)
	})
}

func TestAMissedEventCrossesALinkOnceForABatchOfResumes(t *testing.T) {
	atDesk(t, func(d *desk) {
		var all []*deskSession
		for i := range 2*owner.SessionsPerStep - 12 {
			all = append(all, d.join(d.admission(fmt.Sprint(i))))
		}
		d.w.Run(second)
		for _, s := range all[1:] {
			s.hangUp()
		}
		all[0].submit(messageOf(room.MaxMessage))
		all[0].ask(fmt.Sprintf(`message {topic: "private" to: %d}`, all[1].attached.Participant))
		d.move((*Worker).Kill)
		all[2].secret = all[3].secret

		before := d.carried
		back := d.resumeAll(all)
		d.w.Run(30 * ms)
		for i, s := range back {
			if i == 2 {
				expect(t, "a wrong secret is answered with", s.closed.GetCode(), signalpb.Error_CODE_GONE)
				continue
			}
			route := s.attached.GetRoute()
			expect(t, "the route is whole", len(route.GetAddresses()) > 0 && route.IceUfrag != "" && route.Fingerprint != nil && route.Succession != nil, true)
			expect(t, "the participant", s.attached.GetParticipant(), all[i].attached.Participant)
			expect(t, "messages", len(s.heard()), map[int]int{0: 0, 1: 2, 3: 1}[min(i, 3)])
			expect(t, "the position", s.position, d.w.Store.table.Room(d.room).End)
		}
		if each := (d.carried - before) / len(all); each > 200 {
			t.Errorf("%d bytes cross the link for each resume", each)
		}
	})
}

func TestARosterCrossesALinkOnceForARushOfJoins(t *testing.T) {
	atDesk(t, func(d *desk) {
		join := func(i int, rosterCopy uint64) *deskSession {
			admission := d.admission(fmt.Sprint(i))
			admission.Participant.Attributes = map[string]string{"profile": strings.Repeat("x", 1000)}
			return d.attach(&clusterpb.Attach{Secret: fmt.Appendf(nil, "%32d", i), Admission: admission, Subscription: rosterCopy})
		}
		const people = 200
		first := join(0, 1)
		for i := 1; i < people; i++ {
			expect(t, "an Attached has the whole roster", len(join(i, 1).attached.GetRoster().GetParticipants()) > 0, i+1 < owner.Crowd)
		}
		// Each is in one update and one event, besides the rosters of the room while it was small.
		if d.carried > people*2500+owner.Crowd*owner.Crowd/2*1100 {
			t.Errorf("%d KiB cross the link for a roster of %d", d.carried>>10, people)
		}
		first.ask(`leave {}`)
		join(people, 1)
		update := d.rosters[len(d.rosters)-1]
		expect(t, "an update after a departure", fmt.Sprint(update.Whole, update.Removed, len(update.Items)), "false [1] 1")
		join(people+1, 2)
		update = d.rosters[len(d.rosters)-1]
		expect(t, "the update of a new copy", fmt.Sprint(update.Subscription, update.Whole, len(update.Items)), fmt.Sprint(2, true, people+1))
	})
}
