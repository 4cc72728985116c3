package media_test

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/media/feedback"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// These links carry the lowest layer at half its frame rate.
func TestACrashDoesNotPauseATileThatOnlyJustFits(t *testing.T) {
	for _, rate := range []int{210_000, 230_000} {
		c := newCall(1)
		v := c.join(0)
		v.watch(0, c.join(0).publish(true, true), 0)
		v.down.Rate = rate
		c.run(15 * time.Second)
		c.run(3 * time.Second)
		before := v.tiles()[0]
		c.handOff(false)
		c.run(3 * time.Second)
		if after := v.tiles()[0]; before.usable < 20 || after.thawed > time.Second || after.usable < 15 || v.down.Overflowed > 0 {
			t.Errorf("at %d bit/s: %+v, then %+v, and %d datagrams overflowed", rate, before, after, v.down.Overflowed)
		}
	}
}

// The worker has no earlier packet to see the hole by, and the publisher ignores requests for 300 ms.
func TestTheFirstKeyframeAfterACrashIsLost(t *testing.T) {
	for layer := range uint32(len(hd)) {
		c := newCall(1)
		v, publisher := c.join(0), c.join(0).publish(false, false)
		v.watch(0, publisher, layer)
		c.run(2 * time.Second)
		publisher.up.Loss = 1
		c.run(100 * ms)
		c.handOff(false)
		for publisher.asked = true; publisher.asked; {
			c.run(ms)
		}
		publisher.up.Loss = 0
		c.run(290 * ms)
		if tile := v.tiles()[0]; tile.usable == 0 || publisher.keyframes > 0 {
			t.Errorf("layer %d: %+v, and %d more keyframes", layer, tile, publisher.keyframes)
		}
	}
}

// What went to the old owner may have been muted there, or shown long ago.
func TestAKeyframeFromBeforeACrashIsNotRetransmitted(t *testing.T) {
	c := newCall(1)
	v, publisher := c.join(0), c.join(0).publish(false, false)
	v.watch(0, publisher, 0)
	c.run(2 * time.Second)
	publisher.up.Loss = 1
	for publisher.asked = true; publisher.asked; {
		c.run(ms)
	}
	c.run(60 * ms)
	publisher.up.Loss = 0
	c.handOff(false)
	c.run(290 * ms)
	if tile := v.tiles()[0]; tile.usable > 0 {
		t.Errorf("the viewer was shown %+v", tile)
	}
	repairs := publisher.streams[0].rtxSequence
	c.run(time.Second)
	if repairs == 0 || publisher.streams[0].rtxSequence > repairs || v.tiles()[0].usable == 0 {
		t.Errorf("%d repairs, then %d, and %+v", repairs, publisher.streams[0].rtxSequence, v.tiles()[0])
	}
}

func TestNothingFromBeforeAnUnmuteIsRetransmitted(t *testing.T) {
	c := newCall(1)
	v, publisher := c.join(0), c.join(0).publish(false, false)
	v.watch(0, publisher, 0)
	c.run(2 * time.Second)
	publisher.up.Loss = 1
	c.run(100 * ms)
	c.handOff(false)
	c.room.Mute(publisher.camera, true)
	c.run(400 * ms)
	publisher.asked = true
	c.run(100 * ms)
	c.room.Mute(publisher.camera, false)
	publisher.up.Loss = 0
	c.run(time.Second)
	if publisher.streams[0].rtxSequence > 0 || v.tiles()[0].usable == 0 {
		t.Errorf("%d packets were fetched, and the viewer has %+v", publisher.streams[0].rtxSequence, v.tiles()[0])
	}
}

// A browser's first check can come 100 ms after another's. The publisher would make no second keyframe for 300 ms.
func TestAViewerOnAThinLinkStartsAtTheKeyframeThatItJustMissed(t *testing.T) {
	s := newStudio(t)
	publisher, viewer := s.join(0), s.join(1_000_000)
	camera := publisher.publish(vp8Camera)
	s.crash(100 * ms)
	for frame := range uint16(4) {
		publisher.send(camera.frame(s.ticks(90), frame, frame == 0))
		s.wait(33 * ms)
	}
	viewer.watch(0, camera)
	s.wait(10 * ms)
	if len(viewer.from(camera)) != 4 {
		t.Errorf("the viewer has %d frames of 4", len(viewer.from(camera)))
	}
}

// Its one request for a keyframe, at the jump, crosses the keyframe and is not heeded. A browser then waits 3 s.
func TestAViewerCanAskForTheFirstVideoPacketAfterACrash(t *testing.T) {
	s := newStudio(t)
	publisher, viewer := s.join(0), s.join(0)
	camera := publisher.publish(vp8Camera)
	viewer.watch(0, camera)
	s.crash(100 * ms)
	publisher.send(camera.frame(s.ticks(90), 0, true))
	s.wait(10 * ms)
	key := viewer.from(camera)[0]
	if viewer.got[key.SSRC].packets[uint64(key.SequenceNumber)-1] == nil {
		t.Error("no packet before the keyframe would show its loss")
	}
}

// No hole shows her the loss, and her request at the jump crosses the keyframe.
func TestAViewerWhoLosesASuccessorsFirstPacketsIsSentThemAgain(t *testing.T) {
	for layer := range uint32(len(hd)) {
		c := newCall(1)
		v, publisher := c.join(0), c.join(0).publish(false, false)
		v.watch(0, publisher, layer)
		c.run(2 * time.Second)
		v.down.Loss, v.patient = 1, true
		c.handOff(false)
		for c.run(ms); publisher.keyframes == 0; {
			c.run(ms)
		}
		c.run(80 * ms)
		v.down.Loss = 0
		c.run(400 * ms)
		if tile := v.tiles()[0]; tile.usable == 0 || publisher.keyframes > 0 {
			t.Errorf("layer %d: %+v, and %d more keyframes", layer, tile, publisher.keyframes)
		}
	}
}

func TestSomebodyWithNoMediaSoonHearsAnOwnerWhoseFirstFlightWasLost(t *testing.T) {
	s := newStudio(t)
	listener, reports := s.join(0), 0
	s.wait(time.Second)
	listener.cutOff = true
	s.crash(100 * ms)
	listener.cutOff, listener.onControl = false, func(feedback.Packet) { reports++ }
	listener.member.Arrive(s.now)
	s.wait(60 * ms)
	if reports != 1 {
		t.Errorf("%d reports came in 60 ms", reports)
	}
}

// Each crash moves a video slot on by 14,336 indexes, and a receiver can follow 32,767.
func TestAnIdleSlotPlaysAfterAnyNumberOfCrashes(t *testing.T) {
	for name, c := range map[string]struct {
		transport func(*signalpb.Transport)
		between   time.Duration
	}{
		"our own client":         {resumes, 2 * time.Second},
		"in a quiet room":        {resumes, time.Minute},
		"with no time to report": {resumes, 100 * ms},
		"a standard player":      {player, 2 * time.Second},
		"LiveKit's client":       {func(t *signalpb.Transport) { t.GatewayDtls, t.TalkerSlots = true, new(uint32(0)) }, 2 * time.Second},
	} {
		for crashes := range 8 {
			s := newStudio(t)
			camera, viewer := s.join(0).publish(vp8Camera), s.join(0, c.transport)
			viewer.watch(0, camera)
			camera.film(10)
			viewer.watch(0, nil)
			s.wait(time.Minute)
			for range crashes {
				s.crash(100 * ms)
				s.wait(c.between)
			}
			s.checkpoint()
			viewer.watch(0, camera)
			camera.film(100)
			if got := len(viewer.from(camera)); got != 110 {
				t.Errorf("%s, after %d crashes: %d frames of 110 came", name, crashes, got)
			}
		}
	}
}
