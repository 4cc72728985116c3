package session

import (
	"cmp"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// A session from an earlier era of the store cannot go on. If the room has come through, its owner knows who may join again.

func newEra() *signalpb.Error {
	return Failure(signalpb.Error_CODE_REJOIN, "the store began a new era")
}

// mayHaveLost reports whether a meeting that has no room may have been lost with the store, and not have ended.
func (store Store) mayHaveLost(life uint64) bool {
	return life < store.EraStart && room.Epoch(store.EraStart).Early(store.Clock) && !store.Past.Covers(room.Epoch(life), store.Clock)
}

// outlived reports a session whose meeting an owner might take for lost, though the gateway knows that it has ended.
func (s *Session) outlived(store Store) bool {
	life := cmp.Or(s.life, s.admission.GetPrevious().GetLife())
	if life == 0 || life >= s.room.eraStart(store) {
		return false
	}
	// The number of shards changes only while there are no rooms.
	return s.resharded != nil && s.resharded() || store.Past.Outlasts(s.room.name, room.Epoch(life))
}

// eraStart is the first epoch of the newest era that the store or the room is known to be in.
func (r *Room) eraStart(store Store) uint64 {
	return max(store.EraStart, uint64(room.FirstEpoch(room.Epoch(r.claim.GetEpoch()).Era())))
}

// forgotten reports that the session dates from an earlier era, and is not being carried over.
func (s *Session) forgotten(store Store) bool {
	epoch := cmp.Or(s.served.GetEpoch(), s.life)
	return epoch != 0 && epoch < store.EraStart && (!s.joining() || !s.waited)
}

// endIfLost takes word that there is no room, and sends the client to join again if its meeting may have been lost.
func (s *Session) endIfLost(store Store) bool {
	lost := s.forgotten(store) && store.mayHaveLost(s.life) && !s.outlived(store)
	if lost {
		s.End(newEra())
	}
	return lost
}

// carryOver takes a guest into a new era, once the room is in that or has no owner. Her connection
// has held, so she was neither denied nor sent away, and her token needs no second check.
func (s *Session) carryOver(store Store) {
	claim, start := s.room.claim, s.room.eraStart(store)
	if s.joining() && s.waited && s.life != 0 && s.life < start && (claim.GetOwner() == nil || claim.GetEpoch() >= start) {
		s.detach()
		s.life, s.expired, s.admission.CarriedOver = 0, false, true
	}
}
