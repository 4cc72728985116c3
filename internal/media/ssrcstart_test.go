package media_test

import (
	"bytes"
	"maps"
	"slices"
	"testing"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"github.com/lanternwork/lantern/proto/signalpb"
)

// Nobody asks for what lies before the first packet that they got of an SSRC.
func TestAViewerCanAskForTheFirstVideoPacketAfterAnSSRCChange(t *testing.T) {
	s := newStudio(t)
	camera, viewer := s.join(0).publish(vp8Camera), s.join(0)
	viewer.watch(0, camera)
	camera.film(100)
	s.storeDown = true
	camera.film(20_000)
	got := viewer.from(camera)
	ssrc := got[len(got)-1].SSRC
	if ssrc == got[0].SSRC {
		t.Fatal("the slot has not rolled")
	}
	packets := viewer.got[ssrc].packets
	if first := packets[slices.Min(slices.Collect(maps.Keys(packets)))]; len(first.Payload) > 0 {
		t.Error("nothing goes ahead of the keyframe")
	}
}

func TestAViewerCanAskForTheFirstVideoPacketOfAnUnusedSlot(t *testing.T) {
	s := newStudio(t)
	camera, viewer := s.join(0).publish(vp8Camera), s.join(0)
	viewer.watch(0, camera)
	camera.film(100)
	packets := viewer.got[viewer.from(camera)[0].SSRC].packets
	if first := packets[slices.Min(slices.Collect(maps.Keys(packets)))]; len(first.Payload) > 0 {
		t.Error("nothing goes ahead of the keyframe")
	}
}

// Chromium drops a slice whose parameter sets it has never had, and then takes that packet for received.
func TestSlicesAreSentAgainBehindTheirLostParameterSets(t *testing.T) {
	s := newStudio(t)
	camera, viewer := s.join(0).publish(signalpb.Codec_CODEC_H264), s.join(0)
	viewer.watch(0, camera)
	sets := []byte{24, 0, 2, 7, 1, 0, 2, 8, 1}
	first, firstEnd, second, secondEnd := []byte{28, 0x85, 0x80}, []byte{28, 0x45, 1}, []byte{28, 0x85, 0x40}, []byte{28, 0x45, 2}
	for i, payload := range [][]byte{sets, first, firstEnd, second, secondEnd} {
		camera.send(camera.next(rtp.Header{Timestamp: s.ticks(90), Marker: i == 4}, payload))
	}
	s.wait(20 * ms)
	lost := viewer.from(camera)[0]
	viewer.sendRTCP(&rtcp.TransportLayerNack{MediaSSRC: lost.SSRC, Nacks: rtcp.NackPairsFromSequenceNumbers([]uint16{lost.SequenceNumber})})
	var again [][]byte
	for _, p := range viewer.got[lost.SSRC+1].ordered() {
		again = append(again, p.Payload[2:])
	}
	if want := [][]byte{sets, first, second}; !slices.EqualFunc(again, want, bytes.Equal) {
		t.Errorf("%x was sent again, want %x", again, want)
	}
}
