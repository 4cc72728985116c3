package room

import (
	"slices"

	"github.com/lanternwork/lantern/proto/logpb"
)

// formers lists those who left the meeting last, oldest first, so that leaving
// and coming back sheds nothing that the app's server has decided. Earlier ones are bygones.
type formers []*logpb.Former

func formerOf(m *logpb.Member) *logpb.Former {
	f := &logpb.Former{
		Identity: m.Participant.GetIdentity(), IssuedUs: m.Credentials.GetIssuedUs(), ExpiresUs: m.Credentials.GetExpiresUs(),
		AdminAttributes: map[string]string{}, AdminSetUs: m.AdminSetUs, Override: m.Override, Rulings: m.Rulings,
	}
	for _, key := range m.AdminKeys {
		if m.Rulings[key] == nil {
			f.AdminAttributes[key] = m.Participant.Attributes[key]
		}
	}
	return f
}

func (s *State) addFormer(m *logpb.Member) *logpb.Former {
	excess := max(0, len(s.formers)+1-rememberedDepartures)
	added := s.placed(formerOf(m), m)
	for _, former := range s.formers[:excess] { // A log that an earlier release lowered can have several too many.
		s.bygones.add(former)
	}
	s.formers = append(s.formers[excess:], added)
	return added
}

func (f *formers) index(identity string) int {
	return slices.IndexFunc(*f, func(former *logpb.Former) bool { return former.Identity == identity })
}

// find returns nil if the identity is not listed.
func (f *formers) find(identity string) *logpb.Former {
	if i := f.index(identity); i >= 0 {
		return (*f)[i]
	}
	return nil
}

// former returns what holds for an identity that has left the meeting, or else nil.
func (s *State) former(identity string) *logpb.Former {
	if former := s.formers.find(identity); former != nil {
		return former
	}
	return s.bygones.find(identity)
}

// takeFormer is former for an identity that is back.
func (s *State) takeFormer(identity string) *logpb.Former {
	i := s.formers.index(identity)
	if i < 0 {
		return s.bygones.take(identity)
	}
	former := s.formers[i]
	s.formers = slices.Delete(s.formers, i, i+1)
	return former
}

// lastStay returns what holds for an identity that is in the meeting or has been, or else nil.
func (s *State) lastStay(identity string) *logpb.Former {
	if m := s.Identified(identity); m != nil {
		return formerOf(m)
	}
	return s.former(identity)
}

// TimedOut reports whether a secret's holder is out of this meeting only for having
// been away, and nobody has joined under that identity since.
func (s *State) TimedOut(secret []byte) bool {
	former := s.away(secret)
	return former != nil && !former.Removed //mutant:removed-not-invited
}

// RemovedWhileAway reports whether a secret's holder timed out, and was then removed.
func (s *State) RemovedWhileAway(secret []byte) bool { return s.away(secret).GetRemoved() }

func (s *State) away(secret []byte) *logpb.Former {
	if former := s.putOff(HashSecret(secret)); former.GetTimedOut() != 0 && !s.Ended() {
		return former
	}
	return nil
}
