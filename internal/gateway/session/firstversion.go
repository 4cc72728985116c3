package session

import (
	"maps"
	"slices"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// Gateways are upgraded before workers. A worker of the first version, which is the one
// that takes no batches, would acknowledge things that it does not enforce. They stop here.

// tokenGuard is what a session needs to keep its token's attributes locked.
type tokenGuard struct {
	keys keyKnowledge
	// signedKeys are those of the token's attributes, once they are known.
	signedKeys []string
	held       []*signalpb.Request
}

type keyKnowledge uint8

const (
	keysUnknown keyKnowledge = iota
	keysKnown
	// keysUnreadable lasts while the requests that waited in vain are answered.
	keysUnreadable
)

func guardOf(join *clusterpb.Admission) tokenGuard {
	if join == nil {
		return tokenGuard{}
	}
	return tokenGuard{keys: keysKnown, signedKeys: slices.Sorted(maps.Keys(join.GetParticipant().GetAttributes()))}
}

// prepareForFirstVersion reports whether a join may go to such a worker.
func (s *Session) prepareForFirstVersion() bool {
	if room.FirstVersionIgnores(s.admission.GetGrants()) {
		// Any other join may be in the log already, so it waits for a newer owner.
		if s.freshJoin() {
			s.End(room.OwnerTooOld())
		}
		return false
	}
	if len(s.signedKeys) > 0 {
		s.admission.Grants.SignedKeys = s.signedKeys
	}
	return true
}

// keyReading is a room's question to the store about its people's tokens. One is open at a time.
type keyReading struct {
	// asking are the sessions that the open question is for, and next those that came since.
	asking, next []*Session
}

func (s *Session) atFirstVersion() bool { return s.state == live && !s.subscription.TakesBatches() }

// ownAttributes returns what a change does to the asker's own attributes.
func (s *Session) ownAttributes(change *signalpb.Change) map[string]string {
	if subject := change.GetAttributes().GetParticipant(); subject != 0 && subject != s.participant {
		return nil
	}
	return change.GetAttributes().GetValues()
}

// holdForKeys reports whether a request must wait until the log has said which attributes the token has, which
// a resume does not show. Later requests wait behind it.
func (s *Session) holdForKeys(m *signalpb.Request) bool {
	switch r := s.room; {
	case len(s.held) >= maxRemembered:
		s.Evict("too many requests are waiting")
		return true
	case len(s.held) > 0:
	case s.keys != keysUnknown || !s.atFirstVersion() || len(s.ownAttributes(m.GetChange())) == 0:
		return false
	default:
		r.keyReading.next = append(r.keyReading.next, s)
		r.readKeys()
	}
	s.held = append(s.held, m)
	return true
}

func (r *Room) readKeys() {
	if k := &r.keyReading; len(k.asking) == 0 && len(k.next) > 0 {
		k.asking, k.next = k.next, nil
		r.host.ReadState()
	}
}

// StateRead takes the answer to [Host.ReadState], which is nil if there was none.
func (r *Room) StateRead(state *room.State) {
	asking := r.keyReading.asking
	r.keyReading.asking = nil
	for _, s := range asking {
		held := s.held
		if s.held, s.keys = nil, keysUnreadable; state != nil {
			s.keys, s.signedKeys = keysKnown, room.SignedKeys(state.Member(s.participant))
		}
		for _, m := range held {
			if s.state != ended {
				s.request(m)
			}
		}
		if state == nil {
			s.keys = keysUnknown
		}
	}
	r.readKeys()
}

// firstVersionRefusal returns why a change must not reach the session's owner, or nil.
func (s *Session) firstVersionRefusal(change *signalpb.Change) *signalpb.Error {
	if !s.atFirstVersion() {
		return nil
	}
	own := s.ownAttributes(change)
	if room.FirstVersionForgets(change, s.participant) || len(own) > 0 && s.keys != keysKnown {
		return room.OwnerTooOld()
	}
	for _, key := range s.signedKeys {
		if _, changed := own[key]; changed {
			return room.LockedAttribute(key)
		}
	}
	return nil
}
