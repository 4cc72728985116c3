package room

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/logpb"
)

// spareAttributeOverrides is how many attribute overrides an identity may have before it forgets the oldest
// deletions of keys that its present token lacks, which only some older token could bring back.
const spareAttributeOverrides = 64

// A transfer token must fit in a client's message, together with her token. These are in bytes.
const maxPortableDeletions, attributeOverrideOverhead = 8 << 10, 20

// rule records a change of attributes that a member did not make itself. A moderator's
// counts only for the keys that the admin API holds.
func (s *State) rule(m *logpb.Member, changes map[string]string, byAdmin bool, nowUs int64) {
	attributeOverrides := map[string]*logpb.AttributeOverride{}
	maps.Copy(attributeOverrides, m.AttributeOverrides)
	for _, key := range slices.Sorted(maps.Keys(changes)) {
		_, held := slices.BinarySearch(m.AdminKeys, key)
		crowded := changes[key] == "" && !signs(m.Credentials, key) && len(attributeOverrides) >= spareAttributeOverrides
		switch value := changes[key]; {
		case !byAdmin && !held:
			continue
		case crowded && s.Version() < version.AbsentPeople:
			delete(attributeOverrides, key)
			continue
		case byAdmin:
			attributeOverrides[key] = &logpb.AttributeOverride{Value: value, CutoffUs: s.cutoffAfter(attributeOverrides[key].GetCutoffUs(), m.Credentials, nowUs)}
		default:
			attributeOverrides[key] = &logpb.AttributeOverride{Value: value, CutoffUs: max(attributeOverrides[key].GetCutoffUs(), m.AdminSetUs, m.Credentials.GetIssuedUs())}
		}
		if crowded {
			delete(attributeOverrides, spareDeletions(attributeOverrides, m.Credentials)[0])
		}
	}
	s.redecide(m, attributeOverrides, m.Override)
}

// spareDeletions returns the deleted keys that a token lacks, oldest first.
func spareDeletions(attributeOverrides map[string]*logpb.AttributeOverride, token *logpb.Credentials) []string {
	deleted := slices.DeleteFunc(slices.Collect(maps.Keys(attributeOverrides)), func(key string) bool { return attributeOverrides[key].Value != "" || signs(token, key) })
	slices.SortFunc(deleted, func(a, b string) int {
		return cmp.Or(cmp.Compare(attributeOverrides[a].CutoffUs, attributeOverrides[b].CutoffUs), cmp.Compare(a, b))
	})
	return deleted
}

// portableAttributeOverrides returns a member's attribute overrides with only as many of the newest spare deletions as a transfer token has space for.
func portableAttributeOverrides(m *logpb.Member) map[string]*logpb.AttributeOverride {
	attributeOverrides, size := maps.Clone(m.AttributeOverrides), 0
	for _, key := range slices.Backward(spareDeletions(attributeOverrides, m.Credentials)) {
		size += len(key) + attributeOverrideOverhead
		if size > maxPortableDeletions {
			delete(attributeOverrides, key)
		}
	}
	return attributeOverrides
}

// reclaim ends the deletion of keys that a member has set again herself. Her next token may carry her own values, as a LiveKit client's does.
func (s *State) reclaim(m *logpb.Member, changes map[string]string) {
	attributeOverrides := maps.Clone(m.AttributeOverrides)
	for key, attributeOverride := range attributeOverrides {
		if changes[key] != "" && attributeOverride.Value == "" {
			attributeOverrides[key] = &logpb.AttributeOverride{CutoffUs: attributeOverride.CutoffUs, Reclaimed: true}
		}
	}
	s.redecide(m, attributeOverrides, m.Override)
}

// addsAttributeOverrides reports whether rule would make or lengthen an attribute override.
func addsAttributeOverrides(m *logpb.Member, changes map[string]string, byAdmin bool) bool {
	for key, value := range changes {
		attributeOverride := m.AttributeOverrides[key]
		if makes, lengthens := attributeOverride == nil && byAdmin, attributeOverride != nil && len(value) > len(attributeOverride.Value); makes || lengthens {
			return true
		}
	}
	return false
}

// carriedAttributeOverrides returns an identity's attribute overrides once it has joined with a token, and the values that they impose.
// A newer token has the last word on its own keys, and from then on the newest token has.
func carriedAttributeOverrides(departed *logpb.DepartedParticipant, token *logpb.Credentials, attributes map[string]string) (attributeOverrides map[string]*logpb.AttributeOverride, imposed map[string]string) {
	if len(departed.GetAdminAttributes())+len(departed.GetAttributeOverrides()) == 0 {
		return nil, nil
	}
	attributeOverrides, imposed = map[string]*logpb.AttributeOverride{}, map[string]string{}
	// Before version 3, all of an identity's keys had one time.
	for key, value := range departed.AdminAttributes {
		attributeOverrides[key] = &logpb.AttributeOverride{Value: value, CutoffUs: max(departed.AdminSetUs, departed.IssuedUs)}
	}
	maps.Copy(attributeOverrides, departed.AttributeOverrides)
	for key, attributeOverride := range attributeOverrides {
		if token.GetIssuedUs() > attributeOverride.CutoffUs && (attributeOverride.Superseded || signs(token, key)) {
			attributeOverrides[key] = &logpb.AttributeOverride{Value: attributes[key], CutoffUs: token.IssuedUs - 1, Superseded: true}
		} else if !attributeOverride.Reclaimed {
			imposed[key] = attributeOverride.Value
		}
	}
	return attributeOverrides, imposed
}

// inherit gives a member that has just joined what the admin API decided about its attributes in earlier sessions.
func inherit(m *logpb.Member, departed *logpb.DepartedParticipant) {
	attributeOverrides, imposed := carriedAttributeOverrides(departed, m.Credentials, m.Participant.Attributes)
	// Somebody who was moved here may have set a key that the admin API had freed.
	maps.DeleteFunc(imposed, func(key, value string) bool { return value == "" && m.Participant.Attributes[key] != "" })
	m.AttributeOverrides, m.AdminKeys = attributeOverrides, adminKeys(m, imposed, true)
}

// GatewayKeyPrefix begins the attributes in which a gateway describes a LiveKit client. They give her name, and say whether she is an agent.
const GatewayKeyPrefix = "livekit."

func hasGatewaysKey(attributes map[string]string) bool {
	for key := range attributes {
		if strings.HasPrefix(key, GatewayKeyPrefix) {
			return true
		}
	}
	return false
}
