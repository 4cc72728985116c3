package media_test

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"github.com/lanternwork/lantern/internal/media"
	"github.com/lanternwork/lantern/internal/media/feedback"
	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func resumes(t *signalpb.Transport) { t.ResumesMedia = true }

// presenter talks and films in steps of 20 ms, and answers NACKs as a browser does. Each step
// ends one picture and begins the next, so a crash always falls inside a frame.
type presenter struct {
	*guest
	voice, camera, rtx *feed
	sounds             map[uint16][]byte
	// unacknowledged has video by its transport-wide sequence number, which is also its own.
	unacknowledged map[uint16]*rtp.Packet
	picture        uint16
	timestamp      uint32
	keyframe       bool
	// outbox is what it sends at the next step. Nothing arrives while lost is set, and no NACK while deafToNacks is above 0.
	outbox      [][]byte
	lost        bool
	deafToNacks int
	nacks       int
	// pausing has it send no sound, as under discontinuous transmission.
	pausing bool
}

func (s *studio) present(changes ...func(*signalpb.Transport)) *presenter {
	p := &presenter{guest: s.join(0, changes...), sounds: map[uint16][]byte{}, unacknowledged: map[uint16]*rtp.Packet{}, keyframe: true}
	p.voice, p.camera = p.publish(microphone), p.publish(vp8Camera)
	p.rtx = &feed{guest: p.guest, ssrc: p.camera.ssrc + 1, payloadType: vp8RTX}
	p.voice.index, p.camera.index = 1<<16-150, 1<<16-300
	p.onControl = p.answer
	return p
}

func (p *presenter) answer(packet feedback.Packet) {
	for status := range packet.Statuses() {
		delete(p.unacknowledged, status.Sequence)
	}
	if packet.Kind() != feedback.Nack {
		return
	}
	p.nacks, p.deafToNacks = p.nacks+1, p.deafToNacks-1
	if p.deafToNacks >= 0 {
		return
	}
	for sequence := range packet.Nacked() {
		if old := p.unacknowledged[sequence]; packet.Media() == p.camera.ssrc && old != nil {
			header := rtp.Header{Timestamp: old.Timestamp, Marker: old.Marker}
			p.outbox = append(p.outbox, p.rtx.next(header, append(binary.BigEndian.AppendUint16(nil, sequence), old.Payload...)))
		} else if packet.Media() == p.voice.ssrc && p.sounds[sequence] != nil {
			p.outbox = append(p.outbox, p.sounds[sequence])
		}
	}
}

func (p *presenter) film(first bool) {
	sequence := uint16(p.camera.index + 1)
	packet := &rtp.Packet{Header: rtp.Header{Timestamp: p.timestamp, Marker: !first}, Payload: vp8Packet(first, first && p.keyframe, p.picture, 0, 0)}
	packet.Payload = binary.BigEndian.AppendUint64(packet.Payload, p.camera.index+1)
	_ = packet.SetExtension(sequenceID, binary.BigEndian.AppendUint16(nil, sequence))
	p.unacknowledged[sequence], p.keyframe = packet, p.keyframe && !first
	p.outbox = append(p.outbox, p.camera.next(packet.Header, packet.Payload))
}

func (p *presenter) run(length time.Duration) {
	halfStep := func() {
		out := p.outbox
		p.outbox = nil
		if p.lost {
			p.now += 10 * ms
			return
		}
		p.send(out...)
		p.wait(10 * ms)
	}
	for end := p.now + length; p.now < end; {
		if !p.pausing {
			sound := p.voice.sound(p.ticks(48)+12345, loud)
			p.sounds[uint16(p.voice.index)], p.outbox = sound, append(p.outbox, sound)
		}
		if p.timestamp != 0 {
			p.film(false)
		}
		halfStep()
		p.picture, p.timestamp = p.picture+1, p.ticks(90)+54321
		p.film(true)
		halfStep()
	}
}

// outlive has the worker fail, and a successor take over after some time.
func (p *presenter) outlive(outage time.Duration) {
	for _, g := range p.guests {
		g.logged.Progress.CrashedUs = p.now.Microseconds()
	}
	p.lost = true
	p.run(outage)
	p.lost, p.keyframeRequests = false, 0
	p.crash(0)
}

func audience(t *testing.T, changes ...func(*signalpb.Transport)) (*presenter, *guest) {
	s := newStudio(t)
	p, viewer := s.present(resumes), s.join(0, changes...)
	viewer.watch(0, p.camera)
	p.run(3 * time.Second)
	return p, viewer
}

// sourceOf returns the index that a presenter's packet had.
func sourceOf(p *rtp.Packet) uint64 { return binary.BigEndian.Uint64(p.Payload[len(p.Payload)-8:]) }

func tagOf(p *rtp.Packet) media.Tag {
	if len(p.CSRC) < 3 {
		return 0
	}
	return media.Tag(p.CSRC[2])
}

// tally counts the packets between the first and the last that never came, and those that came again.
func tally(packets []*rtp.Packet) (missing, repeated int) {
	var sources []uint64
	for _, p := range packets {
		sources = append(sources, sourceOf(p))
	}
	slices.Sort(sources)
	distinct := len(slices.Compact(slices.Clone(sources)))
	return int(sources[len(sources)-1]-sources[0]) + 1 - distinct, len(sources) - distinct
}

// checkUnbroken fails the test unless every packet came, under the numbers that it would have had with no crash.
func checkUnbroken(t *testing.T, packets []*rtp.Packet) {
	t.Helper()
	first := packets[0]
	for _, p := range packets {
		frames, ticks := sourceOf(p)-sourceOf(first), uint64(48*20)
		if p.PayloadType == vp8 {
			frames, ticks = frames/2, 90*20
			if uint64(pictureStep(first, p)) != frames {
				t.Fatalf("frame %d has a picture id %d on: %+v", frames, pictureStep(first, p), p.Header)
			}
		}
		if tag := tagOf(p); uint64(p.Timestamp-first.Timestamp) != frames*ticks || p.SSRC != first.SSRC || tag != 0 && tag&^media.Resumed != tagOf(first) {
			t.Fatalf("frame %d has %+v, and the first had %+v", frames, p.Header, first.Header)
		}
	}
	if missing, _ := tally(packets); missing > 0 {
		t.Errorf("%d packets of type %d are missing", missing, first.PayloadType)
	}
}

func TestMediaIsResumedAcrossCrashesWithNoLossAndNoKeyframe(t *testing.T) {
	p, viewer := audience(t, resumes)
	const crashes = 14
	for crash := range crashes {
		// Every other time the first requests are lost, so live packets come before retransmitted ones.
		p.deafToNacks = crash % 2 * 2
		p.outlive(time.Duration(crash/2) * 20 * ms)
		p.checkpoint()
		p.run(60 * ms)
		viewer.sendRTCP(&rtcp.PictureLossIndication{MediaSSRC: viewer.from(p.camera)[0].SSRC})
		p.run(4*time.Second + time.Duration(crash)*140*ms)
		if p.keyframeRequests > 0 {
			t.Fatalf("crash %d cost %d requests for a keyframe", crash, p.keyframeRequests)
		}
	}
	if viewer.overtaken[opus] > 0 {
		t.Errorf("%d packets of sound were sent out of order", viewer.overtaken[opus])
	}
	for _, f := range []*feed{p.voice, p.camera} {
		packets := viewer.from(f)
		checkUnbroken(t, packets)
		if _, repeated := tally(packets); repeated > crashes*14 || sourceOf(packets[len(packets)-1])+1 < f.index {
			t.Errorf("%d packets of type %d came twice, and the last was %d of %d", repeated, f.payloadType, sourceOf(packets[len(packets)-1]), f.index)
		}
	}
}

// A browser would drop the frames of both copies, and could complete neither.
func TestAnUnfinishedFrameIsSentAgainWholeAndClearOfItsFirstCopy(t *testing.T) {
	for wait := time.Duration(0); wait < 400*ms; wait += 20 * ms {
		p, viewer := audience(t, resumes)
		p.run(wait)
		before := viewer.from(p.camera)
		last, unfinished := before[len(before)-1], p.camera.index
		p.outlive(80 * ms)
		p.run(100 * ms)
		after := viewer.from(p.camera)[len(before):]
		if sourceOf(after[0]) > unfinished {
			t.Fatalf("after %v the successor began at packet %d, and the frame at %d", wait, sourceOf(after[0]), unfinished)
		}
		if ahead := (after[0].SequenceNumber - last.SequenceNumber) % 2048; ahead < 256 || ahead > 2048-512 {
			t.Fatalf("after %v the jump is %d beyond a multiple of 2,048", wait, ahead)
		}
	}
}

func TestAfterALongOutageSoundIsRetransmittedAndVideoStartsOnAKeyframe(t *testing.T) {
	p, viewer := audience(t, resumes)
	p.outlive(500 * ms)
	p.run(100 * ms)
	if p.keyframeRequests == 0 || p.rtx.index > 0 {
		t.Errorf("%d requests for a keyframe, and %d video packets fetched", p.keyframeRequests, p.rtx.index)
	}
	checkUnbroken(t, viewer.from(p.voice))
}

// As when a successor fails too, and the next one's clients must restart ICE.
func TestSoundThatWouldBeHeardASecondLateIsNotRetransmitted(t *testing.T) {
	p, viewer := audience(t, resumes)
	heard := len(viewer.from(p.voice))
	p.outlive(700 * ms)
	p.lost = true
	p.run(400 * ms)
	p.lost = false
	live := p.voice.index
	p.run(200 * ms)
	if late := time.Duration(int64(live-sourceOf(viewer.from(p.voice)[heard]))) * 20 * ms; late > 800*ms || late < 700*ms {
		t.Errorf("the sound resumed %v late", late)
	}
}

// The log has not heard of her pause, so it predicts a higher index than her word has.
func TestAWordThatFollowsAPauseIsRetransmittedFromItsStart(t *testing.T) {
	for pause := 100 * ms; pause <= 400*ms; pause += 100 * ms {
		p, viewer := audience(t, resumes)
		p.storeDown, p.pausing = true, true
		p.run(pause)
		p.pausing = false
		p.outlive(240 * ms)
		p.storeDown = false
		p.run(300 * ms)
		got := viewer.from(p.voice)
		if missing, _ := tally(got); missing > 0 {
			t.Errorf("after a pause of %v, %d packets are missing", pause, missing)
		}
		if word := got[len(got)-25:]; !slices.IsSortedFunc(word, func(a, b *rtp.Packet) int { return cmp.Compare(sourceOf(a), sourceOf(b)) }) {
			t.Errorf("after a pause of %v, the word comes out of order", pause)
		}
	}
}

// She hears of the successor only seconds later, and has ended her sentence by then.
func TestAnAnswerThatComesSecondsLateIsNotPlayed(t *testing.T) {
	p, viewer := audience(t, resumes)
	heard := len(viewer.from(p.voice))
	p.outlive(200 * ms)
	p.lost = true
	p.run(200 * ms)
	p.pausing = true
	p.run(2500 * ms)
	p.lost = false
	for back := range uint16(20) {
		p.send(p.sounds[uint16(p.voice.index)-19+back])
	}
	p.run(100 * ms)
	if old := len(viewer.from(p.voice)) - heard; old > 0 {
		t.Errorf("%d packets were played", old)
	}
	p.pausing = false
	p.run(200 * ms)
	if live := len(viewer.from(p.voice)) - heard; live != 10 {
		t.Errorf("%d packets of her next 10 were played", live)
	}
}

func TestAViewerThatCannotResumeGetsAKeyframeUnderNewNumbers(t *testing.T) {
	for name, complain := range map[string]func(p *presenter, last *rtp.Packet) rtcp.Packet{
		"it lacks a packet of the failed worker's": func(_ *presenter, last *rtp.Packet) rtcp.Packet {
			return &rtcp.TransportLayerNack{MediaSSRC: last.SSRC, Nacks: []rtcp.NackPair{{PacketID: last.SequenceNumber - 20}}}
		},
		"it goes on asking": func(p *presenter, last *rtp.Packet) rtcp.Packet {
			p.run(240 * ms)
			return &rtcp.PictureLossIndication{MediaSSRC: last.SSRC}
		},
	} {
		t.Run(name, func(t *testing.T) {
			p, viewer := audience(t, resumes)
			before := viewer.from(p.camera)
			p.outlive(80 * ms)
			viewer.sendRTCP(complain(p, before[len(before)-1]))
			p.run(20 * ms)
			if p.keyframeRequests != 1 {
				t.Fatalf("%d requests for a keyframe", p.keyframeRequests)
			}
			p.keyframe = true
			p.run(100 * ms)
			after := viewer.from(p.camera)[len(before):]
			key := after[slices.IndexFunc(after, func(p *rtp.Packet) bool { return p.Payload[keyAt] == 0 })]
			if step := pictureStep(before[len(before)-1], key); tagOf(key)&media.Resumed != 0 || step < 1000 {
				t.Errorf("the keyframe has tag %x, and a picture id %d on", tagOf(key), step)
			}
		})
	}
}

// Such a client may give each copy of an audio packet a transport-wide number of its own, under one SRTP index.
func TestNothingIsRetransmittedFromAClientThatDoesNotResume(t *testing.T) {
	s := newStudio(t)
	p := s.present()
	s.join(0, resumes).watch(0, p.camera)
	p.run(3 * time.Second)
	p.outlive(80 * ms)
	p.run(100 * ms)
	if p.nacks > 0 || p.keyframeRequests == 0 {
		t.Errorf("%d NACKs and %d requests for a keyframe", p.nacks, p.keyframeRequests)
	}
}

func TestAClientThatDoesNotResumeIsSentNothingTwice(t *testing.T) {
	p, viewer := audience(t)
	p.outlive(80 * ms)
	p.run(100 * ms)
	p.keyframe = true
	p.run(100 * ms)
	viewer.checkOrder()
	for _, f := range []*feed{p.voice, p.camera} {
		packets := viewer.from(f)
		tagged := slices.ContainsFunc(packets, func(p *rtp.Packet) bool { return len(p.CSRC) != 2 })
		if _, repeated := tally(packets); repeated > 0 || tagged || packets[len(packets)-1].CSRC[0] != 2 {
			t.Errorf("type %d: %d packets came twice, tags: %v, and the last is %+v", f.payloadType, repeated, tagged, packets[len(packets)-1].Header)
		}
	}
}

func TestOnlyWhatWasAskedForIsTakenFromBeforeATakeover(t *testing.T) {
	for name, c := range map[string]struct {
		// unmuted is how long before the crash the log last saw the track open, or -1 for never.
		unmuted time.Duration
		// oldest is how many frames before the crash the successor may begin.
		oldest int
	}{
		"a track that was open": {3 * time.Second, 2}, "a track that was just unmuted": {0, 0}, "a track that was muted since": {-1, -4},
	} {
		t.Run(name, func(t *testing.T) {
			p, viewer := audience(t, resumes)
			for _, in := range p.logged.Progress.Inbound {
				in.OpenUs = (p.now - c.unmuted).Microseconds()
				if c.unmuted < 0 {
					in.OpenTrack, in.OpenUs = 0, 0
				}
			}
			heard, next := len(viewer.from(p.voice)), p.voice.index+1
			p.outlive(80 * ms)
			for index := next - 100; index <= p.voice.index; index++ {
				p.send(p.sounds[uint16(index)])
			}
			p.run(100 * ms)
			if back := int(next - sourceOf(viewer.from(p.voice)[heard])); back > c.oldest {
				t.Errorf("the successor began %d frames before the crash", back)
			}
		})
	}
}

func TestANewcomerIsSentNothingFromBeforeSheCame(t *testing.T) {
	p, _ := audience(t, resumes)
	newcomer, next := p.join(0, resumes), p.voice.index+1
	p.run(20 * ms)
	p.checkpoint()
	p.outlive(80 * ms)
	p.run(100 * ms)
	packets := newcomer.from(p.voice)
	if slices.ContainsFunc(packets, func(p *rtp.Packet) bool { return sourceOf(p) < next }) || len(packets) < 5 {
		t.Errorf("she was sent %d packets, or one from before %d", len(packets), next)
	}
}

func TestAResumedSlotStartsFromNoKeyframeOlderThanWhatItHasSent(t *testing.T) {
	p, viewer := audience(t, resumes)
	p.outlive(80 * ms)
	p.run(40 * ms)
	p.keyframe = true
	p.run(100 * ms)
	before := viewer.from(p.camera)
	viewer.watch(0, nil)
	viewer.watch(0, p.camera)
	p.run(300 * ms)
	p.keyframe = true
	p.run(40 * ms)
	if next := viewer.from(p.camera)[len(before)]; sourceOf(next) <= sourceOf(before[len(before)-1]) {
		t.Errorf("packet %d follows packet %d", sourceOf(next), sourceOf(before[len(before)-1]))
	}
}

// Without RTX a browser sends a packet again under its old index, but with a new transport-wide number.
func TestAPublisherThatWouldReuseAnIndexIsAskedForNoVideo(t *testing.T) {
	s := newStudio(t)
	p := s.present(resumes, func(t *signalpb.Transport) { t.Vp8RtxPayloadType = 0 })
	p.onControl = func(packet feedback.Packet) {
		if packet.Kind() == feedback.Nack && packet.Media() == p.camera.ssrc {
			t.Fatalf("it was sent a NACK in epoch %d", p.epoch)
		}
	}
	s.join(0, resumes).watch(0, p.camera)
	for range 2 {
		p.run(3 * time.Second)
		p.camera.index++
		p.run(100 * ms)
		p.outlive(80 * ms)
	}
}

// The first successor may have left the logged numbers behind, and failed before it could log that.
func TestLoggedNumbersServeOnlyOneCrash(t *testing.T) {
	for name, first := range map[string]func(*presenter){
		"it began on a keyframe": func(p *presenter) { p.outlive(400 * ms) },
		"it resumed, and logged that": func(p *presenter) {
			p.outlive(80 * ms)
			p.run(time.Second)
			p.guests[1].sendRTCP(&rtcp.PictureLossIndication{MediaSSRC: p.guests[1].from(p.camera)[0].SSRC})
		},
	} {
		p, viewer := audience(t, resumes)
		key := func() {
			p.run(40 * ms)
			p.keyframe = true
			p.run(200 * ms)
		}
		first(p)
		p.storeDown = true
		key()
		before := viewer.from(p.camera)
		p.outlive(80 * ms)
		key()
		last, next := before[len(before)-1], viewer.from(p.camera)[len(before)]
		if step := pictureStep(last, next); last.CSRC[0] != 2 || step <= 0 {
			t.Errorf("%s: the picture id stepped by %d from epoch %d to %d", name, step, last.CSRC[0], next.CSRC[0])
		}
	}
}

// Nobody asks for what lies before a jump.
func TestALossyViewerGetsAScreensFirstResumedPacketTwice(t *testing.T) {
	p, viewer := audience(t, resumes)
	p.tracks[1].Source = signalpb.Source_SOURCE_SCREEN
	viewer.logged.Progress.Slots[index.FirstVideo].Mapping.Lossy = true
	before := len(viewer.from(p.camera))
	p.outlive(100 * ms)
	p.run(100 * ms)
	first, repairs := viewer.from(p.camera)[before], viewer.got[index.InitialSSRC(index.FirstVideo)+1]
	if repairs == nil || !slices.ContainsFunc(repairs.ordered(), func(again *rtp.Packet) bool { return bytes.Equal(again.Payload[2:], first.Payload) }) {
		t.Error("it came only once")
	}
}
