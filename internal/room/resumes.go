package room

import (
	"cmp"

	"github.com/lanternwork/lantern/internal/room/epochs"
	"github.com/lanternwork/lantern/internal/room/joining"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// A new era ends every meeting, and the next meeting of the same name continues it. The log may then lack people who
// were in a call, or the whole meeting. It cannot tell them from people who slept through their meeting's end, but their
// gateways can. So a gateway says which sessions are recoverable, and the owner adds those to the log before it invites them.

// Forked reports whether a resume may come from somebody who has read records that are no longer in the log.
func (s *State) Forked(resume *clusterpb.Resumption) bool {
	served, meeting := epochs.Epoch(resume.Served), epochs.Epoch(resume.MeetingId)
	if last := cmp.Or(served, meeting); last != 0 && s.BeforeEra(last) {
		return true
	}
	// A gateway does not know who served her if her ticket's key was retired. It was before any break that her join and her keys do not follow.
	if m := s.members[s.Holder(resume.Secret)]; served == 0 {
		served = 1
		for _, b := range s.custody.breaks {
			if max(m.GetJoinedAt(), m.GetKeyedBefore(), m.GetProgress().GetKeyedAt()) > b.Position {
				served = epochs.Epoch(b.Epoch)
			}
		}
	}
	// A position in an earlier meeting may be of an earlier log.
	earlierMeeting := meeting != 0 && s.MeetingID().Follows(meeting)
	return !earlierMeeting && (s.Lost(served, resume.Position) || s.tenures.lack(resume.Served, resume.ServedBy))
}

// Invites reports whether a secret's holder, whose feed is lost, may be told to join again.
func (s *State) Invites(resume *clusterpb.Resumption) bool {
	switch session := s.Suspended(joining.HashSecret(resume.Secret)); {
	case !s.GoesOn(epochs.Epoch(resume.MeetingId)):
		return false
	case session != nil:
		return !session.Removed //mutant:removed-before-era
	}
	return s.Holder(resume.Secret) != 0 || s.Recovered(resume.MeetingId, resume.Participant)
}

// knows reports whether the log has any record of a secret's session.
func (s *State) knows(secret []byte) bool {
	return s.Holder(secret) != 0 || s.Suspended(joining.HashSecret(secret)) != nil || s.Spent(secret) || s.Outlived(secret)
}

// WhyGone returns the reason for which a resume is ended for good.
func (s *State) WhyGone(resume *clusterpb.Resumption) *signalpb.Error {
	if !s.knows(resume.Secret) && (s.MayHaveLost(epochs.Epoch(resume.MeetingId)) || s.Forked(resume)) {
		return joining.SessionLost()
	}
	if meeting := epochs.Epoch(resume.MeetingId); s.Over(meeting) && !s.GoesOn(meeting) {
		return joining.MeetingEnded()
	}
	return refuse(signalpb.Error_CODE_GONE, "the participant is not in the room")
}

// Recover returns the entry that adds a session which a new era has lost. It returns nil if the log has
// that session, or an end that came after it, or if the session's gateway does not speak for it.
func (s *State) Recover(resume *clusterpb.Resumption) *logpb.Entry {
	meeting := epochs.Epoch(resume.MeetingId)
	// A join whose answer an earlier era lost was repeated with the same secret, so the log may have only the first of its two sessions.
	first := s.Suspended(joining.HashSecret(resume.Secret))
	isSameSession := first == nil || first.Removed || first.MeetingId >= resume.MeetingId
	known := s.knows(resume.Secret) && isSameSession //mutant:second-stay
	mayBeLost := resume.Recoverable &&               //mutant:recoverable
		s.BeforeEra(meeting) && //mutant:before-era
		!s.ShowsEnd(meeting) //mutant:recover-after-end
	if !mayBeLost || known || s.Recovered(resume.MeetingId, resume.Participant) {
		return nil
	}
	session := &logpb.DepartedParticipant{MeetingId: resume.MeetingId, Participant: resume.Participant, Interrupted: joining.HashStart(joining.HashSecret(resume.Secret))}
	return &logpb.Entry{Detail: &logpb.Entry_Recovered{Recovered: session}}
}
