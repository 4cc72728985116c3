package check

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// Audit compares a part of the room's log with the feeds. Once the run has
// stopped, a log that gives the room's whole state is taken for the final one.
// Its claims must be dated by this host's wall clock. A log with no claim says that the store has no such room.
func (r *Room) Audit(log *logpb.Log, now time.Duration) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if epoch := log.GetClaim().GetEpoch(); epoch != 0 && epoch < r.ledger.began && !r.run.stopped() {
		return nil
	}
	if log.GetFirst() == 1 && len(log.GetRecords()) > 0 {
		r.begins(log.GetRecords()[0].GetClaim().GetEpoch())
	}
	for i, record := range log.GetRecords() {
		position := log.GetFirst() + uint64(i)
		event, err := room.EventOf(position, record)
		if err != nil {
			return fmt.Errorf("the log of %s: %w", r.plan.Name, err)
		}
		r.show(position, event, digestOf(event), nil, now)
		r.claimed(record.GetClaim())
		r.ledger.claimed = max(r.ledger.claimed, record.GetClaim().GetEpoch())
	}
	r.claimed(log.GetClaim())
	whole := log.GetFirst() <= 1 || len(log.GetSnapshot()) > 0
	if !r.run.stopped() || !whole || r.ledger.audited {
		return nil
	}
	state, err := room.Load(log)
	if err != nil {
		return fmt.Errorf("the log of %s: %w", r.plan.Name, err)
	}
	r.ledger.audited = true
	r.auditState(state, now)
	return nil
}

func (r *Room) claimed(claim *logpb.Claim) {
	if claim != nil {
		t := r.epochSpans.learn(claim.GetEpoch(), claim.GetOwner().GetName(), Never)
		t.cause, t.claimed = claim.GetCause(), time.UnixMicro(claim.GetTimeUs()).Sub(r.run.origin)
	}
}

// auditState covers the records that were trimmed before they could be read.
func (r *Room) auditState(state *room.State, now time.Duration) {
	if state.Position() == 0 && !slices.ContainsFunc(r.present, func(p *Participant) bool { return p.id != 0 }) {
		return // An empty room ends, and its log goes with it.
	}
	for position, line := range r.ledger.lines {
		if line.acked != nil && uint64(position) > state.Position() {
			line.acked.found(LostAckedChange, now, "its change was acknowledged at position %d, but the log ends at %d", position, state.Position())
		}
	}
	tracks := map[uint32]bool{}
	for _, track := range state.Tracks() {
		tracks[track.GetId()] = true
	}
	has := func(id uint32) bool { return tracks[id] || state.Member(id) != nil }
	r.holdTo(max(state.Position(), uint64(len(r.ledger.lines)), r.newestSeat()), has, "the final state", now)
	for _, p := range r.everybody {
		if member := state.Member(p.id); member != nil {
			p.auditMember(member, tracks, now)
		}
	}
}

func (r *Room) newestSeat() (position uint64) {
	for _, p := range r.present {
		position = max(position, p.feed.from)
	}
	return position
}

func (p *Participant) auditMember(member *logpb.Member, tracks map[uint32]bool, now time.Duration) {
	if _, gone := p.room.ledger.gone[p.id]; gone {
		p.found(LostAckedChange, now, "it left, but is in the final state")
		return
	}
	if member.GetCounter() < p.feed.counter {
		p.found(LostAckedChange, now, "its change %d was decided, but the final state has only %d", p.feed.counter, member.GetCounter())
	}
	if member.GetCounter() != p.feed.counter {
		return // Later changes were still on their way.
	}
	for slot, t := range p.tiles {
		var got *signalpb.Subscription
		for _, s := range member.GetSubscriptions() {
			if int(s.GetSlot()) == slot {
				got = s
			}
		}
		if tracks[t.track] && (got.GetTrack() != t.track || got.GetLayer() != t.layer) {
			p.found(LostAckedChange, now, "slot %d was acknowledged as track %d, layer %d, but the final state has {%v}", slot, t.track, t.layer, got)
		}
	}
}
