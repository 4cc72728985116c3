package codec

import "time"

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
