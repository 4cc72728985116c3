//go:build !race

package seeded

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func (s *deskSession) sendLossy(m *signalpb.LossyMessage) {
	s.link.Send(&clusterpb.ToWorker{Session: s.id, Kind: &clusterpb.ToWorker_Lossy{Lossy: m}})
}

func TestALossyMessageSkipsTheLogAndKeepsToGrantsAndLimits(t *testing.T) {
	atDesk(t, func(d *desk) {
		ungranted := d.admission("guest")
		ungranted.Grants = &signalpb.Grants{}
		ada, bob, cy, guest := d.join(d.admission("ada")), d.join(d.admission("bob")), d.join(d.admission("cy")), d.join(ungranted)
		// got returns how many each has had since the last call.
		got := func() string {
			d.w.Run(20 * ms)
			counts := fmt.Sprint(len(ada.lossy), len(bob.lossy), len(cy.lossy), len(guest.lossy))
			ada.lossy, bob.lossy, cy.lossy, guest.lossy = nil, nil, nil, nil
			return counts
		}
		end := d.w.Store.table.Room(d.room).End
		ada.sendLossy(&signalpb.LossyMessage{From: bob.attached.Participant, Data: make([]byte, room.MaxLossy)})
		d.w.Until(func() bool { return len(cy.lossy) > 0 })
		expect(t, "the sender", cy.lossy[0].From, ada.attached.Participant)
		expect(t, "to everybody", got(), "0 1 1 0")
		ada.sendLossy(&signalpb.LossyMessage{To: cy.attached.Participant})
		expect(t, "to one", got(), "0 0 1 0")
		ada.sendLossy(&signalpb.LossyMessage{To: 99})
		ada.sendLossy(&signalpb.LossyMessage{Topic: "x", Data: make([]byte, room.MaxLossy)})
		guest.sendLossy(&signalpb.LossyMessage{})
		expect(t, "to nobody, too large, or without the grant", got(), "0 0 0 0")
		expect(t, "the end of the log", d.w.Store.table.Room(d.room).End, end)

		d.w.Store.Depose(time.Minute)
		d.w.Run(2 * second)
		for range 3 * room.LossyBurst {
			bob.sendLossy(&signalpb.LossyMessage{})
		}
		ada.sendLossy(&signalpb.LossyMessage{})
		expect(t, "a flood in an outage", got(), fmt.Sprint(room.LossyBurst, 1, room.LossyBurst+1, 0))
	})
}

func TestARoomsLossyMessagesAreCappedByTheirRecipients(t *testing.T) {
	atDesk(t, func(d *desk) {
		var all []*deskSession
		for i := range 100 {
			all = append(all, d.join(d.admission(fmt.Sprint(i))))
		}
		for range 2 * room.LossyRate {
			for _, s := range all {
				s.sendLossy(&signalpb.LossyMessage{})
			}
			d.w.Run(second / room.LossyRate)
		}
		delivered := 0
		for _, s := range all {
			delivered += len(s.lossy)
		}
		if delivered < 2*room.LossyDeliveries || delivered > 2*room.LossyDeliveries*9/8 {
			t.Errorf("%d are delivered in two seconds", delivered)
		}
		// The cap is shared among the senders, whatever the order in which they come.
		heard := map[uint32]int{}
		for _, m := range all[0].lossy {
			heard[m.From]++
		}
		for _, s := range all[1:] {
			if count := heard[s.attached.Participant]; count < 4 {
				t.Fatalf("participant %d is heard %d times", s.attached.Participant, count)
			}
		}
	})
}
