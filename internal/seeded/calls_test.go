//go:build !race

package seeded

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/room/joining"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func (s *deskSession) sendDTLS(m *clusterpb.Dtls) {
	s.link.Send(&clusterpb.ToWorker{Session: s.id, Kind: &clusterpb.ToWorker_Dtls{Dtls: m}})
	s.d.w.Run(30 * ms)
}

func TestAMessageReachesEachOfItsRecipientsAndNobodyElse(t *testing.T) {
	atDesk(t, func(d *desk) {
		ada, bob, cy, di, eve := d.joinWithGatewayDTLS("ada"), d.join(d.admission("bob")), d.join(d.admission("cy")), d.join(d.admission("di")), d.join(d.admission("eve"))
		const several = `message{topic:"%s" to_identities:["di", "ada", "nobody", "cy", "bob", "cy"]}`
		cy.hangUp()
		di.hangUp()
		expect(t, "a message for several", ada.ask(fmt.Sprintf(several, "a")), 0)
		expect(t, "one for nobody", ada.ask(`message{to_identities:["nobody", "ada"]}`), signalpb.Error_CODE_NOT_FOUND)
		expect(t, "one with ids", ada.ask(fmt.Sprintf(`message{also_to:%d}`, eve.attached.Participant)), signalpb.Error_CODE_INVALID)
		expect(t, "at once, and after a resume", fmt.Sprint(ada.heard(), bob.heard(), cy.resume().heard(), eve.heard()), "[a] [a] [a] []")
		d.move((*Worker).Kill)
		expect(t, "from the next owner", fmt.Sprint(di.resume().heard(), eve.resume().heard()), "[a] []")
	})
}

func TestALossyMessageForSeveralCountsOnce(t *testing.T) {
	atDesk(t, func(d *desk) {
		ada, bob, cy, di := d.join(d.admission("ada")), d.join(d.admission("bob")), d.join(d.admission("cy")), d.join(d.admission("di"))
		for range room.LossyBurst {
			ada.sendLossy(&signalpb.LossyMessage{To: 99, AlsoTo: []uint32{cy.attached.Participant, bob.attached.Participant, cy.attached.Participant}})
		}
		d.w.Run(20 * ms)
		expect(t, "their counts", fmt.Sprint(len(bob.lossy), len(cy.lossy), len(di.lossy)), fmt.Sprint(room.LossyBurst, room.LossyBurst, 0))
		expect(t, "the recipients that Cy sees", fmt.Sprint(cy.lossy[0].To, cy.lossy[0].AlsoTo), fmt.Sprint(cy.attached.Participant, []uint32{}))
	})
}

func TestAGatewayThatHasLostACallChangesNothing(t *testing.T) {
	atDesk(t, func(d *desk) {
		first, bob := d.joinWithGatewayDTLS("ada"), d.join(d.admission("bob"))
		first.ask(`message{topic:"a"}`)
		next := first.resume()
		next.sendDTLS(&clusterpb.Dtls{Kind: &clusterpb.Dtls_Handover{Handover: []byte("question")}})
		expect(t, "who hears the question", fmt.Sprint(len(first.ofCalls), len(next.ofCalls), len(bob.ofCalls)), "1 0 0")
		next.sendDTLS(&clusterpb.Dtls{Kind: &clusterpb.Dtls_Recall{Recall: true}})
		recalled := next.ofCalls[0].GetRecalled()
		expect(t, "what the owner recalls", fmt.Sprint(recalled.Counter, recalled.Sessions, len(recalled.Roster.Participants)), "1 2 2")
		expect(t, "the feed has come as far", next.position, recalled.Roster.Position)

		next.counter = 1 << 32
		expect(t, "the successor's fence", next.ask(`extend{}`), 0)
		first.submit(changeOf(`message{topic:"late"}`))
		first.submit(changeOf(`leave{}`))
		expect(t, "the successor's message", next.ask(`message{topic:"b"}`), 0)
		expect(t, "what Bob hears", fmt.Sprint(bob.heard()), "[a b]")
		expect(t, "the first gateway is hung up on", first.closed != nil, true)

		fed := next.position
		bob.ask(`message{topic:"c"}`)
		next.sendDTLS(&clusterpb.Dtls{Kind: &clusterpb.Dtls_Recall{Recall: true}})
		expect(t, "how far other sessions were fed, before and after", fmt.Sprint(recalled.FedThrough, next.ofCalls[1].GetRecalled().FedThrough < fed), "0 true")
	})
}

func TestATrackIsKeptFromThoseWhomItsPublisherDoesNotList(t *testing.T) {
	atDesk(t, func(d *desk) {
		const forbidden = signalpb.Error_CODE_FORBIDDEN
		viewer := func(identity string, receivesFor uint32) *deskSession {
			admission := d.admission(identity)
			admission.Transport.VideoSlots, admission.Transport.Vp8PayloadType = 1, 96
			admission.Transport.GatewayDtls, admission.Transport.ReceivesFor, admission.Grants.Hidden = receivesFor != 0, receivesFor, receivesFor != 0
			return d.join(admission)
		}
		ada, bob, eve := viewer("ada", 0), viewer("bob", 0), viewer("eve", 0)
		bobs, eves := viewer("his second", bob.attached.Participant), viewer("her second", eve.attached.Participant)
		ada.ask(`publish{source:SOURCE_CAMERA codec:CODEC_VP8 mid:"1" layers{}}`)
		track := ada.events[len(ada.events)-1].GetPublished().GetId()
		watch, restrict := fmt.Sprintf(`subscribe{track:%d}`, track), fmt.Sprintf(`restrict{track:%d viewers{identities:["zoe", "bob"]}}`, track)
		all := []*deskSession{bob, bobs, eve, eves}
		for _, s := range all {
			expect(t, "a subscription before", s.ask(watch), 0)
		}
		expect(t, "a restriction by somebody else", eve.ask(restrict), forbidden)
		expect(t, "one by the publisher", ada.ask(restrict), 0)
		for i, s := range all {
			expect(t, "the slot is cleared", s.events[len(s.events)-1].GetSubscribed() != nil, i >= 2)
		}
		expect(t, "a second connection that would become an ordinary one", bobs.ask(`reconnect{}`), signalpb.Error_CODE_INVALID)
		d.move((*Worker).Kill)
		expect(t, "under the next owner", fmt.Sprint(bobs.resume().ask(watch), eves.resume().ask(watch)), fmt.Sprint(signalpb.Error_Code(0), forbidden))
		eve = eve.resume()
		expect(t, "her own subscription", eve.ask(watch), forbidden)
		ada.resume().ask(fmt.Sprintf(`restrict{track:%d}`, track))
		expect(t, "once it is open again", eve.ask(watch), 0)
	})
}

func TestAMoveWaitsForTheMoversGatewayButNotForEver(t *testing.T) {
	const move = `move{to:"group" everybody:true}`
	for _, c := range []struct{ byAdmin, answers bool }{{true, true}, {true, false}, {false, true}, {false, false}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			atDesk(t, func(d *desk) {
				hers, his := d.admission("ada"), d.admission("host")
				hers.Transport.GatewayDtls, hers.Transport.FollowsMoves = true, true
				his.Grants.Moderate, his.Grants.MoveTo = true, []string{"group"}
				ada, host := d.join(hers), d.join(his)
				ada.sendKeys()
				if c.byAdmin {
					command := &clusterpb.Command{Room: d.room, Epoch: d.claim().Epoch, Id: 1, Change: changeOf(move)}
					d.send(d.claim(), &clusterpb.ToWorker{Kind: &clusterpb.ToWorker_Command{Command: command}})
				} else {
					host.submit(changeOf(move))
					host.submit(changeOf(`message{topic:"his next"}`))
				}
				d.w.Run(second)
				ada.submit(changeOf(`message{topic:"her last"}`))
				if c.answers && len(ada.ofCalls) > 0 {
					ada.link.Send(&clusterpb.ToWorker{Session: ada.id, Kind: &clusterpb.ToWorker_Report{Report: &signalpb.Report{Flushed: ada.ofCalls[0].GetFlush()}}})
				}
				d.w.Run(200 * ms)
				expect(t, "she has been moved soon", ada.moved != nil, c.answers)
				d.w.Run(2 * second)
				expect(t, "she has been moved in the end", ada.moved != nil, true)
				expect(t, "what the host hears", fmt.Sprint(host.heard()), map[bool]string{true: "[her last]", false: "[her last his next]"}[c.byAdmin])
			})
		})
	}
}

func TestAMoveWaitsUntilOneMoversLastPacketHasReachedAnother(t *testing.T) {
	atDesk(t, func(d *desk) {
		var movers []*deskSession
		for _, identity := range []string{"ada", "bob"} {
			admission := d.admission(identity)
			admission.Transport.GatewayDtls, admission.Transport.FollowsMoves = true, true
			movers = append(movers, d.join(admission))
			movers[len(movers)-1].sendKeys()
		}
		ada, bob := movers[0], movers[1]
		command := &clusterpb.Command{Room: d.room, Epoch: d.claim().Epoch, Id: 1, Change: changeOf(`move{to:"group" everybody:true}`)}
		d.send(d.claim(), &clusterpb.ToWorker{Kind: &clusterpb.ToWorker_Command{Command: command}})
		d.w.Run(400 * ms)
		bob.answerFlush()
		ada.submit(changeOf(`message{topic:"her last"}`))
		ada.answerFlush()
		d.w.Run(200 * ms)
		expect(t, "he has been moved before his gateway has passed that on", bob.moved != nil, false)
		ada.answerFlush()
		bob.answerFlush()
		d.w.Run(200 * ms)
		expect(t, "he has been moved afterwards", bob.moved != nil, true)
	})
}

// answerFlush answers the owner's last question.
func (s *deskSession) answerFlush() {
	report := &signalpb.Report{Flushed: s.ofCalls[len(s.ofCalls)-1].GetFlush()}
	s.link.Send(&clusterpb.ToWorker{Session: s.id, Kind: &clusterpb.ToWorker_Report{Report: report}})
}

// LiveKit's SDKs ignore a leave while they connect, and some then try again with the token that they had.
func TestAMoveWaitsForAClientThatIsConnectingOrElseLeavesHer(t *testing.T) {
	for _, connects := range []bool{true, false} {
		t.Run(fmt.Sprint(connects), func(t *testing.T) {
			atDesk(t, func(d *desk) {
				hers, his := d.admission("ada"), d.admission("host")
				hers.Transport.GatewayDtls, hers.Transport.FollowsMoves = true, true
				his.Grants.Moderate, his.Grants.MoveTo = true, []string{"group"}
				ada, host := d.join(hers), d.join(his)
				host.submit(changeOf(`move{to:"group" identities:"ada"}`))
				d.w.Run(3 * second)
				expect(t, "she has been moved while she connects", ada.moved != nil, false)
				if connects {
					ada.sendKeys()
					ada.answerFlush()
				}
				d.w.Run(4 * second)
				expect(t, "she has been moved in the end", ada.moved != nil, connects)
				result := host.events[slices.IndexFunc(host.events, func(e *signalpb.Event) bool { return e.GetMoveResult() != nil })].GetMoveResult()
				expect(t, "she counts as having stayed", result.Stayed == 1 && result.Moved == 0, !connects)
			})
		})
	}
}

func TestAnOwnerRecallsHowFarHerMessagesHaveComeByTheLastDatagram(t *testing.T) {
	atDesk(t, func(d *desk) {
		ada := d.joinWithGatewayDTLS("ada")
		recalledAfter := func(acknowledged, sent uint64) string {
			state := fmt.Append(nil, "after ", sent)
			ada.sendDTLS(&clusterpb.Dtls{Kind: &clusterpb.Dtls_Datagram{Datagram: []byte("x")}, AcknowledgedThrough: acknowledged, SentThrough: sent, ChannelState: state})
			d.w.Run(time.Second)
			ada.sendDTLS(&clusterpb.Dtls{Kind: &clusterpb.Dtls_Recall{Recall: true}})
			recalled := ada.ofCalls[len(ada.ofCalls)-1].GetRecalled()
			expect(t, "the state of her channels", string(recalled.ChannelState), string(state))
			return fmt.Sprint(recalled.AcknowledgedThrough, recalled.SentThrough, recalled.SentAgeMs/1000)
		}
		expect(t, "after a packet", recalledAfter(4, 5), "4 5 1")
		expect(t, "after its acknowledgement", recalledAfter(5, 5), "5 5 2")
		expect(t, "once a gateway of the last release has her call", recalledAfter(0, 0), "0 0 1")
	})
}

// Her gateway crashes before it has followed the drain.
func TestADrainHandsOverHowFarHerMessagesHaveCome(t *testing.T) {
	atDesk(t, func(d *desk) {
		ada := d.joinWithGatewayDTLS("ada")
		ada.sendKeys()
		ada.sendDTLS(&clusterpb.Dtls{Kind: &clusterpb.Dtls_Datagram{Datagram: []byte("x")}, AcknowledgedThrough: 4, SentThrough: 5, ChannelState: []byte("open")})
		d.move((*Worker).Drain)
		ada = ada.resume()
		ada.sendDTLS(&clusterpb.Dtls{Kind: &clusterpb.Dtls_Recall{Recall: true}})
		recalled := ada.ofCalls[len(ada.ofCalls)-1].GetRecalled()
		expect(t, "what the next owner recalls", fmt.Sprint(recalled.AcknowledgedThrough, recalled.SentThrough, " ", string(recalled.ChannelState)), "4 5 open")
	})
}

func TestARejoinWhoseKeysHaveCommittedBarsNoSecondTry(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.host()
		first := d.joinWithGatewayDTLS("ada").attached
		rejoin := func() *deskSession {
			d.w.Run(time.Second)
			admission := d.admission("ada")
			admission.Transport.GatewayDtls, admission.Previous = true, &signalpb.PreviousStay{Life: first.Life, Participant: first.Participant}
			return d.join(admission)
		}
		rejoin().sendKeys()
		expect(t, "the refusal of her second try", rejoin().closed.GetMessage(), "")
		d.w.Run(time.Second)
		d.joinWithGatewayDTLS("ada").sendKeys()
		expect(t, "that of a third, after another device's join", rejoin().closed.GetMessage(), joining.JoinedElsewhere().Message)
	})
}
