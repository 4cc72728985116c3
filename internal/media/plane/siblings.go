package plane

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lanternwork/lantern/internal/media/forward"
	"github.com/lanternwork/lantern/internal/media/speaker"
)

// sharedPackets is one turn's packets, on their way to a partition's siblings. The
// last sibling to read them returns them to the pool.
type sharedPackets struct {
	packets  []forward.Packet
	payloads []byte
	readers  atomic.Int32
}

var sharedPool = sync.Pool{New: func() any { return &sharedPackets{} }}

// sibling is the address of another partition of the same room.
type sibling interface{ postRoutine(command) }

// addSibling is the owner's command. The others are from one partition to the rest, as sharedPackets is.
type (
	addSibling    struct{ sibling sibling }
	followTalkers struct{ tracks [speaker.TalkerSlots]uint32 }
	askKeyframe   struct {
		track  uint32
		layer  int
		urgent bool
	}
)

func (c addSibling) apply(part *partition) {
	part.siblings = append(part.siblings, c.sibling)
	if part.running {
		part.media.ShareKeyframes(part.now())
	}
}

func (c followTalkers) apply(part *partition) { part.media.FollowTalkers(c.tracks, part.now()) }
func (c askKeyframe) apply(part *partition)   { part.media.Asked(c.track, c.layer, c.urgent, part.now()) }

// tellSiblings wakes no loop, since this partition's own looks at the queue before it rests.
func (part *partition) tellSiblings(c command) {
	for _, s := range part.siblings {
		s.postRoutine(c)
	}
}

// Share implements forward.Host.
func (part *partition) Share(p *forward.Packet) {
	if len(part.siblings) == 0 {
		return
	}
	if part.shared == nil {
		part.shared = sharedPool.Get().(*sharedPackets)
	}
	s, copied := part.shared, *p
	s.payloads = append(s.payloads, p.Payload...)
	copied.Payload = s.payloads[len(s.payloads)-len(p.Payload):]
	s.packets = append(s.packets, copied)
}

func (part *partition) sendShared() {
	shared := part.shared
	if shared == nil {
		return
	}
	part.shared = nil
	shared.readers.Store(int32(len(part.siblings)))
	part.tellSiblings(shared)
}

func (s *sharedPackets) apply(to *partition) {
	for i := range s.packets {
		to.media.Mirror(&s.packets[i], to.now())
	}
	if s.readers.Add(-1) == 0 {
		s.packets, s.payloads = s.packets[:0], s.payloads[:0]
		sharedPool.Put(s)
	}
}

// Ask implements forward.Host.
func (part *partition) Ask(track uint32, layer int, urgent bool) {
	part.tellSiblings(askKeyframe{track, layer, urgent})
}

// leadTalkers keeps the siblings to the talkers that are announced. They can differ only while no slot is free.
func (part *partition) leadTalkers() {
	if talkers := part.media.Talkers(); part.first && !slices.Contains(talkers[:], 0) {
		part.tellSiblings(followTalkers{talkers})
	}
}
