package owner

import (
	"time"

	"github.com/lanternwork/lantern/internal/media/plane"
	"github.com/lanternwork/lantern/internal/worker/handoff"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// This file has what a worker tells and asks an owner. Any goroutine may call these methods.

// Room returns the room's name.
func (o *Owner) Room() string { return o.name }

// Shard returns the position of the shard that assigned the room.
func (o *Owner) Shard() int { return o.shard }

// Epoch returns the epoch of the owner's claim.
func (o *Owner) Epoch() uint64 { return o.epoch }

// TurnBegan returns when the owner's present turn began, on the worker's clock, or 0 between turns.
func (o *Owner) TurnBegan() time.Duration { return time.Duration(o.turnBegan.Load()) }

// Traffic returns what the room has sent and received under this owner.
func (o *Owner) Traffic() plane.RoomTraffic { return o.media.Traffic() }

// Holding returns what a shard's new leader must be told of the room, or nil if the claim is known to be revoked.
func (o *Owner) Holding() *clusterpb.Holding {
	if o.revoked.Load() {
		return nil
	}
	return &clusterpb.Holding{Room: o.name, Epoch: o.epoch, Position: o.acked.Load()}
}

// LeaderChanged follows the worker's Sync with a new leader of the room's shard.
func (o *Owner) LeaderChanged() {
	o.Post(o.resend)
	o.Post(o.vouch)
}

// Acked takes the store's word that the log has committed through a position.
func (o *Owner) Acked(position uint64) {
	o.acked.Store(max(o.acked.Load(), position))
	o.postBrief(func() { o.committed(position) })
}

// SetStandbys names the worker that will take the room over, and the one after it. Either may be nil.
func (o *Owner) SetStandbys(first, second *logpb.Worker) {
	o.Post(func() { o.transports.setStandbys(first, second) })
}

// Streaming reports whether anybody in the room has lately sent media.
func (o *Owner) Streaming() bool { return o.media.Streaming() }

// ReadMeters has the owner tell its standby of everybody's bytes, or of those whose count has grown enough.
func (o *Owner) ReadMeters(everybody bool) {
	if o.meters.asked.CompareAndSwap(false, true) {
		o.postBrief(func() { o.meters.read(o.transports.standby, everybody) })
	}
}

// Backfill takes a page of the records from before the snapshot.
func (o *Owner) Backfill(page *clusterpb.History) { o.Post(func() { o.backfill(page) }) }

// Revoke takes the store's word that the room has a newer claim, or none.
func (o *Owner) Revoke(m *clusterpb.Revoke) {
	o.revoked.Store(true)
	o.Post(func() { o.revoke(m) })
}

// GiveWay tells the owner that its own worker has been assigned a newer claim on the room.
// The caller holds the worker's lock, as for Take.
func (o *Owner) GiveWay(claim *logpb.Claim) {
	release := o.webhooks.holdSuccessors()
	o.Post(func() {
		defer release()
		o.revoke(&clusterpb.Revoke{Claim: claim})
	})
}

// Evict takes the word of a later owner, which is serving the room, that the store has replaced this one.
func (o *Owner) Evict(claim *logpb.Claim) { o.Post(func() { o.superseded(claim, true) }) }

// WorkerFailed keeps a room that is being drained from a failed worker from waiting for it.
func (o *Owner) WorkerFailed(id uint64) {
	if o.claim.Cause == logpb.Claim_CAUSE_DRAINED && o.claim.Previous.GetId() == id {
		o.Post(o.incoming.giveUp)
	}
}

// AsOldOwner returns the part that answers a later owner's request.
func (o *Owner) AsOldOwner() handoff.OldOwner { return o.outgoing }

// Take gives an owner new sessions. The caller holds the worker's lock, so the owner
// has not been forgotten, and will look at its mailbox once more.
func (o *Owner) Take(sessions []*Session) {
	for _, s := range sessions {
		s.owner.Store(o)
	}
	o.Post(func() { o.reception.accept(sessions) })
}
