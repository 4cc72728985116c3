package worker

import (
	"time"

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
	// needed is when all of those layers were last watched.
	needed time.Duration
}

func newDemand(track *signalpb.Track, now time.Duration) *demand {
	return &demand{track: track, layers: uint32(len(track.Layers)), needed: now}
}

func (d *demand) layersFor(sub *signalpb.Subscription) uint32 {
	return min(sub.Layer, uint32(len(d.track.Layers))-1) + 1
}

func (d *demand) message(epoch uint64) *clusterpb.FromWorker {
	return forClient(epoch, &signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Demand{
		Demand: &signalpb.Demand{Track: d.track.Id, Layers: 1<<d.layers - 1},
	}})
}

func (o *owner) setDemand(d *demand, layers uint32) {
	d.needed = o.clock()
	if d.layers != layers {
		d.layers = layers
		o.people[d.track.Participant].tell(d.message(o.epoch))
	}
}

func (o *owner) raiseDemand(sub *signalpb.Subscription) {
	if d := o.demands[sub.Track]; d != nil && d.layersFor(sub) >= d.layers {
		o.setDemand(d, d.layersFor(sub))
	}
}

func (o *owner) lowerDemands(now time.Duration) {
	if len(o.demands) == 0 {
		return
	}
	watched, up := o.watchedLayers(), o.storeUp()
	for id, d := range o.demands {
		if !up {
			// The state runs ahead of the log, and slots follow only what is committed.
			d.needed = now
		} else if layers := max(watched[id], 1); layers >= d.layers || now-d.needed > demandLinger {
			o.setDemand(d, layers)
		}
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
