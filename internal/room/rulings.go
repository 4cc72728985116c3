package room

import (
	"cmp"
	"maps"
	"slices"

	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/logpb"
)

// spareRulings is how many rulings an identity may have before it forgets the oldest
// deletions of keys that its present token lacks, which only some older token could bring back.
const spareRulings = 64

// A pass must fit in a client's message, together with her token. These are in bytes.
const maxPortableDeletions, rulingOverhead = 8 << 10, 20

// rule records a change of attributes that a member did not make itself. A moderator's
// counts only for the keys that the admin API holds.
func (s *State) rule(m *logpb.Member, changes map[string]string, byAdmin bool, nowUs int64) {
	rulings := map[string]*logpb.Ruling{}
	maps.Copy(rulings, m.Rulings)
	for _, key := range slices.Sorted(maps.Keys(changes)) {
		_, held := slices.BinarySearch(m.AdminKeys, key)
		crowded := changes[key] == "" && !signs(m.Credentials, key) && len(rulings) >= spareRulings
		switch value := changes[key]; {
		case !byAdmin && !held:
			continue
		case crowded && s.Version() < version.AbsentPeople:
			delete(rulings, key)
			continue
		case byAdmin:
			rulings[key] = &logpb.Ruling{Value: value, CutoffUs: s.cutoffAfter(rulings[key].GetCutoffUs(), m.Credentials, nowUs)}
		default:
			rulings[key] = &logpb.Ruling{Value: value, CutoffUs: max(rulings[key].GetCutoffUs(), m.AdminSetUs, m.Credentials.GetIssuedUs())}
		}
		if crowded {
			delete(rulings, spareDeletions(rulings, m.Credentials)[0])
		}
	}
	s.redecide(m, rulings, m.Override)
}

// spareDeletions returns the deleted keys that a token lacks, oldest first.
func spareDeletions(rulings map[string]*logpb.Ruling, token *logpb.Credentials) []string {
	deleted := slices.DeleteFunc(slices.Collect(maps.Keys(rulings)), func(key string) bool { return rulings[key].Value != "" || signs(token, key) })
	slices.SortFunc(deleted, func(a, b string) int {
		return cmp.Or(cmp.Compare(rulings[a].CutoffUs, rulings[b].CutoffUs), cmp.Compare(a, b))
	})
	return deleted
}

// portableRulings returns a member's rulings with only as many of the newest spare deletions as a pass has space for.
func portableRulings(m *logpb.Member) map[string]*logpb.Ruling {
	rulings, size := maps.Clone(m.Rulings), 0
	for _, key := range slices.Backward(spareDeletions(rulings, m.Credentials)) {
		size += len(key) + rulingOverhead
		if size > maxPortableDeletions {
			delete(rulings, key)
		}
	}
	return rulings
}

// reclaim ends the deletion of keys that a member has set again herself. Her next token may carry her own values, as a LiveKit client's does.
func (s *State) reclaim(m *logpb.Member, changes map[string]string) {
	rulings := maps.Clone(m.Rulings)
	for key, ruling := range rulings {
		if changes[key] != "" && ruling.Value == "" {
			rulings[key] = &logpb.Ruling{CutoffUs: ruling.CutoffUs, Reclaimed: true}
		}
	}
	s.redecide(m, rulings, m.Override)
}

// addsRulings reports whether rule would make or lengthen a ruling.
func addsRulings(m *logpb.Member, changes map[string]string, byAdmin bool) bool {
	for key, value := range changes {
		ruling := m.Rulings[key]
		if makes, lengthens := ruling == nil && byAdmin, ruling != nil && len(value) > len(ruling.Value); makes || lengthens {
			return true
		}
	}
	return false
}

// carriedRulings returns an identity's rulings once it has joined with a token, and the values that they impose.
// A newer token has the last word on its own keys, and from then on the newest token has.
func carriedRulings(departed *logpb.Former, token *logpb.Credentials, attributes map[string]string) (rulings map[string]*logpb.Ruling, imposed map[string]string) {
	if len(departed.GetAdminAttributes())+len(departed.GetRulings()) == 0 {
		return nil, nil
	}
	rulings, imposed = map[string]*logpb.Ruling{}, map[string]string{}
	// Before version 3, all of an identity's keys had one time.
	for key, value := range departed.AdminAttributes {
		rulings[key] = &logpb.Ruling{Value: value, CutoffUs: max(departed.AdminSetUs, departed.IssuedUs)}
	}
	maps.Copy(rulings, departed.Rulings)
	for key, ruling := range rulings {
		if token.GetIssuedUs() > ruling.CutoffUs && (ruling.Superseded || signs(token, key)) {
			rulings[key] = &logpb.Ruling{Value: attributes[key], CutoffUs: token.IssuedUs - 1, Superseded: true}
		} else if !ruling.Reclaimed {
			imposed[key] = ruling.Value
		}
	}
	return rulings, imposed
}

// inherit gives a member that has just joined what the admin API decided about its attributes in earlier sessions.
func inherit(m *logpb.Member, departed *logpb.Former) {
	rulings, imposed := carriedRulings(departed, m.Credentials, m.Participant.Attributes)
	// Somebody who was moved here may have set a key that the admin API had freed.
	maps.DeleteFunc(imposed, func(key, value string) bool { return value == "" && m.Participant.Attributes[key] != "" })
	m.Rulings, m.AdminKeys = rulings, adminKeys(m, imposed, true)
}
