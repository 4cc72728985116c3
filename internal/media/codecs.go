package media

import (
	"slices"

	"github.com/lanternwork/lantern/internal/media/codec"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// PayloadTypes returns a transport's numbers for a codec and its RTX, or zeros.
func PayloadTypes(t *signalpb.Transport, codec signalpb.Codec) (media, rtx uint8) {
	switch codec {
	case signalpb.Codec_CODEC_OPUS:
		return uint8(t.OpusPayloadType), 0
	case signalpb.Codec_CODEC_VP8:
		return uint8(t.Vp8PayloadType), uint8(t.Vp8RtxPayloadType)
	case signalpb.Codec_CODEC_H264:
		return uint8(t.H264PayloadType), uint8(t.H264RtxPayloadType)
	case signalpb.Codec_CODEC_VP9:
		return uint8(t.Vp9PayloadType), uint8(t.Vp9RtxPayloadType)
	case signalpb.Codec_CODEC_AV1:
		return uint8(t.Av1PayloadType), uint8(t.Av1RtxPayloadType)
	default:
		return 0, 0
	}
}

// TakesRTX reports whether a transport has RTX for any codec.
func TakesRTX(t *signalpb.Transport) bool { return hasRTX(t, func(uint8) bool { return true }) }

// IsRTX reports whether a transport's payload type is that of some codec's RTX.
func IsRTX(t *signalpb.Transport, payloadType uint8) bool {
	return hasRTX(t, func(rtx uint8) bool { return rtx == payloadType })
}

func hasRTX(t *signalpb.Transport, matches func(rtx uint8) bool) bool {
	return slices.ContainsFunc(codec.Video, func(c signalpb.Codec) bool {
		_, rtx := PayloadTypes(t, c)
		return rtx != 0 && matches(rtx)
	})
}

// Plays reports whether a transport's client can be sent a codec.
func Plays(t *signalpb.Transport, c signalpb.Codec) bool {
	payloadType, _ := PayloadTypes(t, c)
	return payloadType != 0 && (!t.FrameTrailers || codec.FormatOf(c).Grow != nil)
}

// PlaysAsWell reports whether a transport's client loses nothing if a track changes to a codec.
func PlaysAsWell(t *signalpb.Transport, c signalpb.Codec) bool {
	_, rtx := PayloadTypes(t, c)
	return Plays(t, c) && (rtx != 0 || !TakesRTX(t))
}

// CodecOf returns the codec of a track's packet, by the payload type that its publisher's transport gave it.
func CodecOf(track *signalpb.Track, t *signalpb.Transport, payloadType uint8) signalpb.Codec {
	if len(track.BetterCodecs) == 0 {
		return track.Codec
	}
	for _, better := range codec.Better {
		if own, rtx := PayloadTypes(t, better); payloadType != 0 && (payloadType == own || payloadType == rtx) {
			return better
		}
	}
	return track.Codec
}

// CodecSet has a bit for each codec.
type CodecSet uint32

// SetOf returns the set of some codecs.
func SetOf(codecs ...signalpb.Codec) (set CodecSet) {
	for _, c := range codecs {
		set |= 1 << c
	}
	return set
}

// Video lists the set's video codecs.
func (set CodecSet) Video() []signalpb.Codec {
	return slices.DeleteFunc(slices.Clone(codec.Video), func(c signalpb.Codec) bool { return set&SetOf(c) == 0 })
}

// Played returns the video codecs that a transport's client can be sent.
func Played(t *signalpb.Transport) (set CodecSet) {
	for _, c := range codec.Video {
		if Plays(t, c) {
			set |= SetOf(c)
		}
	}
	return set
}
