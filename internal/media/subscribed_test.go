package media_test

import (
	"bytes"
	"maps"
	"slices"
	"testing"

	"github.com/pion/rtp"

	"github.com/lanternwork/lantern/proto/signalpb"
)

func audioSlots(n uint32) func(*signalpb.Transport) {
	return func(t *signalpb.Transport) { t.AudioSlots = n }
}

// Three people shout, one whispers, and a screen plays loud music.
func TestSubscribedAudioIsHeardOnceAndTakesNoTalkersSlot(t *testing.T) {
	s := newStudio(t)
	recorder, plain := s.join(0, audioSlots(5)), s.join(0)
	feeds := []*feed{s.join(0).publishFrom(signalpb.Source_SOURCE_SCREEN_AUDIO, signalpb.Codec_CODEC_OPUS)}
	for range 4 {
		feeds = append(feeds, s.join(0).publish(signalpb.Codec_CODEC_OPUS))
	}
	for i, f := range feeds {
		recorder.watch(videoSlots+uint32(i), f)
	}
	const frames = 100
	play := func() {
		for range frames {
			s.wait(20 * ms)
			for i, f := range feeds {
				f.send(f.sound(s.ticks(48), []uint8{0, 20, 20, 20, 90}[i]))
			}
		}
	}
	play()
	s.drain()
	play()
	s.crash(100 * ms)
	play()
	recorder.member.Listen(false, recorder.now)
	play()
	for i, f := range feeds {
		if got := len(recorder.from(f)); got != 3*frames {
			t.Errorf("the recorder got %d frames of track %d, want %d", got, i, 3*frames)
		}
		if got, talker := len(plain.from(f)), i >= 1 && i <= 3; talker && got < 4*frames-10 || !talker && got > 0 {
			t.Errorf("a plain listener got %d frames of track %d", got, i)
		}
	}
	recorder.checkOrder()
	if q := recorder.member.Quality(); q.SentBytes < 50*q.Sent || q.ReceivedBytes == 0 {
		t.Errorf("bytes are not counted: %+v", q)
	}
}

func TestASlotTakesOnlyItsOwnKindOfTrack(t *testing.T) {
	s := newStudio(t)
	publisher, viewer := s.join(0), s.join(0, audioSlots(1))
	camera := publisher.publish(signalpb.Codec_CODEC_VP8)
	screen := publisher.publishFrom(signalpb.Source_SOURCE_SCREEN_AUDIO, signalpb.Codec_CODEC_OPUS)
	viewer.watch(0, screen)
	viewer.watch(videoSlots, camera)
	publisher.send(camera.frame(s.ticks(90), 1, true), screen.sound(s.ticks(48), 0))
	s.wait(50 * ms)
	if len(viewer.got) > 0 {
		t.Errorf("%d streams were sent", len(viewer.got))
	}
}

func TestOrientationIsForwardedUnderEachViewersID(t *testing.T) {
	const quarterTurn = 1
	s := newStudio(t)
	camera := s.join(0, func(t *signalpb.Transport) { t.OrientationExtension = 5 }).publish(signalpb.Codec_CODEC_VP8)
	header := rtp.Header{Timestamp: s.ticks(90), Marker: true}
	_ = header.SetExtension(5, []byte{quarterTurn})
	payload := vp8Packet(true, true, 1, 0, 100)
	camera.send(camera.next(header, payload))
	viewers := map[uint8]*guest{
		7: s.join(0, func(t *signalpb.Transport) { t.OrientationExtension = 7 }),
		8: s.join(0, func(t *signalpb.Transport) { t.OrientationExtension, t.TransportSequenceExtension = 8, 0 }),
	}
	s.drain() // The viewers start from the successor's cache.
	for id, viewer := range viewers {
		viewer.watch(0, camera)
		s.wait(10 * ms)
		got := viewer.from(camera)
		if len(got) != 1 || !bytes.Equal(got[0].GetExtension(id), []byte{quarterTurn}) || len(got[0].Payload) != len(payload) {
			t.Errorf("the viewer with id %d got %v", id, got)
		}
	}
}

func TestAPacedFrameLeavesWithItsLastPacket(t *testing.T) {
	s := newStudio(t)
	camera, viewer := s.join(0).publish(signalpb.Codec_CODEC_VP8), s.join(0)
	viewer.watch(0, camera)
	camera.send(camera.frame(s.ticks(90), 1, true))
	// pace sends packets of a frame 1 ms apart, and returns how many of them have left.
	pace := func(picture uint16, packets int, ends bool) int {
		s.wait(50 * ms)
		before, timestamp := len(viewer.from(camera)), s.ticks(90)
		for i := range packets {
			camera.send(camera.next(rtp.Header{Timestamp: timestamp, Marker: ends && i == packets-1}, vp8Packet(i == 0, false, picture, 0, 100)))
			s.wait(ms)
		}
		return len(viewer.from(camera)) - before
	}
	if whole, long, unfinished := pace(2, 6, true), pace(3, 15, false), pace(4, 5, false); whole != 6 || long != 12 || unfinished != 0 {
		t.Errorf("%d packets of a whole frame have left, %d of a long one, and %d of an unfinished one", whole, long, unfinished)
	}
	s.wait(30 * ms)
	if len(viewer.from(camera)) != 1+6+15+5 {
		t.Errorf("only %d packets left in the end", len(viewer.from(camera)))
	}
}

// Some stacks send receiver reports only for a transceiver that also sends, and confirm no new SSRC.
func TestAViewerThatSendsNoReceiverReportsKeepsItsVideo(t *testing.T) {
	s := newStudio(t)
	camera, viewer := s.join(0).publish(signalpb.Codec_CODEC_VP8), s.join(0)
	viewer.watch(0, camera)
	viewer.mute = true
	const frames = 40_000
	for i := range frames {
		viewer.member.Checked(false, s.now)
		camera.send(camera.frame(s.ticks(90), uint16(i), i == 0))
		s.wait(2 * ms)
	}
	if got := len(viewer.from(camera)); got != frames {
		t.Errorf("%d frames of %d came", got, frames)
	}
}

// It confirms no SSRC either, and so may be unable to follow one.
func TestAViewerThatSendsNoReportsKeepsItsSSRCAtACrash(t *testing.T) {
	for _, frames := range []int{1000, 12_000, 14_000, 20_000, 29_000, 50_000} {
		viewer, got := filmThroughACrash(t, frames, false)
		ssrcs, confirm := viewer.member.SSRCs()
		if last := got[frames]; confirm || !slices.Contains(ssrcs, last.SSRC) || last.SSRC != got[0].SSRC {
			t.Errorf("after %d frames and a crash, SSRC %d is followed by %d, of %v", frames, got[0].SSRC, last.SSRC, ssrcs)
		}
	}
}

// A successor must not take her for a viewer that never reports.
func TestAViewerWhoseDownlinkIsOutAcrossADrainGetsHerPictureBack(t *testing.T) {
	loseTheDownlinkAcross(t, (*studio).drain)
}

func TestAViewerWhoseDownlinkIsOutAcrossACrashGetsHerPictureBack(t *testing.T) {
	loseTheDownlinkAcross(t, func(s *studio) { s.crash(100 * ms) })
}

func loseTheDownlinkAcross(t *testing.T, handoff func(*studio)) {
	s := newStudio(t)
	camera, viewer := s.join(0).publish(signalpb.Codec_CODEC_VP8), s.join(0)
	viewer.watch(0, camera)
	film := func(frames int) {
		for range frames {
			viewer.member.Checked(false, s.now)
			camera.send(camera.frame(s.ticks(90), uint16(camera.index), camera.index%500 == 0))
			s.wait(ms)
		}
	}
	film(1000)
	viewer.cutOff = true
	handoff(s)
	film(36_000)
	viewer.cutOff = false
	before := len(viewer.from(camera))
	film(1000)
	if len(viewer.from(camera))-before != 1000 {
		t.Errorf("%d frames of 1000 came", len(viewer.from(camera))-before)
	}
	// A stock receiver takes an index to be within 2^15 of its highest.
	for ssrc, stream := range viewer.got {
		last := uint64(0)
		for _, at := range slices.Sorted(maps.Keys(stream.packets)) {
			if at-last >= 1<<15 {
				t.Errorf("SSRC %d jumps from index %d to %d", ssrc, last, at)
			}
			last = at
		}
	}
}

func TestAnEncryptedTalkerIsSentOnlyToThoseWhoCanDecrypt(t *testing.T) {
	s := newStudio(t)
	keyed := func(t *signalpb.Transport) { t.Encryption = signalpb.Encryption_ENCRYPTION_SFRAME }
	ada, bob, keyless, standard := s.join(0, keyed), s.join(0, keyed), s.join(0), s.join(0, player)
	voice := ada.publish(signalpb.Codec_CODEC_OPUS)
	for range 50 {
		s.wait(20 * ms)
		voice.send(voice.sound(s.ticks(48), 20))
	}
	if got := [...]int{len(bob.from(voice)), len(keyless.from(voice)), len(standard.from(voice))}; got != [...]int{50, 0, 0} {
		t.Errorf("a client with encryption, one without and a standard player got %v frames of 50", got)
	}
}
