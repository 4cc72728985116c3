package owner

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// demandLinger keeps a layer going for a while after its last viewer, since
// starting it again costs a round trip and a keyframe.
const demandLinger = 5 * time.Second

// demand is how many of a simulcast track's layers its publisher should send.
// Those below a watched one stay on, for viewers whose links get worse. So does
// the lowest, so that a new viewer has a picture at once.
type demand struct {
	track  *signalpb.Track
	layers uint32
	// needed is when each layer, or one above it, was last watched.
	needed [room.MaxLayers]time.Duration
	// side is the longer side that the lowest layer needs, or fullSide, and sideNeeded when it last needed all of that.
	side       uint32
	sideNeeded time.Duration
}

// fullSide stands for the size that the publisher has announced.
const fullSide = math.MaxUint32

// wish is what a track's viewers need between them. It is zero if there are none.
type wish struct{ layers, side uint32 }

func (w wish) with(other wish) wish {
	return wish{max(w.layers, other.layers), max(w.side, other.side)}
}

func newDemand(track *signalpb.Track, now time.Duration) *demand {
	d := &demand{track: track, layers: uint32(len(track.Layers)), side: fullSide, sideNeeded: now}
	d.need(d.layers, now)
	return d
}

func (d *demand) wishOf(sub *signalpb.Subscription) wish {
	if sub.Layer == 0 && sub.Thumbnail != 0 {
		return wish{1, sub.Thumbnail}
	}
	return wish{min(sub.Layer, uint32(len(d.track.Layers))-1) + 1, fullSide}
}

// sideFor returns the side to ask for while viewers need some. It grows at once, and shrinks after a linger, as layers do.
func (d *demand) sideFor(side uint32, now time.Duration) uint32 {
	if side >= d.side || now-d.sideNeeded > demandLinger {
		d.sideNeeded = now
		return side
	}
	return d.side
}

// need notes that some of the lowest layers are watched.
func (d *demand) need(layers uint32, now time.Duration) {
	for i := range layers {
		d.needed[i] = now
	}
}

// importState keeps what a drained owner had in demand, for a linger of its own: a
// slot may still play a layer that it has asked to leave.
func (d *demand) importState(layers uint32, now time.Duration) {
	d.layers = max(d.layers, min(layers, room.MaxLayers))
	d.need(d.layers, now)
}

// demands tells the publishers of simulcast tracks which layers are watched.
type demands struct {
	*ownership
	people  people
	byTrack map[uint32]*demand
	// ceiling is how many layers an overloaded worker still forwards, or 0 before it has shed any.
	ceiling uint32
}

func (all *demands) add(track *signalpb.Track) {
	if len(track.Layers) > 1 {
		all.byTrack[track.Id] = newDemand(track, all.clock())
	}
}

// restore starts from what the log says is watched. A layer that is not must not
// linger: its publisher has stopped it, and starting it again costs a keyframe.
func (all *demands) restore() {
	watched := all.watched()
	for id, d := range all.byTrack {
		*d = demand{track: d.track, layers: max(watched[id].layers, 1), side: cmp.Or(watched[id].side, fullSide), sideNeeded: all.clock()}
		d.need(d.layers, all.clock())
	}
}

func (all *demands) describe(d *demand) *signalpb.Demand {
	m := &signalpb.Demand{Track: d.track.Id, Layers: 1<<all.allowed(d) - 1}
	if d.side != fullSide {
		m.Thumbnail = d.side
	}
	return m
}

func (all *demands) message(d *demand) *clusterpb.FromWorker {
	return all.forClient(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Demand{Demand: all.describe(d)}})
}

// of returns the demand for somebody's tracks.
func (all *demands) of(p *person) (described []*signalpb.Demand) {
	for _, track := range p.tracks {
		if d := all.byTrack[track]; d != nil {
			described = append(described, all.describe(d))
		}
	}
	return described
}

func (all *demands) allowed(d *demand) uint32 { return min(d.layers, cmp.Or(all.ceiling, d.layers)) }

// limit stops the layers that are being shed at their publishers, since each costs the worker a read and a decryption.
func (all *demands) limit(layers uint32) {
	before := cmp.Or(all.ceiling, room.MaxLayers)
	all.ceiling = layers
	for _, id := range slices.Sorted(maps.Keys(all.byTrack)) {
		if d := all.byTrack[id]; all.allowed(d) != min(d.layers, before) {
			all.people[d.track.Participant].tell(all.message(d))
		}
	}
}

// tell sends a new session the demand for its participant's tracks.
func (all *demands) tell(s *Session) {
	for _, track := range s.person.tracks {
		if d := all.byTrack[track]; d != nil {
			s.send(all.message(d))
		}
	}
}

func (all *demands) set(d *demand, to wish) {
	if to != (wish{d.layers, d.side}) {
		d.layers, d.side = to.layers, to.side
		all.people[d.track.Participant].tell(all.message(d))
	}
}

func (all *demands) raise(sub *signalpb.Subscription) {
	if d := all.byTrack[sub.Track]; d != nil {
		wished := d.wishOf(sub)
		d.need(wished.layers, all.clock())
		if wished.side >= d.side {
			d.sideNeeded = all.clock()
		}
		all.set(d, wished.with(wish{d.layers, d.side}))
	}
}

func (all *demands) lower(now time.Duration) {
	watched, up := all.watched(), all.storeUp()
	for id, d := range all.byTrack {
		d.need(max(watched[id].layers, 1), now)
		side := cmp.Or(watched[id].side, d.side) // Nobody gains by a change while nobody watches.
		if !up {
			// The state runs ahead of the log, and slots follow only what is committed.
			d.need(d.layers, now)
			side = max(side, d.side)
		}
		layers := uint32(len(d.track.Layers))
		for now-d.needed[layers-1] > demandLinger {
			layers--
		}
		all.set(d, wish{layers, d.sideFor(side, now)})
	}
}

// watched returns what each track's viewers need.
func (all *demands) watched() map[uint32]wish {
	if len(all.byTrack) == 0 {
		return nil
	}
	watched := make(map[uint32]wish, len(all.byTrack))
	for id := range all.people {
		for _, sub := range all.state.Member(id).GetSubscriptions() {
			if d := all.byTrack[sub.Track]; d != nil {
				watched[sub.Track] = watched[sub.Track].with(d.wishOf(sub))
			}
		}
	}
	return watched
}
