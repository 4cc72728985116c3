package plane

import (
	"math"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/media/forward"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// The old owner of a drain calls Precopy some times, Export, and RelayTo. Its successor
// calls TakePrecopy for each, Import, and Start. Then both pass on what the other relays.

// Precopy asks for the recent packets that no earlier Precopied has had.
func (r *Room) Precopy() {
	r.partitions().ask(precopy{}, func(all []answer) { r.config.Owner.Notify(Precopied{joinParts(all)}) })
}

// Export stops the room for good and asks for its handoff state. That takes two rounds,
// so that each partition has had all that the others forwarded to it.
func (r *Room) Export() {
	r.exported = true
	all := r.partitions()
	all.ask(stopForwarding{}, func([]answer) {
		all.ask(export{}, func(all []answer) { r.config.Owner.Notify(Exported{joinParts(all)}) })
	})
}

// TakePrecopy caches the packets of a pre-copy, before Start.
func (r *Room) TakePrecopy(precopy *clusterpb.HandoffState) {
	now := r.now()
	r.build(func(part *partition) { part.media.TakePrecopy(precopy, now) })
}

// Import continues the streams of a handoff state, before Start. Clients are
// reached through the previous owner until they have found this one.
func (r *Room) Import(state *clusterpb.HandoffState, previous Link) {
	now := r.now()
	r.build(func(part *partition) {
		part.toPrevious.link = previous
		part.media.Import(state, now)
		part.importHandshakes(state.Handshakes)
	})
}

// AskHeard asks for a Heard.
func (r *Room) AskHeard() {
	r.partitions().ask(lastHeard{}, func(all []answer) {
		var heard Heard
		for _, a := range all {
			heard.At = max(heard.At, a.heard)
		}
		r.config.Owner.Notify(heard)
	})
}

// The questions of a drain.
type (
	precopy        struct{}
	stopForwarding struct{}
	export         struct{}
	lastHeard      struct{}
)

func (precopy) begin(part *partition) answering {
	return part.encode(part.media.PrecopyParts(), forward.PrecopyPiece)
}

func (stopForwarding) begin(part *partition) answering {
	part.cut = true //mutant:cut-partition
	return func(*answer) bool { return false }
}

func (export) begin(part *partition) answering {
	for _, p := range part.peers {
		p.tellBytes()
	}
	handshakes, parts := part.exportHandshakes(), part.media.ExportParts()
	return part.encode(func(now time.Duration) (*clusterpb.HandoffState, bool) {
		piece, more := parts(now)
		piece.Handshakes, handshakes = handshakes, nil
		return piece, more
	}, math.MaxInt)
}

func (lastHeard) begin(part *partition) answering {
	return func(a *answer) bool { a.heard = part.media.Heard(); return false }
}

// encode makes a part, and another whenever that has some size. Encoded
// messages merge when they are joined. No part is empty.
func (part *partition) encode(next forward.Parts, size int) answering {
	var encoded []byte
	return func(a *answer) bool {
		piece, more := next(part.now())
		var err error
		if encoded, err = (proto.MarshalOptions{}).MarshalAppend(encoded, piece); err != nil {
			panic(err)
		}
		if len(encoded) >= size || !more && len(encoded) > 0 {
			a.parts, encoded = append(a.parts, encoded), nil
		}
		return more
	}
}

func joinParts(all []answer) *clusterpb.Parts {
	joined := &clusterpb.Parts{}
	for _, a := range all {
		joined.Encoded = append(joined.Encoded, a.parts...)
	}
	return joined
}
