package media_test

import (
	"slices"
	"testing"
	"time"

	"github.com/pion/rtp"

	"github.com/lanternwork/lantern/internal/media/feedback"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// lossyCamera has two layers, of one packet a frame and of three. It has run for a while, and lost a packet long ago.
func lossyCamera(t *testing.T) *simulcaster {
	c := newStudio(t).simulcast(signalpb.Source_SOURCE_CAMERA, 1, 3)
	c.join(0).watch(0, c.layers[1])
	c.run(time.Second)
	c.shoot()
	c.run(3 * time.Second)
	c.nacked = [3]bool{}
	return c
}

func TestAHoleInAStreamThatKeepsItsOrderIsAskedForAtOnce(t *testing.T) {
	c := lossyCamera(t)
	frames := c.shoot()
	c.send(frames[0][0], frames[1][0], frames[1][2])
	if !c.nacked[1] {
		t.Fatal("the packet was not asked for")
	}
	c.send(frames[1][1])
	c.wait(frameInterval)
	frames, c.nacked = c.shoot(), [3]bool{}
	c.send(frames[0][0], frames[1][0], frames[1][2])
	if c.nacked[1] {
		t.Error("a packet was asked for at once, though the last had only been overtaken")
	}
}

func TestTheLostEndOfACamerasFrameIsAskedForBeforeItsNextFrame(t *testing.T) {
	for layer := range 2 {
		c := lossyCamera(t)
		frames := c.shoot()
		frames[layer] = frames[layer][:len(frames[layer])-1]
		c.send(slices.Concat(frames...)...)
		c.wait(10 * ms)
		if want := [3]bool{layer == 0, layer == 1}; c.nacked != want {
			t.Errorf("layer %d has lost its last packet, and %v were asked", layer, c.nacked)
		}
	}
}

func TestACameraWhosePacerPausesInEveryFrameIsSeldomAskedInVain(t *testing.T) {
	c, asked := lossyCamera(t), 0
	c.onControl = func(p feedback.Packet) {
		if p.Kind() == feedback.Nack {
			asked++
		}
	}
	for range 30 * 60 {
		packets := slices.Concat(c.shoot()...)
		c.send(packets[:2]...)
		c.wait(12 * ms)
		c.send(packets[2:]...)
		c.wait(frameInterval - 12*ms)
	}
	if asked > 10 {
		t.Errorf("it was asked %d times in a minute", asked)
	}
}

// Firefox sends its largest layer first.
func TestAfterACrashAViewerTakesTheFirstKeyframeThatIsWhole(t *testing.T) {
	c, viewer := crashedSimulcast(t, signalpb.Source_SOURCE_CAMERA, []int{1, 2, 6})
	frames := c.shoot()
	c.send(slices.Delete(frames[2], 2, 3)...)
	c.wait(44 * ms)
	c.send(frames[0]...)
	c.wait(0)
	c.now += 6 * ms
	c.wait(0)
	if shots := c.shots(viewer); len(shots) != 1 || shots[0].layer != 0 {
		t.Errorf("6 ms after the smallest keyframe she has had %v", shots)
	}
}

func TestAfterACrashNoViewerStartsOnALayerThatIsAboutToBeStopped(t *testing.T) {
	c, viewer := crashedSimulcast(t, signalpb.Source_SOURCE_CAMERA, []int{1, 2, 6})
	viewer.watch(0, c.layers[0])
	frames := c.shoot()
	c.send(frames[2]...)
	c.wait(44 * ms)
	c.send(frames[0]...)
	c.wait(0)
	if shots := c.shots(viewer); len(shots) != 1 || shots[0].layer != 0 {
		t.Errorf("she has had %v", shots)
	}
}

// The keyframe was made as soon as the request came, and a burst of loss took it and the next two frames.
func TestAKeyframeThatIsLostWholeAfterACrashIsFetchedAndShown(t *testing.T) {
	c, viewer := crashedSimulcast(t, signalpb.Source_SOURCE_CAMERA, []int{1})
	c.member.MeasureRoundTrip(70 * ms)
	c.wait(25 * ms)
	camera, header := c.layers[0], rtp.Header{Timestamp: c.ticks(90), Marker: true}
	c.shoot()
	repair := append([]byte{byte(camera.index >> 8), byte(camera.index)}, append(vp8Packet(true, true, c.picture, 0, 0), 0, 0, 0)...)
	for range 2 {
		c.wait(frameInterval)
		c.shoot()
	}
	c.wait(frameInterval)
	for range 3 {
		c.asked[0] = false // It ignores requests for 300 ms.
		c.run(frameInterval)
	}
	if !c.nacked[0] {
		t.Fatal("the keyframe was not asked for")
	}
	c.send((&feed{guest: c.guest, ssrc: camera.ssrc + 1, payloadType: vp8RTX}).next(header, repair))
	c.wait(10 * ms)
	if len(c.shots(viewer)) == 0 {
		t.Error("the viewer has no picture")
	}
}
