//go:build !race

package seeded

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/lanternwork/lantern/internal/enum"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/room/replica"
	"github.com/lanternwork/lantern/internal/worker/owner"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func (d *desk) state() *room.State {
	state, err := replica.Load(d.log())
	d.w.Require(err == nil, "P1", "the log does not load: %v", err)
	return state
}

// knock sends a guest's join to the present owner. An identity's joins all have one secret.
func (d *desk) knock(identity string) *deskSession {
	admission := d.admission(identity)
	admission.Grants.Wait, admission.IssuedUs = true, 1
	attach := &clusterpb.Attach{Room: d.room, Epoch: d.claim().Epoch, Secret: bytes.Repeat([]byte(identity[:1]), room.SecretSize), Admission: admission}
	s := d.send(d.claim(), &clusterpb.ToWorker{Kind: &clusterpb.ToWorker_Attach{Attach: attach}})
	d.w.Run(300 * ms)
	return s
}

func (d *desk) guests() string {
	var all []string
	for _, guest := range d.state().Guests() {
		all = append(all, guest.Identity+" "+enum.Word(guest.State))
	}
	return strings.Join(all, ", ")
}

func TestGuestsKeepAMeetingAndTheirPlaceUntilTheyGo(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.command(&clusterpb.Command{Create: true})
		ada, bob := d.knock("ada"), d.knock("bob")
		d.w.Run(2 * owner.ResumeWindow)
		expect(t, "after a minute", d.guests(), "ada waiting, bob waiting")
		expect(t, "what a guest is sent", ada.attached == nil && len(ada.events) == 0 && ada.closed == nil, true)

		bob.link.Send(&clusterpb.ToWorker{Session: bob.id, Kind: &clusterpb.ToWorker_Detach{Detach: &clusterpb.Detach{}}})
		d.w.Run(owner.GuestWindow + 2*owner.TickInterval)
		expect(t, "once Bob has gone", d.guests(), "ada waiting")
		d.admin(`end {}`)
		d.w.Run(100 * ms)
		expect(t, "at the end", ada.closed.GetCode(), signalpb.Error_CODE_GONE)
	})
}

func TestADecisionFindsAGuestWhoWasBetweenOwners(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.command(&clusterpb.Command{Create: true})
		d.knock("ada")
		d.knock("eve")
		d.move((*Worker).Kill)
		d.admin(`admit {identity: "ada"}`)
		d.admin(`admit {identity: "eve" deny: true}`)
		d.w.Run(2 * owner.GuestWindow)
		expect(t, "Ada is let in", d.knock("ada").attached != nil, true)
		expect(t, "Eve", d.knock("eve").closed.GetCode(), forbidden)
	})
}

func TestOpeningTheWaitingRoomLetsEverybodyIn(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.command(&clusterpb.Command{Create: true, Change: changeOf(`policy {waiting_room: true}`)})
		attach := &clusterpb.Attach{Room: d.room, Epoch: d.claim().Epoch, Secret: make([]byte, room.SecretSize), Admission: d.admission("ada")}
		ada := d.send(d.claim(), &clusterpb.ToWorker{Kind: &clusterpb.ToWorker_Attach{Attach: attach}})
		d.w.Run(300 * ms)
		bob := d.knock("bob")
		d.admin(`policy {waiting_room: false}`)
		d.w.Run(300 * ms)
		expect(t, "Ada is in", ada.attached != nil, true)
		expect(t, "Bob, whose token says so, still waits", bob.attached == nil && d.guests() == "bob waiting", true)
	})
}

func TestALockEndsWithItsMeeting(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.join(d.admission("ada"))
		d.admin(`policy {locked: true}`)
		expect(t, "during the meeting", d.join(d.admission("bob")).closed.GetCode(), forbidden)
		d.admin(`end {}`)
		expect(t, "Bob starts the next", d.join(d.admission("bob")).attached != nil, true)
	})
}

func TestALaterGrantShowsNoEarlierMessage(t *testing.T) {
	for name, meanwhile := range map[string]func(*desk){"one owner": func(*desk) {}, "a crash": func(d *desk) { d.move((*Worker).Kill) }} {
		t.Run(name, func(t *testing.T) {
			atDesk(t, func(d *desk) {
				admission := d.admission("eve")
				admission.Grants = nil
				eve := d.join(admission)
				eve.link.Send(&clusterpb.ToWorker{Session: eve.id, Kind: &clusterpb.ToWorker_Detach{Detach: &clusterpb.Detach{}}})
				d.admin(`message {topic: "about Eve"}`)
				d.admin(fmt.Sprintf(`grants {participant: %d subscribe: true}`, eve.attached.GetParticipant()))
				d.admin(`message {topic: "welcome"}`)
				meanwhile(d)
				expect(t, "what Eve hears", strings.Join(eve.resume().heard(), ", "), "welcome")
			})
		})
	}
}

func TestASuccessorFinishesALastingMute(t *testing.T) {
	atDesk(t, func(d *desk) {
		admission := d.admission("ada")
		admission.Transport.OpusPayloadType = 111
		ada := d.join(admission)
		ada.ask(`publish {source: SOURCE_MICROPHONE codec: CODEC_OPUS mid: "a" layers {}}`)
		// The owner dies with only the first of its two entries committed.
		state := d.state()
		entry := state.Command(&clusterpb.Command{Identity: "ada", Change: changeOf(`grants {microphone: false}`)})
		d.owner().Store.Send(0, &clusterpb.ToStore{Kind: &clusterpb.ToStore_Append{Append: &clusterpb.Append{
			Room: d.room, Epoch: d.claim().Epoch, Position: state.Position() + 1, Entries: [][]byte{mustMarshal(entry)}, Participants: 1, Version: room.Version,
		}}})
		d.w.Run(100 * ms)
		expect(t, "the track before the crash is muted", d.state().Tracks()[0].Muted, false)
		d.move((*Worker).Kill)
		expect(t, "the track is muted", d.state().Tracks()[0].Muted, true)
	})
}
