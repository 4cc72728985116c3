//go:build !race

package seeded

import (
	"fmt"
	"slices"
	"testing"

	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/internal/worker/owner"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// joinWithGatewayDTLS joins as a gateway does for a client whose DTLS ends there.
func (d *desk) joinWithGatewayDTLS(identity string) *deskSession {
	admission := d.admission(identity)
	admission.Transport.GatewayDtls = true
	return d.join(admission)
}

// sendKeys returns by how many entries the log grows.
func (s *deskSession) sendKeys() uint64 {
	before := s.d.w.Store.table.Room(s.d.room).End
	keys := &clusterpb.Dtls{Kind: &clusterpb.Dtls_Keys{Keys: make([]byte, index.KeysSize)}}
	s.link.Send(&clusterpb.ToWorker{Session: s.id, Kind: &clusterpb.ToWorker_Dtls{Dtls: keys}})
	s.d.w.Run(30 * ms)
	return s.d.w.Store.table.Room(s.d.room).End - before
}

func TestAGatewaysKeysAreLoggedOnce(t *testing.T) {
	atDesk(t, func(d *desk) {
		ada := d.joinWithGatewayDTLS("ada")
		expect(t, "keys for a transport with its own handshake", d.join(d.admission("bob")).sendKeys(), 0)
		expect(t, "the first copy", ada.sendKeys(), 1)
		expect(t, "a second copy", ada.sendKeys(), 0)
		d.move((*Worker).Kill)
		expect(t, "a copy for the next owner", ada.resume().sendKeys(), 0)
	})
}

func TestAGatewayDTLSSessionEndsSoonAfterItsGateway(t *testing.T) {
	atDesk(t, func(d *desk) {
		ada, bob := d.joinWithGatewayDTLS("ada"), d.join(d.admission("bob"))
		left := func() bool {
			return slices.ContainsFunc(bob.events, func(e *signalpb.Event) bool { return e.GetLeft() != nil })
		}
		ada.sendKeys()
		d.w.Run(2 * owner.GatewayLossTimeout)
		ada.hangUp()
		d.w.Run(owner.GatewayLossTimeout - second)
		expect(t, "she has left early", left(), false)
		d.w.Run(4 * second)
		expect(t, "she has left", left(), true)
	})
}

// Her client backs off while it finds no gateway, and may not try again until 8 s after one is back.
func TestAGatewayDTLSSessionWaitsWhileThereIsNoGateway(t *testing.T) {
	waitsForAGateway(t, &clusterpb.Standing{NoGateways: true})
}

func TestAGatewayDTLSSessionWaitsWhileNoGatewayReachesAWorker(t *testing.T) {
	waitsForAGateway(t, &clusterpb.Standing{AllBlind: true})
}

func waitsForAGateway(t *testing.T, meanwhile *clusterpb.Standing) {
	atDesk(t, func(d *desk) {
		ada, bob := d.joinWithGatewayDTLS("ada"), d.join(d.admission("bob"))
		left := func() bool {
			return slices.ContainsFunc(bob.events, func(e *signalpb.Event) bool { return e.GetLeft() != nil })
		}
		ada.sendKeys()
		ada.hangUp()
		statuses := &d.w.workerOf(d.claim().Owner).Shards
		statuses.Note(0, meanwhile)
		d.w.Run(7 * second)
		statuses.Note(0, &clusterpb.Standing{})
		d.w.Run(owner.GatewayLossTimeout - second)
		expect(t, "she has left early", left(), false)
		d.w.Run(4 * second)
		expect(t, "she has left", left(), true)
	})
}

func TestAnExtendedTransportKeepsItsKeysAndItsNumbers(t *testing.T) {
	atDesk(t, func(d *desk) {
		const publish, invalid = `publish{source:SOURCE_CAMERA codec:CODEC_VP8 mid:"1" layers{}}`, signalpb.Error_CODE_INVALID
		ada := d.joinWithGatewayDTLS("ada")
		ada.sendKeys()
		expect(t, "another kind of transport", d.join(d.admission("bob")).ask(`extend{vp8_payload_type:96}`), invalid)
		expect(t, "a track with no payload type", ada.ask(publish), invalid)
		expect(t, "a first number", ada.ask(`extend{vp8_payload_type:96}`), 0)
		expect(t, "a number that stays taken", ada.ask(`extend{vp8_payload_type:97 opus_payload_type:96}`), invalid)
		d.move((*Worker).Kill)
		ada = ada.resume()
		expect(t, "the keys under the next owner", ada.attached.Route.Keyed, true)
		expect(t, "the track under the next owner", ada.ask(publish), 0)
	})
}

func TestATokenCanLeaveItsAttributesEditable(t *testing.T) {
	atDesk(t, func(d *desk) {
		for _, editable := range []bool{false, true} {
			admission := d.admission("ada")
			admission.Participant.Attributes, admission.EditableAttributes = map[string]string{"mood": "new"}, editable
			expect(t, "the change is taken", d.join(admission).ask(`attributes{values{key:"mood" value:"glad"}}`) == 0, editable)
		}
	})
}

func TestASecondConnectionFollowsItsParticipantWithoutItsGateway(t *testing.T) {
	atDesk(t, func(d *desk) {
		bob, ada, admission := d.joinWithGatewayDTLS("bob"), d.joinWithGatewayDTLS("ada"), d.admission("second")
		bob.ask(`extend{vp8_payload_type:96}`)
		bob.ask(`publish{source:SOURCE_CAMERA codec:CODEC_VP8 mid:"1" layers{}}`)
		id, transport := ada.attached.Participant, admission.Transport
		transport.GatewayDtls, transport.ReceivesFor, transport.VideoSlots, transport.Vp8PayloadType = true, id, 1, 96
		admission.Grants = &signalpb.Grants{Subscribe: true, Hidden: true}
		second, watch := d.join(admission), fmt.Sprintf(`subscribe{track:%d}`, id+1)
		expect(t, "a subscription", second.ask(watch), 0)

		d.admin(fmt.Sprintf(`grants{participant:%d subscribe:false}`, id))
		d.w.Run(50 * ms)
		last := second.events[len(second.events)-1].GetSubscribed()
		expect(t, "its slot is cleared", last != nil && last.Track == 0, true)
		expect(t, "another subscription", second.ask(watch), signalpb.Error_CODE_FORBIDDEN)
		d.admin(fmt.Sprintf(`leave{participant:%d}`, id))
		d.w.Run(50 * ms)
		expect(t, "it has left with her", second.closed != nil, true)
	})
}

func TestAModeratorsMuteOutlastsAGatewayDTLSSession(t *testing.T) {
	atDesk(t, func(d *desk) {
		speak := func() *signalpb.Event {
			ada := d.joinWithGatewayDTLS("ada")
			ada.ask(`extend{opus_payload_type:111}`)
			ada.ask(`publish{source:SOURCE_MICROPHONE codec:CODEC_OPUS mid:"1" layers{}}`)
			return ada.events[len(ada.events)-1]
		}
		d.admin(fmt.Sprintf(`mute{track:%d muted:true}`, speak().GetPublished().GetId()))
		expect(t, "her next microphone is muted", speak().GetMuted().GetMuted(), true)
	})
}
