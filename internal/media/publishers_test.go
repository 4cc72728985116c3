package media_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtp"

	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	microphone, vp8Camera, h264Camera = signalpb.Codec_CODEC_OPUS, signalpb.Codec_CODEC_VP8, signalpb.Codec_CODEC_H264

	loud, openMicrophone = 20, 45
)

func TestAPublishersTimestampsNeverTakeAViewersBack(t *testing.T) {
	const frames = 240
	for name, clock := range map[string]func(frame int) time.Duration{
		"a clip that loops":  func(frame int) time.Duration { return time.Duration(frame%40) * 20 * ms },
		"no clock":           func(int) time.Duration { return 0 },
		"a clock in reverse": func(frame int) time.Duration { return time.Hour - time.Duration(frame)*20*ms },
		"leaps ahead":        func(frame int) time.Duration { return time.Duration(frame)*20*ms + time.Duration(frame/50)*time.Hour },
	} {
		t.Run(name, func(t *testing.T) {
			s := newStudio(t)
			bot, viewer := s.join(0), s.join(0)
			voice, camera := bot.publish(microphone), bot.publish(vp8Camera)
			viewer.watch(0, camera)
			for frame := range frames {
				if frame == frames/2+5 {
					s.drain()
				}
				at := uint32(clock(frame) / ms)
				bot.send(voice.sound(48*at, loud), camera.frame(90*at, uint16(frame%40), frame == 0))
				s.wait(20 * ms)
			}
			viewer.checkOrder()
			for f, step := range map[*feed]uint32{voice: 48 * 20, camera: 90 * 20} {
				packets := viewer.from(f)
				if len(packets) != frames {
					t.Fatalf("track %d: %d frames of %d", f.id, len(packets), frames)
				}
				for i, p := range packets[1:] {
					if got := p.Timestamp - packets[i].Timestamp; got != step {
						t.Fatalf("track %d: frame %d comes %d ticks after the last, want %d", f.id, i+1, got, step)
					}
				}
			}
		})
	}
}

func TestALatePacketOfAPublisherWithNoClockJoinsItsOwnFrame(t *testing.T) {
	for late := 3; late < 6; late++ {
		s := newStudio(t)
		bot, viewer := s.join(0), s.join(0)
		camera := bot.publish(vp8Camera)
		viewer.watch(0, camera)
		var held []byte
		for i := range 15 {
			datagram := camera.next(rtp.Header{Marker: i%3 == 2}, vp8Packet(i%3 == 0, i == 0, 0, 0, 100))
			if i == late {
				held = datagram
			} else {
				bot.send(datagram)
				if i%3 == 2 {
					s.wait(30 * ms)
				}
			}
		}
		bot.send(held)
		packets := viewer.from(camera)
		for i := 1; i < 15; i++ {
			if same := packets[i].Timestamp == packets[i-1].Timestamp; same != (i%3 > 0) {
				t.Fatalf("with packet %d late, packet %d has its predecessor's timestamp: %v", late, i, same)
			}
		}
	}
}

func TestATalkerWithAFastClockIsHeardForGood(t *testing.T) {
	for _, c := range []struct {
		frame, length time.Duration
		fast          float64
	}{{10 * ms, 150 * time.Second, 1.01}, {20 * ms, 400 * time.Second, 1.03}, {60 * ms, 150 * time.Second, 0.99}} {
		t.Run(fmt.Sprint(c.frame, " at ", c.fast), func(t *testing.T) {
			t.Parallel()
			s := newStudio(t)
			talker, listener := s.join(0), s.join(0)
			voice, frames := talker.publish(microphone), int(c.length/c.frame)
			ticks := uint32(48 * c.frame / ms)
			for i := range uint32(frames) {
				talker.send(voice.sound(i*ticks, loud))
				s.wait(time.Duration(float64(c.frame) / c.fast))
			}
			packets := listener.from(voice)
			if len(packets) != frames {
				t.Errorf("%d of %d frames were heard", len(packets), frames)
			}
			// Redundancy needs frames that follow each other exactly. A slow clock is put right now and then.
			breaks := 0
			for i, p := range packets[1:] {
				if p.Timestamp-packets[i].Timestamp != ticks {
					breaks++
				}
			}
			if breaks > 0 && (c.fast > 1 || breaks > 1) {
				t.Errorf("%d breaks in the timestamps", breaks)
			}
			// The slot has run ahead of the room's clock by more than this pause.
			s.wait(11 * time.Second)
			talker.send(voice.sound(s.ticks(48), loud))
			s.wait(time.Second)
			s.crash(100 * ms)
			s.wait(100 * ms)
			talker.send(voice.sound(s.ticks(48), loud))
			listener.checkOrder()
			if len(listener.from(voice)) != len(packets)+2 {
				t.Error("she is not heard after a pause and a crash")
			}
		})
	}
}

func TestVideoReturnsAfterAnyLoss(t *testing.T) {
	for _, lost := range []uint64{40_000, 105_000, 1_000_000} {
		for _, fromTheStart := range []bool{false, true} {
			s := newStudio(t)
			publisher, viewer := s.join(0), s.join(0)
			camera := publisher.publish(vp8Camera)
			camera.index = 30_000
			viewer.watch(0, camera)
			if !fromTheStart {
				publisher.send(camera.frame(s.ticks(90), 0, true))
			}
			s.wait(time.Duration(lost) * ms)
			camera.index += lost
			before := len(viewer.from(camera))
			for i := range uint16(30) {
				publisher.send(camera.frame(s.ticks(90), i, true))
				s.wait(33 * ms)
			}
			if got := len(viewer.from(camera)) - before; got < 28 {
				t.Errorf("%d frames of 30 after %d packets were lost; from the start: %v", got, lost, fromTheStart)
			}
		}
	}
}

func TestATalkerIsChosenHoweverHerPacketsArrive(t *testing.T) {
	for name, c := range map[string]struct{ frame, burst time.Duration }{
		"steadily": {20 * ms, 20 * ms}, "in bursts of 120 ms": {20 * ms, 120 * ms}, "in bursts of 400 ms": {20 * ms, 400 * ms}, "in frames of 120 ms": {120 * ms, 120 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStudio(t)
			listener, talker := s.join(0), s.join(0).publish(microphone)
			others := []*feed{s.join(0).publish(microphone), s.join(0).publish(microphone), s.join(0).publish(microphone)}
			var burst [][]byte
			for at := time.Duration(0); at < 12*time.Second; at += 20 * ms {
				for _, other := range others {
					other.send(other.sound(s.ticks(48), openMicrophone))
				}
				if at >= 1200*ms && at%c.frame == 0 {
					burst = append(burst, talker.sound(s.ticks(48), loud))
				}
				s.wait(20 * ms)
				if (at+20*ms)%c.burst == 0 {
					talker.send(burst...)
					burst = nil
				}
			}
			// To replace somebody takes 200 ms. The first burst does not show how long it
			// lasted, and the next overlaps what the slot has played meanwhile.
			clipped := time.Duration(int(talker.index)-len(listener.from(talker))) * c.frame
			if clipped > 200*ms+2*c.burst {
				t.Errorf("%d of %d packets were heard", len(listener.from(talker)), talker.index)
			}
		})
	}
}

// NAL units, by their first bytes. A slice's second byte says that it is the first of its picture.
var (
	delimiter, sei = []byte{0x09, 0xf0}, []byte{0x06, 5, 1, 0, 0x80}
	sps, pps       = []byte{0x67, 0x42, 0xe0, 0x1f, 0xda}, []byte{0x68, 0xce, 0x3c, 0x80}
	idr, idrRest   = []byte{0x65, 0x88, 1, 2, 3, 4}, []byte{0x65, 0x40, 5, 6}
	interSlice     = []byte{0x41, 0x9a, 7, 8}
)

func aggregate(units ...[]byte) []byte {
	payload := []byte{0x78}
	for _, unit := range units {
		payload = append(append(payload, 0, byte(len(unit))), unit...)
	}
	return payload
}

func fragments(unit []byte) [][]byte {
	kind := unit[0] & 0x1f
	return [][]byte{append([]byte{0x7c, 0x80 | kind}, unit[1:3]...), append([]byte{0x7c, 0x40 | kind}, unit[3:]...)}
}

// units undoes aggregate and fragments.
func units(packets []*rtp.Packet) (all [][]byte) {
	for _, p := range packets {
		switch b := p.Payload; {
		case b[0] == 0x78:
			for b = b[1:]; len(b) > 0; b = b[2+b[1]:] {
				all = append(all, b[2:][:b[1]])
			}
		case b[0] != 0x7c:
			all = append(all, b)
		case b[1]&0x80 != 0:
			all = append(all, append([]byte{0x60 | b[1]&0x1f}, b[2:]...))
		case len(all) > 0:
			all[len(all)-1] = append(all[len(all)-1], b[2:]...)
		}
	}
	return all
}

func TestALateViewerOfH264StartsAtADecodablePicture(t *testing.T) {
	plain := [][]byte{interSlice}
	for name, c := range map[string]struct {
		// first is the stream's first picture if it differs from later keyframes. A nil payload is padding.
		first, key, other [][]byte
		reversed          bool
	}{
		"as browsers send it":           {key: append([][]byte{aggregate(sps, pps)}, fragments(idr)...), other: plain},
		"parameter sets before all":     {key: [][]byte{sps, pps, idr}, other: [][]byte{sps, pps, interSlice}},
		"all in one packet":             {key: [][]byte{aggregate(delimiter, sps, pps, idr)}, other: [][]byte{aggregate(sps, pps, interSlice)}},
		"padding and slices":            {key: [][]byte{delimiter, sps, nil, pps, sei, nil, idr, idrRest}, other: [][]byte{delimiter, nil, interSlice}},
		"fragmented parameter sets":     {key: slices.Concat(fragments(sps), fragments(pps), fragments(idr)), other: plain},
		"parameter sets only once":      {first: [][]byte{sps, pps, idr}, key: fragments(idr), other: plain},
		"parameter sets between others": {key: [][]byte{idr}, other: [][]byte{aggregate(sps, pps), interSlice}},
		"overtaken parameter sets":      {key: [][]byte{sps, pps, idr}, other: plain, reversed: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStudio(t)
			publisher, viewer := s.join(0), s.join(0)
			camera := publisher.publish(h264Camera)
			for frame := range 90 {
				payloads := c.other
				switch {
				case frame == 0 && c.first != nil:
					payloads = c.first
				case frame == 0 || frame == 60 && publisher.keyframeRequests > 0:
					payloads = c.key
				case frame == 40:
					s.drain()
				case frame == 57:
					viewer.watch(0, camera)
				}
				var datagrams [][]byte
				for i, payload := range payloads {
					datagrams = append(datagrams, camera.next(rtp.Header{Timestamp: s.ticks(90), Marker: i == len(payloads)-1}, payload))
				}
				if c.reversed && frame > 0 {
					slices.Reverse(datagrams)
				}
				publisher.send(datagrams...)
				s.wait(33 * ms)
			}
			got := units(viewer.from(camera))
			at := func(unit []byte) int {
				return slices.IndexFunc(got, func(u []byte) bool { return bytes.Equal(u, unit) })
			}
			if at(sps) < 0 || at(pps) < 0 || at(idr) < max(at(sps), at(pps)) || at(interSlice) < at(idr) {
				t.Errorf("the viewer's stream begins %x, after %d keyframe requests", got[:min(len(got), 5)], publisher.keyframeRequests)
			}
			viewer.checkOrder()
		})
	}
}

func TestShortPictureIDsAreMadeLong(t *testing.T) {
	s := newStudio(t)
	publisher, viewer := s.join(0), s.join(0)
	camera := publisher.publish(vp8Camera)
	viewer.watch(0, camera)
	for frame := range 300 {
		payload := []byte{0x90, 0x80, byte(frame+100) & 0x7f, byte(min(frame, 1)), 0xaa}
		publisher.send(camera.next(rtp.Header{Timestamp: s.ticks(90), Marker: true}, payload))
		s.wait(33 * ms)
	}
	packets := viewer.from(camera)
	for frame := range 300 {
		if want := []byte{0x90, 0x80, 0x80 | byte(frame>>8), byte(frame), byte(min(frame, 1)), 0xaa}; !bytes.Equal(packets[frame].Payload, want) {
			t.Fatalf("frame %d is %x, want %x", frame, packets[frame].Payload, want)
		}
	}
}

func TestALateFrameKeepsItsOwnNumbers(t *testing.T) {
	for name, meanwhile := range map[string]func(s *studio, camera *feed){
		"behind padding": func(_ *studio, camera *feed) { camera.send(camera.next(rtp.Header{}, nil)) },
		"first after a drain from a release that hands over no timeline": func(s *studio, camera *feed) {
			camera.send(camera.frame(3000*6, 6, false))
			s.wait(20 * ms)
			s.drainWith(func(state *clusterpb.HandoffState) { state.Layers[0].Timeline = nil })
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStudio(t)
			publisher, viewer := s.join(0), s.join(0)
			camera := publisher.publish(vp8Camera)
			viewer.watch(0, camera)
			for frame := uint16(0); frame < 10; frame++ {
				datagram := camera.frame(3000*uint32(frame), frame, frame == 0)
				if frame == 5 {
					s.wait(34 * ms)
					meanwhile(s, camera)
					frame += uint16(len(viewer.from(camera)) - 5)
				}
				publisher.send(datagram)
				s.wait(34 * ms)
			}
			packets := slices.DeleteFunc(viewer.from(camera), func(p *rtp.Packet) bool { return p.PayloadType != vp8 })
			for _, p := range packets {
				if frames := (p.Timestamp - packets[0].Timestamp) / 3000; uint32(p.Payload[3]) != frames {
					t.Errorf("frame %d has picture id %d", frames, p.Payload[3])
				}
			}
			if last := packets[len(packets)-1]; last.Payload[3] != 9 || len(packets) < 9 || packets[5].Timestamp == packets[4].Timestamp {
				t.Errorf("%d frames, up to picture id %d", len(packets), last.Payload[3])
			}
		})
	}
}

func TestFramesThatAreRepairedAfterAQueueWasFlushedKeepTimestampsOfTheirOwn(t *testing.T) {
	repairAfterAFlush(t, 12)
}

func TestOverASecondOfRepairedFramesKeepTimestampsOfTheirOwn(t *testing.T) {
	repairAfterAFlush(t, 40)
	repairAfterAFlush(t, 120)
}

// The frames after the hole come sooner than the viewer's clock allows, so the slot steps back and leaves the hole no time.
func repairAfterAFlush(t *testing.T, queued uint16) {
	const flushedAt = 30
	frames := flushedAt + queued + 3
	s := newStudio(t)
	publisher, viewer := s.join(0), s.join(0)
	camera := publisher.publish(vp8Camera)
	viewer.watch(0, camera)
	var lost [][]byte
	for frame := range frames {
		datagram := camera.frame(3000*uint32(frame), frame, frame == 0)
		if frame >= flushedAt && frame < flushedAt+queued {
			lost = append(lost, datagram)
			continue
		}
		publisher.send(datagram)
		s.wait(33 * ms)
	}
	publisher.send(lost...)
	s.wait(33 * ms)
	packets := slices.DeleteFunc(viewer.from(camera), func(p *rtp.Packet) bool { return p.PayloadType != vp8 })
	slices.SortFunc(packets, func(a, b *rtp.Packet) int { return int(a.Payload[3]) - int(b.Payload[3]) })
	if len(packets) != int(frames) {
		t.Fatalf("%d frames of %d arrived", len(packets), frames)
	}
	for i, p := range packets[1:] {
		if step := int32(p.Timestamp - packets[i].Timestamp); step <= 0 {
			t.Errorf("frame %d is stamped %d after the last", i+1, step)
		}
	}
}

// Chromium, behind an encoded transform, loses track of padding in a burst, and then waits 3 s for a keyframe.
func TestAnH264PublishersPaddingIsNotForwarded(t *testing.T) {
	s := newStudio(t)
	camera, viewer := s.join(0).publish(h264Camera), s.join(0)
	viewer.watch(0, camera)
	for frame := range 60 {
		picture := interSlice
		if frame == 0 {
			picture = aggregate(sps, pps, idr)
		}
		header := rtp.Header{Timestamp: s.ticks(90)}
		camera.send(camera.next(rtp.Header{Timestamp: header.Timestamp, Marker: true}, picture), camera.next(header, nil), camera.next(header, nil))
		s.wait(33 * ms)
		if frame == 30 {
			s.drain()
		}
	}
	got := viewer.from(camera)
	if span := int(got[len(got)-1].SequenceNumber - got[0].SequenceNumber); len(got) != 60 || span != 59 {
		t.Errorf("%d pictures took %d numbers", len(got), span+1)
	}
}

func TestParameterSetsThatCameOnceOutlastCrashes(t *testing.T) {
	s := newStudio(t)
	camera := s.join(0).publish(h264Camera)
	film := func(first []byte) {
		for _, picture := range append([][]byte{interSlice, first}, slices.Repeat([][]byte{interSlice}, 30)...) {
			s.wait(33 * ms)
			camera.send(camera.next(rtp.Header{Timestamp: s.ticks(90), Marker: true}, picture))
		}
	}
	film(aggregate(sps, pps, idr))
	for range 2 {
		s.crash(100 * ms)
		viewer := s.join(0)
		viewer.watch(0, camera)
		film(idr)
		if got := units(viewer.from(camera)); len(got) < 3 || !slices.EqualFunc(got[:3], [][]byte{sps, pps, idr}, bytes.Equal) {
			t.Fatalf("the viewer's stream begins %x", got[:min(len(got), 3)])
		}
	}
}
