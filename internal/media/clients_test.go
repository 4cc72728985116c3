package media_test

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtp"
	"github.com/pion/rtp/codecs"

	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestAudioThatFeedbackNeverCoversIsNotTakenForLoss(t *testing.T) {
	eachSeed(t, 0, func(t *testing.T, c *call, v *peer) {
		v.videoFeedbackOnly = true
		c.handOff(false)
		c.run(10 * time.Second)
		layers, _, _ := v.summary()
		if q := v.member.Quality(); !slices.Equal(layers, chosen) || q.Missed > q.Reported/100 || q.Estimate != 0 {
			t.Errorf("on a clean link the tiles are %+v, and the quality is %+v", v.tiles(), q)
		}
	})
}

func TestExtensionIDsAbove14AreSentInTheTwoByteForm(t *testing.T) {
	const sequence, orientation, quarterTurn = 15, 200, 1
	high := func(t *signalpb.Transport) {
		t.TransportSequenceExtension, t.OrientationExtension = sequence, orientation
	}
	s := newStudio(t)
	camera, viewer := s.join(0, high).publish(vp8Camera), s.join(0, high)
	viewer.watch(0, camera)
	for frame := range uint16(3) {
		header := rtp.Header{Timestamp: s.ticks(90), Marker: true, Extension: true, ExtensionProfile: rtp.ExtensionProfileTwoByte}
		must(0, header.SetExtension(orientation, []byte{quarterTurn}))
		camera.send(camera.next(header, vp8Packet(true, frame == 0, frame, 0, 100)))
		s.wait(33 * ms)
	}
	packets := viewer.from(camera)
	if len(packets) != 3 {
		t.Fatalf("%d frames of 3 arrived", len(packets))
	}
	for i, p := range packets {
		if !bytes.Equal(p.GetExtension(sequence), []byte{0, byte(opening + i)}) || !bytes.Equal(p.GetExtension(orientation), []byte{quarterTurn}) {
			t.Errorf("frame %d has the extensions %v", i, p.Extensions)
		}
	}
}

func TestAFrameEndsInATrailerForAViewerWhoAsks(t *testing.T) {
	for name, c := range map[string]struct {
		codec        signalpb.Codec
		payload      []byte
		depacketizer func() rtp.Depacketizer
	}{
		"VP8":              {vp8Camera, vp8Packet(true, true, 0, 0, 100), func() rtp.Depacketizer { return new(codecs.VP8Packet) }},
		"aggregated H.264": {h264Camera, aggregate(sps, pps, idr), func() rtp.Depacketizer { return new(codecs.H264Packet) }},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStudio(t)
			camera := s.join(0).publish(c.codec)
			plain, asking := s.join(0), s.join(0, func(t *signalpb.Transport) { t.FrameTrailers = true })
			plain.watch(0, camera)
			asking.watch(0, camera)
			camera.send(camera.next(rtp.Header{Timestamp: s.ticks(90), Marker: true}, c.payload))
			s.wait(33 * ms)
			frame := func(g *guest) []byte { return must(c.depacketizer().Unmarshal(g.from(camera)[0].Payload)) }
			trailer := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, uint32(s.epoch)), camera.id)
			if got, want := frame(asking), slices.Concat(frame(plain), trailer, []byte("LNTR")); !bytes.Equal(got, want) {
				t.Errorf("the frame is %x, want %x", got, want)
			}
		})
	}
}

func TestAnRTXBlockThatIsNeverUsedMovesNoSlotToANewSSRC(t *testing.T) {
	for name, change := range map[string]func(*signalpb.Transport){
		"of an audio slot":        func(t *signalpb.Transport) { t.AudioSlots = 2 },
		"of a client with no RTX": func(t *signalpb.Transport) { t.Vp8RtxPayloadType, t.H264RtxPayloadType = 0, 0 },
	} {
		t.Run(name, func(t *testing.T) {
			s := newStudio(t)
			viewer := s.join(0, change)
			first, _ := viewer.member.SSRCs()
			for crash := 1; crash <= 20; crash++ {
				s.crash(100 * ms)
				s.wait(2 * time.Second)
				if ssrcs, _ := viewer.member.SSRCs(); !slices.Equal(ssrcs, first) {
					t.Fatalf("after crash %d the SSRCs are %v, and were %v", crash, ssrcs, first)
				}
			}
		})
	}
}
