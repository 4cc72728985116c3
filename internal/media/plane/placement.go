package plane

import (
	"cmp"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/lanternwork/lantern/proto/signalpb"
)

// partitionSize people take about half a core in galleries of 25, and one at their cap. A partition can use only one
// core at a time, so it should be no larger. Each gets a copy of its room's every packet, so it should be no smaller.
const partitionSize = 48

// VideoBytes estimates the memory that a room's video takes in its first second. Each partition keeps its own copy.
func VideoBytes(people int, tracks []*signalpb.Track) (bytes int64) {
	for _, t := range tracks {
		for _, l := range t.Layers {
			if !t.Muted {
				bytes += int64(l.Bitrate / 8)
			}
		}
	}
	return bytes * int64(1+people/partitionSize)
}

// roomTotals is what a room's partitions have in common. Any goroutine may use it.
type roomTotals struct {
	people  atomic.Int32
	traffic trafficTotal
	// receiverTime is as in RoomTraffic.
	receiverTime atomic.Int64
}

// placement is the owner's record of a partition.
type placement struct {
	peers map[*Peer]struct{}
	// Once started, the partition belongs to the loops.
	started   bool
	partition *partition
}

// do has the partition carry out a command, in order with all earlier ones.
func (at *placement) do(c command) {
	at.doRoutine(c)
	if at.started {
		at.partition.plane.wake()
	}
}

// doRoutine is do for a command that matters only while media flows, and so need not wake a plane that dozes.
func (at *placement) doRoutine(c command) {
	if at.started {
		at.partition.postRoutine(c)
	} else {
		c.apply(at.partition)
	}
}

func (at *placement) start() {
	at.started = true
	at.partition.start()
	for h := range at.peers {
		at.list(h)
	}
}

func (at *placement) close() {
	for h := range at.peers {
		at.remove(h)
	}
	if at.started {
		at.do(closePartition{})
	}
}

func (at *placement) add(h *Peer) {
	at.peers[h] = struct{}{}
	at.count(1)
	if at.started {
		at.list(h)
	}
}

// list leads a client's checks to the partition. The owner does that, since the first may be read before the partition's next turn.
func (at *placement) list(h *Peer) {
	at.partition.plane.directory.addTransport(h.Transport.ID, at.partition)
}

func (at *placement) remove(h *Peer) {
	if _, found := at.peers[h]; found {
		delete(at.peers, h)
		at.count(-1)
		at.partition.plane.directory.removeTransport(h.Transport.ID, at.partition)
	}
}

func (at *placement) count(change int32) {
	at.partition.totals.people.Add(change)
	at.partition.plane.people.Add(change)
}

// place returns the partition for one more participant. A room has no use for more of them than there are loops.
func (r *Room) place() *placement {
	for _, at := range r.placements {
		if len(at.peers) < r.plane.PartitionSize {
			return at
		}
	}
	if len(r.placements) < len(r.plane.loops) {
		return r.spread()
	}
	return slices.MinFunc(r.placements, func(a, b *placement) int { return cmp.Compare(len(a.peers), len(b.peers)) })
}

// spread gives the room another partition.
func (r *Room) spread() *placement {
	at := &placement{peers: map[*Peer]struct{}{}}
	part := newPartition(r, at)
	at.partition, part.first, part.cut = part, len(r.placements) == 0, r.exported
	for _, other := range r.placements {
		part.siblings = append(part.siblings, other.partition)
		// Its meeting is as old as the first's.
		part.inherited, part.arrived = other.partition.inherited, other.partition.arrived
	}
	for _, id := range slices.Sorted(maps.Keys(r.tracks)) {
		at.do(publish{r.tracks[id].info})
		at.do(mute{id, r.tracks[id].muted})
	}
	if r.started {
		at.start()
	}
	r.each(addSibling{part})
	r.placements = append(r.placements, at)
	return at
}
