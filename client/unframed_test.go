package client

import (
	"slices"
	"testing"

	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestAV1FramesComeWholeAndOnlyWhenTheyCanBeDecoded(t *testing.T) {
	// The bits of the aggregation header, and then the headers of two OBUs.
	const continued, continues, one, two, newSequence, sequenceHeader, picture = 0x80, 0x40, 0x10, 0x20, 0x08, 0x08, 0x30
	var r *rig
	inCall(t, func(rig *rig) {
		r = rig
		packet := func(index uint16, frame uint32, marker bool, payload ...byte) []byte {
			return r.stamped(videoSSRC, av1Type, index, frame*3000, marker, payload...)
		}
		r.arrive(packet(1, 0, true, one, picture, 1))
		r.wantGiven()

		r.arrive(packet(3, 1, true, continued|one, 3), packet(2, 1, false, continues|two|newSequence, 2, sequenceHeader, 9, picture, 2))
		r.wantGiven("true 0a0109" + "32020203")

		r.arrive(packet(6, 2, true, one, picture, 5), packet(5, 2, false, one, picture, 4))
		r.wantGiven() // For all that the client knows, packet 4 began that frame.
		r.arrive(packet(4, 1, false))
		r.wantGiven("false 320104" + "320105")
	}, func(cfg *Config) {
		cfg.AV1, cfg.OnFrame = true, func(f *Frame) { r.note("%v %x", f.Keyframe, f.Data) }
	})
}

func FuzzNoPayloadStopsTheDepacketizer(f *testing.F) {
	f.Add([]byte{0x68, 2, 8, 9, 0x30, 2}, []byte{0x80, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 1})
	f.Fuzz(func(t *testing.T, first, second []byte) {
		frame := &partial{data: slices.Concat(first, second), parts: []part{{end: len(first)}, {start: len(first), end: len(first) + len(second)}}}
		frame.head.Codec = signalpb.Codec_CODEC_AV1
		if joined := depacketize(nil, frame); len(joined) > 2*len(frame.data) {
			t.Errorf("%d bytes have become %d", len(frame.data), len(joined))
		}
	})
}
