package worker

import (
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/media/forward"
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
	o.precopy()
}

// precopy sends recent packets ahead of the handoff state, whose size is part of the gap.
func (o *owner) precopy() {
	parts := &clusterpb.Parts{Encoded: make([][]byte, len(o.partitions))}
	o.roundInSteps(encoding(parts, (*forward.Room).PrecopyParts), func() {
		if o.phase != replaced {
			return
		}
		h := &o.handoff
		h.next.Send(&clusterpb.Handoff{Kind: &clusterpb.Handoff_Precopy{Precopy: parts}})
		if h.precopies++; h.precopies < maxPrecopies && proto.Size(parts) > o.worker.smallPrecopy {
			h.waiting = true
		} else {
			o.exportState()
		}
	})
}

// encoding returns the steps in which each partition fills in its part. Encoded messages merge when they are joined.
func encoding(parts *clusterpb.Parts, begin func(*forward.Room) forward.Parts) func(int, *partition) func() bool {
	return func(i int, l *partition) func() bool {
		next := begin(l.media)
		return func() bool {
			piece, more := next(l.now())
			parts.Encoded[i] = append(parts.Encoded[i], mustMarshal(piece)...)
			return more
		}
	}
}

// exportState stops the room for good and sends its handoff state. It takes two rounds, so
// that each partition has had all that the others forwarded to it.
func (o *owner) exportState() {
	o.enter(relaying)
	next, own := o.handoff.next, &clusterpb.HandoffState{Demands: map[uint32]uint32{}}
	for id, d := range o.demands {
		own.Demands[id] = d.layers
	}
	parts := &clusterpb.Parts{Encoded: append(make([][]byte, len(o.partitions)), mustMarshal(own))}
	o.round(func(_ int, l *partition) { l.cut = true }, func() {
		o.roundInSteps(encoding(parts, (*forward.Room).ExportParts), func() {
			next.Send(&clusterpb.Handoff{Kind: &clusterpb.Handoff_HandoffState{HandoffState: parts}})
			o.eachPartition(func(l *partition) { l.toNext.conn = next })
			o.detachAll()
		})
	})
}

// unwrap returns nil, and gives up on the old owner, if parts come too late or do not decode.
func (o *owner) unwrap(previous conn, parts *clusterpb.Parts) *clusterpb.HandoffState {
	if o.phase != starting {
		previous.Close()
		return nil
	}
	decoded, errs := make([]clusterpb.HandoffState, len(parts.Encoded)), make([]error, len(parts.Encoded))
	together(parts.Encoded, func(i int, part []byte) { errs[i] = proto.Unmarshal(part, &decoded[i]) })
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
	if precopy, now := o.unwrap(previous, parts), o.clock(); precopy != nil {
		together(o.partitions, func(_ int, l *partition) { l.media.TakePrecopy(precopy, now) })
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
	together(o.partitions, func(_ int, l *partition) {
		l.toPrevious.conn = previous
		l.media.Import(handoffState, now)
	})
	for id, layers := range handoffState.Demands {
		if d := o.demands[id]; d != nil {
			d.importState(layers, now)
		}
	}
	o.begin()
}
