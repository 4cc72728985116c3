// Package epochs numbers a room's owners, and says which of a room's meetings came after which.
package epochs

import (
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// MeetingID tells one meeting from the others of its name: it is the epoch in which the meeting began.
// It is 0 for one whose snapshot an older build wrote. The API and stored data call it "life".
type MeetingID Epoch

// Follows reports whether the meeting began after an epoch, which was then another meeting's.
func (id MeetingID) Follows(epoch Epoch) bool { return Epoch(id) > epoch }

// Meetings is where a log stands in its series of meetings. A log outlasts
// its meeting for as long as something still depends on it, and the next meeting
// of that name then goes on in the same log. Only a log's replay may call the methods named Apply.
type Meetings struct {
	epoch Epoch
	era   uint32
	id    MeetingID
	ended bool
	// These are of the last end, even once another meeting has begun.
	endedIn   Epoch
	endReason signalpb.End_Reason
	// interrupted is set from a claim in a new era until the end that it causes is logged.
	interrupted bool
	// continued is what the meeting goes on with from earlier eras, as in logpb.State.
	continued []*logpb.DepartedParticipant
}

// Restore is the inverse of SaveTo.
func Restore(from *logpb.State) Meetings {
	return Meetings{
		epoch: Epoch(from.Epoch), era: from.Era, id: MeetingID(from.MeetingId), ended: from.Ended,
		endedIn: Epoch(from.EndedIn), endReason: from.EndReason, interrupted: from.Interrupted, continued: from.Continued,
	}
}

// SaveTo fills in this part of a snapshot.
func (m *Meetings) SaveTo(to *logpb.State) {
	to.Epoch, to.Era, to.MeetingId, to.Ended = uint64(m.epoch), m.era, uint64(m.id), m.ended
	to.EndedIn, to.EndReason, to.Interrupted, to.Continued = uint64(m.endedIn), m.endReason, m.interrupted, m.continued
}

// Epoch is that of the log's newest claim.
func (m *Meetings) Epoch() Epoch { return m.epoch }

// MeetingID is that of the present meeting, or of the last if it has ended.
func (m *Meetings) MeetingID() MeetingID { return m.id }

// Ended reports whether the meeting is over.
func (m *Meetings) Ended() bool { return m.ended }

// Interrupted reports that the store has begun a new era. The owner must log the
// meeting's end, and the start of the one that continues it.
func (m *Meetings) Interrupted() bool { return m.interrupted }

// Continues reports whether the meeting took the place of one that a new era interrupted.
func (m *Meetings) Continues() bool {
	return !m.ended && m.endReason == signalpb.End_REASON_STORE_RESET
}

// CanStart reports whether the next meeting can start now. It needs an epoch of its
// own, since requests name their meeting by an epoch.
func (m *Meetings) CanStart() bool { return m.epoch > m.endedIn } //mutant:meeting-epoch

// Over reports whether the meeting that had some epoch has ended. 0 names no meeting.
func (m *Meetings) Over(meeting Epoch) bool {
	return meeting != 0 && (m.Ended() || m.id.Follows(meeting)) //mutant:meeting-over
}

// EndedForGood reports whether the meeting is over, and no meeting of a new era is to continue it.
func (m *Meetings) EndedForGood() bool {
	return m.ended && m.endReason != signalpb.End_REASON_STORE_RESET
}

// ApplyClaim takes a claim, which may be the log's first record. It reports whether that interrupts a meeting with a new era.
func (m *Meetings) ApplyClaim(claim *logpb.Claim, first bool) (interrupts bool) {
	m.epoch, m.era = Epoch(claim.Epoch), EraOf(claim)
	if first {
		m.id, m.ended = MeetingID(m.epoch), claim.NoMeeting
	}
	interrupts = !first && startsEra(claim) && !m.ended
	if interrupts && !m.interrupted {
		m.interrupted = true
		m.ApplyContinuation(&logpb.DepartedParticipant{MeetingId: uint64(m.id)})
	}
	return interrupts
}

// ApplyEnd ends the meeting.
func (m *Meetings) ApplyEnd(reason signalpb.End_Reason) {
	m.ended, m.endedIn, m.endReason, m.interrupted = true, m.epoch, reason, false
	if m.EndedForGood() {
		m.continued = nil
	}
}

// ApplyStart starts the next meeting.
func (m *Meetings) ApplyStart() { m.id, m.ended = MeetingID(m.epoch), false }
