package room

import (
	"maps"
	"slices"

	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// formers lists those who left the meeting last, oldest first, so that leaving
// and coming back sheds nothing that the app's server has decided.
type formers []*logpb.Former

func formerOf(m *logpb.Member) *logpb.Former {
	f := &logpb.Former{
		Identity: m.Participant.GetIdentity(), IssuedUs: m.Credentials.GetIssuedUs(), ExpiresUs: m.Credentials.GetExpiresUs(),
		AdminAttributes: map[string]string{}, AdminSetUs: m.AdminSetUs, Override: m.Override,
	}
	for _, key := range m.AdminKeys {
		f.AdminAttributes[key] = m.Participant.Attributes[key]
	}
	return f
}

func (f *formers) add(m *logpb.Member) {
	// Older builds logged nothing of the token.
	if m.Credentials.GetExpiresUs() != 0 || len(m.AdminKeys) > 0 || m.Override != nil {
		*f = append((*f)[max(0, len(*f)+1-rememberedDepartures):], formerOf(m))
	}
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

// take is find for an identity that is back.
func (f *formers) take(identity string) (former *logpb.Former) {
	if i := f.index(identity); i >= 0 {
		former = (*f)[i]
		*f = slices.Delete(*f, i, i+1)
	}
	return former
}

// lastStay returns what holds for an identity that is in the meeting or has been, or else nil.
func (s *State) lastStay(identity string) *logpb.Former {
	if m := s.Identified(identity); m != nil {
		return formerOf(m)
	}
	return s.formers.find(identity)
}

// carriedAttributes returns those that the admin API gave an identity before this
// join. A token that was issued since then has the last word on its own keys.
func carriedAttributes(former *logpb.Former, who *signalpb.Participant, issuedUs int64) map[string]string {
	carried := maps.Clone(former.GetAdminAttributes())
	maps.DeleteFunc(carried, func(key, _ string) bool {
		_, signed := who.Attributes[key]
		return signed && issuedUs > former.AdminSetUs
	})
	return carried
}

// TimedOut reports whether a secret's holder is out of this meeting only for having
// been away, and nobody has joined under that identity since.
func (s *State) TimedOut(secret []byte) bool {
	hash := hashStart(HashSecret(secret))
	return !s.Ended() && slices.ContainsFunc(s.formers, func(f *logpb.Former) bool { return f.TimedOut == hash })
}
