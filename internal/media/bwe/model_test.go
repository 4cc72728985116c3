package bwe

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/media/feedback"
	"github.com/lanternwork/lantern/internal/media/linktest"
)

const (
	start = 1_800_000_000 * time.Second
	ms    = time.Millisecond
	mbit  = 1_000_000

	audioRate = 3 * 50 * (120 + Headers) * 8
)

var layers = []int{150_000, 500_000, 1_700_000}

// camera is one tile's publisher and slot: 30 frames a second that vary by a fifth, keyframes of
// eight times the size at most every 300 ms, and switches on keyframes only.
type camera struct {
	layer    int
	keyframe time.Duration
	backlog  []int // sizes of the packets that the pacer holds
}

// call is a subscriber to three talkers, a large tile and two small ones, in virtual time.
type call struct {
	linktest.Link
	back linktest.Link // for feedback; it has the same delay and loss
	Estimator
	downloads []linktest.Download
	unpaced   bool
	keyframes bool // other viewers ask each camera for one every 3 s or so

	now      time.Duration
	tiles    []Tile
	cameras  []camera
	sequence uint16
	arrivals feedback.Arrivals
	tally
}

// tally is what happened during one run.
type tally struct {
	overflowed, padding int           // packets, bytes
	audioLost           int           // packets
	audioGap            time.Duration // the longest that any talker went unheard
	audioQueue          time.Duration // the longest that audio waited at the bottleneck
	lastChange          time.Duration // of a tile's step or the last overflow, into the run
	changes             int
	videoBytes          int           // that will arrive
	paused              time.Duration // the large tile
}

// newCall starts on a good link: 5 Mbit/s with a 200 ms queue, 80 ms away.
func newCall(seed uint64) *call {
	random := rand.New(rand.NewPCG(seed, 0))
	return &call{
		Link: linktest.Link{Rate: 5 * mbit, Queue: 200 * ms, Delay: 40 * ms, Jitter: 5 * ms, Random: random},
		back: linktest.Link{Random: random},
		now:  start, sequence: 65000,
		tiles:   []Tile{{Steps: layers, Size: 720, Step: 2}, {Steps: layers[:2], Size: 360, Step: 1}, {Steps: layers[:2], Size: 360, Step: 1}},
		cameras: []camera{{layer: Paused}, {layer: Paused}, {layer: Paused}},
	}
}

func (c *call) steps() (steps [3]int) {
	for i, t := range c.tiles {
		steps[i] = t.Step
	}
	return steps
}

func (c *call) run(length time.Duration) tally {
	c.tally = tally{}
	began := c.now
	heard := [3]time.Duration{began, began, began}
	for ; c.now < began+length; c.now += ms {
		before, overflowed, tick := c.steps(), c.Overflowed, int(c.now/ms)
		if c.deliver() || tick%250 == 0 {
			c.Want(Allocate(cmp.Or(c.Budget(), maxEstimate), audioRate, c.tiles), c.now)
		}
		for i := range c.downloads {
			c.downloads[i].Tick(&c.Link, c.now)
		}
		if c.tiles[0].Step == Paused {
			c.paused += ms
		}
		for i := range c.cameras {
			if tick%20 == 7*i {
				if c.send(120) {
					heard[i], c.audioQueue = c.now, max(c.audioQueue, c.Drained-c.now)
				} else {
					c.audioLost++
				}
				c.audioGap = max(c.audioGap, c.now+20*ms-heard[i])
			}
			c.film(&c.cameras[i], c.tiles[i].Step, (tick+5*i)*30%1000 < 30)
		}
		for c.Pad(c.now) {
			c.send(300)
			c.padding += 300
		}
		if before != c.steps() {
			c.changes++
		}
		c.overflowed += c.Overflowed - overflowed
		if before != c.steps() || overflowed != c.Overflowed {
			c.lastChange = c.now - began
		}
	}
	return c.tally
}

func (c *call) film(cam *camera, step int, capture bool) {
	if step < cam.layer {
		cam.layer, cam.backlog = Paused, nil
	}
	if capture {
		scale := 0.8 + 0.4*c.Random.Float64()
		if (step != cam.layer || c.keyframes && c.Random.IntN(90) == 0) && c.now-cam.keyframe >= 300*ms {
			cam.layer, cam.keyframe, scale = step, c.now, 8*scale
		}
		if cam.layer != Paused {
			size := int(scale * float64(layers[cam.layer]) / 8 / 30)
			packets := size/1200 + 1
			cam.backlog = append(cam.backlog, slices.Repeat([]int{size / packets}, packets)...)
		}
	}
	for ; len(cam.backlog) > 0 && (c.unpaced || c.Ready(c.now)); cam.backlog = cam.backlog[1:] {
		if c.send(cam.backlog[0]) {
			c.videoBytes += cam.backlog[0]
		}
	}
}

// send reports whether the packet will arrive.
func (c *call) send(size int) bool {
	c.sequence++
	c.Sent(c.sequence, size, false, c.now)
	return c.Send(binary.BigEndian.AppendUint16(make([]byte, size-2, size), c.sequence), c.now)
}

// deliver lands what is due in both directions, and reports whether the estimate changed.
func (c *call) deliver() (changed bool) {
	const clockOffset = -987654321 * ms
	for data, at := range c.Arrivals(c.now) {
		c.arrivals.Record(binary.BigEndian.Uint16(data[len(data)-2:]), at+clockOffset)
	}
	for c.now%(100*ms) == 0 && c.arrivals.Pending() {
		c.back.Delay, c.back.Jitter, c.back.Loss = c.Delay, c.Jitter, c.Loss
		c.back.Send(c.arrivals.AppendFeedback(nil, 1, 2), c.now)
	}
	for data := range c.back.Arrivals(c.now) {
		for p := range feedback.Packets(data) {
			changed = c.Feedback(p, c.now) || changed
		}
	}
	return changed
}
