package owner

import (
	"cmp"
	"maps"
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
}

func newDemand(track *signalpb.Track, now time.Duration) *demand {
	d := &demand{track: track, layers: uint32(len(track.Layers))}
	d.need(d.layers, now)
	return d
}

func (d *demand) layersFor(sub *signalpb.Subscription) uint32 {
	return min(sub.Layer, uint32(len(d.track.Layers))-1) + 1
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
		*d = demand{track: d.track, layers: max(watched[id], 1)}
		d.need(d.layers, all.clock())
	}
}

func (all *demands) message(d *demand) *clusterpb.FromWorker {
	return all.forClient(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Demand{
		Demand: &signalpb.Demand{Track: d.track.Id, Layers: 1<<all.allowed(d) - 1},
	}})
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

func (all *demands) set(d *demand, layers uint32) {
	if d.layers != layers {
		d.layers = layers
		all.people[d.track.Participant].tell(all.message(d))
	}
}

func (all *demands) raise(sub *signalpb.Subscription) {
	if d := all.byTrack[sub.Track]; d != nil {
		d.need(d.layersFor(sub), all.clock())
		all.set(d, max(d.layers, d.layersFor(sub)))
	}
}

func (all *demands) lower(now time.Duration) {
	watched, up := all.watched(), all.storeUp()
	for id, d := range all.byTrack {
		d.need(max(watched[id], 1), now)
		if !up {
			// The state runs ahead of the log, and slots follow only what is committed.
			d.need(d.layers, now)
		}
		layers := uint32(len(d.track.Layers))
		for now-d.needed[layers-1] > demandLinger {
			layers--
		}
		all.set(d, layers)
	}
}

// watched returns how many of each track's layers its viewers need.
func (all *demands) watched() map[uint32]uint32 {
	if len(all.byTrack) == 0 {
		return nil
	}
	watched := make(map[uint32]uint32, len(all.byTrack))
	for id := range all.people {
		for _, sub := range all.state.Member(id).GetSubscriptions() {
			if d := all.byTrack[sub.Track]; d != nil {
				watched[sub.Track] = max(watched[sub.Track], d.layersFor(sub))
			}
		}
	}
	return watched
}
