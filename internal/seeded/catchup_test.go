//go:build !race

package seeded

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/link"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestThoseFarBehindShareOnePacedCopyOfTheHistory(t *testing.T) {
	atDesk(t, func(d *desk) {
		sender := d.join(d.admission("sender"))
		var away []*deskSession
		for i := range 40 {
			away = append(away, d.join(d.admission(fmt.Sprint(i))))
		}
		// They lose their connections one after another, while 4 MiB go by.
		for i := range 256 {
			if i < len(away) {
				away[i].hangUp()
			}
			sender.submit(messageOf(room.MaxMessage))
			d.w.Run(20 * ms)
		}
		private := fmt.Sprintf(`message {topic: "private" to: %d}`, away[0].attached.Participant)
		sender.ask(private)

		before := d.carried
		var back []*deskSession
		for _, s := range away {
			attach := &clusterpb.Attach{Room: d.room, Epoch: d.claim().Epoch, Secret: s.secret, Participant: s.attached.Participant, Position: s.position}
			back = append(back, d.send(d.claim(), &clusterpb.ToWorker{Kind: &clusterpb.ToWorker_Attach{Attach: attach}}))
		}
		d.w.Run(200 * ms)
		expect(t, "everybody has a route", slices.ContainsFunc(back, func(s *deskSession) bool { return s.attached == nil }), false)
		sender.ask(private)
		if burst := d.carried - before; burst > 1<<20 {
			t.Errorf("%d MiB are sent in the first moment", burst>>20)
		}
		// Somebody who has missed little does not wait for them.
		sender.position -= 10
		brief := sender.resume()
		d.w.Run(200 * ms)
		expect(t, "the position of one who was briefly away", brief.position, d.w.Store.table.Room(d.room).End)

		d.w.Run(3 * time.Second)
		brief.ask(`message {topic: "last"}`)
		if total := d.carried - before; total > 5<<20 {
			t.Errorf("%d MiB cross the link for a history of 4", total>>20)
		}
		for i, s := range back {
			messages := slices.DeleteFunc(slices.Concat(away[i].events, s.events), func(e *signalpb.Event) bool { return e.GetMessage() == nil })
			want := 256 + 1
			if i == 0 {
				want += 2
			}
			expect(t, fmt.Sprint("messages to ", i), len(messages), want)
		}
	})
}

func TestSomebodyWhoIsPutOutWhileCatchingUpGetsTheRestOfTheFeed(t *testing.T) {
	for name, putOut := range map[string]func(ada, bob *deskSession){
		"she leaves":    func(ada, _ *deskSession) { ada.submit(changeOf(`leave {}`)) },
		"the room ends": func(_, bob *deskSession) { bob.submit(changeOf(`end {}`)) },
	} {
		t.Run(name, func(t *testing.T) {
			atDesk(t, func(d *desk) {
				host := d.admission("bob")
				host.Grants.Moderate = true
				ada, bob := d.join(d.admission("ada")), d.join(host)
				from := ada.position
				for range 40 {
					bob.submit(messageOf(room.MaxMessage))
				}
				d.w.Run(time.Second)
				attach := &clusterpb.Attach{Room: d.room, Epoch: d.claim().Epoch, Secret: ada.secret, Participant: ada.attached.Participant, Position: from}
				back := d.send(d.claim(), &clusterpb.ToWorker{Kind: &clusterpb.ToWorker_Attach{Attach: attach}})
				d.w.Until(func() bool { return back.attached != nil })
				putOut(back, bob)
				d.w.Until(func() bool { return back.closed != nil })
				expect(t, "messages", len(back.heard()), 40)
				expect(t, "she is told why", slices.ContainsFunc(back.events, func(e *signalpb.Event) bool { return e.GetLeft() != nil || e.GetEnded() != nil }), true)
			})
		})
	}
}

func TestAFullLinkHoldsBackOneRoomAndLosesNothing(t *testing.T) {
	t.Run("messages to everybody", func(t *testing.T) { fillALink(t, room.MaxMessage, false) })
	// Either of a private message's two copies may be the one that fills the link.
	for size := room.MaxMessage; size > room.MaxMessage-800; size -= 200 {
		t.Run(fmt.Sprint("private messages of ", size), func(t *testing.T) { fillALink(t, size, true) })
	}
}

func fillALink(t *testing.T, size int, private bool) {
	atDesk(t, func(d *desk) {
		for _, sw := range d.w.Workers[1:] {
			sw.Kill()
		}
		d.w.Run(time.Second)
		d.room = "quiet"
		quiet := d.join(d.admission("ada"))
		d.room = "loud"
		sender, reader := d.join(d.admission("sender")), d.join(d.admission("reader"))
		fromWorker := reader.link.other
		fromWorker.rate = 2 << 20

		const messages = 600
		var most int
		d.w.every(ms, nil, func() { most = max(most, fromWorker.Backlog()) })
		for range messages {
			message := messageOf(size)
			if private {
				message.GetMessage().To = reader.attached.Participant
			}
			sender.submit(message)
			d.w.Run(ms)
		}
		asked := d.w.Now
		quiet.ask(`message {}`)
		if d.w.Now-asked > 150*ms {
			t.Errorf("a change in another room takes %v", d.w.Now-asked)
		}
		sender.sendLossy(&signalpb.LossyMessage{})
		d.w.Run(15 * time.Second)
		if most > link.RoomBudget*3/2 {
			t.Errorf("%d KiB wait for the link", most>>10)
		}
		expect(t, "messages", len(reader.heard()), messages)
		expect(t, "acknowledgements", len(sender.heard()), messages)
		expect(t, "lossy messages", len(reader.lossy), 0)
		expect(t, "the link is open", reader.link.open(), true)
	})
}
