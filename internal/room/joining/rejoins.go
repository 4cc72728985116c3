package joining

import (
	"cmp"
	"math"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/room/epochs"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// A client that is told to join again does so by itself, with its microphone as it was. So it is told that only while the log
// has its session, as the identity's last in a meeting that goes on. Any time can pass before the join, so that is checked again.

// RecoveryTime is how long after the loss of every disk a client may come back on its own word.
const RecoveryTime = 10 * time.Minute

// SessionLost ends a client of which the store has no record.
func SessionLost() *signalpb.Error {
	why := refuse(signalpb.Error_CODE_GONE, "the store has no record of this stay: it was lost with the store's disks, or its meeting ended long ago")
	why.Lost = true
	return why
}

// whyOver returns the refusal of a join for a meeting that does not go on.
func (e *Entrance) whyOver(meeting epochs.Epoch) *signalpb.Error {
	if e.meetings.MayHaveLost(meeting) {
		return SessionLost()
	}
	return MeetingEnded()
}

// Suspended returns a secret's session, if only a time-out or a new era has ended that.
func (e *Entrance) Suspended(secretHash []byte) *logpb.DepartedParticipant {
	if last := e.people.of(e.people.bySecret[HashStart(secretHash)]).last; awaySecret(last) != 0 {
		return last
	}
	return nil
}

// Continued returns what a join's credentials say of the session that it continues.
func Continued(previous *signalpb.PreviousStay) uint32 {
	if previous == nil {
		return 0
	}
	return cmp.Or(previous.Participant, math.MaxUint32)
}

// unanswered reports that nothing shows a participant's client to have had the answer to its join.
// A request shows nothing if a gateway makes them for her.
func unanswered(m *logpb.Member) bool {
	return m.SealedKeys == nil && (m.Counter == 0 || m.Credentials.GetTransport().GetGatewayDtls())
}

// yields reports whether a session gives way to a join that continues an earlier one. It does if it may be that
// client's own, whose answer was lost, or if it continues one from a still earlier meeting. Ids begin again in each log.
func (e *Entrance) yields(session *logpb.DepartedParticipant, admission *clusterpb.Admission) bool {
	previous := admission.GetPrevious()
	// A guest's epoch may be above the id of her own meeting.
	alike := session.ContinuesMeetingId == previous.Life || previous.Participant == 0 && e.meetings.MeetingAt(epochs.Epoch(session.ContinuesMeetingId)) == e.meetings.MeetingAt(epochs.Epoch(previous.Life))
	if session.ContinuesMeetingId != 0 && previous.Life != 0 && !alike {
		return session.ContinuesMeetingId < previous.Life
	}
	// Some of LiveKit's SDKs keep one token for a series of attempts, however far the last one came.
	mayBeOwn := session.Unanswered || admission.GetTransport().GetGatewayDtls()
	return session.Unanswered && session.MayContinue || mayBeOwn && session.Continues == Continued(previous)
}

// checkPrevious refuses a join that would continue a session which has been put an end to.
func (e *Entrance) checkPrevious(identity string, admission *clusterpb.Admission) *signalpb.Error {
	previous := admission.GetPrevious()
	if previous == nil {
		return nil
	}
	last := e.LastSession(identity)
	// Ids rise only within a meeting. The log may have lost hers, and have an earlier one. 0 is for what is not known.
	order, meeting := 0, previous.Life
	if previous.Participant == 0 { // A guest names her meeting by any of its epochs.
		meeting = uint64(e.meetings.MeetingAt(epochs.Epoch(meeting)))
	}
	if last.GetMeetingId() != 0 && meeting != 0 {
		order = cmp.Compare(last.MeetingId, meeting)
	}
	if order == 0 && last.GetParticipant() != 0 && previous.Participant != 0 {
		order = cmp.Compare(last.Participant, previous.Participant)
	}
	// A guest has no id. Whoever had been in the meeting, and was not removed, would not have waited.
	wasGuest, gotIn := previous.Participant == 0, last.GetParticipant() != 0 && !last.Outsider
	afterWait := order == 0 && wasGuest && gotIn
	// A guest came with a token that any removal before her wait had let pass.
	sameOrLater := order > 0 || order == 0 && !wasGuest
	removedSince := sameOrLater || afterWait && last.Unanswered
	logLacksIt := !wasGuest && (last == nil || order < 0)
	switch {
	case previous.Life != 0 && !e.meetings.GoesOn(epochs.Epoch(previous.Life)):
		return e.whyOver(epochs.Epoch(previous.Life))
	case last.GetRemoved() && e.Removal(identity) != nil && removedSince:
		return refuse(signalpb.Error_CODE_FORBIDDEN, "you were removed from the room")
	case order > 0 && !e.yields(last, admission), afterWait && !last.Removed && !last.Unanswered:
		return JoinedElsewhere()
	case logLacksIt && !e.meetings.Recovered(previous.Life, previous.Participant): //mutant:stay-lost
		return SessionLost()
	}
	return nil
}

// ApplyRecovery takes a session that a new era had lost. It turns away late copies of that session's own join, and keeps
// the log for a while. If the meeting ended and its log went, a latecomer would start it again.
func (e *Entrance) ApplyRecovery(session *logpb.DepartedParticipant, nowUs int64) {
	e.meetings.ApplyContinuation(session)
	e.noteEnded(session.Interrupted) //mutant:recovered-secret
	e.keepLog(nowUs, RecoveryTime)
}

// ApplyNewEra comes before a new era puts the members out. The log may lack a removal, so it vouches for nobody who had timed out.
// A guest who was admitted waits again, since nobody could take that back while she is in no list.
func (e *Entrance) ApplyNewEra(members []*logpb.Member) {
	e.people.changeAll(func(r *record) {
		r.last = proto.CloneOf(r.last)
		r.last.Interrupted, r.last.TimedOut = awaySecret(r.last), 0
	}, recent, decided, dormant)
	e.people.changeAll(func(r *record) { r.place = signalpb.Guest_STATE_WAITING }, waiting)
	for _, m := range members {
		if !m.Participant.GetGrants().GetHidden() {
			e.people.change(m.Participant.GetIdentity(), func(r *record) { r.place = signalpb.Guest_STATE_ADMITTED })
		}
	}
}

// LapsePlaces returns the entry that frees the places which are still kept, or nil if there are none.
func (e *Entrance) LapsePlaces() *logpb.Entry {
	if e.people.count(returning) == 0 {
		return nil
	}
	return &logpb.Entry{Detail: &logpb.Entry_PlacesLapsed{PlacesLapsed: true}}
}

// ApplyLapse takes that entry.
func (e *Entrance) ApplyLapse() { e.people.changeAll(func(r *record) { r.place = 0 }, returning) }
