//go:build !race

package seeded

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/room/joining"
	"github.com/lanternwork/lantern/internal/worker/owner"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// guestSize is about what each of addGuests' guests adds to the list.
const guestSize = 2 * 256

// sendJoin does not wait for an answer.
func (d *desk) sendJoin(admission *clusterpb.Admission) *deskSession {
	secret := joining.HashSecret([]byte(admission.Participant.Identity))
	attach := &clusterpb.Attach{Room: d.room, Epoch: d.claim().Epoch, Secret: secret, Admission: admission}
	return d.send(d.claim(), &clusterpb.ToWorker{Kind: &clusterpb.ToWorker_Attach{Attach: attach}})
}

func (d *desk) addGuests(count int) (guests []*deskSession) {
	for range count {
		admission := d.admission(fmt.Sprintf("%0250d", len(d.sessions)))
		admission.Grants.Wait, admission.Participant.Name = true, strings.Repeat("x", 250)
		guests = append(guests, d.sendJoin(admission))
	}
	return guests
}

func (d *desk) addModerators(count int) (moderators []*deskSession) {
	for range count {
		admission := d.admission(fmt.Sprint("moderator ", len(d.sessions)))
		admission.Grants.Moderate = true
		moderators = append(moderators, d.join(admission))
	}
	return moderators
}

func TestAModeratorIsSentOnlyTheGuestListsThatSheLacks(t *testing.T) {
	atDesk(t, func(d *desk) {
		ada := d.addModerators(1)[0]
		d.addGuests(3)
		d.w.Run(time.Second)
		ada.guestLists = nil
		ada.ask(`grants {publish: false}`)
		bob := d.addModerators(1)[0]
		d.w.Run(time.Second)
		expect(t, "her lists after a change of grants and a join", len(ada.guestLists), 0)
		for _, moderate := range []bool{false, true} {
			ada.ask(fmt.Sprintf(`grants {participant: %d moderate: %t}`, bob.attached.Participant, moderate))
		}
		d.w.Run(2 * owner.GuestListInterval)
		expect(t, "his lists, at his join and once he moderates again", fmt.Sprint(bob.guestLists), "[3 3]")
	})
}

func TestANewOwnerShowsTheGuestsWhileItsCommitsWait(t *testing.T) {
	atDesk(t, func(d *desk) {
		ada := d.addModerators(1)[0]
		d.addGuests(3)
		d.w.Run(time.Second)
		dead := d.owner()
		dead.Kill()
		d.w.Until(func() bool { return d.owner() != dead })
		d.owner().shards.served.other.rate = 1 << 10
		ada = ada.resume()
		ada.submit(messageOf(room.MaxMessage))
		d.w.Run(time.Second)
		expect(t, "her lists", fmt.Sprint(ada.guestLists), "[3]")
	})
}

func TestAGuestListCrossesALinkOnceAndLessOftenTheMoreItCosts(t *testing.T) {
	atDesk(t, func(d *desk) {
		moderators := d.addModerators(100)
		d.addGuests(300)
		d.w.Run(10 * time.Second)
		last, before := moderators[99], d.carried
		last.guestLists = nil
		for range 20 {
			d.addGuests(1)
			d.w.Run(250 * ms)
		}
		d.w.Run(3 * time.Second)
		lists := len(last.guestLists)
		expect(t, "the last list", last.guestLists[lists-1], 320)
		if carried := d.carried - before; lists > 5 || carried > 2*lists*320*guestSize {
			t.Errorf("%d lists took %d bytes of the link", lists, carried)
		}
	})
}

func TestGuestListsWaitForAFullLink(t *testing.T) {
	atDesk(t, func(d *desk) {
		ada := d.addModerators(1)[0]
		d.addGuests(400)
		d.w.Run(5 * time.Second)
		fromWorker, most := ada.link.other, 0
		fromWorker.rate = 200 << 10
		d.w.every(ms, nil, func() { most = max(most, fromWorker.Backlog()) })
		for _, guest := range d.state().Guests()[:40] {
			ada.submit(changeOf(fmt.Sprintf(`admit {identity: %q deny: true}`, guest.Identity)))
			d.w.Run(250 * ms)
		}
		d.w.Run(15 * time.Second)
		if most > 2<<20 {
			t.Errorf("%d bytes waited on the link", most)
		}
		expect(t, "her last list", ada.guestLists[len(ada.guestLists)-1], 360)
	})
}

func TestAGuestWhoseRepeatedJoinWaitsForTheStoreKeepsHerPlace(t *testing.T) {
	atDesk(t, func(d *desk) {
		host, join := d.addModerators(1)[0], d.asking("gus")
		d.wait(join).hangUp()
		d.owner().shards.served.other.rate = 20 << 10
		for range 12 { // These take twice the guest's window to reach the store.
			host.submit(messageOf(room.MaxMessage))
		}
		host.submit(changeOf(`policy {locked: true}`))
		d.w.Run(100 * ms)
		gus := d.wait(join)
		d.w.Run(3 * owner.GuestWindow)
		expect(t, "her admission", host.ask(`admit {identity: "gus"}`), 0)
		d.w.Run(300 * ms)
		expect(t, "she is in", gus.attached != nil, true)
	})
}

func TestAChangeOfPolicyDoesNotDisturbTheGuestsWhoMustStillWait(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.command(&clusterpb.Command{Create: true, Change: changeOf(`policy {waiting_room: true}`)})
		byToken, byPolicy := d.addGuests(1)[0], d.sendJoin(d.admission("ada"))
		for _, change := range []string{`max_participants: 9`, `locked: true`, `waiting_room: false`, `locked: false`} {
			d.w.Run(300 * ms)
			d.admin(`policy {` + change + `}`)
		}
		d.w.Run(300 * ms)
		expect(t, "times that they are told to wait", fmt.Sprint(byToken.held, byPolicy.held), "1 1")
		expect(t, "the one whom the policy held is in", byPolicy.attached != nil, true)
	})
}
