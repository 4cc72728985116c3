package load

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/sim/check"
	"github.com/lanternwork/lantern/internal/sim/scenario"
	"github.com/lanternwork/lantern/internal/slice"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// capture is a person's microphone, camera or screen.
type capture struct {
	p       *person
	kind    signalpb.Source
	rates   []int // Of its video layers.
	scene   scene
	cadence check.Cadence
	encoder encoder
	// until is when it last stopped. A loop that wakes from a stall has yet to see
	// the task that says so, and must not send frames that were never captured.
	until atomic.Int64

	// Under the room's lock, and fixed once source is set.
	track  track
	id     uint32
	source *check.Source // Nil until the track is live.

	// The rest belongs to the loop once the capture has started.
	random *rand.Rand
	number uint32 // Of the next frame, which is captured at due.
	due    time.Duration
	began  time.Duration
	level  uint8
	// idle says that an open microphone sends noise.
	idle bool
}

// track is a published one of either kind of client.
type track interface {
	ID() uint32
	Write(client.Sample) error
}

func (p *person) newCapture(kind signalpb.Source) *capture {
	c := &capture{p: p, kind: kind, random: rand.New(rand.NewPCG(p.seed, captureStream+uint64(kind)))}
	switch group := p.room.group; {
	case kind == signalpb.Source_SOURCE_MICROPHONE:
		c.cadence.Period = audioPeriod
	case c.screen():
		c.cadence.Period, c.rates, c.scene = screenPeriod, []int{scenario.ScreenBitrate}, &screenScene{}
	case group.Paced:
		c.cadence.Period, c.rates, c.scene = videoPeriod, group.Media.Bitrates(), &cameraScene{}
		c.encoder.perLayer = p.seed%firefoxEvery != 0
	default:
		c.cadence.Period, c.rates, c.scene = videoPeriod, group.Media.Bitrates(), plainScene{}
	}
	c.encoder.demanded = 1<<len(c.rates) - 1
	c.cadence.Phase = time.Duration(c.random.Int64N(int64(c.cadence.Period)))
	return c
}

func (c *capture) video() bool { return c.rates != nil }

func (c *capture) screen() bool { return c.kind == signalpb.Source_SOURCE_SCREEN }

// open reports whether it is a microphone that sends noise while its owner does not talk.
func (c *capture) open() bool { return !c.video() && c.p.seat < c.p.room.group.OpenMicrophones }

// publish asks for the track.
func (c *capture) publish() {
	r := c.p.room
	start := func() *client.Start {
		return &client.Start{Sequence: uint16(c.random.Uint32()), Timestamp: c.random.Uint32(), PictureID: uint16(c.random.Uint32())}
	}
	cfg := client.TrackConfig{
		Source:            c.kind,
		OnDemand:          c.encoder.demand,
		OnKeyframeRequest: func(layer int) { c.encoder.request(layer, r.g.now()) },
		OnLive: func() {
			if c.screen() {
				c.p.loop.do(c.restartScreen)
			}
			if r.group.Client == scenario.Native || c.screen() {
				c.encoder.restart(r.g.now(), 0)
			} else {
				c.encoder.restart(r.g.now(), r.g.now()+forcingKeyframe)
			}
			r.after(0, c.live)
		},
	}
	if r.group.VP9 && c.kind == signalpb.Source_SOURCE_CAMERA {
		cfg.OnCodec = c.encoder.changeCodec
	}
	for layer, rate := range c.rates {
		cfg.Layers = append(cfg.Layers, client.Layer{Width: 320 << layer, Height: 180 << layer, Bitrate: rate, Start: start()})
	}
	if !c.video() {
		cfg.Layers = []client.Layer{{Start: start()}}
	}
	if c.p.caller != nil {
		c.p.caller.publish(c, cfg)
		return
	}
	c.p.change(check.Attempt{Due: r.g.now()}, func() (request *client.Request) {
		c.track, request = c.p.client.Publish(cfg)
		return request
	}, func() bool { return !c.p.leaving })
}

// restartScreen does what Chromium does when the SDK restarts a screen's encoder: it drops
// what the pacer holds, and takes the next frame without waiting out its second.
func (c *capture) restartScreen() {
	now := c.p.room.g.now()
	c.due = min(c.due, now+restartingScreen)
	c.p.sockets.discard(screenStream, now)
}

// live puts the track to use, the first time that it can be sent.
func (c *capture) live() {
	if c.source != nil || c.p.leaving {
		return
	}
	c.id = c.track.ID()
	if c.screen() {
		c.source = c.p.record.Shares(c.id, c.cadence)
	} else {
		c.source = c.p.record.Captures(c.id, c.video(), c.cadence)
	}
	if c.video() {
		c.p.room.videoOn(c)
	} else {
		c.leaveOpen(c.p.room.g.now())
		c.p.room.fillFloor()
	}
}

// start begins to capture, with an audio level in -dBov.
func (c *capture) start(level uint8) {
	if c.p.room.silent {
		return
	}
	l, now := c.p.loop, c.p.room.g.now()
	if c.open() {
		c.until.Store(int64(now - 1)) // No noise may take the place of her first frame.
	}
	c.source.Capture(true, now)
	l.do(func() { c.begin(now, level, false) })
}

// leaveOpen has an open microphone send noise from some time on.
func (c *capture) leaveOpen(from time.Duration) {
	if c.open() && !c.p.leaving {
		c.p.loop.do(func() { c.begin(from, 0, true) })
	}
}

func (c *capture) begin(now time.Duration, level uint8, idle bool) {
	l := c.p.loop
	if !c.idle {
		l.captures = append(l.captures, c)
	}
	c.began, c.idle = now, idle
	c.number, c.level = max(c.number, c.cadence.Next(now)), level
	c.due = c.cadence.At(c.number)
}

func (c *capture) stop() {
	l := c.p.loop
	now := l.g.now()
	c.until.Store(int64(now))
	c.p.room.catchUp()
	c.source.Capture(false, now)
	l.do(func() { l.captures, c.idle = slice.Without(l.captures, c), false })
	c.leaveOpen(now + 1)
}

// owes reports whether the next frame has been captured by a time.
func (c *capture) owes(now time.Duration) bool {
	if until := time.Duration(c.until.Load()); until >= c.began {
		now = min(now, until)
	}
	return c.due <= now
}

// shoot sends the next frame on every layer that is encoded.
func (c *capture) shoot() {
	r := c.p.room
	frame := check.Frame{Room: r.record.Tag, Track: c.id, Number: c.number, Captured: c.due, Video: c.video(), Size: audioSize}
	c.number++
	c.due = c.cadence.At(c.number)
	if c.idle {
		level := noiseLevel + uint8(c.random.IntN(noiseSpread))
		_ = c.track.Write(client.Sample{Data: []byte(check.Noise), Time: frame.Captured, Level: level}) // As in write.
		return
	}
	if !frame.Video {
		c.write(&frame)
		return
	}
	estimate, available := c.bitrates(frame.Captured)
	shares, keys, vp9 := c.encoder.next(frame.Captured, c.rates, available)
	frame.VP9 = vp9
	if keys != 0 {
		c.source.Keyframe(frame.Captured)
	}
	factors := c.scene.next(keys<<(len(shares)-len(c.rates)), c.random)
	for layer := range c.rates {
		if !c.encoder.perLayer {
			layer = len(c.rates) - 1 - layer
		}
		if shares[layer] == 0 {
			continue
		}
		mean, factor := int(float64(c.rates[layer])/8*c.cadence.Period.Seconds()+0.5), factors[len(factors)-len(c.rates)+layer]
		frame.Layer, frame.Key, frame.Size = layer, keys&(1<<layer) != 0, sizeOf(mean, shares[layer]*factor)
		switch number, write := frame.Number, func() { c.write(&frame) }; {
		case c.screen():
			c.p.sockets.pace(screenStream, estimate, func(at time.Duration) { c.source.Left(number, at) }, write)
		case r.group.Paced:
			c.p.sockets.pace(layer, estimate, nil, write)
		default:
			write()
		}
	}
}

// bitrates returns the publisher's estimate of its uplink, and the part of that which this track may use.
// A camera and a screen share what sound, parity and repairs leave of it, in proportion to their bitrates.
func (c *capture) bitrates(now time.Duration) (estimated, available int) {
	const soundBitrate = 64_000
	r, own, all := c.p.room, 0, 0
	if c.p.seat < r.plan.Cameras {
		own, all = r.cameraBitrate, r.cameraBitrate
	}
	if c.p.seat < r.plan.Screens {
		all += scenario.ScreenBitrate
	}
	if c.screen() {
		own = scenario.ScreenBitrate
	}
	estimated = estimate(r.group.Network.Uplink, all+soundBitrate, r.g.measured(now))
	return estimated, c.p.sockets.forFrames(max(estimated-soundBitrate, estimated/4)) * own / all
}

func (c *capture) write(frame *check.Frame) {
	l := c.p.loop
	frame.Sent = l.g.now()
	l.frame = frame.Append(l.frame[:0])
	// This fails only once the client has ended, which OnClose reports.
	_ = c.track.Write(client.Sample{Data: l.frame, VP9: frame.VP9, Time: frame.Captured, Layer: frame.Layer, Level: c.level})
}
