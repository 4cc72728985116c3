package room

import (
	"slices"
	"time"

	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// A new era ends every meeting, and the next meeting of the same name continues it. The log may then lack people who
// were in a call, or the whole meeting. It cannot tell them from people who slept through their meeting's end, but their
// gateways can. So a gateway says which stays are recoverable, and the owner adds those to the log before it invites them.

// RecoveryTime is how long after the loss of every disk a client may come back on its own word.
const RecoveryTime = 10 * time.Minute

// beforeEra reports whether an epoch is from before the store's present era.
func (s *State) beforeEra(epoch Epoch) bool { return epoch < FirstEpoch(s.era) }

func (m *succession) continues(earlier *logpb.Former) {
	m.continued = newest(append(m.continued, earlier), rememberedEnded)
}

// firstLife returns that of the earliest meeting which the present one is or continues, or 0 if that is not known.
func (s *State) firstLife() Life {
	if s.Continues() && len(s.meeting.continued) == 0 { // An earlier build wrote the snapshot.
		return 0
	}
	first := s.Life()
	for _, earlier := range s.meeting.continued {
		first = min(first, Life(earlier.Life))
	}
	return first
}

// lifeAt returns the life of the last meeting to begin by some epoch, among the present one and those that it continues.
func (s *State) lifeAt(epoch Epoch) (life Life) {
	if !s.Life().Follows(epoch) {
		return s.Life()
	}
	for _, earlier := range s.meeting.continued {
		if !Life(earlier.Life).Follows(epoch) {
			life = max(life, Life(earlier.Life))
		}
	}
	return life
}

// goesOn reports whether the meeting that had some epoch goes on, as itself or in a new era. 0 names any meeting.
func (s *State) goesOn(epoch Epoch) bool {
	return !s.Ended() && (epoch == 0 || !s.firstLife().Follows(epoch))
}

// recovered reports whether a stay that a new era had lost was added to the meeting.
func (s *State) recovered(life uint64, id uint32) bool {
	return slices.ContainsFunc(s.meeting.continued, func(stay *logpb.Former) bool { return stay.Life == life && stay.Participant == id })
}

// Recover returns the entry that adds a stay which a new era has lost. It returns nil if the log has
// that stay, or an end that came after it, or if the stay's gateway does not speak for it.
func (s *State) Recover(resume *clusterpb.Resumption) *logpb.Entry {
	life := Epoch(resume.Life)
	ended := life <= s.meeting.endedIn
	if s.Continues() { // The last end was the era's.
		ended = !s.goesOn(life)
	}
	// A join whose answer an earlier era lost was repeated with the same secret, so the log may have only the first of its two stays.
	first := s.putOff(HashSecret(resume.Secret))
	known := s.knows(resume.Secret) && (first == nil || first.Removed || first.Life >= resume.Life) //mutant:second-stay
	if !resume.Recoverable ||                                                                       //mutant:recoverable
		!s.beforeEra(life) || //mutant:before-era
		ended || //mutant:recover-after-end
		known || s.recovered(resume.Life, resume.Participant) {
		return nil
	}
	stay := &logpb.Former{Life: resume.Life, Participant: resume.Participant, Interrupted: hashStart(HashSecret(resume.Secret))}
	return &logpb.Entry{Detail: &logpb.Entry_Recovered{Recovered: stay}}
}

// applyRecovery also turns away late copies of the stay's own join, and keeps the log for
// a while. If the meeting ended and its log went, a latecomer would start it again.
func (s *State) applyRecovery(stay *logpb.Former, nowUs int64) {
	s.meeting.continues(stay)
	if s.arrivals != nil {
		s.arrivals.Ended = newest(append(s.arrivals.Ended, stay.Interrupted), rememberedEnded) //mutant:recovered-secret
		s.arrivals.GuestsUntilUs = max(s.arrivals.GuestsUntilUs, nowUs+RecoveryTime.Microseconds())
	}
}

// StayLost ends a client of which the store has no record.
func StayLost() *signalpb.Error {
	why := refuse(signalpb.Error_CODE_GONE, "the store has no record of this stay: it was lost with the store's disks, or its meeting ended long ago")
	why.Lost = true
	return why
}
