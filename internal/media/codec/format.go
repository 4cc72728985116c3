package codec

import "github.com/lanternwork/lantern/proto/signalpb"

// Format is all that a forwarder must know of a codec. Its functions take one packet's payload.
type Format struct {
	Codec signalpb.Codec
	Audio bool
	// Numbered says that its frames carry counters, which Info has. A stream can then resume after a crash with no keyframe.
	Numbered bool
	// HasParameterSets says that a keyframe may depend on ParameterSets from long before it.
	HasParameterSets bool
	// DropsPadding says that viewers must not be sent the publisher's padding.
	DropsPadding bool

	// Inspect yields the zero Info for a malformed payload.
	Inspect func(payload []byte) Info
	// Normalize returns the payload in the form that Info.Renumber needs. It appends to dst if that takes a change.
	Normalize func(dst, payload []byte) []byte
	// Grow makes a frame's last payload take in some bytes that are about to be appended.
	Grow func(payload []byte, bytes int)
	// MayReorder reports that the payload begins a frame which may be shown before earlier ones.
	MayReorder func(payload []byte) bool
}

// Video lists the video codecs, with the one that nearly every client has first.
var Video = []signalpb.Codec{signalpb.Codec_CODEC_VP8, signalpb.Codec_CODEC_H264}

// plain is a payload that is passed on unread.
var plain = Format{
	Inspect:    func([]byte) Info { return Info{} },
	Normalize:  func(_, payload []byte) []byte { return payload },
	Grow:       func([]byte, int) {},
	MayReorder: func([]byte) bool { return false },
}

// FormatOf returns a codec's format.
func FormatOf(codec signalpb.Codec) Format {
	f := plain
	f.Codec = codec
	switch codec {
	case signalpb.Codec_CODEC_OPUS:
		f.Audio = true
	case signalpb.Codec_CODEC_VP8:
		f.Numbered, f.Inspect, f.Normalize = true, inspectVP8, Widen
	case signalpb.Codec_CODEC_H264:
		f.HasParameterSets, f.Inspect, f.Grow, f.MayReorder = true, inspectH264, GrowLastUnit, BeginsBFrame
		// A browser must count the padding to see that no picture is missing, and Chromium loses count in a burst.
		f.DropsPadding = true
	case signalpb.Codec_CODEC_UNSPECIFIED:
	}
	return f
}
