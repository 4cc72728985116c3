package room

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// MaySend reports whether grants allow sending messages.
func MaySend(g *signalpb.Grants) bool {
	if g != nil && g.Message != nil {
		return *g.Message
	}
	return g.GetPublish() || g.GetSubscribe() || g.GetModerate()
}

// MayRead reports whether grants allow reading messages to the whole room. A
// private message always reaches its recipient.
func MayRead(g *signalpb.Grants) bool {
	return MaySend(g) || g.GetSubscribe() || g.GetModerate() || g.GetFullFeed()
}

// Explicit returns grants in which the right to send messages is stated, and not implied.
func Explicit(g *signalpb.Grants) *signalpb.Grants {
	explicit := &signalpb.Grants{}
	proto.Merge(explicit, g)
	explicit.Message = new(MaySend(g))
	return explicit
}

// narrowed returns grants without what some others lack, which includes being seen.
func narrowed(g, limit *signalpb.Grants) *signalpb.Grants {
	all := &signalpb.GrantsChange{
		Publish: &limit.Publish, Subscribe: &limit.Subscribe, Moderate: &limit.Moderate, Hidden: &limit.Hidden,
		Message: limit.Message, Microphone: limit.Microphone, Camera: limit.Camera, Screen: limit.Screen,
	}
	g = changed(g, denialsOf(&logpb.Override{Change: all}))
	g.FullFeed = g.FullFeed && limit.FullFeed
	return g
}

// Hidden reports whether a participant is left out of rosters.
func Hidden(p *signalpb.Participant) bool { return p.GetGrants().GetHidden() }

// lockedKey returns the first key of a change that the app's server has set, in
// the holder's token or through the admin API.
func lockedKey(holder *logpb.Member, changes map[string]string) (key string, found bool) {
	for _, key := range slices.Sorted(maps.Keys(changes)) {
		_, signed := slices.BinarySearch(signedKeys(holder), key)
		if _, set := slices.BinarySearch(holder.GetAdminKeys(), key); set || signed && !holder.GetCredentials().GetEditableAttributes() {
			return key, true
		}
	}
	return "", false
}

// signedKeys returns the keys of the attributes in a participant's token, sorted.
func signedKeys(m *logpb.Member) []string {
	if keys := m.GetCredentials().GetSignedKeys(); len(keys) > 0 {
		return keys
	}
	return m.GetCredentials().GetGrants().GetSignedKeys()
}

// lockedAttribute is the refusal of a change to a lockedKey.
func lockedAttribute(key string) *signalpb.Error {
	return refuse(signalpb.Error_CODE_FORBIDDEN, "the app's server set the attribute %s, so its holder cannot change it", quoted(key))
}

// signs reports whether a participant's token has an attribute.
func signs(token *logpb.Credentials, key string) bool {
	_, signed := slices.BinarySearch(token.GetSignedKeys(), key)
	return signed
}

// adminKeys returns the keys that the admin API holds once a change has been merged.
// Deleting one frees it, so that the app can lower a hand that its owner may raise again.
// A token's key stays, unless its holder may edit it.
func adminKeys(m *logpb.Member, changes map[string]string, byAdmin bool) []string {
	keys := slices.Clone(m.AdminKeys)
	if byAdmin {
		keys = slices.AppendSeq(keys, maps.Keys(changes))
		slices.Sort(keys)
	}
	return slices.DeleteFunc(slices.Compact(keys), func(key string) bool {
		return m.Participant.Attributes[key] == "" && (!signs(m.Credentials, key) || m.Credentials.EditableAttributes)
	})
}
