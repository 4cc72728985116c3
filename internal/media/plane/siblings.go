package plane

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lanternwork/lantern/internal/media/forward"
)

// sharedPackets is one pass's packets, on their way to a partition's siblings. The
// last sibling to read them returns them to the pool.
type sharedPackets struct {
	packets  []forward.Packet
	payloads []byte
	readers  atomic.Int32
}

var sharedPool = sync.Pool{New: func() any { return &sharedPackets{} }}

func (part *partition) addSibling(sibling *partition) {
	if part.siblings = append(part.siblings, sibling); part.running {
		part.media.ShareKeyframes(part.now())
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
	mirror := shared.mirror
	for _, sibling := range part.siblings {
		sibling.post(mirror)
	}
}

func (s *sharedPackets) mirror(to *partition) {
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
	for _, sibling := range part.siblings {
		sibling.post(func(sibling *partition) { sibling.media.Asked(track, layer, urgent, sibling.now()) })
	}
}

// leadTalkers keeps the siblings to the talkers that are announced. They can differ only while no slot is free.
func (part *partition) leadTalkers() {
	if talkers := part.media.Talkers(); part.first && !slices.Contains(talkers[:], 0) {
		for _, sibling := range part.siblings {
			sibling.post(func(sibling *partition) { sibling.media.FollowTalkers(talkers, sibling.now()) })
		}
	}
}
