package codec

import (
	"bytes"
	"time"
)

// The least and the most audio that one packet can hold.
const (
	MinOpusDuration = 2500 * time.Microsecond
	MaxOpusDuration = 120 * time.Millisecond
)

// OpusDuration returns how much audio a payload holds, by its first bytes (RFC 6716 section 3.1).
func OpusDuration(payload []byte) time.Duration {
	const shortest = MinOpusDuration
	if len(payload) == 0 {
		return 0
	}
	var frame time.Duration
	switch config := payload[0] >> 3; {
	case config < 12: // SILK
		frame = [...]time.Duration{4 * shortest, 8 * shortest, 16 * shortest, 24 * shortest}[config%4]
	case config < 16: // hybrid
		frame = 4 * shortest << (config % 2)
	default: // CELT
		frame = shortest << (config % 4)
	}
	switch code := payload[0] & 3; {
	case code == 1 || code == 2:
		frame *= 2
	case code == 3 && len(payload) > 1:
		frame *= time.Duration(max(payload[1]&0x3f, 1))
	}
	return min(frame, MaxOpusDuration)
}

// OpusContent returns about how many of a payload's bytes say anything. A constant bitrate is
// reached with padding (RFC 6716 section 3.2.5), or with zeros inside the frames.
func OpusContent(payload []byte) int {
	const arbitraryFrames, padded = 3, 0x40
	if len(payload) < 2 {
		return len(payload)
	}
	frames := payload[1:]
	if payload[0]&3 == arbitraryFrames {
		frames = frames[1:]
		for more := payload[1]&padded != 0; more && len(frames) > 0; {
			more = frames[0] == 255
			frames = frames[1:max(len(frames)-int(min(frames[0], 254)), 1)]
		}
	}
	return 1 + len(frames) - bytes.Count(frames, []byte{0})
}
