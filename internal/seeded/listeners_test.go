//go:build !race

package seeded

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/lanternwork/lantern/internal/room"
)

// crowdOf has people join through a gateway that keeps lists of recipients.
func (d *desk) crowdOf(people int) (all []*deskSession) {
	d.subscription = 1
	for i := range people {
		all = append(all, d.join(d.admission(fmt.Sprint(i))))
	}
	d.w.Run(second)
	return all
}

// Bug 4660.
func TestAnEventCrossesALinkWithoutItsCrowdsNumbers(t *testing.T) {
	atDesk(t, func(d *desk) {
		const events = 50
		all := d.crowdOf(200)
		before := d.carried
		for range events {
			all[0].submit(changeOf(`message {}`))
		}
		d.w.Run(200 * ms)
		if each := (d.carried - before) / events; each > 50 {
			t.Errorf("%d bytes cross the link for each event", each)
		}

		for _, s := range all {
			expect(t, "messages", len(s.heard()), events)
		}

		// The gateway drops its lists with its last session, and the worker may hear of the next first.
		d.subscription, d.lists = 2, [4][]uint64{}
		back := d.resumeAll(all)
		d.w.Run(200 * ms)
		back[0].ask(`message {}`)
		for _, s := range back {
			expect(t, "messages under the next subscription", len(s.heard()), 1)
		}
	})
}

// Bug 4660. A room may send over 10,000 small messages a second, so its sweeps must be faster than that.
func TestACrowdCatchesUpFasterThanItsRoomMaySend(t *testing.T) {
	atDesk(t, func(d *desk) {
		const events = 3000
		all := d.crowdOf(500)
		for _, s := range all[1:] {
			s.hangUp()
		}
		for range events {
			all[0].submit(changeOf(`message {topic: "reaction"}`))
		}
		d.w.Run(second)
		back := d.resumeAll(all[1:])
		began := d.w.Now
		d.w.Until(func() bool {
			return !slices.ContainsFunc(back, func(s *deskSession) bool { return len(s.events) < events })
		})
		if took := d.w.Now - began; took > events*second/15_000 {
			t.Errorf("%d small messages took %v", events, took)
		}
	})
}

func TestEachOfACrowdHearsWhatHerGrantsAllowedAtTheTime(t *testing.T) {
	atDesk(t, func(d *desk) {
		all := d.crowdOf(40)
		say := func(topic string) { all[0].ask(fmt.Sprintf(`message {topic: %q}`, topic)) }
		grant := func(s *deskSession, read bool) {
			d.admin(fmt.Sprintf(`grants {participant: %d message: %v subscribe: %[2]v}`, s.attached.Participant, read))
		}
		present, away, late := all[1], all[2], all[3]
		for _, s := range all[20:] {
			s.hangUp()
		}
		away.hangUp()
		say("a")
		late.hangUp()
		say("b")
		grant(present, false)
		grant(away, false)
		say("c")
		grant(present, true)
		grant(away, true)
		say("d")
		all[0].ask(fmt.Sprintf(`message {topic: "e" to: %d}`, away.attached.Participant))
		for range 3 { // So much is sent by a sweep.
			all[0].submit(messageOf(room.MaxMessage))
		}
		d.w.Run(second)
		back := d.resumeAll(append(all[20:], away, late))
		d.w.Run(second)
		heard := func(s *deskSession) string { return strings.Join(s.heard()[:len(s.heard())-3], "") }
		expect(t, "somebody present", heard(present), "abd")
		expect(t, "somebody away", heard(back[20]), "abde")
		expect(t, "somebody who left later", heard(back[21]), "bcd")
		expect(t, "somebody whose grants stayed", heard(back[0]), "abcd")
	})
}
