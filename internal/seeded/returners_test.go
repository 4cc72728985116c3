//go:build !race

package seeded

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/worker/owner"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestALateMicrophoneWithoutItsGrantIsNeverLive(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.join(d.admission("host"))
		eve := d.arrive(d.asking("eve"))
		eve.ask(publishMicrophone)
		d.about("eve", `grants {microphone: false}`)
		eve.hangUp()
		d.w.Run(owner.ResumeWindow + 3*owner.TickInterval)
		eve = d.arrive(d.asking("eve"))
		d.w.Run(125 * time.Second)
		eve.ask(publishMicrophone)
		expect(t, "her track is live", d.state().Live(5), false)
	})
}

func TestAnExpiredTokenThatWaitedLetsNobodyBackIn(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.arrive(d.asking("host"))
		first := d.asking("gus")
		d.wait(first).hangUp()
		second := d.wait(d.asking("gus"))
		d.admin(`admit {identity: "gus"}`)
		d.w.Run(300 * ms)
		second.ask(`leave {}`)
		expect(t, "his first page", d.expired(first).closed.GetCode(), signalpb.Error_CODE_UNAUTHENTICATED)

		d.admin(`policy {locked: true}`)
		mal, before := d.asking("mal"), d.state().Snapshot().Arrivals
		mal.Admission.ExpiresUs -= time.Hour.Microseconds()
		expect(t, "a stranger's old token", d.expired(mal).closed != nil, true)
		expect(t, "the room remembers nothing of that", proto.Equal(d.state().Snapshot().Arrivals, before), true)
	})
}

// expired sends a copy of a join whose token has expired.
func (d *desk) expired(join *clusterpb.Attach) *deskSession {
	attach := &clusterpb.Attach{Room: d.room, Epoch: d.claim().Epoch, Secret: join.Secret, Expired: join.Admission}
	s := d.send(d.claim(), &clusterpb.ToWorker{Kind: &clusterpb.ToWorker_Attach{Attach: attach}})
	d.w.Run(300 * ms)
	return s
}

func TestAReloadThatOnlySeemsOlderIsAskedToJoinAgain(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.arrive(d.asking("ada"))
		d.w.Run(time.Second)
		reload := d.asking("ada")
		reload.Admission.AskedUs, reload.Admission.AskedSlackUs = reload.Admission.AskedUs-2e6, 2e6
		expect(t, "the reload", d.arrive(reload).closed.GetCode(), codeRejoin)
	})
}

func TestALossyMessageDoesNotReachAHiddenParticipant(t *testing.T) {
	atDesk(t, func(d *desk) {
		admission := d.admission("recorder")
		admission.Grants = &signalpb.Grants{Subscribe: true, Hidden: true}
		ada, recorder := d.join(d.admission("ada")), d.join(admission)
		ada.sendLossy(&signalpb.LossyMessage{To: recorder.attached.GetParticipant()})
		ada.sendLossy(&signalpb.LossyMessage{Topic: "to all"})
		d.w.Run(100 * ms)
		expect(t, "its lossy messages", len(recorder.lossy), 1)
	})
}

// breakLog has the room claimed again in another lineage of the store, for which no owner has vouched.
func (d *desk) breakLog() {
	s := d.w.Store
	d.owner().Kill()
	s.Depose(time.Second)
	d.w.Run(time.Second - ms/2)
	s.lineage++
	d.w.Run(5 * time.Second)
}

func TestABreakInvitesNoSleeperIntoTheNextMeeting(t *testing.T) {
	atDesk(t, func(d *desk) {
		bo := d.join(d.admission("bo"))
		for range 20 {
			bo.ask(`message {}`)
		}
		meetingID := bo.attached.GetLife()
		bo.hangUp()
		d.endAndForget()
		d.join(d.admission("ada"))
		d.breakLog()
		resume := &clusterpb.Attach{Secret: bo.secret, Participant: bo.attached.GetParticipant(), Position: bo.position, MeetingId: meetingID, Served: meetingID}
		expect(t, "his resume", d.attach(resume).closed.GetCode(), codeGone)
	})
}

func TestSomebodyWhoWasThereKeepsHerPlaceThroughABreak(t *testing.T) {
	atDesk(t, func(d *desk) {
		id := d.join(d.admission("bo")).attached.GetParticipant()
		o := d.owner().Owner(d.room, d.claim().Epoch)
		o.Propose(&logpb.Entry{Detail: &logpb.Entry_Keys{Keys: &logpb.Keys{Participant: id, Sealed: []byte{1}}}})
		d.w.Run(100 * ms)
		d.breakLog()
		d.w.Run(2 * owner.ResumeWindow)
		expect(t, "she has her place", d.claim() != nil && d.state().Member(id) != nil, true)
		d.w.Run(owner.CutOffWindow)
		expect(t, "she has it for good", d.claim() != nil && d.state().Member(id) != nil, false)
	})
}
