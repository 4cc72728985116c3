//go:build !portable

package udp

import (
	"encoding/binary"
	"net/netip"
)

// The kernel's limits on one segmented send.
const (
	maxSegments = 64
	maxGSOBytes = 65000
)

// gsoBatch is a run of datagrams for one destination that the kernel takes as one buffer and cuts up
// late (UDP_SEGMENT). All must be of one size, but for a shorter last one.
type gsoBatch struct {
	first, last uint16 // places in the queue
	count       uint16
}

const tableBits = 10 // twice queueLength, so that probes stay short

// gsoBatches sorts a queue into the fewest GSO batches that keep each destination's order.
type gsoBatches struct {
	list   [queueLength]gsoBatch
	next   [queueLength]uint16    // by place in the queue: the following datagram of the same GSO batch
	newest [1 << tableBits]uint16 // hash table from destination to 1 + its last GSO batch
}

func (t *gsoBatches) form(queue []outgoing, limit uint16) []gsoBatch {
	clear(t.newest[:])
	list := t.list[:0]
	for i, d := range queue {
		place, cell := uint16(i), hash(d.to.Remote)
		for t.newest[cell] != 0 && queue[list[t.newest[cell]-1].first].to.Remote != d.to.Remote {
			cell = (cell + 1) % len(t.newest)
		}
		if t.newest[cell] != 0 {
			open := &list[t.newest[cell]-1]
			segment := len(queue[open.first].data)
			if len(d.data) <= segment && len(queue[open.last].data) == segment && queue[open.first].to.Local == d.to.Local &&
				open.count < limit && int(open.count+1)*segment <= maxGSOBytes {
				t.next[open.last], open.last = place, place
				open.count++
				continue
			}
		}
		list = append(list, gsoBatch{first: place, last: place, count: 1})
		t.newest[cell] = uint16(len(list))
	}
	return list
}

// After gsoTimeout sends in a row had every GSO batch refused, none is made for gsoRest sends,
// some ten seconds of a busy loop. One client's narrow route does not turn it off for the others.
const gsoTimeout, gsoRest = 8, 4096

// gsoSwitch turns segmentation off where the network device cannot do it. Each refused
// batch costs three system calls, and then one for each datagram.
type gsoSwitch struct {
	// tried and refused count the batches of the present send.
	tried, refused    int
	failures, resting int
}

func (g *gsoSwitch) limit() uint16 {
	if g.resting > 0 {
		return 1
	}
	return maxSegments
}

// settle ends a send.
func (g *gsoSwitch) settle() {
	switch {
	case g.resting > 0:
		g.resting--
	case g.refused < g.tried:
		g.failures = 0
	case g.refused > 0:
		g.failures++
		if g.failures >= gsoTimeout {
			g.resting = gsoRest
		}
	}
	g.tried, g.refused = 0, 0
}

func hash(to netip.AddrPort) int {
	ip := to.Addr().As16()
	mixed := binary.BigEndian.Uint64(ip[:8]) ^ binary.BigEndian.Uint64(ip[8:]) ^ uint64(to.Port())<<32
	return int(mixed * 0x9e3779b97f4a7c15 >> (64 - tableBits))
}
