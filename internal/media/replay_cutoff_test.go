package media_test

import (
	"encoding/binary"
	"testing"

	"github.com/pion/rtp"

	"github.com/lanternwork/lantern/internal/media"
)

// An owner that was cut off went on getting a camera, and forwarding it, after the takeover.
func TestWhatACutOffOwnerGotIsNotForwardedAfterALivePacket(t *testing.T) {
	s := newStudio(t)
	p, viewer := s.present(resumes), s.join(0)
	viewer.watch(0, p.camera)
	second := p.publish(vp8Camera)
	sendLive := func() {
		header := rtp.Header{Timestamp: p.ticks(90), Marker: true}
		_ = header.SetExtension(sequenceID, binary.BigEndian.AppendUint16(nil, uint16(p.camera.index+1)))
		p.send(second.next(header, vp8Packet(true, true, uint16(second.index), 0, 0)))
	}
	for range 30 {
		p.run(100 * ms)
		sendLive()
	}
	p.outlive(0)
	for range 20 {
		p.now += 20 * ms
		p.picture, p.timestamp, p.keyframe = p.picture+1, p.ticks(90)+54321, true
		p.film(true)
		p.film(false)
	}
	recorded, before := p.outbox, len(viewer.from(p.camera))
	p.now += 100 * ms
	sendLive()
	p.send(recorded...)
	p.wait(50 * ms)
	if again := len(viewer.from(p.camera)) - before; again > 0 {
		t.Errorf("%d packets are forwarded twice", again)
	}
}

func TestNoViewerStartsOnAResentKeyframeThatWentToACutOffOwner(t *testing.T) {
	p, viewer := audience(t, resumes)
	p.keyframe = true
	p.run(20 * ms)
	// The keyframe is 10 ms old when the successor's request brings it again.
	p.film(false)
	p.send(p.outbox...)
	p.outbox = nil
	p.wait(0)
	before := len(viewer.from(p.camera))
	p.outlive(0)
	p.send(p.outbox...)
	p.wait(20 * ms)
	again := viewer.from(p.camera)[before:]
	for _, packet := range again {
		if tag := tagOf(packet); tag != 0 && tag&media.Resumed == 0 {
			t.Errorf("packet %d is sent again as a new keyframe", sourceOf(packet))
		}
	}
	if len(again) == 0 {
		t.Error("nothing was fetched")
	}
}
