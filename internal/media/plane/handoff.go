package plane

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/media/forward"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// The old owner of a drain calls Precopy some times, Export, and RelayTo. Its successor
// calls TakePrecopy for each, Import, and Start. Then both pass on what the other relays.

// Precopy asks for the recent packets that no earlier Precopied has had.
func (r *Room) Precopy() {
	r.partitions().encode((*forward.Room).PrecopyParts, forward.PrecopyPiece, func(parts *clusterpb.Parts) { r.config.Owner.Notify(Precopied{parts}) })
}

// Export stops the room for good and asks for its handoff state. That takes two rounds,
// so that each partition has had all that the others forwarded to it.
func (r *Room) Export() {
	r.exported = true
	all := r.partitions()
	all.round(func(_ int, part *partition) {
		part.cut = true //mutant:cut-partition
	}, func() {
		all.encode((*forward.Room).ExportParts, math.MaxInt, func(parts *clusterpb.Parts) { r.config.Owner.Notify(Exported{parts}) })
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
	})
}

// AskHeard asks for a Heard.
func (r *Room) AskHeard() {
	heard := make([]time.Duration, len(r.placements)+1)
	r.partitions().round(func(i int, part *partition) { heard[i] = part.media.Heard() }, func() {
		r.config.Owner.Notify(Heard{slices.Max(heard)})
	})
}

// partitions are those that a started room had at some moment. Any goroutine may start a round of them.
type partitions []*partition

func (r *Room) partitions() (all partitions) {
	for _, at := range r.placements {
		all = append(all, at.partition)
	}
	return all
}

// encode has each partition make a part, and another whenever that has some size. Encoded
// messages merge when they are joined. No part is empty.
func (all partitions) encode(begin func(*forward.Room) forward.Parts, size int, then func(*clusterpb.Parts)) {
	parts := make([][][]byte, len(all))
	all.roundInSteps(func(i int, part *partition) func() bool {
		next := begin(part.media)
		var encoded []byte
		return func() bool {
			piece, more := next(part.now())
			var err error
			if encoded, err = (proto.MarshalOptions{}).MarshalAppend(encoded, piece); err != nil {
				panic(err)
			}
			if len(encoded) >= size || !more && len(encoded) > 0 {
				parts[i], encoded = append(parts[i], encoded), nil
			}
			return more
		}
	}, func() { then(&clusterpb.Parts{Encoded: slices.Concat(parts...)}) })
}

// round runs a task on every partition, and the last to finish calls then. What a
// partition shared before its task reaches its siblings before anything that then posts.
func (all partitions) round(task func(int, *partition), then func()) {
	all.roundInSteps(func(i int, part *partition) func() bool {
		return func() bool { task(i, part); return false }
	}, then)
}

// roundInSteps is round for long work. begin returns a partition's step, which is
// run until it reports that there is no more. Other rooms get their turns in between.
func (all partitions) roundInSteps(begin func(int, *partition) (step func() (more bool)), then func()) {
	if len(all) == 0 {
		then()
	}
	var left atomic.Int32
	left.Store(int32(len(all)))
	for i, part := range all {
		part.post(func(part *partition) {
			part.loop.heard = part.loop.now // Rounds come in a row, and a drain waits for each.
			part.sendShared()
			part.repeat(begin(i, part), func() {
				if left.Add(-1) == 0 {
					then()
				}
			})
		})
	}
}

func (part *partition) repeat(step func() (more bool), then func()) {
	if step() {
		part.loop.enqueue(task{partition: part, run: func(part *partition) { part.repeat(step, then) }})
	} else {
		then()
	}
}
