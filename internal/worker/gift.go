package worker

import (
	"google.golang.org/protobuf/proto"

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
	o.preview()
}

// preview sends recent packets ahead of the gift, whose size is part of the gap.
func (o *owner) preview() {
	parts := &clusterpb.Parts{Encoded: make([][]byte, len(o.lanes))}
	o.round(func(i int, l *lane) { parts.Encoded[i] = mustMarshal(l.media.Preview(l.now())) }, func() {
		if o.phase != replaced {
			return
		}
		h := &o.handoff
		h.next.Send(&clusterpb.Handoff{Kind: &clusterpb.Handoff_Preview{Preview: parts}})
		if h.previews++; h.previews < maxPreviews && proto.Size(parts) > o.worker.smallPreview {
			h.waiting = true
		} else {
			o.surrender()
		}
	})
}

// surrender stops the room for good and sends its gift. It takes two rounds, so
// that each lane has had all that the others forwarded to it.
func (o *owner) surrender() {
	o.enter(relaying)
	next, own := o.handoff.next, &clusterpb.Gift{Demands: map[uint32]uint32{}}
	for id, d := range o.demands {
		own.Demands[id] = d.layers
	}
	parts := &clusterpb.Parts{Encoded: append(make([][]byte, len(o.lanes)), mustMarshal(own))}
	o.round(func(_ int, l *lane) { l.cut = true }, func() {
		o.round(func(i int, l *lane) { parts.Encoded[i] = mustMarshal(l.media.Surrender(l.now())) }, func() {
			next.Send(&clusterpb.Handoff{Kind: &clusterpb.Handoff_Gift{Gift: parts}})
			o.eachLane(func(l *lane) { l.toNext.conn = next })
			o.detachAll()
		})
	})
}

// unwrap returns nil, and gives up on the old owner, if parts come too late or do not decode.
func (o *owner) unwrap(previous conn, parts *clusterpb.Parts) *clusterpb.Gift {
	if o.phase != starting {
		previous.Close()
		return nil
	}
	decoded, errs := make([]clusterpb.Gift, len(parts.Encoded)), make([]error, len(parts.Encoded))
	together(parts.Encoded, func(i int, part []byte) { errs[i] = proto.Unmarshal(part, &decoded[i]) })
	gift := &clusterpb.Gift{}
	for i := range decoded {
		if errs[i] != nil {
			previous.Close()
			return nil
		}
		part := &decoded[i]
		gift.Members, gift.Layers = append(gift.Members, part.Members...), append(gift.Layers, part.Layers...)
		if i == 0 {
			gift.Seats = part.Seats
		}
		if part.Demands != nil {
			gift.Demands = part.Demands
		}
	}
	return gift
}

func (o *owner) takePreview(previous conn, parts *clusterpb.Parts) {
	if preview, now := o.unwrap(previous, parts), o.clock(); preview != nil {
		together(o.lanes, func(_ int, l *lane) { l.media.TakePreview(preview, now) })
		previous.Send(&clusterpb.Handoff{Kind: &clusterpb.Handoff_Ready{Ready: true}})
	}
}

// inherit starts the room from a gift.
func (o *owner) inherit(previous conn, parts *clusterpb.Parts) {
	gift := o.unwrap(previous, parts)
	if gift == nil {
		return
	}
	h, now := &o.handoff, o.clock()
	h.seamless, h.previous, h.unmoved = true, previous, map[uint32]bool{}
	for _, member := range gift.Members {
		if p := o.people[member.Participant]; p != nil && p.keyed && member.Live {
			h.unmoved[p.id] = true
		}
	}
	together(o.lanes, func(_ int, l *lane) {
		l.toPrevious.conn = previous
		l.media.Inherit(gift, now)
	})
	for id, layers := range gift.Demands {
		if d := o.demands[id]; d != nil {
			d.inherit(layers, now)
		}
	}
	o.begin()
}
