package media_test

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/internal/media/linktest"
	"github.com/lanternwork/lantern/internal/media/parity"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const videoRED, videoREDRTX, ulpfec = 116, 117, 118

func takesParity(t *signalpb.Transport) {
	t.VideoRedPayloadType, t.VideoRedRtxPayloadType, t.ParityPayloadType = videoRED, videoREDRTX, ulpfec
}

// place has a drain tell the worker that a guest loses packets, and how far away she is.
func (g *guest) place(lossy bool, roundTrip time.Duration) {
	g.drainWith(func(state *clusterpb.HandoffState) {
		m := state.Members[g.member.ID()-1]
		m.RoundTrip = int64(roundTrip)
		if lossy {
			m.LossyUntil = int64(g.now + time.Hour)
		}
	})
}

// shoot sends frames of three packets.
func (f *feed) shoot(frames int) {
	for range frames {
		picture, header := uint16(f.index/3), rtp.Header{Timestamp: f.ticks(90)}
		for part := range 3 {
			header.Marker = part == 2
			f.send(f.next(header, binary.BigEndian.AppendUint64(vp8Packet(part == 0, picture == 0, picture, 0, 0), f.index)))
		}
		f.wait(33 * ms)
	}
}

func isParity(p *rtp.Packet) bool {
	return p.PayloadType == videoRED && len(p.Payload) > 0 && p.Payload[0] == ulpfec
}

// checkParity fails the test unless each packet in RED that parity has followed can be brought back by it. It returns the indexes of the parity.
func (g *guest) checkParity() (found []uint64) {
	g.Helper()
	packets := g.got[index.InitialSSRC(index.FirstVideo)].packets
	var group []uint64
	for _, at := range slices.Sorted(maps.Keys(packets)) {
		p := packets[at]
		group = slices.DeleteFunc(group, func(member uint64) bool { return packets[member].CSRC[0] != p.CSRC[0] })
		if !isParity(p) {
			if p.PayloadType == videoRED {
				group = append(group, at)
			}
			continue
		}
		if !packets[at-1].Marker {
			g.Errorf("the parity at %d is inside a frame", at)
		}
		for _, lost := range group {
			d := parity.Decoder{SequenceID: sequenceID}
			for _, other := range slices.DeleteFunc(slices.Clone(group), func(other uint64) bool { return other == lost }) {
				datagram := must(packets[other].Marshal())
				d.Keep(other, datagram, datagram[packets[other].Header.MarshalSize():])
			}
			got, _ := d.Recover(at, p.Payload[1:])
			if want := packets[lost]; got == nil || !bytes.Equal(got.Payload, want.Payload[1:]) || !slices.Equal(got.CSRC, want.CSRC) {
				g.Errorf("packet %d comes back as %v", lost, got)
			}
		}
		found, group = append(found, at), nil
	}
	return found
}

func TestOnlyADistantLossyViewerGetsParity(t *testing.T) {
	for name, c := range map[string]struct {
		lossy, takes bool
		roundTrip    time.Duration
		want         int
	}{
		"distant and lossy": {true, true, 200 * ms, 10}, "near": {true, true, 80 * ms, 0},
		"clean": {false, true, 200 * ms, 0}, "an older client": {true, false, 200 * ms, 0},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStudio(t)
			camera, viewer := s.join(0).publish(vp8Camera), s.join(0, func(t *signalpb.Transport) {
				if c.takes {
					takesParity(t)
				}
			})
			viewer.watch(0, camera)
			viewer.place(c.lossy, c.roundTrip)
			camera.shoot(40)
			if got := len(viewer.checkParity()); got != c.want {
				t.Errorf("she got %d parity packets, want %d", got, c.want)
			}
		})
	}
}

func distantViewer(t *testing.T) (*feed, *guest) {
	s := newStudio(t)
	camera, viewer := s.join(0).publish(vp8Camera), s.join(0, takesParity)
	viewer.watch(0, camera)
	viewer.place(true, 200*ms)
	return camera, viewer
}

func TestRepairsFindTheirPacketsAmongParityAcrossADrain(t *testing.T) {
	camera, viewer := distantViewer(t)
	camera.shoot(22)
	camera.drain()
	camera.shoot(8)
	ssrc := index.InitialSSRC(index.FirstVideo)
	sent, parities := viewer.got[ssrc], viewer.checkParity()
	var asked []uint16
	for at := sent.highest - 45; at <= sent.highest; at++ {
		asked = append(asked, uint16(at))
	}
	viewer.sendRTCP(&rtcp.TransportLayerNack{MediaSSRC: ssrc, Nacks: rtcp.NackPairsFromSequenceNumbers(asked)})
	repairs := viewer.got[ssrc+1].ordered()
	// The successor does not know which two of the old owner's indexes were parity.
	if len(parities) != 7 || len(repairs) != len(asked)-2 {
		t.Errorf("she got %d parity packets, and %d repairs of %d", len(parities), len(repairs), len(asked))
	}
	for _, repair := range repairs {
		first, again := sent.packets[uint64(binary.BigEndian.Uint16(repair.Payload))], repair.Payload[2:]
		if isParity(first) && len(again) > 0 || !isParity(first) && !bytes.Equal(again, first.Payload[1:]) {
			t.Errorf("%v came again as %x", first, again)
		}
	}
}

func TestParityTakesNoIndexesThatAStoreOutageWillNeed(t *testing.T) {
	camera, viewer := distantViewer(t)
	camera.storeDown = true
	camera.shoot(2200)
	parities := viewer.checkParity()
	if half := uint64(index.DefaultSettings().FirstIndex + index.DefaultSettings().VideoBlock/2); parities[len(parities)-1] > half+16 {
		t.Errorf("the last parity has index %d, beyond %d", parities[len(parities)-1], half)
	}
}

func TestALossyViewersFirstKeyframeAfterACrashHasParity(t *testing.T) {
	for _, lossy := range []bool{false, true} {
		p, viewer := audience(t, resumes, takesParity)
		viewer.logged.Progress.Slots[index.FirstVideo].Mapping.Lossy = lossy
		p.outlive(400 * ms)
		p.run(100 * ms)
		p.keyframe = true
		p.run(time.Second)
		if got := len(viewer.checkParity()); (got == 1) != lossy || got > 1 {
			t.Errorf("lossy: %v, and %d parity packets", lossy, got)
		}
	}
}

// The log knows nothing of a newcomer's losses.
func TestADistantViewersFirstKeyframeAfterACrashHasParity(t *testing.T) {
	p, viewer := audience(t, takesParity)
	p.outlive(400 * ms)
	viewer.member.MeasureRoundTrip(220 * ms)
	p.run(100 * ms)
	p.keyframe = true
	p.run(time.Second)
	if got := len(viewer.checkParity()); got != 1 {
		t.Errorf("she got %d parity packets", got)
	}
}

// unwrap takes RED off a packet, and returns the one that it brings back, if any. Parity leaves no payload.
func (s *inbound) unwrap(packet *rtp.Packet, plain []byte) *rtp.Packet {
	at, mends := index.Extend(s.highest, packet.SequenceNumber), isParity(packet)
	s.parity.SequenceID, packet.Payload = sequenceID, packet.Payload[1:]
	if !mends {
		s.parity.Keep(at, plain, plain[packet.Header.MarshalSize():])
		return nil
	}
	lost, _ := s.parity.Recover(at, packet.Payload)
	packet.Payload = nil
	if lost == nil {
		return nil
	}
	return lost.Clone()
}

// Without parity they freeze about 30 times.
func TestADistantLossyViewerSeldomWaitsForARetransmission(t *testing.T) {
	linktest.EachSeed(t, seeds, func(t *testing.T, seed uint64) {
		c, v := meeting(seed, 0, seed%2 == 0)
		takesParity(v.logged.Credentials.Transport)
		v.up.Delay, v.down.Delay, v.down.InOrder, v.down.Loss = 110*ms, 110*ms, true, 0.005
		v.member.MeasureRoundTrip(220 * ms)
		c.run(5 * time.Second)
		c.handOff(true)
		c.run(2 * time.Second)
		freezes := 0
		for range 100 {
			c.run(200 * ms)
			for _, tile := range v.tiles() {
				if tile.thawed != 0 {
					freezes++
				}
			}
		}
		if freezes > 12 {
			t.Errorf("her tiles froze %d times in 20 s", freezes)
		}
	})
}

// protector is a camera that follows every frame of two packets with parity.
type protector struct {
	*feed
	encoder parity.Encoder
	picture uint16
}

// frame returns the frame's datagrams, and then its parity's.
func (p *protector) frame() (datagrams [][]byte) {
	header := rtp.Header{Version: 2, PayloadType: vp8, Timestamp: p.ticks(90)}
	for part := range 2 {
		header.Marker = part == 1
		payload := binary.BigEndian.AppendUint16(vp8Packet(part == 0, p.picture == 0, p.picture, 0, 0), 2*p.picture+uint16(part))
		p.encoder.Add(p.index+1, must((&rtp.Packet{Header: header, Payload: payload}).Marshal()), 0, p.now)
		datagrams = append(datagrams, p.next(header, append([]byte{vp8}, payload...)))
	}
	p.picture++
	header.Marker = false
	return append(datagrams, p.next(header, append([]byte{ulpfec}, slices.Collect(p.encoder.Take())[0]...)))
}

func newProtector(t *testing.T) (*protector, *guest) {
	s := newStudio(t)
	p, viewer := &protector{feed: s.join(0, takesParity).publish(vp8Camera)}, s.join(0)
	p.payloadType = videoRED
	viewer.watch(0, p.feed)
	p.send(p.frame()...)
	s.wait(33 * ms)
	return p, viewer
}

func TestAPublishersParityMendsHerLossesAndLeavesViewersNoHole(t *testing.T) {
	p, viewer := newProtector(t)
	for lost := range 3 {
		p.send(slices.Delete(p.frame(), lost, lost+1)...)
		p.wait(33 * ms)
	}
	p.send(p.frame()...)
	p.wait(33 * ms)
	packets := viewer.from(p.feed)
	if len(packets) != 10 {
		t.Fatalf("she got %d packets of 10", len(packets))
	}
	for i, got := range packets {
		if number := binary.BigEndian.Uint16(got.Payload[len(got.Payload)-2:]); got.PayloadType != vp8 || int(number) != i || got.SequenceNumber != packets[0].SequenceNumber+uint16(i) {
			t.Errorf("packet %d is %v", i, got)
		}
	}
}

func TestAPublishersRepairInREDIsUnwrapped(t *testing.T) {
	p, viewer := newProtector(t)
	header := rtp.Header{Timestamp: p.ticks(90)}
	p.send(p.frame()[1])
	repairs, payload := &feed{guest: p.guest, ssrc: p.ssrc + 1, payloadType: videoREDRTX}, vp8Packet(true, false, 1, 0, 2)
	p.send(repairs.next(header, append([]byte{0, 4, vp8}, payload...)))
	p.wait(33 * ms)
	if got := viewer.from(p.feed); len(got) != 4 || len(got[2].Payload) != len(payload) {
		t.Errorf("she got %v", got)
	}
}

func TestParityBringsNothingBackFromAMute(t *testing.T) {
	p, viewer := newProtector(t)
	p.room.Mute(p.id, true)
	p.picture = 0
	keyframe := p.frame()
	p.send(keyframe[0])
	p.room.Mute(p.id, false)
	p.send(keyframe[1:]...)
	p.wait(33 * ms)
	if got := viewer.from(p.feed); len(got) != 2 {
		t.Errorf("she got %v", got)
	}
}
