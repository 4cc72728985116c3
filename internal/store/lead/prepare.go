package lead

import (
	"maps"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/health"
	"github.com/lanternwork/lantern/internal/placement"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// From its claim until its successor runs, a drained room can commit nothing. So
// the successor is sent the log first, and the claim waits until it has loaded
// that. The placer takes the move as made meanwhile. Preparing commits nothing,
// so a term that ends leaves nothing to undo.

// prepareLimit is how long a claim waits for its successor to load the room.
const prepareLimit = time.Second

// preparation is a planned move whose claim is held back.
type preparation struct {
	placement.Move
	// from is the claim that the room still runs under.
	from  *logpb.Claim
	began time.Time
	// loaded is how far the successor has the log, or 0 until it says so.
	loaded uint64
}

// claimMoves makes the claims that the round's plan and the preparations call for,
// and leaves just those in its Moves.
func (t *Term) claimMoves() {
	r := &t.round
	planned := r.Moves
	r.Moves = nil
	for _, move := range planned {
		t.plan(move)
	}
	for _, name := range slices.Sorted(maps.Keys(t.preparing)) {
		p := t.preparing[name]
		switch {
		case r.failed(p.from.GetOwner()):
			p.Cause, p.Why = logpb.Claim_CAUSE_FAILED, "failed"
		case p.loaded == 0 && t.now.Sub(p.began) < prepareLimit:
			continue
		}
		t.claim(p.Move, p.loaded)
	}
}

func (t *Term) plan(move placement.Move) {
	from := t.pendingBatch.Holder(move.Room)
	if t.preparing[move.Room] != nil && move.Cause == logpb.Claim_CAUSE_FAILED && !t.round.failed(from.GetOwner()) {
		// It is the successor that has failed, and the room is none the worse.
		move.Cause, move.Why = logpb.Claim_CAUSE_DRAINED, t.preparing[move.Room].Why
	}
	delete(t.preparing, move.Room)
	successor := t.workers[move.To.GetId()]
	switch {
	case move.Cause != logpb.Claim_CAUSE_DRAINED:
		loaded := t.loaded(successor, t.table.Room(move.Room)).position
		if loaded > 0 {
			t.round.StandbysUsed++
		}
		t.claim(move, loaded)
	case move.To.GetId() == from.GetOwner().GetId():
	case successor == nil:
		t.claim(move, 0)
	default:
		p := &preparation{Move: move, from: from, began: t.now}
		t.preparing[move.Room], t.round.prepares = p, append(t.round.prepares, p)
	}
}

// failed reports whether the round has found that a worker has failed.
func (r *round) failed(worker *logpb.Worker) bool {
	return slices.ContainsFunc(r.Verdicts, func(v health.Verdict) bool {
		return v.Worker.GetId() == worker.GetId() && v.Finding != health.Recovered
	})
}

// silenceOf returns for how long a worker has been silent, if the round has found it closed or silent. Else it returns 0.
func (r *round) silenceOf(worker *logpb.Worker) time.Duration {
	for _, v := range r.Verdicts {
		if v.Worker.GetId() == worker.GetId() && (v.Finding == health.Closed || v.Finding == health.Silent) {
			return max(v.Silence, time.Microsecond)
		}
	}
	return 0
}

const (
	// standstill is a gap between rounds which shows that the leader was paused, or had no quorum.
	standstill = time.Second
	// staleHeartbeats is for how long after an outage a leader may still read what a worker sent during it.
	staleHeartbeats = time.Second
)

// claim adds a move to the batch. Its new owner has the log through loaded already.
func (t *Term) claim(move placement.Move, loaded uint64) {
	r := &t.round
	delete(t.preparing, move.Room)
	delete(t.preloads.sent, move.Room)
	t.alertStandby(move.Room)
	claim := &logpb.Claim{Owner: move.To, Cause: move.Cause, Crashes: move.Crashes, Lineage: t.cfg.Lineage}
	claim.NoMeeting, claim.Admitted = move.Cause == logpb.Claim_CAUSE_CREATED, move.Why == placement.WhyCreated
	if move.Cause == logpb.Claim_CAUSE_DRAINED {
		claim.Why = move.Why
	}
	if move.Cause == logpb.Claim_CAUSE_FAILED {
		silence, led := r.silenceOf(t.pendingBatch.Holder(move.Room).GetOwner()), t.now.Sub(t.woke)
		claim.SilenceUs = uint64(silence.Microseconds())
		if t.outage > 0 && led < silence+staleHeartbeats {
			claim.OutageUs = uint64((led + t.outage).Microseconds())
		}
	}
	if move.Cause == logpb.Claim_CAUSE_FAILED || move.Cause == logpb.Claim_CAUSE_RELEASED {
		predatesLoss := t.foundLoss && t.pendingBatch.Holder(move.Room).GetLineage() != t.cfg.Lineage
		claim.LastRanUs, claim.AfterLoss = t.lastRanUs(move), predatesLoss && t.pendingBatch.Header.Version() >= version.DoubtedSessions
	}
	r.Moves, r.loaded, r.Claims = append(r.Moves, move), append(r.loaded, loaded), append(r.Claims, t.pendingBatch.PutClaim(move.Room, claim))
}

func (t *Term) sendPrepare(p *preparation, clock int64) {
	if successor, room := t.workers[p.To.GetId()], t.table.Room(p.Room); successor != nil && room != nil {
		t.sendLog(successor, room, &clusterpb.Prepare{TimeUs: clock})
	}
}

func (t *Term) prepared(from *Peer, m *clusterpb.Prepared) {
	if p := t.preparing[m.GetRoom()]; p != nil && p.To.GetId() == from.worker() && p.from.GetEpoch() == m.GetEpoch() {
		p.loaded = m.GetPosition()
	}
}
