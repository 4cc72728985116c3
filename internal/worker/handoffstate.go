package worker

import (
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/actor"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// asked begins to hand the room over, to one successor only.
func (o *owner) asked(next conn, claim *logpb.Claim) {
	if o.phase != running && o.phase != replaced || o.handoff.next != nil {
		next.Close()
		return
	}
	o.enter(replaced)
	o.revoked.Store(true)
	o.handoff.next, o.handoff.successor = next, claim
	o.media.Precopy()
}

// precopied sends recent packets ahead of the handoff state, whose size is part of the gap.
func (o *owner) precopied(parts *clusterpb.Parts) {
	if o.phase != replaced {
		return
	}
	h := &o.handoff
	h.next.Send(&clusterpb.Handoff{Kind: &clusterpb.Handoff_Precopy{Precopy: parts}})
	if h.precopies++; h.precopies < maxPrecopies && proto.Size(parts) > o.worker.smallPrecopy {
		h.waiting = true
	} else {
		o.enter(relaying)
		o.media.Export()
	}
}

// exported sends the handoff state of a room that has stopped for good.
func (o *owner) exported(parts *clusterpb.Parts) {
	if o.phase != relaying {
		return
	}
	own := &clusterpb.HandoffState{Demands: map[uint32]uint32{}}
	for id, d := range o.demands {
		own.Demands[id] = d.layers
	}
	parts.Encoded = append(parts.Encoded, mustMarshal(own))
	o.handoff.next.Send(&clusterpb.Handoff{Kind: &clusterpb.Handoff_HandoffState{HandoffState: parts}})
	o.media.RelayTo(o.handoff.next)
	o.detachAll()
}

// unwrap returns nil, and gives up on the old owner, if parts come too late or do not decode.
func (o *owner) unwrap(previous conn, parts *clusterpb.Parts) *clusterpb.HandoffState {
	if o.phase != starting {
		previous.Close()
		return nil
	}
	decoded, errs := make([]clusterpb.HandoffState, len(parts.Encoded)), make([]error, len(parts.Encoded))
	actor.Together(parts.Encoded, func(i int, part []byte) { errs[i] = proto.Unmarshal(part, &decoded[i]) })
	handoffState := &clusterpb.HandoffState{}
	for i := range decoded {
		if errs[i] != nil {
			previous.Close()
			return nil
		}
		part := &decoded[i]
		handoffState.Members, handoffState.Layers = append(handoffState.Members, part.Members...), append(handoffState.Layers, part.Layers...)
		if i == 0 {
			handoffState.TalkerSlots = part.TalkerSlots
		}
		if part.Demands != nil {
			handoffState.Demands = part.Demands
		}
	}
	return handoffState
}

func (o *owner) takePrecopy(previous conn, parts *clusterpb.Parts) {
	if precopy := o.unwrap(previous, parts); precopy != nil {
		o.media.TakePrecopy(precopy)
		previous.Send(&clusterpb.Handoff{Kind: &clusterpb.Handoff_Ready{Ready: true}})
	}
}

// importState starts the room from a handoff state.
func (o *owner) importState(previous conn, parts *clusterpb.Parts) {
	handoffState := o.unwrap(previous, parts)
	if handoffState == nil {
		return
	}
	h, now := &o.handoff, o.clock()
	h.seamless, h.previous, h.unmoved = true, previous, map[uint32]bool{}
	for _, member := range handoffState.Members {
		if p := o.people[member.Participant]; p != nil && p.keyed && member.Live {
			h.unmoved[p.id] = true
		}
	}
	o.media.Import(handoffState, previous)
	for id, layers := range handoffState.Demands {
		if d := o.demands[id]; d != nil {
			d.importState(layers, now)
		}
	}
	o.begin()
}
