package session

import (
	"time"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// A ticket can name a claim that the store has lost, and no commit that would start an era. The store answers
// only after a commit, so it has gone back if it lacks a claim that was known before the question.

// eraPatience is how long such a session waits for an era, which takes everybody along. The room's next question asks for one.
const eraPatience = 2 * time.Second

// contradicts reports whether a claim cannot have come before the newest.
func contradicts(claim, newest *logpb.Claim) bool {
	return claim.GetEpoch() > newest.GetEpoch() || claim.GetEpoch() == newest.GetEpoch() && claim.GetOwner().GetId() != newest.GetOwner().GetId()
}

// fallBackTo takes the store's answer to a question that followed all the claims which the room knows of.
func (r *Room) fallBackTo(now time.Time, newest *logpb.Claim) {
	lost := contradicts(r.claim, newest)
	for _, s := range r.sessions {
		if s.disowned.IsZero() && contradicts(s.served, newest) {
			s.disowned = now
		}
		if s.state != closing && (lost || !s.disowned.IsZero()) {
			s.detach()
			r.retryLater(now)
		}
	}
	if lost {
		r.claim = nil
	}
}

// lostEpoch returns that of a claim which the store has lost, or 0. A ticket of another era or shard shows no loss,
// and shards that were founded together have the same era.
func (s *Session) lostEpoch() uint64 {
	epoch := s.served.GetEpoch()
	if s.disowned.IsZero() || room.Epoch(epoch).Era() != room.Epoch(s.room.claim.GetEpoch()).Era() || s.fromThisShard == nil || !s.fromThisShard() {
		return 0
	}
	return epoch
}

// endIfDisowned ends a session whose claim the store has lost, once it has waited in vain for an era.
func (s *Session) endIfDisowned(now time.Time) {
	const why = "the store has lost changes that this client has seen"
	switch {
	case now.Sub(s.disowned) < eraPatience:
	// A client takes nothing from an epoch below its last, so it cannot join again by itself.
	case s.served.GetEpoch() > s.room.claim.GetEpoch():
		s.End(Failure(signalpb.Error_CODE_GONE, why))
	default:
		s.End(Failure(signalpb.Error_CODE_REJOIN, why))
	}
}
