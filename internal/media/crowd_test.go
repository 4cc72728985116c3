package media_test

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/media/feedback"
	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestACrowdCannotFloodAPublisherOrSpoilThePicture(t *testing.T) {
	const viewers, rounds, round = 1500, 16, 250 * ms
	c := newCall(1)
	v, publisher := c.join(0), c.join(0)
	publisher.rates = cameras[0]
	v.watch(0, publisher.publish(false, false), 2)
	for range viewers {
		p := c.join(0)
		p.scripted = true
		p.watch(0, publisher, 0)
	}
	c.run(time.Second)

	requests, keyframes, usable := 0, 0, 0
	for range rounds {
		for _, p := range c.peers[2:] {
			p.up.Delay = time.Duration(c.random.Int64N(int64(round)))
			p.sendRTCP(feedback.AppendPLI(nil, 1, index.InitialSSRC(index.FirstVideo)))
			p.member.Subscribe(&signalpb.Subscription{Track: publisher.camera, Layer: c.random.Uint32N(3)})
		}
		c.run(round)
		requests, keyframes, usable = requests+publisher.requests, keyframes+publisher.keyframes, usable+v.tiles()[0].usable
	}
	// In each of the four seconds there may be one keyframe, and a request for each layer.
	if requests > 4*3 || keyframes > 4 || keyframes < 3 || usable < 4*30-1 {
		t.Errorf("%d requests brought %d keyframes, and a bystander had %d frames", requests, keyframes, usable)
	}
}

func TestOneViewersRepairsAreCapped(t *testing.T) {
	c := newCall(1)
	greedy, other, publisher := c.join(0), c.join(0.05), c.join(0).publish(false, false)
	greedy.watch(0, publisher, 2)
	other.watch(0, publisher, 2)
	c.run(2 * time.Second)
	before, usable := greedy.member.Quality().Sent, 0
	for range 50 {
		var recent []uint16
		for back := range uint64(100) {
			recent = append(recent, uint16(greedy.slots[index.FirstVideo].highest-99+back))
		}
		greedy.sendRTCP(feedback.AppendNack(nil, 1, index.InitialSSRC(index.FirstVideo), recent))
		c.run(100 * ms)
		usable += other.tiles()[0].usable
	}
	// Of the 5,000 asked for it gets 200 a second and a burst of 300, beside some 1,000 of video.
	if sent := greedy.member.Quality().Sent - before; sent < 2000 || sent > 2400 || usable < 5*30-3 {
		t.Errorf("%d packets were sent, and a lossy bystander had %d frames", sent, usable)
	}
}
