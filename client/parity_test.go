package client

import (
	"slices"
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"github.com/lanternwork/lantern/internal/media/parity"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// protectedFrame returns a keyframe's two packets in RED from an index on, and then their parity.
func (r *rig) protectedFrame(epoch, index uint64) (datagrams [][]byte) {
	var encoder parity.Encoder
	r.payloadType = videoRedType
	for i, text := range []string{"Ka", "b."} {
		p := rtp.Packet{Header: rtp.Header{Version: 2, Marker: i == 1, PayloadType: vp8Type, CSRC: []uint32{uint32(epoch), 1}}, Payload: vp8(1, text)}
		_ = p.SetExtension(sequenceExtension, []byte{0, 0})
		encoder.Add(index+uint64(i), must(p.Marshal()), sequenceExtension, 0)
		datagrams = append(datagrams, r.protect(epoch, videoSSRC, index+uint64(i), p.Marker, append([]byte{vp8Type}, p.Payload...)))
	}
	return append(datagrams, r.protect(epoch, videoSSRC, index+2, false, append([]byte{parityType}, slices.Collect(encoder.Take())[0]...)))
}

func TestParityBringsALostPacketBackOnce(t *testing.T) {
	for lost := range 2 {
		inCall(t, func(r *rig) {
			frame := r.protectedFrame(1, 1)
			r.arrive(frame[1-lost], frame[2])
			r.wantGiven("epoch 1 frame Kab.")
			r.arrive(frame[lost])
			time.Sleep(time.Second)
			r.wantGiven()
			if nacks := takeRTCP[*rtcp.TransportLayerNack](r); len(nacks) > 0 {
				r.t.Errorf("the NACKs were %v", nacks)
			}
		})
	}
}

func TestParityOfAnOldEpochBringsNothingBack(t *testing.T) {
	inCall(t, func(r *rig) {
		frame := r.protectedFrame(1, 1)
		r.arrive(frame[0])
		r.attach(2, false)
		r.arrive(frame[2])
		r.wantGiven()
	})
}

func TestANewEpochsParityBringsNoOlderPacketBack(t *testing.T) {
	inCall(t, func(r *rig) {
		r.attach(2, false)
		var encoder parity.Encoder
		old := rtp.Packet{Header: rtp.Header{Version: 2, Marker: true, PayloadType: vp8Type, CSRC: []uint32{1, 1}}, Payload: vp8(1, "Ka.")}
		encoder.Add(1, must(old.Marshal()), sequenceExtension, 0)
		r.payloadType = videoRedType
		r.arrive(r.protect(2, videoSSRC, 2, false, append([]byte{parityType}, slices.Collect(encoder.Take())[0]...)))
		r.wantGiven()
	})
}

func TestACamerasParityUsesNoIndexTwice(t *testing.T) {
	inCall(t, func(r *rig) {
		track := r.publish(TrackConfig{Source: signalpb.Source_SOURCE_CAMERA})
		r.sendRTCP(&rtcp.ReceiverReport{Reports: []rtcp.ReceptionReport{{SSRC: track.encodings[0].media.ssrc, FractionLost: 1}}})
		r.session.route.TakesParity, r.transport.ice.trips = true, [2]time.Duration{parity.Distant, parity.Distant}
		for _, captured := range []time.Duration{0, time.Second} {
			r.write(track, Sample{Data: make([]byte, 2000), Time: captured})
		}
		packets := r.takeRTP()
		for i, p := range packets {
			if len(packets) != 6 || p.SequenceNumber != packets[0].SequenceNumber+uint16(i) {
				r.t.Fatalf("she sent %v", packets)
			}
		}
	})
}

func TestOnlyADistantLossyCameraSendsParityToAWorkerThatTakesIt(t *testing.T) {
	for _, c := range []struct {
		roundTrip   time.Duration
		lost        uint8
		takes, want bool
	}{{parity.Distant, 1, true, true}, {parity.Distant / 2, 1, true, false}, {parity.Distant, 0, true, false}, {parity.Distant, 1, false, false}} {
		inCall(t, func(r *rig) {
			track := r.publish(TrackConfig{Source: signalpb.Source_SOURCE_CAMERA})
			r.sendRTCP(&rtcp.ReceiverReport{Reports: []rtcp.ReceptionReport{{SSRC: track.encodings[0].media.ssrc, FractionLost: c.lost}}})
			r.session.route.TakesParity, r.transport.ice.trips = c.takes, [2]time.Duration{c.roundTrip, c.roundTrip}
			r.write(track, Sample{Data: make([]byte, 2000)})
			packets := r.takeRTP()
			if sent := len(packets) == 3; sent != c.want {
				r.t.Fatalf("%+v: she sent %d packets", c, len(packets))
			} else if !sent {
				return
			}
			d, first := parity.Decoder{SequenceID: sequenceExtension}, uint64(packets[0].SequenceNumber)
			d.Keep(first, must(packets[0].Marshal()), packets[0].Payload)
			if got, _ := d.Recover(first+2, packets[2].Payload[1:]); got == nil || !slices.Equal(got.Payload, packets[1].Payload[1:]) {
				r.t.Errorf("the second packet comes back as %v", got)
			}
		})
	}
}

func TestACameraSendsNoParityIntoAFullLink(t *testing.T) {
	for queue, want := range map[time.Duration]int{standingQueue: 3, 200 * time.Millisecond: 2} {
		inCall(t, func(r *rig) {
			track := r.publish(TrackConfig{Source: signalpb.Source_SOURCE_CAMERA})
			r.session.route.TakesParity = true
			// The queue comes and goes, as it does once parity has stopped.
			for _, roundTrip := range []time.Duration{parity.Distant, parity.Distant + queue, parity.Distant} {
				r.transport.ice.trips = [2]time.Duration{roundTrip, roundTrip}
				r.sendRTCP(&rtcp.ReceiverReport{Reports: []rtcp.ReceptionReport{{SSRC: track.encodings[0].media.ssrc, FractionLost: 1}}})
			}
			r.write(track, Sample{Data: make([]byte, 2000)})
			if sent := len(r.takeRTP()); sent != want {
				r.t.Errorf("after a queue of %v she sent %d packets, want %d", queue, sent, want)
			}
		})
	}
}
