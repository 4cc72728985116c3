package media

import (
	"github.com/lanternwork/lantern/internal/media/codec"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// TakesParity reports whether a transport has parity for video. The last release logs these numbers unchecked.
func TakesParity(t *signalpb.Transport) bool {
	usable := func(n uint32) bool { return n > 0 && n < 64 || n > 95 && n < 128 }
	return usable(t.ParityPayloadType) && usable(t.VideoRedPayloadType)
}

// RTXOf returns a transport's number for the RTX of one of its video codecs, by that codec's number, or 0.
func RTXOf(t *signalpb.Transport, payloadType uint8) uint8 {
	for _, c := range codec.Video {
		if own, rtx := PayloadTypes(t, c); own == payloadType {
			return rtx
		}
	}
	return 0
}
