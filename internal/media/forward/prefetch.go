package forward

import (
	"encoding/binary"

	"github.com/lanternwork/lantern/internal/prefetch"
)

// By the time that a member has its next packet, its state has left the
// processor's cache. Following its pointers one miss at a time takes longer than
// encrypting. So the functions here go through a batch one level of pointers at
// a time, and the misses of each level overlap. None of them changes any state.

// prefetchBatch is how many members' state fits in the nearest cache.
const prefetchBatch = 16

// Arrival is a datagram that is about to be passed to its member's Receive.
type Arrival struct {
	Member   *Member
	Datagram []byte

	layer *layer
}

// Prefetch fetches what Receive will need for a batch, which it overwrites.
func Prefetch(batch []Arrival) {
	for _, a := range batch {
		prefetch.Value(a.Member)
		prefetch.Slice(a.Datagram[:min(len(a.Datagram), minDatagram)])
	}
	for _, a := range batch {
		m := a.Member
		prefetch.Value(m.room)
		prefetch.Value(m.transport)
		prefetch.Value(m.uplink.receiver)
		prefetch.Slice(m.sources.inbound)
		m.acks.arrivals.Prefetch()
	}
	media := batch[:0]
	for _, a := range batch {
		switch m := a.Member; {
		case len(a.Datagram) < minDatagram:
		case isRTCP(a.Datagram):
			m.uplink.receiver.PrefetchRTCP()
			m.downlink.Prefetch()
		default:
			m.uplink.receiver.Prefetch()
			for _, in := range m.sources.inbound {
				prefetch.Value(in)
			}
			media = append(media, a)
		}
	}
	bound := media[:0]
	for _, a := range media {
		if in := a.Member.sources.find(binary.BigEndian.Uint32(a.Datagram[8:])); in != nil && in.layer != nil {
			prefetch.Value(in.layer)
			bound = append(bound, Arrival{layer: in.layer})
		}
	}
	for _, a := range bound {
		prefetch.Value(a.layer.track)
		prefetch.Value(a.layer.upcoming())
	}
	for _, a := range bound {
		a.layer.prefetchKeep()
	}
}

// upcoming returns the cache's entry for the next packet, or nil.
func (l *layer) upcoming() *Packet {
	if len(l.cache) == 0 {
		return nil
	}
	return &l.cache[l.next&uint64(len(l.cache)-1)]
}

func (l *layer) prefetchKeep() {
	t := l.track
	prefetch.Value(t.info)
	if sounds := l.timeline.sounds; sounds != nil {
		prefetch.Value(&sounds[l.next%soundMemory])
	}
	prefetch.Slice(t.layers)
	prefetch.Slice(t.watchers[:min(len(t.watchers), prefetchBatch)])
	if p := l.upcoming(); p != nil {
		prefetch.Slice(p.Payload)
	}
}

// prefetchSlots fetches what is needed to send on each of the slots.
func prefetchSlots(slots []*slot) {
	for _, s := range slots {
		prefetch.Value(s)
	}
	for _, s := range slots {
		prefetch.Value(s.member)
		prefetch.Value(s.indexes)
		prefetch.Slice(s.segments[max(len(s.segments)-1, 0):])
	}
	for _, s := range slots {
		m := s.member
		prefetch.Value(m.out.sender)
		prefetch.Value(m.transport)
		prefetch.Dynamic(m.out.path)
		m.downlink.Prefetch()
	}
	for _, s := range slots {
		s.member.out.sender.Prefetch()
	}
}

// prefetchTalkerSlot is prefetchSlots for one audio slot of each member.
func prefetchTalkerSlot(members []*Member, talkerSlot int) {
	for _, m := range members {
		prefetch.Value(m)
	}
	slots := make([]*slot, 0, prefetchBatch)
	for _, m := range members {
		slots = append(slots, m.slots.talker(talkerSlot))
	}
	prefetchSlots(slots)
}
