package room

import (
	"slices"
	"time"

	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// A client of the first two versions says of no join how old it is, or which stay it continues. So the log lists
// those that may yet send one for this meeting: who may have had no answer to a join, and who was told to join again.

// unanswered reports that nothing shows a participant's client to have had the answer to its join.
func unanswered(m *logpb.Member) bool { return m.SealedKeys == nil && m.Counter == 0 }

func stragglerEntry(identity, secret uint64, invited bool) *logpb.Entry {
	straggler := &logpb.Straggler{Identity: identity, Secret: secret, Invited: invited}
	return &logpb.Entry{Detail: &logpb.Entry_Straggler{Straggler: straggler}}
}

// Invite returns the entry for a secret's holder who is told to join again, or nil if none is needed.
func (s *State) Invite(secretHash []byte) *logpb.Entry {
	stay := s.putOff(secretHash)
	if m := s.members[s.bySecret[string(secretHash)]]; m != nil {
		stay = s.placed(formerOf(m), m)
	}
	if stay == nil || stay.DatesJoins || !s.Remembers() || s.Ended() {
		return nil
	}
	if open := s.invitation(stay.Identity); open != nil && open.CutoffUs == 0 {
		return nil
	}
	return stragglerEntry(identityHash(stay.Identity), hashStart(secretHash), true)
}

// Uninvite returns the entry for an invited client that is turned away for good, or nil if none is needed. Its
// identity's next join is then somebody's own wish. The admission is nil for a resume.
func (s *State) Uninvite(secret []byte, admission *clusterpb.Admission, now time.Duration) *logpb.Entry {
	hash := hashStart(HashSecret(secret))
	for _, straggler := range s.arrivals.GetStragglers() {
		if straggler.Invited && s.Remembers() && (straggler.Secret == hash || answers(straggler, admission, now)) {
			return stragglerEntry(straggler.Identity, hash, false)
		}
	}
	return nil
}

func (s *State) invitation(identity string) *logpb.Straggler {
	hash := identityHash(identity)
	for _, straggler := range s.arrivals.GetStragglers() {
		if straggler.Invited && straggler.Identity == hash {
			return straggler
		}
	}
	return nil
}

// answers reports whether a join takes up an invitation to a stay that is over. A token that was issued since is the app's word that it does not.
func answers(straggler *logpb.Straggler, admission *clusterpb.Admission, now time.Duration) bool {
	return admission != nil && !admission.TakesMissed && straggler.Invited && straggler.CutoffUs != 0 && admission.IssuedUs <= straggler.CutoffUs &&
		now.Microseconds() < straggler.UntilUs && straggler.Identity == identityHash(admission.GetParticipant().GetIdentity())
}

// straggles reports whether a join is for a meeting that has ended, or for a stay that another has replaced.
func (s *State) straggles(secret []byte, admission *clusterpb.Admission, now time.Duration) bool {
	if !s.Remembers() || len(s.arrivals.GetStragglers()) == 0 {
		return false
	}
	hash, asGuest := hashStart(HashSecret(secret)), guestHash(secret, admission)
	return slices.ContainsFunc(s.arrivals.Stragglers, func(straggler *logpb.Straggler) bool {
		return (straggler.Secret == hash || straggler.Secret == asGuest) && straggler.CutoffUs != 0 || answers(straggler, admission, now)
	})
}

// trackStragglers takes each entry before it is applied.
func (s *State) trackStragglers(entry *logpb.Entry) {
	if !s.Remembers() || s.arrivals == nil {
		return
	}
	switch event, told := entry.Event, entry.GetStraggler(); {
	case told != nil:
		s.dropInvitation(told.Identity)
		added := &logpb.Straggler{Identity: told.Identity, Secret: told.Secret, Invited: told.Invited, UntilUs: entry.TimeUs + longestGuestMemory.Microseconds()}
		if !told.Invited {
			added.CutoffUs = entry.TimeUs
		}
		s.addStraggler(added, entry.TimeUs)
	case event.GetJoined() != nil && len(s.arrivals.Stragglers) > 0:
		identity := identityHash(event.GetJoined().Identity)
		if held := entry.GetCredentials(); !held.GetDatesJoins() || held.GetContinues() != 0 {
			s.dropInvitation(identity)
		}
		s.cutOffStragglers(identity, entry.TimeUs)
	case event.GetLeft() != nil:
		if m := s.members[event.GetLeft().Participant]; m != nil && event.Actor != m.Participant.GetId() {
			s.noteUnanswered([]*logpb.Member{m}, entry.TimeUs)
		}
	case event.GetEnded() != nil && event.GetEnded().Reason != signalpb.End_REASON_STORE_RESET:
		s.noteUnanswered(slices.DeleteFunc(s.Members(), func(m *logpb.Member) bool { return m.Participant.GetId() == event.Actor }), entry.TimeUs)
		s.cutOffStragglers(0, entry.TimeUs)
	}
}

// noteUnanswered takes stays that are about to end. A join is repeated with its first token, and is refused anyway once that has expired.
func (s *State) noteUnanswered(members []*logpb.Member, nowUs int64) {
	for _, m := range members {
		if held := m.GetCredentials(); s.Remembers() && s.arrivals != nil && !held.GetDatesJoins() && unanswered(m) {
			untilUs := min(held.GetExpiresUs()-s.clockSkewUs, nowUs+longestGuestMemory.Microseconds())
			s.addStraggler(&logpb.Straggler{Identity: identityHash(m.Participant.GetIdentity()), Secret: hashStart(held.GetSecretHash()), UntilUs: untilUs}, nowUs)
		}
	}
}

// noteInterruptedGuests takes a new era's end of the meeting, after which a released client's guest would be a newcomer to any.
func (s *State) noteInterruptedGuests(nowUs int64) {
	for _, hash := range s.arrivals.Guests {
		s.addStraggler(&logpb.Straggler{Secret: hash, UntilUs: min(s.arrivals.GuestsExpireUs, nowUs+longestGuestMemory.Microseconds())}, nowUs)
	}
}

func (s *State) addStraggler(added *logpb.Straggler, nowUs int64) {
	lapsed := func(old *logpb.Straggler) bool { return old.UntilUs <= nowUs }
	s.arrivals.Stragglers = newest(slices.DeleteFunc(append(s.arrivals.Stragglers, added), lapsed), rememberedEnded)
}

func (s *State) dropInvitation(identity uint64) {
	s.arrivals.Stragglers = slices.DeleteFunc(s.arrivals.Stragglers, func(old *logpb.Straggler) bool { return old.Invited && old.Identity == identity })
}

// cutOffStragglers ends the hopes of one identity's clients, or with 0 of all.
func (s *State) cutOffStragglers(identity uint64, nowUs int64) {
	for _, straggler := range s.arrivals.Stragglers {
		if straggler.CutoffUs == 0 && (identity == 0 || straggler.Identity == identity) {
			straggler.CutoffUs = s.cutoff(&logpb.Credentials{}, nowUs)
		}
	}
}

func (s *State) stragglersUntilUs() (until int64) {
	for _, straggler := range s.arrivals.GetStragglers() {
		until = max(until, straggler.UntilUs)
	}
	return until
}
