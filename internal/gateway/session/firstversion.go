package session

import (
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// Gateways are upgraded before workers. A worker of the first version, which is the one
// that takes no batches, would acknowledge things that it does not enforce. They stop here.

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

// firstVersionRefusal returns why a change must not reach the session's owner, or nil.
func (s *Session) firstVersionRefusal(change *signalpb.Change) *signalpb.Error {
	if s.state != live || s.subscription.TakesBatches() {
		return nil
	}
	if room.FirstVersionForgets(change, s.participant) {
		return room.OwnerTooOld()
	}
	if subject := change.GetAttributes().GetParticipant(); subject != 0 && subject != s.participant {
		return nil
	}
	for _, key := range s.signedKeys {
		if _, changed := change.GetAttributes().GetValues()[key]; changed {
			return room.LockedAttribute(key)
		}
	}
	return nil
}
