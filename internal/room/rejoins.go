package room

import (
	"cmp"
	"math"
	"slices"

	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// A client that is told to join again does so by itself, with its microphone as it was. So it is told that only while the log
// has its stay, as the identity's last in a meeting that goes on. Any time can pass before the join, so that is checked again.

// Forked reports whether a resume may come from somebody who has read records that are no longer in the log.
func (s *State) Forked(resume *clusterpb.Resumption) bool {
	served, life := Epoch(resume.Served), Epoch(resume.Life)
	if last := cmp.Or(served, life); last != 0 && s.beforeEra(last) {
		return true
	}
	// A gateway does not know who served her if her ticket's key was retired. It was before any break that her join and her keys do not follow.
	if m := s.members[s.Holder(resume.Secret)]; served == 0 {
		served = 1
		for _, b := range s.custody.breaks {
			if max(m.GetJoinedAt(), m.GetKeyedBefore(), m.GetProgress().GetKeyedAt()) > b.Position {
				served = Epoch(b.Epoch)
			}
		}
	}
	// A position in an earlier meeting may be of an earlier log.
	return (s.Lost(served, resume.Position) || s.tenures.lack(resume.Served, resume.ServedBy)) && (life == 0 || !s.Life().Follows(life))
}

// Invites reports whether a secret's holder, whose feed is lost, may be told to join again.
func (s *State) Invites(resume *clusterpb.Resumption) bool {
	switch stay := s.putOff(HashSecret(resume.Secret)); {
	case !s.goesOn(Epoch(resume.Life)):
		return false
	case stay != nil:
		return !stay.Removed //mutant:removed-before-era
	}
	return s.Holder(resume.Secret) != 0 || s.recovered(resume.Life, resume.Participant)
}

// knows reports whether the log has any record of a secret's stay.
func (s *State) knows(secret []byte) bool {
	return s.Holder(secret) != 0 || s.putOff(HashSecret(secret)) != nil || s.Spent(secret) || s.Outlived(secret)
}

// mayHaveLost reports that a meeting is from an earlier generation, and that the log shows no end of it.
func (s *State) mayHaveLost(life Epoch) bool {
	return life != 0 && (life > s.meeting.endedIn || s.Continues()) && life.Generation() < s.epoch.Generation()
}

// whyOver returns the refusal of a join for a meeting that does not go on.
func (s *State) whyOver(life Epoch) *signalpb.Error {
	if s.mayHaveLost(life) {
		return StayLost()
	}
	return MeetingEnded()
}

// WhyGone returns the reason for which a resume is ended for good.
func (s *State) WhyGone(resume *clusterpb.Resumption) *signalpb.Error {
	if !s.knows(resume.Secret) && (s.mayHaveLost(Epoch(resume.Life)) || s.Forked(resume)) {
		return StayLost()
	}
	return refuse(signalpb.Error_CODE_GONE, "the participant is not in the room")
}

// putOff returns a secret's stay, if only a time-out or a new era has ended that.
func (s *State) putOff(secretHash []byte) *logpb.Former {
	hash := hashStart(secretHash)
	if i := slices.IndexFunc(s.formers, func(f *logpb.Former) bool { return awaySecret(f) == hash }); i >= 0 {
		return s.formers[i]
	}
	return s.bygones.bySecret[hash]
}

// continued returns what a join's credentials say of the stay that it continues.
func continued(previous *signalpb.PreviousStay) uint32 {
	if previous == nil {
		return 0
	}
	return cmp.Or(previous.Participant, math.MaxUint32)
}

// unanswered reports that nothing shows a participant's client to have had the answer to its join.
func unanswered(m *logpb.Member) bool { return m.SealedKeys == nil && m.Counter == 0 }

// placed gives the record of a stay its place among the identity's others.
func (s *State) placed(f *logpb.Former, m *logpb.Member) *logpb.Former {
	held := m.GetCredentials()
	f.Life, f.Participant, f.DatesJoins = uint64(s.Life()), m.Participant.GetId(), held.GetDatesJoins()
	f.Continues, f.ContinuesLife, f.MayContinue, f.Unanswered = held.GetContinues(), held.GetContinuesLife(), held.GetAskedUs() == 0, unanswered(m)
	return f
}

// yields reports whether a stay gives way to a join that continues an earlier one. It does if it may be that
// client's own, whose answer was lost, or if it continues one from a still earlier meeting. Ids begin again in each log.
func (s *State) yields(stay *logpb.Former, previous *signalpb.PreviousStay) bool {
	// A guest's epoch may be above the life of her own meeting.
	alike := stay.ContinuesLife == previous.Life || previous.Participant == 0 && s.lifeAt(Epoch(stay.ContinuesLife)) == s.lifeAt(Epoch(previous.Life))
	if stay.ContinuesLife != 0 && previous.Life != 0 && !alike {
		return stay.ContinuesLife < previous.Life
	}
	return stay.Unanswered && (stay.MayContinue || stay.Continues == continued(previous))
}

// checkPrevious refuses a join that would continue a stay which has been put an end to.
func (s *State) checkPrevious(identity string, previous *signalpb.PreviousStay) *signalpb.Error {
	if previous == nil {
		return nil
	}
	last := s.former(identity)
	if m := s.Identified(identity); m != nil {
		last = s.placed(&logpb.Former{}, m)
	}
	// Ids rise only within a meeting. The log may have lost hers, and have an earlier one. 0 is for what is not known.
	order, life := 0, previous.Life
	if previous.Participant == 0 { // A guest names her meeting by any of its epochs.
		life = uint64(s.lifeAt(Epoch(life)))
	}
	if last.GetLife() != 0 && life != 0 {
		order = cmp.Compare(last.Life, life)
	}
	if order == 0 && last.GetParticipant() != 0 && previous.Participant != 0 {
		order = cmp.Compare(last.Participant, previous.Participant)
	}
	// A guest has no id. Whoever had been in the meeting, and was not removed, would not have waited.
	afterWait := order == 0 && previous.Participant == 0 && last.GetParticipant() != 0
	switch {
	case previous.Life != 0 && !s.goesOn(Epoch(previous.Life)):
		return s.whyOver(Epoch(previous.Life))
	// A guest came with a token that any removal before her wait had let pass.
	case last.GetRemoved() && s.removals[identity] != nil && (order > 0 || order == 0 && previous.Participant != 0 || afterWait && last.Unanswered):
		return refuse(signalpb.Error_CODE_FORBIDDEN, "you were removed from the room")
	case order > 0 && !s.yields(last, previous), afterWait && !last.Removed && !last.Unanswered:
		return joinedElsewhere()
	case previous.Participant != 0 && (last == nil || order < 0) && !s.recovered(previous.Life, previous.Participant): //mutant:stay-lost
		return StayLost()
	}
	return nil
}
