package worker

import (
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

func (d *demand) message(epoch uint64) *clusterpb.FromWorker {
	return forClient(epoch, &signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Demand{
		Demand: &signalpb.Demand{Track: d.track.Id, Layers: 1<<d.layers - 1},
	}})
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

func (o *owner) setDemand(d *demand, layers uint32) {
	if d.layers != layers {
		d.layers = layers
		o.people[d.track.Participant].tell(d.message(o.epoch))
	}
}

func (o *owner) raiseDemand(sub *signalpb.Subscription) {
	if d := o.demands[sub.Track]; d != nil {
		d.need(d.layersFor(sub), o.clock())
		o.setDemand(d, max(d.layers, d.layersFor(sub)))
	}
}

func (o *owner) lowerDemands(now time.Duration) {
	if len(o.demands) == 0 {
		return
	}
	watched, up := o.watchedLayers(), o.storeUp()
	for id, d := range o.demands {
		if d.need(max(watched[id], 1), now); !up {
			// The state runs ahead of the log, and slots follow only what is committed.
			d.need(d.layers, now)
		}
		layers := uint32(len(d.track.Layers))
		for now-d.needed[layers-1] > demandLinger {
			layers--
		}
		o.setDemand(d, layers)
	}
}

func (o *owner) watchedLayers() map[uint32]uint32 {
	watched := map[uint32]uint32{}
	for id := range o.people {
		for _, sub := range o.state.Member(id).GetSubscriptions() {
			if d := o.demands[sub.Track]; d != nil {
				watched[sub.Track] = max(watched[sub.Track], d.layersFor(sub))
			}
		}
	}
	return watched
}
