package room

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// A client that is told to join again does so by itself, with its microphone as it was. So it is told that only while
// its stay is the identity's last in a meeting that goes on. Any time can pass before the join, so that is checked again.

// firstLife is that of the earliest meeting that the present one is or continues, or 0 if that is not known.
func (s *State) firstLife() Life {
	if s.Continues() || s.meeting.first != 0 {
		return s.meeting.first
	}
	return s.meeting.life
}

// lostBefore returns the first epoch of any lost meeting that one which starts now may continue, or 0 if it is too late for that.
func (m *succession) lostBefore(epoch Epoch, now time.Duration) Epoch {
	if !epoch.Early(now) {
		return 0
	}
	return m.endedIn + 1
}

// succeeds reports whether the meeting that had some epoch goes on, as itself or in a new era, or may do so in the next. 0 names any meeting.
func (s *State) succeeds(life Epoch, now time.Duration) bool {
	first, lostFrom := Epoch(s.firstLife()), s.meeting.lostFrom
	if !s.Ended() && (life == 0 || life >= first) {
		return true
	}
	if s.Ended() {
		first, lostFrom = s.epoch, s.meeting.lostBefore(s.epoch, now)
	}
	return lostFrom != 0 && life >= lostFrom && life.Era() < cmp.Or(s.meeting.lostUntil, first).Era() && !s.meeting.endedThrough.Covers(life, now)
}

// Forked reports whether a resume may come from somebody who has read records that are no longer in the log.
func (s *State) Forked(resume *clusterpb.Resumption) bool {
	served, life := Epoch(resume.Served), Epoch(resume.Life)
	if last := cmp.Or(served, life); last != 0 && last.Era() < s.epoch.Era() {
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
	return (s.Lost(served, resume.Position) || s.tenures.later().deny(resume.Served, resume.ServedBy)) && (life == 0 || !s.Life().Follows(life))
}

// Invites reports whether a secret's holder, whose feed is lost, may be told to join again.
func (s *State) Invites(resume *clusterpb.Resumption, now time.Duration) bool {
	secret, life := resume.Secret, Epoch(resume.Life)
	switch stay := s.putOff(HashSecret(secret)); {
	case !s.succeeds(life, now):
		return false
	case stay != nil:
		return !stay.Removed
	case s.wouldHave(cmp.Or(life, Epoch(resume.Served))):
		return false
	// The log had that stay, and has no more of it because something put an end to it. In a lost history an id proves nothing.
	case !s.servedInLostHistory(resume) && s.gaveOut(resume.Life, resume.Participant):
		return false
	}
	return !s.Spent(secret) && !s.Outlived(secret)
}

// wouldHave reports whether the log has every stay under some epoch that the meeting continues.
func (s *State) wouldHave(epoch Epoch) bool { return epoch != 0 && epoch < s.meeting.wholeBefore }

// disowns reports that a stay was in none of the meetings that go on, though its life may be theirs or higher. Listed says
// whether the log has the identity's stay with that id, or a later one. It has none of a guest, who must wait again anyway.
func (s *State) disowns(previous *signalpb.PreviousStay, listed bool) bool {
	return previous.Participant != 0 && s.wouldHave(Epoch(previous.Life)) && (!listed || Life(previous.Life) != s.firstLife())
}

// gaveOut reports whether the log had given out an id in a meeting when a new era ended that.
func (s *State) gaveOut(life uint64, id uint32) bool {
	return slices.ContainsFunc(s.interruptions, func(last *logpb.Former) bool { return last.Life == life && id <= last.Participant })
}

func (s *State) servedInLostHistory(resume *clusterpb.Resumption) bool {
	return s.Lost(Epoch(resume.Served), resume.Position) || s.tenures.lack(resume.Served, resume.ServedBy)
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
func yields(stay *logpb.Former, previous *signalpb.PreviousStay) bool {
	// A guest's epoch may be above the life of her own meeting.
	alike := stay.ContinuesLife == previous.Life || previous.Participant == 0 && Epoch(stay.ContinuesLife).Era() == Epoch(previous.Life).Era()
	if stay.ContinuesLife != 0 && previous.Life != 0 && !alike {
		return stay.ContinuesLife < previous.Life
	}
	return stay.Unanswered && (stay.MayContinue || stay.Continues == continued(previous))
}

// waitedIn reports whether a guest was one of a meeting's. She names it by any of its epochs.
func (s *State) waitedIn(previous *signalpb.PreviousStay, life Life) bool {
	epoch := Epoch(previous.Life)
	return previous.Participant == 0 && !life.Follows(epoch) && Epoch(life).Era() == epoch.Era() && (life == s.Life() || s.tenures.has(epoch))
}

// checkPrevious refuses a join that would continue a stay which has been put an end to.
func (s *State) checkPrevious(identity string, previous *signalpb.PreviousStay, now time.Duration) *signalpb.Error {
	if previous == nil {
		return nil
	}
	last := s.former(identity)
	if m := s.Identified(identity); m != nil {
		last = s.placed(&logpb.Former{}, m)
	}
	// Ids rise only within a meeting. The log may have lost hers, and have an earlier one. 0 is for what is not known.
	order := 0
	if last.GetLife() != 0 && previous.Life != 0 && !s.waitedIn(previous, Life(last.Life)) {
		order = cmp.Compare(last.Life, previous.Life)
	}
	if order == 0 && last.GetParticipant() != 0 && previous.Participant != 0 {
		order = cmp.Compare(last.Participant, previous.Participant)
	}
	// A guest has no id. Whoever had been in the meeting, and was not removed, would not have waited.
	afterWait := order == 0 && previous.Participant == 0 && last.GetParticipant() != 0
	switch {
	case previous.Life != 0 && !s.succeeds(Epoch(previous.Life), now), s.disowns(previous, last != nil && order >= 0):
		return roomEnded()
	// A guest came with a token that any removal before her wait had let pass.
	case last.GetRemoved() && s.removals[identity] != nil && (order > 0 || order == 0 && previous.Participant != 0 || afterWait && last.Unanswered):
		return refuse(signalpb.Error_CODE_FORBIDDEN, "%q was removed from the room", identity)
	case order > 0 && !yields(last, previous), afterWait && !last.Removed && !last.Unanswered:
		return joinedElsewhere()
	}
	return nil
}

// awaitSleepers keeps the log of a meeting that has come through an era. A log that took its place so soon would be taken for its heir.
func (s *State) awaitSleepers(nowUs int64) {
	if s.arrivals != nil {
		s.arrivals.GuestsUntilUs = max(s.arrivals.GuestsUntilUs, nowUs+LostMeetingLife.Microseconds())
	}
}
