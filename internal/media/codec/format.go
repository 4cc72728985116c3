package codec

import "github.com/lanternwork/lantern/proto/signalpb"

// Format is all that a forwarder must know of a codec. Its functions take one packet's payload.
type Format struct {
	Codec signalpb.Codec
	Audio bool
	// Numbered says that its frames carry counters, which Info has. A stream can then resume after a crash with no keyframe.
	Numbered bool
	// RefersByNumber says that a frame names those that it depends on by their picture ids. Dropped frames must then leave their gaps.
	RefersByNumber bool
	// Scalable says that one stream can have several spatial layers.
	Scalable bool
	// HasParameterSets says that a keyframe may depend on ParameterSets from long before it.
	HasParameterSets bool
	// DropsPadding says that viewers must not be sent the publisher's padding. Without counters
	// a browser must count the padding to see that no picture is missing, and Chromium loses count in a burst.
	DropsPadding bool

	// Inspect yields the zero Info for a malformed payload.
	Inspect func(payload []byte) Info
	// Normalize returns the payload in the form that Info.Renumber needs. It appends to dst if that takes a change.
	Normalize func(dst, payload []byte) []byte
	// Grow makes a frame's last payload take in some bytes that are about to be appended. It is nil if a page could not take them off again.
	Grow func(payload []byte, bytes int)
	// OmitBase takes the TL0PICIDX out of an inspected payload, in place. It is nil if that cannot be left out.
	OmitBase func(info Info, payload []byte) []byte
	// MayReorder reports that the payload begins a frame which may be shown before earlier ones.
	MayReorder func(payload []byte) bool
	// HidesLayer reports that the payload is of a spatial layer which viewers cannot tell from the others.
	HidesLayer func(payload []byte) bool
}

// Video lists the video codecs, with the one that nearly every client has first.
var Video = []signalpb.Codec{signalpb.Codec_CODEC_VP8, signalpb.Codec_CODEC_H264, signalpb.Codec_CODEC_VP9, signalpb.Codec_CODEC_AV1}

// Better lists the codecs that a track may send in place of its own.
var Better = []signalpb.Codec{signalpb.Codec_CODEC_VP9, signalpb.Codec_CODEC_AV1}

var formats = func() (all [signalpb.Codec_CODEC_AV1 + 1]Format) {
	for codec := range all {
		all[codec] = newFormat(signalpb.Codec(codec))
	}
	return all
}()

// FormatOf returns a codec's format. The payloads of an unknown one are passed on unread.
func FormatOf(codec signalpb.Codec) *Format {
	if codec < 0 || int(codec) >= len(formats) {
		codec = signalpb.Codec_CODEC_UNSPECIFIED
	}
	return &formats[codec]
}

func newFormat(codec signalpb.Codec) Format {
	f := Format{
		Codec:      codec,
		Inspect:    func([]byte) Info { return Info{} },
		Normalize:  func(_, payload []byte) []byte { return payload },
		Grow:       func([]byte, int) {},
		MayReorder: func([]byte) bool { return false },
		HidesLayer: func([]byte) bool { return false },
	}
	switch codec {
	case signalpb.Codec_CODEC_OPUS:
		f.Audio = true
	case signalpb.Codec_CODEC_VP8:
		f.Numbered, f.Inspect, f.Normalize, f.OmitBase = true, inspectVP8, Widen, omitVP8Base
	case signalpb.Codec_CODEC_VP9:
		f.Numbered, f.RefersByNumber, f.Scalable, f.Inspect, f.Normalize = true, true, true, inspectVP9, widenVP9
	case signalpb.Codec_CODEC_H264:
		f.HasParameterSets, f.DropsPadding, f.Inspect, f.Grow, f.MayReorder = true, true, inspectH264, GrowLastUnit, BeginsBFrame
	case signalpb.Codec_CODEC_AV1:
		f.DropsPadding, f.Inspect, f.Grow, f.HidesLayer = true, inspectAV1, nil, beginsAV1SpatialLayer
	case signalpb.Codec_CODEC_UNSPECIFIED:
	}
	return f
}
