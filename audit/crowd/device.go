package crowd

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/lanternwork/lantern/audit/record"
	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// keyframeThrottle is how long a browser ignores requests after a keyframe.
const keyframeThrottle = 300 * time.Millisecond

// hdLayers are a camera's layers in a crowd with HD set.
var hdLayers = [2]client.Layer{{Width: 640, Height: 360, Bitrate: 500_000}, {Width: 1280, Height: 720, Bitrate: 1_700_000}}

// device is a microphone, or a camera with two layers.
type device struct {
	person *person
	source signalpb.Source
	random *rand.Rand
	// interruptions says whether to unpublish or only to mute.
	interruptions chan bool

	track  *client.Track
	live   atomic.Bool
	demand atomic.Uint32
	vp9    atomic.Bool
	layers [2]encoder
	turns  turns
}

type encoder struct {
	// asked is a request for a keyframe, and forced one that no throttle holds back.
	asked, forced atomic.Bool
	running, vp9  bool
	number        uint32
	lastKeyframe  record.Time
}

func newDevice(p *person, source signalpb.Source) *device {
	return &device{person: p, source: source, random: rand.New(rand.NewPCG(p.random.Uint64(), 0)), interruptions: make(chan bool)}
}

func (d *device) video() bool { return d.source == signalpb.Source_SOURCE_CAMERA }

func (d *device) interrupt(unpublish bool) {
	select {
	case d.interruptions <- unpublish:
	default:
	}
}

func (d *device) run(ctx context.Context) {
	start := d.publish
	for d.person.insist(ctx, start) {
		unpublish := d.capture(ctx)
		if ctx.Err() != nil {
			return
		}
		if unpublish {
			d.person.insist(ctx, d.track.Unpublish) // One that is refused leaves the track in the room.
			start = d.publish
		} else {
			d.person.follow(d.track.SetMuted(true))
			start = func() *client.Request { return d.track.SetMuted(false) }
		}
		if !sleep(ctx, between(d.random, 50*time.Millisecond, time.Second)) {
			return
		}
	}
}

func (d *device) publish() (request *client.Request) {
	d.live.Store(false)
	d.demand.Store(3)
	d.vp9.Store(false)
	cfg := client.TrackConfig{
		Source: d.source, OnDemand: d.demand.Store,
		OnLive:            d.onLive,
		OnKeyframeRequest: func(layer int) { d.layers[layer].asked.Store(true) },
	}
	if d.video() {
		if d.person.playsVP9 {
			cfg.OnCodec = func(codec signalpb.Codec) { d.vp9.Store(codec == signalpb.Codec_CODEC_VP9) }
		}
		// The second layer rolls over early in the call, so that successors must find its count.
		early := &client.Start{Sequence: uint16(65535 - d.random.IntN(600)), Timestamp: d.random.Uint32(), PictureID: 32700}
		cfg.Layers = []client.Layer{{Width: 320, Height: 180, Bitrate: 100_000}, {Width: 640, Height: 360, Bitrate: 500_000, Start: early}}
		if d.person.tap.crowd.HD {
			copy(cfg.Layers, hdLayers[:])
			cfg.Layers[1].Start = early
		}
	}
	d.track, request = d.person.client.Publish(cfg)
	return request
}

// onLive forces keyframes for every other person. The rest stand for clients that always throttle them.
func (d *device) onLive() {
	d.live.Store(true)
	for i := range d.layers {
		d.layers[i].forced.Store(d.person.tap.person.Number%2 == 0)
	}
}

// capture sends frames until it is interrupted, and returns how.
func (d *device) capture(ctx context.Context) (unpublish bool) {
	tap, recorder := d.person.tap, d.person.tap.crowd.Recorder
	for !d.live.Load() {
		if !sleep(ctx, 5*time.Millisecond) {
			return false
		}
	}
	tap.note(record.CaptureStarted, uint32(d.source), nil)
	defer tap.note(record.CaptureStopped, uint32(d.source), nil)
	d.turns = turns{ends: recorder.Now() + time.Second}
	interval := 20 * time.Millisecond
	if d.video() {
		interval = time.Second / 30
	}
	d.layers[0].running, d.layers[1].running = false, false
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return false
		case unpublish = <-d.interruptions:
			return unpublish
		case due := <-ticker.C:
			recorder.Due(recorder.Now() - time.Since(due))
			now := recorder.Now()
			if d.person.dtx && !d.video() && d.rests(now) {
				continue
			}
			d.write(0, now)
			if d.video() {
				d.write(1, now)
			}
		}
	}
}

func (d *device) write(layer int, now record.Time) {
	e := &d.layers[layer]
	stamp := record.Stamp{Person: uint32(d.person.tap.person.Number), Video: d.video(), Layer: uint8(layer), Captured: now}
	if stamp.Video {
		if d.demand.Load()&(1<<layer) == 0 {
			e.running = false
			return
		}
		stamp.VP9 = d.vp9.Load()
		asked, forced := e.asked.Swap(false), e.forced.Swap(false)
		stamp.Keyframe = asked && now-e.lastKeyframe >= keyframeThrottle || forced || !e.running || stamp.VP9 != e.vp9
		e.running, e.vp9 = true, stamp.VP9
		if stamp.Keyframe {
			e.lastKeyframe = now
		}
	}
	e.number++
	stamp.Number = e.number
	// A frame that is not sent shows as a gap at whoever should have had it.
	_ = d.track.Write(client.Sample{Data: stamp.Frame(d.size(stamp)), VP9: stamp.VP9, Time: now, Layer: layer, Level: 20})
}

func (d *device) size(s record.Stamp) int {
	switch {
	case !s.Video:
		return 60
	case d.person.surges && d.person.tap.crowd.Surge.Load():
		return 46_000
	case d.person.tap.crowd.HD:
		mean := hdLayers[s.Layer].Bitrate / 8 / 30
		if s.Keyframe {
			return 5 * mean
		}
		return mean*3/4 + d.random.IntN(mean/2)
	case d.person.swells && d.person.tap.crowd.Swell.Load():
		return 3300
	case s.Keyframe:
		return 2500 << s.Layer
	case d.person.splitsFrames:
		return 2500
	case s.Layer == 1 && s.Number%3 == 0:
		return 1400
	}
	return 100 + d.random.IntN(100)
}
