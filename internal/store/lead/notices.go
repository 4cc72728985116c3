package lead

import (
	"maps"
	"slices"

	"github.com/lanternwork/lantern/internal/placement"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

var full = &clusterpb.FromStore{Kind: &clusterpb.FromStore_Full{Full: &clusterpb.Full{ValidMs: uint32(placement.FullLife.Milliseconds())}}}

// notify tells workers what a plan has found. It follows the round's Assigns, so
// that a successor has its room by the time it hears that no handoff state will come.
func (t *Term) notify(plan *placement.Plan) {
	for _, v := range plan.Verdicts {
		if v.Finding != placement.Recovered {
			t.tellSuccessors(v.Worker.GetId())
		}
	}
	for _, id := range plan.Full {
		if w := t.workers[id]; w != nil {
			w.Send(full)
		}
	}
}

// tellSuccessors tells of a failure those that took a room from the worker in a drain.
func (t *Term) tellSuccessors(failed uint64) {
	successors := map[uint64]bool{}
	for room := range t.table.Rooms() {
		if c := room.Claim; c.GetCause() == logpb.Claim_CAUSE_DRAINED && c.GetPrevious().GetId() == failed {
			successors[c.GetOwner().GetId()] = true
		}
	}
	for _, id := range slices.Sorted(maps.Keys(successors)) {
		if w := t.workers[id]; w != nil {
			w.Send(&clusterpb.FromStore{Kind: &clusterpb.FromStore_Failed{Failed: failed}})
		}
	}
}

// TellStandings sends each worker and gateway its standing, if that is news to it.
func (t *Term) TellStandings() {
	era := t.table.Header().Era
	for _, id := range slices.Sorted(maps.Keys(t.workers)) {
		for _, link := range t.workers[id].links {
			link.tell(t.Placer.WorkerStanding(id), era)
		}
	}
	for _, gateway := range t.directory.gateways {
		gateway.tell(t.Placer.GatewayStanding(gateway.Hello.GetGateway()), era)
	}
}

func (p *Peer) tell(s placement.Standing, era uint32) {
	if p.told == nil || *p.told != s {
		p.told = new(s)
		m := &clusterpb.Standing{Drained: s.Drained, Unlinked: s.Unlinked, NoGateways: s.NoGateways, Era: era}
		p.Send(&clusterpb.FromStore{Kind: &clusterpb.FromStore_Standing{Standing: m}})
	}
}
