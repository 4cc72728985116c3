package record

import "hash/crc32"

// Stamp is written into every frame that a client sends, so that whoever gets
// the frame can tell where it came from and what it depends on.
type Stamp struct {
	Person   uint32
	Video    bool
	Keyframe bool
	// VP9 is for video, which is otherwise VP8.
	VP9   bool
	Layer uint8
	// Number counts the layer's frames. A video frame needs the one before, unless it is a keyframe.
	Number   uint32
	Captured Time
}

// StampSize is how much of a frame the stamp takes, with the codec's header before it.
const StampSize = 28

// Silence is what an Opus encoder with DTX makes of a frame that need not be sent.
const Silence = "\x78"

// Frame returns a frame of size bytes that starts as its codec's do, and ends in a checksum.
func (s Stamp) Frame(size int) []byte {
	b := make([]byte, size)
	switch {
	case !s.Video:
		b[0] = 0x78
	case s.VP9 && s.Keyframe:
		b[0], b[10] = 0x82, 1
	case s.VP9:
		b[0], b[10] = 0x86, 1
	case s.Keyframe:
		copy(b, []byte{0x10, 0, 0, 0x9d, 0x01, 0x2a, 0x40, 0x01, 0xb4, 0})
		b[10] = 1
	default:
		b[0], b[10] = 0x11, 1
	}
	b[11] = s.Layer
	order.PutUint32(b[12:], s.Person)
	order.PutUint32(b[16:], s.Number)
	order.PutUint64(b[20:], uint64(s.Captured))
	for i := StampSize; i < size-4; i++ {
		b[i] = byte(i + i>>8 + int(s.Number))
	}
	order.PutUint32(b[size-4:], crc32.ChecksumIEEE(b[:size-4]))
	return b
}

// ParseStamp reads the first StampSize bytes of a frame.
func ParseStamp(b []byte) Stamp {
	video := b[10] == 1
	keyframe, vp9 := b[0] == 0x10 || b[0] == 0x82, b[0]&0x80 != 0
	return Stamp{order.Uint32(b[12:]), video, video && keyframe, video && vp9, b[11], order.Uint32(b[16:]), Time(order.Uint64(b[20:]))}
}

// Intact reports whether a frame is as Frame made it.
func Intact(frame []byte) bool {
	end := len(frame) - 4
	return end >= StampSize && order.Uint32(frame[end:]) == crc32.ChecksumIEEE(frame[:end])
}
