//go:build !race

package seeded

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/worker/owner"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const publishMicrophone = `publish {source: SOURCE_MICROPHONE codec: CODEC_OPUS mid: "a" layers {}}`

func TestARepeatedJoinBringsTheMessagesSinceTheFirst(t *testing.T) {
	atDesk(t, func(d *desk) {
		bot, join := d.join(d.admission("bot")), d.asking("ada")
		bot.ask(`message {topic: "before"}`)
		first := d.arrive(join)
		first.hangUp()
		bot.ask(fmt.Sprintf(`message {topic: "welcome" to: %d}`, first.attached.GetParticipant()))
		bot.ask(`message {topic: "to all"}`)
		d.admin(fmt.Sprintf(`message {topic: "not hers" to: %d}`, bot.attached.GetParticipant()))
		d.w.Run(20 * time.Second)
		d.move((*Worker).Kill)
		missed := deskSession{events: d.arrive(join).attached.GetMissed()}
		expect(t, "what she has missed", fmt.Sprint(missed.heard()), "[welcome to all]")
		join.Admission.TakesMissed = false
		expect(t, "a client that cannot take that", d.arrive(join).closed.GetCode(), codeRejoin)
	})
}

func TestAFeedGoesByTheGrantsThatWereHeldAtEachEvent(t *testing.T) {
	for name, then := range map[string]func(*desk, uint32){
		"she stays":        func(*desk, uint32) {},
		"the owner dies":   func(d *desk, _ uint32) { d.move((*Worker).Kill) },
		"she is removed":   func(d *desk, id uint32) { d.admin(fmt.Sprintf(`leave {participant: %d}`, id)) },
		"the meeting ends": func(d *desk, _ uint32) { d.admin(`end {}`) },
		"she joins again":  func(d *desk, _ uint32) { d.join(d.admission("eve")) },
		"she times out":    func(d *desk, _ uint32) { d.w.Run(owner.ResumeWindow + 3*owner.TickInterval) },
	} {
		t.Run(name, func(t *testing.T) {
			atDesk(t, func(d *desk) {
				d.join(d.admission("host"))
				admission := d.admission("eve")
				admission.Grants = nil
				eve := d.join(admission)
				id, from := eve.attached.GetParticipant(), eve.position
				may := func(read bool) { d.admin(fmt.Sprintf(`grants {participant: %d message: %v}`, id, read)) }
				d.admin(`message {topic: "before"}`)
				may(true)
				eve.ask(`message {topic: "her own"}`)
				eve.hangUp()
				d.admin(`message {topic: "during"}`)
				may(false)
				d.admin(`message {topic: "between"}`)
				may(true)
				d.admin(`message {topic: "again"}`)
				may(false)
				d.admin(`message {topic: "after"}`)
				then(d, id)
				eve.position = from
				expect(t, "what Eve hears", strings.Join(eve.resume().heard(), ", "), "her own, during, again")
			})
		})
	}
}

func TestAMuteHoldsForSomebodyWhoTimesOut(t *testing.T) {
	for _, change := range []string{`mute {track: 3 muted: true}`, `grants {participant: 2 microphone: false}`} {
		for _, absence := range []time.Duration{40 * time.Second, 4 * time.Minute} {
			t.Run(fmt.Sprint(change, absence), func(t *testing.T) {
				atDesk(t, func(d *desk) {
					d.join(d.admission("host"))
					ada := d.arrive(d.asking("ada"))
					ada.ask(publishMicrophone)
					ada.hangUp()
					d.admin(change)
					d.w.Run(absence)
					back := ada.resume()
					expect(t, "her resume", back.closed.GetCode(), codeRejoin)
					told := slices.ContainsFunc(back.events, func(e *signalpb.Event) bool { return e.GetMuted().GetMuted() })
					expect(t, "her feed has the mute", told, absence < owner.RetentionWindow)
					expect(t, "it has the end that would stop her", slices.ContainsFunc(back.events, func(e *signalpb.Event) bool { return e.GetLeft() != nil }), false)

					ada = d.arrive(d.asking("ada"))
					expect(t, "publishing again", ada.ask(publishMicrophone), 0)
					tracks := d.state().Tracks()
					expect(t, "the track is muted, and she is told", len(tracks) == 1 && tracks[0].Muted && ada.events[len(ada.events)-1].GetMuted().GetMuted(), true)
					d.admin(fmt.Sprintf(`grants {participant: %d microphone: true}`, ada.attached.GetParticipant()))
					expect(t, "her own unmute", ada.ask(`mute {track: 5}`), 0)
					d.move((*Worker).Kill)
					expect(t, "that holds", d.state().Live(5), true)
				})
			})
		}
	}
}

func TestAMuteHoldsForSomebodyWhoseHistoryHasGone(t *testing.T) {
	atDesk(t, func(d *desk) {
		ada := d.arrive(d.asking("ada"))
		ada.ask(publishMicrophone)
		unread := ada.position
		d.admin(`mute {track: 2 muted: true}`)
		d.w.Run(owner.RetentionWindow + 2*owner.SnapshotInterval)
		ada.position = unread
		expect(t, "her resume", ada.resume().closed.GetCode(), codeRejoin)
		d.move((*Worker).Kill)
		d.arrive(d.asking("ada")).ask(publishMicrophone)
		expect(t, "the track of her next stay is live", d.state().Live(4), false)
		d.arrive(d.asking("ada")).ask(publishMicrophone)
		expect(t, "that of a reload", d.state().Live(6), true)
	})
}

func TestHistoryIsKeptForASlowReader(t *testing.T) {
	atDesk(t, func(d *desk) {
		bot := d.join(d.admission("bot"))
		read := bot.position
		tell := func(s *deskSession, position uint64) {
			s.link.Send(&clusterpb.ToWorker{Session: s.id, Kind: &clusterpb.ToWorker_ReadThrough{ReadThrough: position}})
		}
		chat := func() {
			for range 20 {
				d.admin(`message {topic: "t"}`)
				d.w.Run(10 * time.Second)
			}
		}
		tell(bot, read)
		chat()
		bot.hangUp()
		bot.position = read
		bot = bot.resume()
		expect(t, "the messages that a resume brings", len(bot.heard()), 20)
		chat()
		expect(t, "the history goes once it has been read", d.log().First > read+1, true)
	})
}

func TestASleeperHearsOfNoRemovalBeforeItCommits(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.join(d.admission("ada"))
		eve := d.join(d.admission("eve"))
		eve.hangUp()
		d.w.Run(owner.ResumeWindow + 2*time.Second)
		claim := d.claim()
		d.w.Store.Depose(400 * ms)
		d.send(claim, &clusterpb.ToWorker{Kind: &clusterpb.ToWorker_Command{Command: &clusterpb.Command{
			Room: d.room, Epoch: claim.Epoch, Id: 1, Identity: "eve", Change: changeOf(`leave {}`),
		}}})
		d.w.Run(50 * ms)
		back := d.send(claim, &clusterpb.ToWorker{Kind: &clusterpb.ToWorker_Attach{Attach: &clusterpb.Attach{
			Room: d.room, Epoch: claim.Epoch, Secret: eve.secret, Participant: eve.attached.GetParticipant(), Position: eve.position,
		}}})
		d.w.Run(200 * ms)
		expect(t, "her resume is answered before the store is back", back.closed != nil, false)
		d.w.Run(time.Second)
		expect(t, "her resume", back.closed.GetCode(), codeGone)
	})
}
