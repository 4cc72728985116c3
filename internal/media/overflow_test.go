package media_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtp"

	"github.com/lanternwork/lantern/internal/knownbug"
	"github.com/lanternwork/lantern/internal/media/feedback"
	"github.com/lanternwork/lantern/internal/media/linktest"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// uplinkPacer lets packets out at a rate. As in a browser, repairs go first, and none waits twice.
type uplinkPacer struct {
	rate           int
	busy           time.Duration
	repairs, fresh []*rtp.Packet
}

func (u *uplinkPacer) add(packet *rtp.Packet) {
	same := func(other *rtp.Packet) bool { return bytes.Equal(other.Payload, packet.Payload) }
	if packet.PayloadType != vp8RTX {
		u.fresh = append(u.fresh, packet)
	} else if !slices.ContainsFunc(u.repairs, same) {
		u.repairs = append(u.repairs, packet)
	}
}

func (u *uplinkPacer) release(now time.Duration, send func(*rtp.Packet)) {
	for _, queue := range []*[]*rtp.Packet{&u.repairs, &u.fresh} {
		for ; len(*queue) > 0 && u.busy < now+ms; *queue = (*queue)[1:] {
			u.busy = max(u.busy, now) + time.Duration(8*(*queue)[0].MarshalSize())*time.Second/time.Duration(u.rate)
			send((*queue)[0])
		}
	}
}

func TestAFallingUplinkStopsNoTileForLong(t *testing.T) {
	linktest.EachSeed(t, seeds, func(t *testing.T, seed uint64) { narrowUplink(t, seed, 200*ms, 2*time.Second) })
}

// The keyframe waits behind what the publisher sent before its estimate fell.
func TestAFallingUplinkWithADeepQueueStopsNoTileForLong(t *testing.T) {
	knownbug.Expect(t, "a tile had no usable frame for")
	narrowUplink(t, 1, 500*ms, 2*time.Second)
}

// A viewer's own request during the overflow would put more keyframes into that queue.
func TestAFallingUplinkWithADeepQueueCostsOneKeyframe(t *testing.T) {
	narrowUplink(t, 1, 500*ms, 2700*ms)
}

func narrowUplink(t *testing.T, seed uint64, queue, limit time.Duration) {
	const step = 50 * ms
	c := newCall(seed)
	v, p := c.join(0), c.join(0).publish(false, false)
	p.up.Rate, p.up.Queue, p.up.InOrder, p.pacer = 4*mbit, queue, true, &uplinkPacer{rate: 3_700_000}
	v.watch(0, p, 2)
	c.run(5 * time.Second)
	p.up.Rate = mbit
	var gap, longest time.Duration
	for passed := time.Duration(0); passed < 15*time.Second; passed += step {
		if passed == time.Second { // The estimate follows, and the top layer stops.
			p.pacer.rate, p.rates = 935_000, hd[:2]
		}
		c.run(step)
		gap += step
		longest = max(longest, gap)
		if v.tiles()[0].usable > 0 {
			gap = 0
		}
	}
	if longest > limit {
		t.Errorf("a tile had no usable frame for %v", longest)
	}
}

func TestOnlyAnUplinkThatOverflowsIsAskedForAKeyframeInPlaceOfRepairs(t *testing.T) {
	const packetsEach, interval, troubledFrames = 8, 30 * ms, 20
	tails := func(_, packet int) bool { return packet >= 3 }
	for name, c := range map[string]struct {
		loses     func(frame, packet int) bool
		queue     time.Duration
		transport []func(*signalpb.Transport)
		overflows bool
	}{
		"an overflow":                     {loses: tails, queue: 200 * ms, overflows: true},
		"loss with no queue":              {loses: tails},
		"a queue with little loss":        {loses: func(frame, packet int) bool { return frame%2 == 0 && packet == 3 }, queue: 200 * ms},
		"an outage":                       {loses: func(frame, _ int) bool { return frame < 10 }, queue: 200 * ms},
		"an encoder that may not respond": {loses: tails, queue: 200 * ms, transport: []func(*signalpb.Transport){encoder}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStudio(t)
			camera := s.join(0, c.transport...).publish(vp8Camera)
			s.join(0).watch(0, camera)
			picture, lost, asked := uint16(0), 0, map[uint16]bool{}
			camera.onControl = func(p feedback.Packet) {
				for sequence := range p.Nacked() {
					asked[sequence] = true
				}
			}
			film := func(frames int, queue time.Duration, loses func(frame, packet int) bool) {
				for frame := range frames {
					for i := range packetsEach {
						header := rtp.Header{Timestamp: s.ticks(90) - 90*uint32(queue/ms), Marker: i == packetsEach-1}
						if datagram := camera.next(header, vp8Packet(i == 0, picture == 0, picture, 0, 1000)); loses != nil && loses(frame, i) {
							lost++
						} else {
							camera.send(datagram)
						}
					}
					picture++
					s.wait(interval)
				}
			}
			film(150, 0, nil)
			s.wait(c.queue)
			film(troubledFrames, c.queue, c.loses)
			if camera.keyframeRequests > 0 {
				t.Error("a keyframe was asked for while packets were being lost")
			}
			film(17, c.queue, nil)
			repaired, replaced := len(asked) == lost && camera.keyframeRequests == 0, len(asked) < lost/4 && camera.keyframeRequests > 0
			if c.overflows && !replaced || !c.overflows && !repaired {
				t.Errorf("%d of %d lost packets were asked for, and %d keyframes", len(asked), lost, camera.keyframeRequests)
			}
		})
	}
}
