package media_test

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"
	"github.com/pion/rtp/codecs"

	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// Each crash here skips about 7,200 ids, so the third would take a silent slot past half of 15 bits.
func TestASilentSlotChangesSSRCBeforeItsPictureIDSeemsToGoBack(t *testing.T) {
	for _, silent := range []bool{true, false} {
		c := newCall(1)
		v, publisher := c.join(0), c.join(0).publish(false, false)
		v.watch(0, publisher, 0)
		c.run(2 * time.Second)
		publisher.scripted = silent
		crashes, ssrcsChanged := 0, false
		for ; crashes < 3 && !ssrcsChanged; crashes++ {
			c.run(25 * time.Second)
			c.handOff(true)
			c.run(25 * time.Second)
			c.handOff(false)
			ssrcs, _ := v.member.SSRCs()
			ssrcsChanged = ssrcs[index.FirstVideo-index.FirstAudio] != index.InitialSSRC(index.FirstVideo)
		}
		if ssrcsChanged != silent || crashes < 3 {
			t.Errorf("silent: %v; rolled: %v, after %d crashes", silent, ssrcsChanged, crashes)
		}
	}
}

// filmThroughACrash sends a frame each millisecond, and one more after a crash. All must reach the viewer.
func filmThroughACrash(t *testing.T, frames int, reports bool) (viewer *guest, got []*rtp.Packet) {
	t.Helper()
	s := newStudio(t)
	camera, viewer := s.join(0).publish(vp8Camera), s.join(0)
	viewer.watch(0, camera)
	viewer.mute = !reports
	for frame := range frames {
		viewer.member.Checked(false, s.now)
		camera.send(camera.frame(s.ticks(90), uint16(frame), frame == 0))
		s.wait(ms)
	}
	named, _ := viewer.member.SSRCs()
	s.crash(100 * ms)
	viewer.member.ChangeSSRCsPast(named)
	s.wait(20 * ms)
	camera.send(camera.frame(s.ticks(90), uint16(frames), true))
	s.wait(20 * ms)
	got = viewer.from(camera)
	if len(got) != frames+1 {
		t.Fatalf("%d frames of %d came", len(got), frames+1)
	}
	return viewer, got
}

func TestPictureIDsOfAFastSourceMoveForwardAcrossACrash(t *testing.T) {
	for _, frames := range []int{2000, 3000, 6000} {
		_, got := filmThroughACrash(t, frames, true)
		if step := pictureStep(got[frames-1], got[frames]); step <= 0 {
			t.Errorf("after %d frames the id moves by %d", frames, step)
		}
	}
}

// The log cannot follow it then, so its slot must leave the SSRC that a successor would go on with.
func TestPictureIDsOfAFastSourceMoveForwardAcrossACrashInAnOutage(t *testing.T) {
	s := newStudio(t)
	camera, viewer := s.join(0).publish(vp8Camera), s.join(0)
	viewer.watch(0, camera)
	const frames = 7000
	for frame := range uint16(frames) {
		s.storeDown = frame > 500
		camera.send(camera.frame(s.ticks(90), frame, frame == 0 || camera.keyframeRequests > 0))
		camera.keyframeRequests = 0
		s.wait(4 * ms)
	}
	known, _ := viewer.member.SSRCs()
	s.crash(100 * ms)
	viewer.member.ChangeSSRCsPast(known)
	s.wait(500 * ms)
	camera.send(camera.frame(s.ticks(90), frames, true))
	s.wait(20 * ms)
	got := viewer.from(camera)
	before, after := got[len(got)-2], got[len(got)-1]
	if step := pictureStep(before, after); after.CSRC[0] == before.CSRC[0] || after.SSRC == before.SSRC && step <= 0 {
		t.Errorf("the id moves by %d, from epoch %d to %d", step, before.CSRC[0], after.CSRC[0])
	}
	// One SSRC change is for the outage, and one for the successor, which did not know of that.
	if streams := len(slices.CompactFunc(slices.Clone(got), func(a, b *rtp.Packet) bool { return a.SSRC == b.SSRC })); len(got) < frames || streams > 3 {
		t.Errorf("%d frames of %d came, on %d streams", len(got), frames, streams)
	}
}

// Firefox reports the padding that follows each jump, but its decoder counts from the last picture.
func TestAnIdleSlotChangesSSRCBeforeItsNextPictureSeemsOld(t *testing.T) {
	c := newCall(1)
	v, publisher := c.join(0), c.join(0).publish(false, false)
	v.watch(0, publisher, 0)
	c.run(2 * time.Second)
	publisher.scripted = true
	for crashes := 1; crashes <= 3; crashes++ {
		c.run(4 * time.Second)
		c.handOff(false)
		ssrcs, _ := v.member.SSRCs()
		if ssrcsChanged := ssrcs[index.FirstVideo-index.FirstAudio] != index.InitialSSRC(index.FirstVideo); ssrcsChanged != (crashes == 3) {
			t.Errorf("rolled: %v, after %d crashes", ssrcsChanged, crashes)
		}
	}
}

// Thousands of slots resume at once, while the store is busy with the takeover.
func TestTheSkipAtACrashIsNoNewsForTheLog(t *testing.T) {
	s := newStudio(t)
	camera, viewer := s.join(0).publish(vp8Camera), s.join(0)
	viewer.watch(0, camera)
	camera.send(camera.frame(s.ticks(90), 0, true))
	s.wait(time.Second)
	s.crash(100 * ms)
	if s.room.Checkpoint(s.now) != nil {
		t.Error("the successor has something to log at once")
	}
}

func TestFlippingBetweenStillScreensDoesNotOutrunTheSkipOfPictureIDs(t *testing.T) {
	const pictures = 900
	for _, c := range []struct {
		beforeCrash time.Duration
		uncommitted bool
	}{{0, false}, {time.Second, false}, {time.Second, true}} {
		s := newStudio(t)
		presenter, early, viewer := s.join(0), s.join(0), s.join(0)
		screens := []*feed{presenter.publishFrom(signalpb.Source_SOURCE_SCREEN, vp8Camera), presenter.publishFrom(signalpb.Source_SOURCE_SCREEN, vp8Camera)}
		for picture := range uint16(pictures) {
			presenter.send(screens[0].frame(s.ticks(90), picture, picture == 0), screens[1].frame(s.ticks(90), picture, picture == 0))
			s.wait(10 * ms)
		}
		s.wait(time.Second)
		early.watch(0, screens[0]) // Both are then known to be still.
		early.watch(1, screens[1])
		s.wait(2 * time.Second)
		for _, screen := range screens {
			viewer.watch(0, screen)
			s.wait(0)
		}
		s.uncommitted = c.uncommitted
		s.wait(c.beforeCrash)
		if got := len(viewer.from(screens[1])); len(viewer.from(screens[0])) != pictures || c.beforeCrash > 0 && !c.uncommitted && got != pictures {
			t.Fatalf("%d and %d pictures came", len(viewer.from(screens[0])), got)
		}
		s.crash(100 * ms)
		s.wait(20 * ms)
		presenter.send(screens[1].frame(s.ticks(90), pictures, true))
		s.wait(20 * ms)
		got := slices.Concat(viewer.media()...)
		before, after := got[len(got)-2], got[len(got)-1]
		if step := pictureStep(before, after); step <= 0 || after.CSRC[0] == before.CSRC[0] {
			t.Errorf("the id moves by %d, from epoch %d to %d", step, before.CSRC[0], after.CSRC[0])
		}
	}
}

func pictureStep(before, after *rtp.Packet) int16 {
	return int16((binary.BigEndian.Uint16(after.Payload[2:])-binary.BigEndian.Uint16(before.Payload[2:]))<<1) / 2
}

// A browser that has seen a TL0PICIDX before takes the frame for received, and after a loss decodes from the wrong picture.
func TestTheBaseLayersIndexMovesForwardAcrossACrash(t *testing.T) {
	s := newStudio(t)
	publisher, viewer := s.join(0), s.join(0)
	camera := publisher.publish(vp8Camera)
	viewer.watch(0, camera)
	var picture uint16
	var base uint8
	for turn, frames := range []int{140, 20, 900, 300, 3, 1500, 700, 60, 1} {
		before := viewer.from(camera)
		for frame := range frames {
			// The frame rate and the number of temporal layers change.
			temporal := uint8(min(frame%(4>>(turn%3)), 1))
			picture, base = picture+1, base+1-temporal
			payload := vp8Packet(true, frame == 0, picture, temporal, 100)
			payload[baseAt] = base
			publisher.send(camera.next(rtp.Header{Timestamp: s.ticks(90), Marker: true}, payload))
			s.wait(time.Duration(1+frame/400%2) * 33 * ms)
		}
		if turn > 0 {
			if step := int8(viewer.from(camera)[len(before)].Payload[baseAt] - before[len(before)-1].Payload[baseAt]); step <= 0 {
				t.Errorf("at crash %d it moves by %d", turn, step)
			}
		}
		s.crash(200 * ms)
	}
}

// The log predicts the index from its rate, and cannot be told in an outage that this has changed. libwebrtc forgets the indexes that it has seen
// at a VP8 frame that has none. Otherwise it takes one within 127 of the last for that far from it, and is safe once that is past all that it has seen.
func TestAfterACrashInAnOutageNoViewerTakesANewFrameForAnOldOne(t *testing.T) {
	for name, transport := range map[string]func(*signalpb.Transport){"our own client": resumes, "a player": player} {
		for outage := 2 * time.Second; outage <= 26*time.Second; outage += 3 * time.Second {
			viewer, got := crashInAnOutage(t, signalpb.Codec_CODEC_VP8, outage, transport)
			if len(got) != 1+20+20+20 || !viewer.keepsItsSSRCs() {
				t.Fatalf("%s has had %d frames of 60, and has its SSRCs: %v", name, len(got)-1, viewer.keepsItsSSRCs())
			}
			for i, p := range got[1:] {
				var vp8 codecs.VP8Packet
				frame, afterNextStart := must(vp8.Unmarshal(p.Payload)), i >= 40
				if (vp8.L == 1) != afterNextStart || len(frame) != 101 || pictureStep(got[i], p) <= 0 {
					t.Fatalf("after an outage of %v, frame %d of %s is %x", outage, i, name, p.Payload[:8])
				}
			}
		}
	}
}

// VP9 that has the index cannot go without.
func TestAVP9BaseLayersIndexSoonPassesAllThatItHadBeforeACrashInAnOutage(t *testing.T) {
	for outage := 2 * time.Second; outage <= 26*time.Second; outage += 3 * time.Second {
		_, got := crashInAnOutage(t, signalpb.Codec_CODEC_VP9, outage, player)
		moved := 0
		for i := 1; i <= 20; i++ {
			moved += int(int8(got[i].Payload[baseAt] - got[i-1].Payload[baseAt]))
		}
		if moved <= 0 {
			t.Errorf("after an outage of %v, it has moved by %d in a second", outage, moved)
		}
	}
}

// baseAt is where the tests' VP8 and VP9 have their TL0PICIDX.
const baseAt = 4

// crashInAnOutage doubles a camera's frame rate in an outage. After the crash come a second of frames, a drain, another second, and a
// third after a request for a keyframe. It returns the viewer's packets from the last before the crash on.
func crashInAnOutage(t *testing.T, codec signalpb.Codec, outage time.Duration, transport func(*signalpb.Transport)) (*guest, []*rtp.Packet) {
	const vp9 = 98
	s, playsVP9 := newStudio(t), func(t *signalpb.Transport) { t.Vp9PayloadType = vp9 }
	camera, viewer := s.join(0, playsVP9).publish(codec), s.join(0, playsVP9, transport)
	viewer.watch(0, camera)
	film := func(length, interval time.Duration) {
		for range length / interval {
			key := camera.keyframeRequests > 0 || camera.index == 0
			payload := vp8Packet(true, key, uint16(camera.index), 0, 100)
			if codec == signalpb.Codec_CODEC_VP9 {
				camera.payloadType = vp9
				copy(payload, []byte{map[bool]byte{true: 0xac, false: 0xec}[key], payload[2], payload[3], 0})
			}
			payload[baseAt], camera.keyframeRequests = uint8(camera.index), 0
			camera.send(camera.next(rtp.Header{Timestamp: s.ticks(90), Marker: true}, payload))
			s.wait(interval)
		}
	}
	film(20*time.Second, 100*ms)
	s.storeDown = true
	film(outage, 50*ms)
	before := len(viewer.from(camera))
	s.crash(200 * ms)
	s.storeDown = false
	s.room.DoubtBases()
	s.wait(10 * ms)
	film(time.Second, 50*ms)
	s.drain()
	film(time.Second, 50*ms)
	viewer.sendRTCP(&rtcp.PictureLossIndication{MediaSSRC: index.InitialSSRC(index.FirstVideo)})
	s.wait(10 * ms)
	film(time.Second, 50*ms)
	return viewer, viewer.from(camera)[before-1:]
}

func TestATileDoesNotFallBackOnAnSSRCThatItsViewerHasLeft(t *testing.T) {
	s := newStudio(t)
	camera, viewer := s.join(0).publish(vp8Camera), s.join(0)
	viewer.watch(0, camera)
	camera.film(100)
	before := len(viewer.from(camera))
	known, _ := viewer.member.SSRCs()
	known[3] = slices.Max(known) + 2 // The failed owner gave her that one in the outage.
	viewer.mute = true
	s.crash(200 * ms)
	s.room.DoubtBases()
	viewer.member.ChangeSSRCsPast(known)
	camera.film(120)
	viewer.mute = false
	camera.film(200)
	if got := viewer.from(camera)[before:]; len(got) == 0 || got[0].SSRC <= known[3] {
		t.Errorf("%d frames came, which do not begin above SSRC %d", len(got), known[3])
	}
}

func TestAChangeOfLayerTakesNoKeyframeThatTheViewerHasPassed(t *testing.T) {
	s := newStudio(t)
	publisher, viewer := s.join(0), s.join(0)
	layers := publisher.publishLayers(signalpb.Source_SOURCE_CAMERA, vp8Camera, 2)
	viewer.watch(0, layers[1])
	for frame := range 100 {
		for _, l := range layers {
			payload := append(vp8Packet(true, frame%30 == 0, uint16(frame), 0, 100), byte(l.layer), byte(frame))
			publisher.send(l.next(rtp.Header{Timestamp: s.ticks(90), Marker: true}, payload))
		}
		s.wait(ms)
		if frame == 31 {
			viewer.watch(0, layers[0])
		}
		s.wait(32 * ms)
	}
	var layer, shown byte
	for _, p := range viewer.from(layers[0]) {
		stamp := p.Payload[len(p.Payload)-2:]
		if stamp[1] < shown {
			t.Errorf("frame %d follows frame %d", stamp[1], shown)
		}
		layer, shown = stamp[0], stamp[1]
	}
	if layer != 0 {
		t.Error("the layer has not changed")
	}
}

// A viewer who got that frame, and lost the keyframe with the same id, would decode the new layer from the old.
func TestAFrameThatIsRepairedAfterAChangeOfLayerTakesNoOtherFramesID(t *testing.T) {
	repairAfterAChangeOfLayer(t, func(*studio) {})
}

func TestAFrameThatIsRepairedAfterAChangeOfLayerAndADrainTakesNoOtherFramesID(t *testing.T) {
	repairAfterAChangeOfLayer(t, (*studio).drain)
}

func repairAfterAChangeOfLayer(t *testing.T, meanwhile func(*studio)) {
	const lost = 20
	s := newStudio(t)
	publisher, viewer := s.join(0), s.join(0)
	layers := publisher.publishLayers(signalpb.Source_SOURCE_CAMERA, vp8Camera, 2)
	viewer.watch(0, layers[0])
	var repair []byte
	for frame := range 30 {
		for _, l := range layers {
			key := frame == 0 || frame == lost+1 && l.layer == 1
			payload := append(vp8Packet(true, key, uint16(frame), 0, 100), byte(l.layer), byte(frame))
			datagram := l.next(rtp.Header{Timestamp: s.ticks(90), Marker: true}, payload)
			if frame == lost && l.layer == 0 {
				repair, datagram = datagram, l.next(rtp.Header{}, nil)
				viewer.watch(0, layers[1])
			}
			publisher.send(datagram)
		}
		s.wait(33 * ms)
		if frame == lost+2 {
			meanwhile(s)
			publisher.send(repair)
		}
	}
	frames := map[uint16][2]byte{}
	for _, stream := range viewer.got {
		for _, p := range stream.packets {
			payload := p.Payload
			if len(payload) < 100 {
				continue
			}
			if p.PayloadType == vp8RTX {
				payload = payload[2:]
			}
			id, frame := binary.BigEndian.Uint16(payload[2:]), [2]byte(payload[len(payload)-2:])
			if other, taken := frames[id]; taken && other != frame {
				t.Errorf("frame %d of layer %d has the picture id of frame %d of layer %d", frame[1], frame[0], other[1], other[0])
			}
			frames[id] = frame
		}
	}
	if len(frames) != 29 {
		t.Errorf("%d frames came", len(frames))
	}
}
