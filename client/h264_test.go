package client

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"
	"github.com/pion/rtp/codecs"

	"github.com/lanternwork/lantern/internal/media/feedback"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// stamped returns a worker's packet of some payload type, with a timestamp.
func (r *rig) stamped(ssrc uint32, payloadType uint8, index uint16, timestamp uint32, marker bool, payload ...byte) []byte {
	p := rtp.Packet{Payload: payload, Header: rtp.Header{
		Version: 2, SSRC: ssrc, SequenceNumber: index, Timestamp: timestamp, Marker: marker, PayloadType: payloadType, CSRC: []uint32{1, 1},
	}}
	return must(r.toClient.EncryptRTP(nil, must(p.Marshal()), nil))
}

func TestH264FramesComeWholeAndOnlyWhenTheyCanBeDecoded(t *testing.T) {
	const sps, pps, idr, delta, fragment, start, end, first = 0x67, 0x68, 0x65, 0x41, 0x7c, 0x80, 0x40, 0x80
	var r *rig
	inCall(t, func(rig *rig) {
		r = rig
		packet := func(index uint16, frame uint32, marker bool, payload ...byte) []byte {
			return r.stamped(videoSSRC, h264Type, index, frame*3000, marker, payload...)
		}
		r.arrive(packet(1, 0, false, sps, 1), packet(2, 0, false, pps, 2), packet(3, 0, true, delta, first))
		r.wantGiven() // Parameter sets make no keyframe of any other picture.

		// A marked SPS does not end its frame, and fragments come in any order.
		key := [][]byte{packet(4, 1, true, sps, 1), packet(5, 1, false, pps, 2), packet(6, 1, false, fragment, start|5, first, 7), packet(7, 1, true, fragment, end|5, 8, 9)}
		r.arrive(key[3], key[0], key[2], key[1])
		r.wantGiven("true 0000000167010000000168020000000165800708" + "09")

		padding, firstSlice, secondSlice := packet(8, 1, false), packet(9, 2, false, delta, first), packet(10, 2, true, delta, 1)
		r.arrive(secondSlice, packet(11, 3, true, delta, first, 3), firstSlice)
		r.wantGiven() // For all that the client knows, packet 8 was part of a frame.
		r.arrive(padding)
		r.wantGiven("false 000000014180000000014101", "false 00000001418003")

		r.arrive(packet(13, 5, true, delta, first), packet(14, 6, true, 0x78, 0, 2, sps, 1, 0, 2, pps, 2, 0, 2, idr, first))
		r.wantGiven("true 000000016701000000016802000000016580")
	}, func(cfg *Config) {
		cfg.H264, cfg.OnFrame = true, func(f *Frame) { r.note("%v %x", f.Keyframe, f.Data) }
	})
}

func TestAnH264FrameIsSentInPacketsThatFit(t *testing.T) {
	inCall(t, func(r *rig) {
		track, _ := r.Publish(TrackConfig{Source: signalpb.Source_SOURCE_CAMERA, H264: true})
		request := r.one().GetRequest()
		published := &signalpb.Track{Id: 9, Codec: request.GetChange().GetPublish().GetCodec()}
		r.feed(1, 11, 11, &signalpb.Event{Position: 11, Actor: self, Counter: request.Counter, Kind: &signalpb.Event_Published{Published: published}})
		if err := track.Write(Sample{Data: append([]byte{0, 0, 0, 1, 0x41}, bytes.Repeat([]byte{0x80}, 2000)...)}); err != nil {
			t.Fatal(err)
		}
		sent := r.takeRTP()
		if published.Codec != signalpb.Codec_CODEC_H264 || len(sent) != 2 || sent[0].Marker || !sent[1].Marker || sent[1].PayloadType != h264Type {
			t.Errorf("%v was sent as %v", published, sent)
		}
	}, func(cfg *Config) { cfg.H264 = true })
}

func TestCaptureTimesFollowTheRoomsClockAndItsReports(t *testing.T) {
	var captured time.Time
	inCall(t, func(r *rig) {
		roomTime := clock().Truncate(time.Second) - 3*time.Minute
		stamp := uint32(roomTime.Milliseconds() * 48)
		r.arrive(r.stamped(audioSSRC, opusType, 1, stamp, false, 1))
		if !captured.Equal(time.Unix(0, int64(roomTime))) {
			t.Errorf("before any report, the frame is %v off", captured.Sub(time.Unix(0, int64(roomTime))))
		}
		// The slot turns out to run 100 ms ahead.
		r.sendRTCP(&rtcp.SenderReport{SSRC: audioSSRC, NTPTime: feedback.NTP(roomTime), RTPTime: stamp + 4800})
		r.arrive(r.stamped(audioSSRC, opusType, 2, stamp+48000, false, 1))
		if got := captured.Sub(time.Unix(0, int64(roomTime))); got != 900*time.Millisecond {
			t.Errorf("the next frame is %v later, want 900ms", got)
		}
	}, func(cfg *Config) { cfg.OnFrame = func(f *Frame) { captured = f.Captured } })
}

func TestEveryKeyframeIsSentWithAllItsParameterSets(t *testing.T) {
	const sps, pps, otherPPS, idr, delta = "\x00\x00\x00\x01\x67\x01", "\x00\x00\x00\x01\x68\x82", "\x00\x00\x00\x01\x68\x43", "\x00\x00\x00\x01\x65\x80", "\x00\x00\x00\x01\x41\x80"
	for name, c := range map[string]struct{ muted, written, want []string }{
		"with the frame":           {nil, []string{sps + pps + idr, delta}, []string{sps + pps + idr, delta}},
		"in samples of their own":  {nil, []string{sps, pps, idr, delta}, []string{sps + pps + idr, delta}},
		"two PPSs":                 {nil, []string{sps + pps + otherPPS + idr}, []string{sps + pps + otherPPS + idr}},
		"a PPS with a later frame": {nil, []string{sps + pps + idr, otherPPS + delta}, []string{sps + pps + idr, otherPPS + delta}},
		"a PPS between frames":     {nil, []string{sps + pps + idr, otherPPS, delta}, []string{sps + pps + idr, sps + pps + otherPPS + delta}},
		"one of two PPSs":          {nil, []string{sps + pps + otherPPS + idr, sps + pps + idr}, []string{sps + pps + otherPPS + idr, sps + otherPPS + pps + sps + pps + idr}},
		"once, while muted":        {[]string{sps + pps + idr}, []string{idr, delta, idr}, []string{sps + pps + idr, delta, sps + pps + idr}},
	} {
		t.Run(name, func(t *testing.T) {
			inCall(t, func(r *rig) {
				track := r.publish(TrackConfig{Source: signalpb.Source_SOURCE_CAMERA, H264: true, Muted: true})
				for _, data := range c.muted {
					r.write(track, Sample{Data: []byte(data)})
				}
				track.SetMuted(false)
				for _, data := range c.written {
					r.write(track, Sample{Data: []byte(data)})
				}
				var frames []string
				var frame []byte
				for _, p := range r.takeRTP() {
					frame = append(frame, must(new(codecs.H264Packet).Unmarshal(p.Payload))...)
					if p.Marker {
						frames, frame = append(frames, string(frame)), nil
					}
				}
				if !slices.Equal(frames, c.want) {
					r.t.Errorf("%s: the frames are %x, want %x", name, frames, c.want)
				}
			}, func(cfg *Config) { cfg.H264 = true })
		})
	}
}

func TestCaptureTimesAreRightAfterTheSystemWasSuspended(t *testing.T) {
	const suspended = 7 * time.Hour // over half the range of a video timestamp
	clockBase -= suspended
	defer func() { clockBase += suspended }()
	var captured time.Time
	inCall(t, func(r *rig) {
		r.arrive(r.stamped(videoSSRC, vp8Type, 1, uint32(time.Now().UnixMilli()*90), true, 0x10, 0, 0))
		if off := time.Since(captured); off.Abs() > time.Millisecond {
			r.t.Errorf("the frame is %v off", off)
		}
	}, func(cfg *Config) { cfg.OnPacket = func(p *Packet) { captured = p.Captured } })
}
