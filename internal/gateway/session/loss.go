package session

import (
	"cmp"
	"time"

	"github.com/lanternwork/lantern/internal/room/epochs"
	"github.com/lanternwork/lantern/internal/room/joining"
	"github.com/lanternwork/lantern/internal/storeid"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// This file has what sessions do when the store has lost something that they know.

// fallBackTo takes the store's answer to a question that followed all the claims which the room knows of.
// The store answers only after a commit, so it has gone back if it lacks one of those.
func (r *Room) fallBackTo(now time.Time, newest *logpb.Claim) {
	lost := r.claim.GetEpoch() > newest.GetEpoch() || r.claim.GetEpoch() == newest.GetEpoch() && r.claim.GetOwner().GetId() != newest.GetOwner().GetId()
	lineage := r.host.Store().Lineage
	for _, s := range r.all() {
		switch {
		case s.state == closing:
		// A client takes nothing from an epoch below its last, so it waits for a claim that leaps over that, if one can come.
		case s.served.GetEpoch() > newest.GetEpoch() && !epochs.NextMayLeap(newest, lineage):
			s.End(joining.SessionLost())
		case lost:
			s.detach()
			r.retryLater(now)
		}
	}
	if lost {
		r.claim = nil
	}
}

// whyNoRoom returns the reason for which a session ends if the store has no log of its room.
func (s *Session) whyNoRoom() *signalpb.Error {
	if store := s.room.host.Store(); s.fromEarlierEra(store) || s.lineage != 0 && s.lineage != store.Lineage && !s.fromOtherStore(store) {
		return joining.SessionLost()
	}
	return joining.MeetingEnded()
}

// fromEarlierEra reports that the session dates from before the store's present era.
func (s *Session) fromEarlierEra(store Store) bool {
	epoch := cmp.Or(s.served.GetEpoch(), s.meetingID, s.admission.GetPrevious().GetLife())
	return epoch != 0 && epoch < store.EraStart && !s.fromOtherStore(store)
}

// fromOtherStore reports that the room's name has passed to another shard since the session's meeting, which was over by then.
// That shard's eras and lineages say nothing about it.
func (s *Session) fromOtherStore(store Store) bool {
	return storeid.ID(s.storeID).Conflicts(storeid.ID(store.ID))
}

// lostByItsShard reports that the room's name has passed to another shard, and that the meeting's own has begun an era since.
// The meeting may then have run until that, whatever the other shard says.
func (s *Session) lostByItsShard() bool {
	host, epoch := s.room.host, cmp.Or(s.served.GetEpoch(), s.meetingID)
	return s.fromOtherStore(host.Store()) && epoch != 0 && epoch < host.EraStart(s.storeID)
}

// recoverable reports that a resume may be added to a log which a new era has left without it. A client that has been
// attached on this connection would have been told if its session had ended. Any other may have slept through that,
// and is believed only if nothing is left that could speak for anybody, since every call would end otherwise.
func (s *Session) recoverable(store Store) bool {
	young := store.eraBeganWithin(joining.RecoveryTime)
	return !s.joining() && (s.attachment > 0 || store.NothingSurvived && young && s.storeID != 0 && s.storeID == store.ID)
}

func (store Store) eraBeganWithin(age time.Duration) bool {
	return epochs.Epoch(store.EraStart).Generation() >= epochs.GenerationAt(time.Unix(0, int64(store.Clock-age)))
}

// vouchingTime is how long after a new era every gateway that reaches it has spoken for its clients.
const vouchingTime = 10 * time.Second

// mayBeRecoveredElsewhere reports that the client only tries this gateway, and keeps a connection to one that may be about to speak for it.
func (s *Session) mayBeRecoveredElsewhere() bool {
	store := s.room.host.Store()
	return s.probe && !s.joining() && s.attachment == 0 && s.fromEarlierEra(store) && store.eraBeganWithin(vouchingTime)
}

// awaitsRecovery reports that a room must be made for the session if the store has none.
func (s *Session) awaitsRecovery(store Store) bool {
	return s.state != closing && s.fromEarlierEra(store) && s.recoverable(store)
}

// carryOver takes a guest into a new era, once the room is in that or has no owner. Her connection
// has held, so she was neither denied nor sent away, and her token needs no second check.
func (s *Session) carryOver(store Store) {
	claim, start := s.room.claim, store.EraStart
	if s.joining() && s.waited && s.meetingID != 0 && s.meetingID < start && (claim.GetOwner() == nil || claim.GetEpoch() >= start) {
		s.detach()
		s.meetingID, s.expired, s.admission.CarriedOver = 0, false, true
	}
}
