package media_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"github.com/lanternwork/lantern/internal/media/feedback"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const frameInterval = time.Second / 30

// simulcaster films in several layers, and makes a keyframe on each layer that is asked for one.
type simulcaster struct {
	*guest
	layers []*feed
	// packets is the size of each layer's frames, and asked says that its next is a keyframe.
	packets []int
	asked   [3]bool
	// nacked says that a layer has been asked for old packets.
	nacked            [3]bool
	picture, sequence uint16
}

func (s *studio) simulcast(source signalpb.Source, packets ...int) *simulcaster {
	c := &simulcaster{guest: s.join(0, resumes), packets: packets}
	c.layers = c.publishLayers(source, vp8Camera, uint32(len(packets)))
	c.onControl = func(packet feedback.Packet) {
		if packet.Kind() == feedback.KeyframeRequest {
			c.asked[packet.Media()>>16] = true
		}
		if packet.Kind() == feedback.Nack {
			c.nacked[packet.Media()>>16] = true
		}
	}
	return c
}

// shoot returns the datagrams of the next frame in each layer. Their payloads end in the layer and the frame's number.
func (c *simulcaster) shoot() (layers [][][]byte) {
	c.picture++
	for layer, f := range c.layers {
		var frame [][]byte
		for i := range c.packets[layer] {
			payload := binary.BigEndian.AppendUint16(append(vp8Packet(i == 0, i == 0 && c.asked[layer], c.picture, 0, 0), byte(layer)), c.picture)
			header := rtp.Header{Timestamp: c.ticks(90), Marker: i+1 == c.packets[layer]}
			c.sequence++
			_ = header.SetExtension(sequenceID, binary.BigEndian.AppendUint16(nil, c.sequence))
			frame = append(frame, f.next(header, payload))
		}
		layers, c.asked[layer] = append(layers, frame), false
	}
	return layers
}

func (c *simulcaster) run(length time.Duration) {
	for range length / frameInterval {
		for _, frame := range c.shoot() {
			c.send(frame...)
		}
		c.wait(frameInterval)
	}
}

// shot is a frame of a simulcaster's.
type shot struct{ layer, number int }

// shots returns the frames whose last packets a viewer has received.
func (c *simulcaster) shots(viewer *guest) (all []shot) {
	for _, p := range viewer.from(c.layers[0]) {
		if end := p.Payload[len(p.Payload)-3:]; p.Marker {
			all = append(all, shot{int(end[0]), int(binary.BigEndian.Uint16(end[1:]))})
		}
	}
	return all
}

func TestATrackOverItsLimitLosesItsTopLayerAndNoViewerFreezes(t *testing.T) {
	s := newStudio(t)
	c, viewers := s.simulcast(signalpb.Source_SOURCE_CAMERA, 41, 41), []*guest{s.join(0), s.join(0)}
	for layer, viewer := range viewers {
		viewer.watch(0, c.layers[layer])
	}
	c.run(6 * time.Second)
	c.packets[0] = 1
	c.run(12 * time.Second)
	if c.member.Quality().Throttled == 0 {
		t.Error("all of 2,460 packets a second were taken")
	}
	for layer, viewer := range viewers {
		shots := c.shots(viewer)
		for i := 1; i < len(shots); i++ {
			if shots[i].number > shots[i-1].number+1 {
				t.Fatalf("the viewer of layer %d had %+v after %+v", layer, shots[i], shots[i-1])
			}
		}
		if last := shots[len(shots)-1]; last != (shot{layer, int(c.picture)}) {
			t.Errorf("the viewer of layer %d ended on %+v of %d frames", layer, last, c.picture)
		}
	}
}

// crashedSimulcast returns a publisher and a viewer of its top layer, 40 ms after a takeover. The viewer's earlier packets are forgotten.
func crashedSimulcast(t *testing.T, source signalpb.Source, packets []int, changes ...func(*signalpb.Transport)) (*simulcaster, *guest) {
	s := newStudio(t)
	viewer, c := s.join(0, changes...), s.simulcast(source, packets...)
	viewer.watch(0, c.layers[len(packets)-1])
	c.run(3 * time.Second)
	for _, g := range s.guests {
		g.logged.Progress.CrashedUs = s.now.Microseconds()
	}
	for _, stream := range viewer.got {
		clear(stream.packets)
	}
	c.keyframeRequests = 0
	s.crash(80 * ms)
	s.wait(40 * ms)
	return c, viewer
}

func TestACameraIsEitherRetransmittedOrAskedForKeyframes(t *testing.T) {
	if c, _ := crashedSimulcast(t, signalpb.Source_SOURCE_CAMERA, []int{1, 2, 6}, resumes); c.nacked != [3]bool{true, true, true} || c.keyframeRequests > 0 {
		t.Errorf("for a viewer who resumes, layers %v were fetched, and %v asked for a keyframe", c.nacked, c.asked)
	}
	if c, _ := crashedSimulcast(t, signalpb.Source_SOURCE_CAMERA, []int{1, 2, 6}); c.nacked != [3]bool{} || c.asked != [3]bool{true, true, true} {
		t.Errorf("for one who does not, layers %v were fetched, and %v asked for a keyframe", c.nacked, c.asked)
	}
}

func TestAfterACrashAViewerReachesALateLayerAndIsShownNoInstantTwice(t *testing.T) {
	// The top layer comes this many frames after the smallest.
	for lag := range 5 {
		c, viewer := crashedSimulcast(t, signalpb.Source_SOURCE_CAMERA, []int{1, 2, 6})
		first, late := int(c.picture)+1, make([][][]byte, lag)
		for range 45 {
			frames := c.shoot()
			c.send(frames[0]...)
			c.wait(ms)
			late = append(late, frames[2])
			c.send(late[0]...)
			c.wait(frameInterval - ms)
			late = late[1:]
		}
		shots := c.shots(viewer)
		for i, got := range shots {
			if got.number != first+i {
				t.Fatalf("with a lag of %d frames the viewer had %v", lag, shots)
			}
		}
		if last := shots[len(shots)-1]; last != (shot{2, int(c.picture) - lag}) || lag > 1 && shots[0].layer != 0 {
			t.Errorf("with a lag of %d frames the viewer went from %+v to %+v", lag, shots[0], last)
		}
	}
}

// A pacer's first burst has the small keyframe, and the large one ends with its second.
func TestAfterACrashAViewerWaitsForNoSecondBurst(t *testing.T) {
	c, viewer := crashedSimulcast(t, signalpb.Source_SOURCE_CAMERA, []int{1, 2, 6})
	frames := c.shoot()
	c.send(frames[0]...)
	c.send(frames[2][:3]...)
	c.wait(10 * ms)
	c.wait(10 * ms)
	if shots := c.shots(viewer); len(shots) != 1 || shots[0].layer != 0 {
		t.Fatalf("20 ms after the first burst she has had %v", shots)
	}
	c.wait(24 * ms)
	c.send(frames[2][3:]...)
	c.run(1500 * ms)
	if shots := c.shots(viewer); shots[len(shots)-1].layer != 2 {
		t.Errorf("she has not reached her own layer: %v", shots)
	}
}

func TestNoViewerStartsOnAKeyframeWhoseInstantACutOffOwnerHasShown(t *testing.T) {
	s := newStudio(t)
	viewer, c := s.join(0), s.simulcast(signalpb.Source_SOURCE_CAMERA, 1, 6)
	viewer.watch(0, c.layers[0])
	c.run(3 * time.Second)
	viewer.watch(0, c.layers[1])
	c.asked[1] = true
	frames := c.shoot()
	c.send(frames[0]...)
	s.wait(20 * ms)
	s.crash(0)
	s.wait(frameInterval - 20*ms)
	c.sequence -= 8 // A browser numbers its packets as they leave its pacer.
	c.send(c.shoot()[0]...)
	c.send(frames[1]...)
	s.wait(frameInterval)
	if shots := c.shots(viewer); shots[len(shots)-1].number <= shots[len(shots)-2].number {
		t.Errorf("the viewer had %v", shots[len(shots)-2:])
	}
}

func TestAKeyframeThatAnotherLayersHasOvertakenIsNoReplay(t *testing.T) {
	c, viewer := crashedSimulcast(t, signalpb.Source_SOURCE_CAMERA, []int{0, 6})
	c.asked[1] = true
	top := c.shoot()[1]
	c.packets[0] = 1
	c.send(c.shoot()[0]...)
	c.send(top...)
	c.wait(frameInterval)
	if len(c.shots(viewer)) != 1 {
		t.Errorf("the viewer had %v", c.shots(viewer))
	}
}

func TestALayerThatIsStillSendingItsBacklogIsAskedForNothingMore(t *testing.T) {
	c, _ := crashedSimulcast(t, signalpb.Source_SOURCE_CAMERA, []int{30})
	c.asked[0] = false
	for _, packet := range c.shoot()[0] {
		c.send(packet)
		c.wait(10 * ms)
	}
	if c.keyframeRequests != 1 || c.nacked[0] {
		t.Errorf("%d requests for a keyframe; asked for old packets: %v", c.keyframeRequests, c.nacked[0])
	}
}

func TestAScreenResumesAtAFrameThatComesSecondsAfterTheCrash(t *testing.T) {
	c, viewer := crashedSimulcast(t, signalpb.Source_SOURCE_SCREEN, []int{3}, resumes)
	c.wait(2 * time.Second)
	c.run(frameInterval)
	if c.keyframeRequests > 0 || len(c.shots(viewer)) != 1 {
		t.Errorf("%d requests for a keyframe, and the viewer had %v", c.keyframeRequests, c.shots(viewer))
	}
}

func TestAScreensLongFrameFromBeforeACrashCostsOneKeyframeAndNoHandshake(t *testing.T) {
	s := newStudio(t)
	c, viewer := s.simulcast(signalpb.Source_SOURCE_SCREEN, 1), s.join(0, resumes)
	viewer.watch(0, c.layers[0])
	c.run(3 * time.Second)
	c.packets[0], c.keyframeRequests = 300, 0
	for i, packet := range c.shoot()[0] {
		if i == 120 {
			c.logged.Progress.CrashedUs, viewer.logged.Progress.CrashedUs = s.now.Microseconds(), s.now.Microseconds()
			s.crash(10 * ms)
		}
		c.send(packet)
		s.wait(5 * ms)
		if c.member.NeedsKeys(s.now) {
			t.Fatalf("packet %d made the worker ask for a new transport", i)
		}
	}
	if c.keyframeRequests != 1 {
		t.Errorf("%d requests for a keyframe", c.keyframeRequests)
	}
}

// She plays nothing of what her slot goes on sending, so no keyframe can take her back.
func TestAViewerWhoCannotResumeTakesTheKeyframeOfALayerThatIsAlwaysLate(t *testing.T) {
	c, viewer := crashedSimulcast(t, signalpb.Source_SOURCE_CAMERA, []int{1, 1}, resumes)
	c.run(300 * ms)
	viewer.watch(0, c.layers[0])
	viewer.sendRTCP(&rtcp.PictureLossIndication{MediaSSRC: viewer.from(c.layers[0])[0].SSRC})
	var late [][]byte
	for range 10 {
		frames := c.shoot()
		c.send(frames[1]...)
		c.wait(ms)
		c.send(late...)
		c.wait(frameInterval - ms)
		late = frames[0]
	}
	if shots := c.shots(viewer); shots[len(shots)-1].layer != 0 {
		t.Errorf("she is still sent %+v", shots[len(shots)-1])
	}
}
