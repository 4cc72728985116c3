package owner

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/room/replica"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// watcher is an owner whose one participant publishes three layers, and watches them.
type watcher struct {
	*demands
	Store
	t       *testing.T
	now     time.Duration
	down    bool
	track   *signalpb.Track
	counter uint64
}

func (w *watcher) Available(int) bool { return !w.down }

func newWatcher(t *testing.T) *watcher {
	w := &watcher{t: t, now: time.Hour}
	state, err := replica.Load(nil)
	if err != nil {
		t.Fatal(err)
	}
	state.Add(room.Open(room.Version))
	secret := make([]byte, room.SecretSize)
	entries, _ := state.Admit(secret, &clusterpb.Admission{
		Participant: &signalpb.Participant{Identity: "ann"}, Grants: &signalpb.Grants{Publish: true, Subscribe: true},
		Transport: &signalpb.Transport{Fingerprint: secret, VideoSlots: 1, Vp8PayloadType: 96},
	}, 0)
	state.Add(entries[0])
	w.demands = &demands{ownership: &ownership{host: &Host{Store: w, Now: func() time.Duration { return w.now }}, state: state}, people: people{1: {}}}
	w.track = w.propose(&signalpb.Change{Kind: &signalpb.Change_Publish{Publish: &signalpb.Track{
		Source: signalpb.Source_SOURCE_CAMERA, Codec: signalpb.Codec_CODEC_VP8, Mid: "0", Layers: []*signalpb.Layer{{Rid: "q"}, {Rid: "h"}, {Rid: "f"}},
	}}}).Event.GetPublished()
	w.byTrack = map[uint32]*demand{w.track.Id: newDemand(w.track, w.now)}
	return w
}

func (w *watcher) propose(change *signalpb.Change) *logpb.Entry {
	w.counter++
	entry := w.state.Request(1, w.counter, change)
	w.state.Add(entry)
	return entry
}

// watch proposes a subscription, which commits unless the store is down.
func (w *watcher) watch(layer uint32) {
	w.subscribe(&signalpb.Subscription{Track: w.track.Id, Layer: layer})
}

func (w *watcher) subscribe(sub *signalpb.Subscription) {
	w.propose(&signalpb.Change{Kind: &signalpb.Change_Subscribe{Subscribe: sub}})
	if !w.down {
		w.raise(sub)
	}
}

// keeps checks that so many layers are in demand throughout a time.
func (w *watcher) keeps(layers uint32, length time.Duration) {
	w.t.Helper()
	for end := w.now + length; w.now < end; {
		w.now += 100 * time.Millisecond
		w.lower(w.now)
		if w.byTrack[w.track.Id].layers != layers {
			w.t.Fatalf("%d layers are in demand, %v before the time for %d is up", w.byTrack[w.track.Id].layers, end-w.now, layers)
		}
	}
}

func TestEachLayerLingersFromItsOwnLastViewer(t *testing.T) {
	w := newWatcher(t)
	w.watch(2)
	w.keeps(3, 10*time.Second)
	w.watch(1)
	w.keeps(3, demandLinger-time.Second)
	w.watch(0)
	w.keeps(3, time.Second)
	w.keeps(2, demandLinger-time.Second)
	w.keeps(1, time.Minute)
}

func TestASwitchThatCannotCommitStopsNoLayer(t *testing.T) {
	w := newWatcher(t)
	w.watch(2)
	w.down = true
	w.watch(0)
	w.keeps(3, time.Minute)
	w.down = false
	w.keeps(3, demandLinger)
	w.keeps(1, time.Minute)
}

func TestALayerLingersAcrossADrain(t *testing.T) {
	w := newWatcher(t)
	w.watch(0)
	w.keeps(3, demandLinger)
	w.keeps(1, time.Second)
	w.byTrack[w.track.Id].importState(3, w.now)
	w.keeps(3, demandLinger)
	w.keeps(1, time.Second)
}

func TestPublishersAreNotAskedForLayersThatAreShed(t *testing.T) {
	w := newWatcher(t)
	w.watch(1)
	w.keeps(3, demandLinger)
	w.keeps(2, time.Second)
	for _, c := range []struct{ ceiling, mask uint32 }{{2, 0b11}, {1, 0b1}, {3, 0b11}} {
		w.limit(c.ceiling)
		w.keeps(2, time.Second)
		if mask := w.message(w.byTrack[w.track.Id]).GetMessage().GetDemand().GetLayers(); mask != c.mask {
			t.Errorf("under a ceiling of %d, layers %b are asked for", c.ceiling, mask)
		}
	}
}

func TestAThumbnailGrowsAtOnceAndShrinksAfterALinger(t *testing.T) {
	w := newWatcher(t)
	for _, step := range []struct{ layer, thumbnail, atOnce, later uint32 }{
		{0, 240, 0, 240}, {0, 160, 240, 160}, {0, 240, 240, 240}, {1, 160, 0, 0}, {0, 160, 0, 160}, {0, 0, 0, 0},
	} {
		asked := func(after time.Duration) uint32 {
			for end := w.now + after; w.now < end; w.now += time.Second {
				w.lower(w.now)
			}
			return w.message(w.byTrack[w.track.Id]).GetMessage().GetDemand().GetThumbnail()
		}
		w.subscribe(&signalpb.Subscription{Track: w.track.Id, Layer: step.layer, Thumbnail: step.thumbnail})
		if atOnce, later := asked(0), asked(2*demandLinger); atOnce != step.atOnce || later != step.later {
			t.Errorf("after %+v, the publisher is asked for %d, and later for %d", step, atOnce, later)
		}
	}
}
