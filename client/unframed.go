package client

import (
	"slices"

	"github.com/pion/rtp"
	"github.com/pion/rtp/codecs"

	"github.com/lanternwork/lantern/internal/media/codec"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// maxPadding bounds the padding packets that wait behind a missing one.
const maxPadding = 256

// isUnframed reports that a codec's packets do not say which one begins a frame, and have no picture id.
// A frame then follows the last one if no packet is missing between them, padding included.
func isUnframed(c signalpb.Codec) bool {
	return c == signalpb.Codec_CODEC_H264 || c == signalpb.Codec_CODEC_AV1
}

// describeAV1 fills in what a packet says of its frame.
func describeAV1(p *Packet, marker bool) {
	p.First, p.Last, p.Keyframe = false, marker, codec.Inspect(signalpb.Codec_CODEC_AV1, p.Payload).Key
}

// skipPadding moves the floor past the padding that directly follows the last frame.
func (a *assembler) skipPadding() {
	for slices.Contains(a.padding, a.floor) {
		a.floor++
	}
	a.padding = slices.DeleteFunc(a.padding, func(index uint64) bool { return index < a.floor })
	a.padding = a.padding[max(0, len(a.padding)-maxPadding):]
}

// depacketize appends the bitstream of an unframed codec's frame, whose payloads must be in order.
func depacketize(dst []byte, f *partial) []byte {
	var depacketizer rtp.Depacketizer = new(codecs.H264Packet)
	if f.head.Codec == signalpb.Codec_CODEC_AV1 {
		depacketizer = new(codecs.AV1Depacketizer)
	}
	for _, p := range f.parts {
		// A malformed payload gives nothing, and the decoder deals with the rest.
		units, _ := depacketizer.Unmarshal(f.data[p.start:p.end])
		dst = append(dst, units...)
	}
	return dst
}
