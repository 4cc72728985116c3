package owner

import (
	"encoding/binary"

	"github.com/lanternwork/lantern/internal/media/plane"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// An owner that is cut off from the store cannot hear from it that it was replaced. So a
// successor to a crash tells it so. It also gives its clients a proof, which they show to their old
// owner, as no server may have a way there. That is sealed under the workers' key, so no participant can make one.

// superseded takes a later owner's word that the store has replaced this one, which
// stops if that one is serving. Either way its gateways are told, as they may be cut off from the store too.
func (o *Owner) superseded(claim *logpb.Claim, serving bool) {
	// The notice may be for an earlier process at this address.
	if o.phase >= Relaying || claim.Previous.GetId() != o.claim.Owner.GetId() {
		return
	}
	o.reception.referTo(claim)
	if !serving {
		o.reception.sendOn()
		return
	}
	o.log.Info("room lost", "to", claim.Owner.GetName(), "told_by", "its successor")
	o.stopFor(claim)
}

// stopFor stops an owner that a claim has replaced. A client's proof tells only the claim's time, so the worker may have to pass the readings on later.
func (o *Owner) stopFor(claim *logpb.Claim) {
	o.revoked.Store(true)
	o.meters.part(o.transports.standby, claimedAt(claim)) //mutant:parting-readings
	o.host.Readings.SendParting(o.name, claim)
	o.leaveDoor(claim)
	o.stop()
}

// Successor returns the latest claim that has replaced this owner, or nil. Call it only in the owner's turn.
func (o *Owner) Successor() *logpb.Claim { return o.reception.next }

func (o *ownership) successionContext() []byte { return append([]byte("succession\x00"), o.name...) }

// successionProof returns nil unless the room came here by a crash. After a drain the old
// owner has to go on, as a relay, or in case an outage keeps the successor from starting.
func (o *ownership) successionProof() []byte {
	claim := o.claim
	if cause := claim.GetCause(); cause != logpb.Claim_CAUSE_FAILED && cause != logpb.Claim_CAUSE_RELEASED {
		return nil
	}
	plain := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, claim.Epoch), uint64(claim.TimeUs))
	return o.host.Keys.Seal(plain, o.successionContext())
}

// noticed takes a client's word that the room has a later owner.
func (o *Owner) noticed(notice plane.Notice) {
	if o.phase == Stopped {
		return
	}
	if claim := o.provenClaim(notice); claim != nil {
		o.stopFor(claim)
	}
}

// provenClaim returns what a client's proof tells of a later claim, or nil if it is no true one.
func (o *ownership) provenClaim(notice plane.Notice) *logpb.Claim {
	plain, err := o.host.Keys.Open(notice.Proof, o.successionContext())
	if err != nil || len(plain) != 16 {
		return nil
	}
	epoch, claimed := binary.BigEndian.Uint64(plain), int64(binary.BigEndian.Uint64(plain[8:]))
	// Epochs are a shard's own. The time rules out an old proof from another shard.
	if epoch <= o.epoch || claimed < o.claim.GetTimeUs() {
		return nil
	}
	o.log.Info("room lost", "to_epoch", epoch, "told_by", notice.Peer.Identity)
	return &logpb.Claim{Epoch: epoch, TimeUs: claimed}
}

// startServing stops the room's failed owners, once a gateway has reached this one or the meeting has ended.
// Until then nobody can be removed or muted, and those owners may be all that their clients have.
func (o *ownership) startServing() {
	if !o.serving {
		o.serving = true
		o.tellFailedOwners()
	}
}

func (o *ownership) tellFailedOwners() {
	for _, p := range o.state.FailedOwners() {
		if p.Worker.Id == o.claim.Owner.GetId() {
			continue
		}
		claim := &logpb.Claim{Epoch: o.epoch, Cause: logpb.Claim_CAUSE_FAILED, Owner: o.claim.Owner, TimeUs: o.claim.TimeUs, Previous: p.Worker, PreviousEpoch: p.Epoch}
		request := &clusterpb.HandoffRequest{Room: o.name, Notice: claim}
		if o.serving || p.Overruled {
			request.Claim, request.Notice = claim, nil
		}
		o.host.Handoffs.Evict(request)
	}
}

// proveRunning writes to the log, if an earlier owner's drain may have failed. Where no
// message reaches that owner, it goes on until the store shows an entry of a later one.
func (r *reception) proveRunning() {
	if len(r.state.FailedOwners()) > 1 {
		r.journal.propose(&logpb.Entry{Detail: &logpb.Entry_Checkpoint{Checkpoint: &logpb.Checkpoint{}}})
	}
}
