package client

import (
	"bytes"
	"time"

	"github.com/pion/rtp/codecs"

	"github.com/lanternwork/lantern/internal/media/codec"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const h264Keyframe = codec.SPS | codec.PPS | codec.IDR

func h264Units(payload []byte) codec.Units {
	return codec.Inspect(signalpb.Codec_CODEC_H264, payload).Units
}

// describeH264 fills in what a packet says of its frame. Some senders mark a parameter set too.
func describeH264(p *Packet, marker bool) {
	units := h264Units(p.Payload)
	p.First, p.Last, p.Keyframe = false, marker && units.Has(codec.Slice), units.Has(codec.SPS)
}

// addH264Frame sends a frame that is in Annex B format, as in RFC 6184. It aggregates
// nothing, since the payloader would then drop all parameter sets but one of each kind.
func (e *encoding) addH264Frame(b *burst, frame []byte, timestamp uint32, now time.Duration) {
	payloads := (&codecs.H264Payloader{DisableStapA: true}).Payload(maxPayload, frame)
	for i, payload := range payloads {
		e.addVideo(b, timestamp, i == len(payloads)-1, nil, payload, now)
	}
}

// parameterSets gives frames the SPS and PPSs that an encoder put out apart from them, or only once.
type parameterSets struct {
	known codec.ParameterSets
	// owed says that some have come with no picture.
	owed bool
}

// complete takes every sample, sent or not. It returns the frame to send, or nil if there is no picture.
func (p *parameterSets) complete(sample []byte) []byte {
	var all codec.Units
	brought := 1 // The size of an aggregate of its own parameter sets.
	for unit := range bytes.SplitSeq(sample, []byte{0, 0, 1}) {
		unit = bytes.TrimRight(unit, "\x00")
		units := h264Units(unit)
		p.known.Observe(unit, units)
		all |= units
		if units&(codec.SPS|codec.PPS) != 0 {
			brought += 2 + len(unit)
		}
	}
	if !all.Has(codec.Slice) {
		p.owed = p.owed || all != 0
		return nil
	}
	lacking := p.owed || all.Has(codec.IDR) && (!all.Has(h264Keyframe) || brought < len(p.known.Payload()))
	p.owed = false
	if !lacking {
		return sample
	}
	sets, _ := new(codecs.H264Packet).Unmarshal(p.known.Payload()) // It gives nothing while they are unknown.
	return append(sets, sample...)
}
