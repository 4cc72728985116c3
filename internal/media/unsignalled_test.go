package media_test

import (
	"bytes"
	"encoding/binary"
	"maps"
	"math/bits"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"github.com/lanternwork/lantern/internal/knownbug"
	"github.com/lanternwork/lantern/internal/media/feedback"
	"github.com/lanternwork/lantern/internal/media/forward"
	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// player is the transport of a WHEP client without RTX.
func player(t *signalpb.Transport) {
	t.Unsignalled, t.TalkerSlots, t.VideoSlots = true, new(uint32(1)), 1
	t.Vp8RtxPayloadType, t.H264RtxPayloadType, t.RedPayloadType = 0, 0, 0
}

// encoder is that of a WHIP client that sends no header extension.
func encoder(t *signalpb.Transport) {
	t.Unsignalled, t.TalkerSlots, t.VideoSlots = true, new(uint32(0)), 0
	t.AudioLevelExtension, t.TransportSequenceExtension = 0, 0
}

// film sends frames of one packet, 10 ms apart, of which the first and every hundredth is a keyframe.
func (f *feed) film(frames int) {
	for i := range frames {
		f.send(f.frame(f.ticks(90), uint16(f.index), i%100 == 0))
		f.wait(10 * ms)
	}
}

func (g *guest) keepsItsSSRCs() bool {
	ssrcs, _ := g.member.SSRCs()
	return ssrcs[0] == index.InitialSSRC(index.FirstAudio) && slices.Max(ssrcs) == index.InitialSSRC(len(ssrcs))
}

func TestAnUnsignalledClientGetsOnlyTheSSRCsOfItsAnswerThroughTwentyCrashes(t *testing.T) {
	s := newStudio(t)
	publisher, viewer := s.join(0, encoder), s.join(0, player)
	camera := publisher.publish(signalpb.Codec_CODEC_VP8)
	viewer.watch(0, camera)
	camera.film(100)
	s.uncommitted = true // No owner lasts long enough to log what the viewer has had.
	for range 20 {
		s.crash(100 * ms)
		camera.film(10)
	}
	s.uncommitted = false
	camera.film(2000)
	want := []uint32{index.InitialSSRC(index.FirstAudio), index.InitialSSRC(index.FirstVideo)}
	if got := slices.Sorted(maps.Keys(viewer.got)); !slices.Equal(got, want) || len(publisher.got) > 0 || !viewer.keepsItsSSRCs() || !publisher.keepsItsSSRCs() {
		t.Errorf("the viewer got the SSRCs %v, want %v, and the publisher %d streams", got, want, len(publisher.got))
	}
	if got := len(viewer.from(camera)); got != 2300 {
		t.Errorf("%d frames of 2300 came", got)
	}
}

func TestAGatewayDTLSClientIsSentNothingOnIdleSlotsAfterACrash(t *testing.T) {
	s := newStudio(t)
	camera, viewer := s.join(0).publish(signalpb.Codec_CODEC_VP8), s.join(0, func(t *signalpb.Transport) {
		t.GatewayDtls, t.TalkerSlots, t.VideoSlots, t.AudioSlots = true, new(uint32(0)), 4, 4
	})
	viewer.watch(0, camera)
	camera.film(100)
	s.crash(100 * ms)
	camera.film(300)
	for ssrc := range viewer.got {
		if ssrc&^1 != index.InitialSSRC(index.FirstVideo) {
			t.Errorf("the viewer got the SSRC %d", ssrc)
		}
	}
}

func TestAnUnsignalledViewersVideoWaitsOutALongOutageUnderItsSSRC(t *testing.T) {
	s := newStudio(t)
	camera, viewer := s.join(0).publish(signalpb.Codec_CODEC_VP8), s.join(0, player)
	viewer.watch(0, camera)
	s.storeDown = true
	block := int(index.DefaultSettings().VideoBlock) - opening
	camera.film(block + 3000)
	if len(viewer.from(camera)) != block {
		t.Errorf("%d packets came from a block of %d", len(viewer.from(camera)), block)
	}
	s.storeDown = false
	s.wait(time.Second)
	camera.film(100)
	if len(viewer.from(camera)) < block+100 || !viewer.keepsItsSSRCs() {
		t.Errorf("%d frames came after the outage, on %d streams", len(viewer.from(camera))-block, len(viewer.got))
	}
}

// The SSRC change ends her session, so that her player starts again.
func TestAnUnsignalledViewerWhoHasMissedTooManyJumpsChangesSSRC(t *testing.T) {
	s := newStudio(t)
	camera, viewer := s.join(0).publish(signalpb.Codec_CODEC_VP8), s.join(0, player)
	viewer.watch(0, camera)
	camera.film(100)
	viewer.cutOff = true
	for range 3 {
		s.crash(100 * ms)
	}
	camera.film(1600)
	if viewer.keepsItsSSRCs() {
		t.Error("she is still sent packets that she cannot decrypt")
	}
}

func TestAViewerWithoutRTXIsSentTheSameBytesAgainWithinOneEpoch(t *testing.T) {
	s := newStudio(t)
	camera, viewer := s.join(0).publish(signalpb.Codec_CODEC_VP8), s.join(0, player)
	viewer.watch(0, camera)
	var sent [][]byte
	viewer.intercept = func(datagram []byte) bool {
		if forward.IsRTP(datagram) {
			sent = append(sent, bytes.Clone(datagram))
		}
		return true
	}
	ask := func(datagram []byte) [][]byte {
		before := len(sent)
		viewer.sendRTCP(&rtcp.TransportLayerNack{MediaSSRC: index.InitialSSRC(index.FirstVideo), Nacks: []rtcp.NackPair{{PacketID: binary.BigEndian.Uint16(datagram[2:])}}})
		return sent[before:]
	}
	camera.film(10)
	if got := ask(sent[5]); len(got) != 1 || !bytes.Equal(got[0], sent[5]) {
		t.Errorf("a NACK brought %x, want %x", got, sent[5])
	}
	s.drain()
	camera.film(10)
	if got := ask(sent[6]); len(got) != 0 {
		t.Error("a successor has used an index of its predecessor's")
	}
	last := sent[len(sent)-1]
	if got := ask(last); len(got) != 1 || !bytes.Equal(got[0], last) {
		t.Errorf("after a drain a NACK brought %x, want %x", got, last)
	}
	s.room.Mute(camera.id, true)
	if got := ask(last); len(got) != 0 {
		t.Error("a muted track was repaired")
	}
}

func TestSoundWithoutLevelsIsHeardUnlessItIsSilence(t *testing.T) {
	s := newStudio(t)
	music, silence := s.join(0, encoder).publish(signalpb.Codec_CODEC_OPUS), s.join(0, encoder).publish(signalpb.Codec_CODEC_OPUS)
	listener := s.join(0)
	for range 50 {
		music.send(music.next(rtp.Header{Timestamp: s.ticks(48)}, bytes.Repeat([]byte{0xf8}, 80)))
		silence.send(silence.next(rtp.Header{Timestamp: s.ticks(48)}, []byte{0xf8, 0xff, 0xfe}))
		s.wait(20 * ms)
	}
	if len(listener.from(music)) != 50 || len(listener.from(silence)) != 0 || len(silence.got) != 0 {
		t.Errorf("a listener got %d frames of music and %d of silence, and an encoder %d streams", len(listener.from(music)), len(listener.from(silence)), len(silence.got))
	}
}

func TestASingleTalkerSlotFollowsTheConversation(t *testing.T) {
	s := newStudio(t)
	ada, bob := s.join(0).publish(signalpb.Codec_CODEC_OPUS), s.join(0).publish(signalpb.Codec_CODEC_OPUS)
	screen := s.join(0).publishFrom(signalpb.Source_SOURCE_SCREEN_AUDIO, signalpb.Codec_CODEC_OPUS)
	listener, feeds := s.join(0, player), []*feed{ada, bob, screen}
	const shout, talk, hum, off = 10, 30, 70, 127
	for _, step := range []struct {
		what   string
		before func()
		levels [3]uint8
		// least is how many of each track's 150 frames must be heard.
		least [3]int
	}{
		{"Ada talks", nil, [3]uint8{talk, hum, off}, [3]int{150, 0, 0}},
		{"Bob talks too", nil, [3]uint8{talk, talk, off}, [3]int{150, 0, 0}},
		{"Ada stops", nil, [3]uint8{hum, talk, off}, [3]int{0, 135, 0}},
		{"both talk after a drain", s.drain, [3]uint8{talk, talk, off}, [3]int{0, 150, 0}},
		{"Ada shouts", nil, [3]uint8{shout, talk, off}, [3]int{150, 0, 0}},
		{"only a film plays", nil, [3]uint8{hum, hum, shout}, [3]int{0, 0, 49}},
		{"Bob talks over it", nil, [3]uint8{hum, talk, shout}, [3]int{0, 150, 0}},
	} {
		if step.before != nil {
			step.before()
		}
		var heard [3]int
		for i, f := range feeds {
			heard[i] = -len(listener.from(f))
		}
		for range 150 {
			s.wait(20 * ms)
			for i, f := range feeds {
				f.send(f.sound(s.ticks(48), step.levels[i]))
			}
		}
		for i, f := range feeds {
			heard[i] += len(listener.from(f))
		}
		if heard[0] < step.least[0] || heard[1] < step.least[1] || heard[2] < step.least[2] || heard[0]+heard[1]+heard[2] > 151 {
			t.Errorf("%s: the listener hears %v frames, want at least %v, and 150 in all", step.what, heard, step.least)
		}
	}
	listener.checkOrder()
}

func TestVideoThatViewersCannotPlayIsNoted(t *testing.T) {
	s := newStudio(t)
	camera, viewer := s.join(0, encoder).publish(signalpb.Codec_CODEC_H264), s.join(0, encoder)
	const pSlice, bSlice = 0b1_00110_00, 0b1_00111_00
	send := func(timestamp uint32, slice byte, size int) forward.Flaws {
		const overhead = 12 + 2 + 16
		camera.send(camera.next(rtp.Header{Timestamp: timestamp, Marker: true}, append([]byte{1, slice}, make([]byte, size-overhead)...)))
		return camera.member.Quality().Flaws
	}
	send(9000, pSlice, 100)
	send(12000, bSlice, 100)
	if flaws := send(6000, pSlice, forward.MaxDatagram); flaws.String() != "" {
		t.Errorf("a B slice in order, a clock that steps back and GStreamer's largest packet: %s", flaws)
	}
	send(15000, pSlice, 100)
	if flaws := send(12000, bSlice, 100); flaws != (forward.Flaws{BFrames: true}) {
		t.Errorf("a B-frame: %q", flaws)
	}
	forged := camera.next(rtp.Header{}, make([]byte, forward.MaxDatagram))
	forged[100]++
	camera.send(forged)
	if camera.member.Quality().Flaws.Oversize || viewer.member.Quality().Flaws.BFrames {
		t.Error("somebody else's packet counts against a publisher")
	}
	if flaws := send(18000, pSlice, forward.MaxDatagram+1); !flaws.Oversize {
		t.Errorf("a packet that is too large: %q", flaws)
	}
}

// MediaMTX asks for a keyframe every 2 s, and an encoder may be making them at the same moments.
func TestAKeyframeRequestThatCrossesAKeyframeRepeatsNoFrame(t *testing.T) {
	s := newStudio(t)
	camera, viewer := s.join(0, encoder).publish(signalpb.Codec_CODEC_VP8), s.join(0, player)
	viewer.watch(0, camera)
	camera.film(202)
	viewer.sendRTCP(&rtcp.PictureLossIndication{MediaSSRC: index.InitialSSRC(index.FirstVideo)})
	s.wait(10 * ms)
	if len(viewer.from(camera)) != 202 {
		t.Errorf("%d frames came, of 202", len(viewer.from(camera)))
	}
}

func TestAnUnsignalledListenersSoundWaitsOutALongOutage(t *testing.T) {
	s := newStudio(t)
	voice, listener := s.join(0).publish(signalpb.Codec_CODEC_OPUS), s.join(0, player)
	talk := func(frames int) (heard int) {
		before := len(listener.from(voice))
		for range frames {
			voice.send(voice.sound(s.ticks(48), 30))
			s.wait(20 * ms)
		}
		return len(listener.from(voice)) - before
	}
	s.storeDown = true
	block := int(index.DefaultSettings().AudioBlock)
	during := talk(block + 2000)
	s.storeDown = false
	if after := talk(100); during != block || after < 70 || !listener.keepsItsSSRCs() {
		t.Errorf("%d frames came from a block of %d, and %d of 100 afterwards", during, block, after)
	}
}

func TestAPlayersSenderReportsComeAloneAndNeverShareAnIndex(t *testing.T) {
	s := newStudio(t)
	viewer, used, reports := s.join(0, player), map[string]bool{}, map[uint32]int{}
	viewer.intercept = func(datagram []byte) bool {
		if ssrc := datagram[4:8]; rtcp.PacketType(datagram[1]) == rtcp.TypeSenderReport {
			nonce := string(ssrc) + string(datagram[len(datagram)-4:])
			reports[binary.BigEndian.Uint32(ssrc)]++
			if used[nonce] {
				t.Errorf("the SSRC and index %x were used twice", nonce)
			}
			used[nonce] = true
		}
		return false
	}
	s.wait(time.Minute)
	if len(reports) != 2 || reports[index.InitialSSRC(index.FirstAudio)] < 59 || reports[index.InitialSSRC(index.FirstVideo)] < 59 {
		t.Errorf("in an idle minute the player got these reports, by SSRC: %v", reports)
	}
	// Only the control slot runs out of indexes, and starts them again under a new SSRC.
	s.storeDown = true
	s.wait(25 * time.Hour)
}

func TestAPlayerWhoseReportsHaveTheirHalvesSwappedKeepsItsStream(t *testing.T) {
	s := newStudio(t)
	camera, viewer := s.join(0).publish(signalpb.Codec_CODEC_VP8), s.join(0, player)
	viewer.watch(0, camera)
	viewer.mute = true
	const seconds = 1000
	for range seconds {
		camera.film(100)
		ssrc := index.InitialSSRC(index.FirstVideo)
		viewer.sendRTCP(&rtcp.ReceiverReport{Reports: []rtcp.ReceptionReport{{SSRC: ssrc, LastSequenceNumber: bits.RotateLeft32(uint32(viewer.got[ssrc].highest), 16)}}})
	}
	if got := len(viewer.from(camera)); got != 100*seconds || !viewer.keepsItsSSRCs() {
		t.Errorf("%d frames came, and it keeps its SSRCs: %v", got, viewer.keepsItsSSRCs())
	}
}

func TestANewLineageOfTheStoreChangesAPlayersSSRCButNotAnEncoders(t *testing.T) {
	s := newStudio(t)
	camera, viewer := s.join(0, encoder).publish(signalpb.Codec_CODEC_VP8), s.join(0, player)
	viewer.watch(0, camera)
	s.room.Freeze()
	camera.film(int(index.DefaultSettings().VideoBlock))
	if viewer.keepsItsSSRCs() {
		t.Error("a player is left without a picture at its frozen ceiling")
	}
	camera.logged.Claims = index.Skip(camera.logged.Claims)
	s.crash(100 * ms)
	if !camera.keepsItsSSRCs() {
		t.Error("an encoder, which receives nothing, has rotated")
	}
}

// The successor must skip whatever the store may have forgotten, and a player can be told of no new SSRC.
func TestAPlayerKeepsItsSessionThroughANewLineageOfTheStore(t *testing.T) {
	knownbug.Expect(t, "the player must make a new offer")
	s := newStudio(t)
	camera, viewer := s.join(0, encoder).publish(signalpb.Codec_CODEC_VP8), s.join(0, player)
	viewer.watch(0, camera)
	camera.film(10)
	viewer.logged.Claims = index.Skip(viewer.logged.Claims)
	s.crash(100 * ms)
	if !viewer.keepsItsSSRCs() {
		t.Error("the player must make a new offer")
	}
}

func TestAnEncoderThatKeepsAViewerWaitingForAKeyframeIsNoted(t *testing.T) {
	for interval, noted := range map[int]bool{200: false, 800: true} {
		s := newStudio(t)
		camera, viewer := s.join(0, encoder).publish(signalpb.Codec_CODEC_VP8), s.join(0, player)
		for i := range 1000 {
			camera.send(camera.frame(s.ticks(90), uint16(i), i%interval == 0))
			s.wait(10 * ms)
			if i == 50 {
				viewer.watch(0, camera)
			}
		}
		if flaws := camera.member.Quality().Flaws; flaws != (forward.Flaws{RareKeyframes: noted}) {
			t.Errorf("with a keyframe every %d0 ms: %q", interval, flaws)
		}
	}
}

// Chromium takes such a leap for frames that are early, and holds them back.
func TestASwitchAwayFromALatePublisherMakesNoLeapInTime(t *testing.T) {
	s := newStudio(t)
	late, punctual, viewer := s.join(0, encoder).publish(signalpb.Codec_CODEC_VP8), s.join(0).publish(signalpb.Codec_CODEC_VP8), s.join(0, player)
	viewer.watch(0, late)
	late.sendRTCP(&rtcp.SenderReport{SSRC: late.ssrc, NTPTime: feedback.NTP(s.now), RTPTime: s.ticks(90) + 1300*90})
	late.film(100)
	viewer.watch(0, punctual)
	punctual.film(10)
	if leap := int32(viewer.from(punctual)[0].Timestamp-viewer.from(late)[99].Timestamp) / 90; leap > 200 {
		t.Errorf("the timestamps leap by %d ms between frames that were sent 10 ms apart", leap)
	}
	// A crash puts the slot back on the room's clock, so it must catch up by small steps.
	s.drain()
	for range 120 * 30 {
		punctual.send(punctual.frame(s.ticks(90), uint16(punctual.index), false))
		s.wait(33 * ms)
	}
	got := viewer.from(punctual)
	if len(got) != 10+120*30 {
		t.Fatalf("only %d frames came", len(got))
	}
	for i, p := range got[1:] {
		if step := int32(p.Timestamp - got[i].Timestamp); step <= 0 || step > 50*90 {
			t.Fatalf("frame %d comes %d ms after the last", i+1, step/90)
		}
	}
	if behind := int32(s.ticks(90)-got[len(got)-1].Timestamp) / 90; behind > 250 {
		t.Errorf("after two minutes the slot was still %d ms behind", behind)
	}
}

func TestSilenceAtAConstantBitrateKeepsNobodyFromBeingHeard(t *testing.T) {
	for name, silence := range map[string][]byte{
		"zeros in the frame": append([]byte{0xfc, 0xff, 0xfe}, make([]byte, 237)...),
		"padding":            append([]byte{0xff, 0x41, 255, 60, 0xff, 0xfe}, bytes.Repeat([]byte{1}, 254+60)...),
	} {
		s := newStudio(t)
		silent, talker, listener := s.join(0, encoder).publish(microphone), s.join(0, encoder).publish(microphone), s.join(0, player)
		for frame := range 200 {
			silent.send(silent.next(rtp.Header{Timestamp: s.ticks(48)}, silence))
			if frame >= 100 {
				talker.send(talker.speech(s.ticks(48)))
			}
			s.wait(20 * ms)
		}
		if heard := len(listener.from(talker)); heard < 90 {
			t.Errorf("%s: %d of the talker's 100 frames were heard", name, heard)
		}
	}
}

// Only the log can give a stream more indexes, and a player can be told of no new SSRC.
func TestAPlayersVideoOutlastsAnyOutage(t *testing.T) {
	knownbug.Expect(t, "the video stopped")
	s := newStudio(t)
	camera, viewer := s.join(0).publish(signalpb.Codec_CODEC_VP8), s.join(0, player)
	viewer.watch(0, camera)
	s.storeDown = true
	const frames = 1 << 15
	camera.film(frames)
	if len(viewer.from(camera)) != frames {
		t.Errorf("the video stopped after %d frames", len(viewer.from(camera)))
	}
}

func TestAnEncodersOpusFramesPassAtTheirOwnPaceAndNoFaster(t *testing.T) {
	for length, header := range map[time.Duration]byte{5 * ms / 2: 0xe0, 5 * ms: 0xe8, 10 * ms: 0xf0} {
		for _, pace := range []time.Duration{length, length / 2} {
			s := newStudio(t)
			voice := s.join(0, encoder).publish(microphone)
			for range 10 * time.Second / pace {
				voice.send(voice.next(rtp.Header{Timestamp: s.ticks(48)}, []byte{header, 1, 2, 3}))
				s.wait(pace)
			}
			if dropped := voice.member.Quality().Throttled; dropped > 0 != (pace < length) {
				t.Errorf("%d frames of %v were dropped, at one in %v", dropped, length, pace)
			}
		}
	}
}

func TestAnEncodersShortOpusFramesAreHeard(t *testing.T) {
	const fiveMilliseconds, frames, untilChosen = 0xe8, 2000, 40
	s := newStudio(t)
	voice, listener := s.join(0, encoder).publish(microphone), s.join(0)
	for range frames {
		voice.send(voice.next(rtp.Header{Timestamp: s.ticks(48)}, bytes.Repeat([]byte{fiveMilliseconds}, 60)))
		s.wait(5 * ms)
	}
	switch heard := len(listener.from(voice)); {
	case heard == 0:
		t.Error("the voice was never chosen as a talker")
	case heard < frames-untilChosen:
		t.Errorf("%d of %d frames were heard", heard, frames)
	}
}
