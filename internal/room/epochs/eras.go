package epochs

import (
	"slices"

	"github.com/lanternwork/lantern/internal/slice"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// rememberedContinuations is more than a meeting has participants and guests.
const rememberedContinuations = 4000

// ApplyContinuation has the meeting go on with a meeting, or with one participant's session, of an earlier era.
func (m *Meetings) ApplyContinuation(earlier *logpb.DepartedParticipant) {
	m.continued = slice.Newest(append(m.continued, earlier), rememberedContinuations)
}

// BeforeEra reports whether an epoch is from before the store's present era.
func (m *Meetings) BeforeEra(epoch Epoch) bool { return epoch < FirstEpoch(m.era) }

// firstMeeting returns that of the earliest meeting which the present one is or continues, or 0 if that is not known.
func (m *Meetings) firstMeeting() MeetingID {
	if m.Continues() && len(m.continued) == 0 { // An earlier build wrote the snapshot.
		return 0
	}
	first := m.id
	for _, earlier := range m.continued {
		first = min(first, MeetingID(earlier.MeetingId))
	}
	return first
}

// MeetingAt returns the id of the last meeting to begin by some epoch, among the present one and those that it continues.
func (m *Meetings) MeetingAt(epoch Epoch) (meeting MeetingID) {
	if !m.id.Follows(epoch) {
		return m.id
	}
	for _, earlier := range m.continued {
		if !MeetingID(earlier.MeetingId).Follows(epoch) {
			meeting = max(meeting, MeetingID(earlier.MeetingId))
		}
	}
	return meeting
}

// GoesOn reports whether the meeting that had some epoch goes on, as itself or in a new era. 0 names any meeting.
func (m *Meetings) GoesOn(epoch Epoch) bool {
	return !m.Ended() && (epoch == 0 || !m.firstMeeting().Follows(epoch))
}

// Recovered reports whether a session that a new era had lost was added to the meeting.
func (m *Meetings) Recovered(meeting uint64, id uint32) bool {
	return slices.ContainsFunc(m.continued, func(session *logpb.DepartedParticipant) bool {
		return session.MeetingId == meeting && session.Participant == id
	})
}

// RecoveredSecret is Recovered for the start of the hash of a session's secret, while its meeting goes on.
func (m *Meetings) RecoveredSecret(hash uint64) bool {
	return slices.ContainsFunc(m.continued, func(session *logpb.DepartedParticipant) bool {
		return session.Interrupted == hash && m.GoesOn(Epoch(session.MeetingId))
	})
}

// MayHaveLost reports that a meeting is from an earlier generation, and that the log shows no end of it.
func (m *Meetings) MayHaveLost(meeting Epoch) bool {
	showsNoEnd := meeting > m.endedIn || m.Continues()
	return meeting != 0 && showsNoEnd && meeting.Generation() < m.epoch.Generation()
}

// EndedInThisEra reports whether the last end came in the store's present era, and was not that era's own doing.
func (m *Meetings) EndedInThisEra() bool {
	return m.endedIn != 0 && !m.BeforeEra(m.endedIn) && m.endReason != signalpb.End_REASON_STORE_RESET
}

// ShowsEnd reports whether the log has an end, other than a new era's, that came after a meeting began.
func (m *Meetings) ShowsEnd(meeting Epoch) bool {
	if m.Continues() { // The last end was the era's.
		return !m.GoesOn(meeting)
	}
	return meeting <= m.endedIn
}
