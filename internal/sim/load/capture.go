package load

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/sim/check"
	"github.com/lanternwork/lantern/internal/slice"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// capture is a person's camera or microphone.
type capture struct {
	p       *person
	sizes   []int // Nil for a microphone.
	cadence check.Cadence
	encoder encoder
	// until is when it last stopped. A loop that wakes from a stall has yet to see
	// the task that says so, and must not send frames that were never captured.
	until atomic.Int64

	// Under the room's lock, and fixed once source is set.
	track  *client.Track
	id     uint32
	source *check.Source // Nil until the track is live.

	// The rest belongs to the loop once the capture has started.
	random *rand.Rand
	number uint32 // Of the next frame, which is captured at due.
	due    time.Duration
	began  time.Duration
	level  uint8
}

func (p *person) newCapture(sizes []int) *capture {
	c := &capture{p: p, sizes: sizes, random: rand.New(rand.NewPCG(p.seed, captureStream+uint64(len(sizes))))}
	c.encoder.layers = 1<<len(sizes) - 1
	c.cadence.Period = audioPeriod
	if c.video() {
		c.cadence.Period = videoPeriod
	}
	c.cadence.Phase = time.Duration(c.random.Int64N(int64(c.cadence.Period)))
	return c
}

func (c *capture) video() bool { return c.sizes != nil }

// publish asks for the track.
func (c *capture) publish() {
	r := c.p.room
	start := func() *client.Start {
		return &client.Start{Sequence: uint16(c.random.Uint32()), Timestamp: c.random.Uint32(), PictureID: uint16(c.random.Uint32())}
	}
	cfg := client.TrackConfig{
		Source:            signalpb.Source_SOURCE_CAMERA,
		OnDemand:          c.encoder.demand,
		OnKeyframeRequest: func(int) { c.encoder.request(r.g.now()) },
		OnLive: func() {
			c.encoder.restart()
			r.after(0, c.live)
		},
	}
	for layer, size := range c.sizes {
		cfg.Layers = append(cfg.Layers, client.Layer{Width: 320 << layer, Height: 180 << layer, Bitrate: 8 * size * frameRate, Start: start()})
	}
	if !c.video() {
		cfg.Source, cfg.Layers = signalpb.Source_SOURCE_MICROPHONE, []client.Layer{{Start: start()}}
	}
	c.p.change(check.Attempt{Due: r.g.now()}, func() (request *client.Request) {
		c.track, request = c.p.client.Publish(cfg)
		return request
	}, func() bool { return !c.p.leaving })
}

// live puts the track to use, the first time that it can be sent.
func (c *capture) live() {
	if c.source != nil || c.p.leaving {
		return
	}
	c.id = c.track.ID()
	c.source = c.p.record.Captures(c.id, c.video(), c.cadence)
	if c.video() {
		c.p.room.cameraOn(c)
	} else {
		c.p.room.fillFloor()
	}
}

// start begins to capture, with an audio level in -dBov.
func (c *capture) start(level uint8) {
	if c.p.room.silent {
		return
	}
	l, now := c.p.loop, c.p.room.g.now()
	c.source.Capture(true, now)
	l.do(func() {
		c.began = now
		c.number, c.level = max(c.number, c.cadence.Next(now)), level
		c.due = c.cadence.At(c.number)
		l.captures = append(l.captures, c)
	})
}

func (c *capture) stop() {
	l := c.p.loop
	now := l.g.now()
	c.until.Store(int64(now))
	c.p.room.catchUp()
	c.source.Capture(false, now)
	l.do(func() { l.captures = slice.Without(l.captures, c) })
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
	if !frame.Video {
		c.send(&frame)
		return
	}
	var layers uint32
	if layers, frame.Key = c.encoder.next(frame.Captured); frame.Key {
		c.source.Keyframe(frame.Captured)
	}
	for layer, mean := range c.sizes {
		if layers&(1<<layer) != 0 {
			frame.Layer, frame.Size = layer, frameSize(mean, frame.Key, c.random)
			c.send(&frame)
		}
	}
}

func (c *capture) send(frame *check.Frame) {
	l := c.p.loop
	frame.Sent = l.g.now()
	l.frame = frame.Append(l.frame[:0])
	if c.video() && c.p.room.group.Paced {
		defer c.p.sockets.pace(frame.Layer)()
	}
	// This fails only once the client has ended, which OnClose reports.
	_ = c.track.Write(client.Sample{Data: l.frame, Time: frame.Captured, Layer: frame.Layer, Level: c.level})
}
