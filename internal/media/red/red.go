// Package red reads and writes redundant audio (RFC 2198), in the form that WebRTC uses: a packet
// repeats the frame of the packet before it. It allocates nothing.
package red

import "encoding/binary"

const (
	// A redundant block's header has four bytes: this flag and the payload type, the timestamp's
	// offset in 14 bits, and the size in 10. The primary block's has only the payload type.
	more              = 0x80
	sizeBits          = 10
	maxSize, maxTicks = 1<<sizeBits - 1, 1<<14 - 1
	headerSize        = 4

	// maxPayload keeps redundancy from making a datagram too long for any path.
	maxPayload = 1100

	// MaxBack is how many packets back a late frame's place may be. A browser reads up to 32 blocks.
	MaxBack = 30
)

// Frame is one packet's worth of audio.
type Frame struct {
	Timestamp uint32
	Data      []byte
}

// Parse splits a payload. previous is the newest redundant block, and has no data if there is none
// that is older than the primary. It reports false if the payload is malformed, or if any block is
// not of the given type.
func Parse(payload []byte, payloadType uint8, timestamp uint32) (previous, primary Frame, ok bool) {
	var header uint32
	redundant := 0
	for len(payload) > headerSize && payload[0] == more|payloadType {
		header, payload = binary.BigEndian.Uint32(payload), payload[headerSize:]
		redundant += int(header & maxSize)
	}
	if len(payload) <= redundant || payload[0] != payloadType {
		return Frame{}, Frame{}, false
	}
	blocks := payload[1:]
	if ticks := header >> sizeBits & maxTicks; ticks > 0 {
		previous = Frame{timestamp - ticks, blocks[redundant-int(header&maxSize) : redundant]}
	}
	return previous, Frame{timestamp, blocks[redundant:]}, true
}

// Fits reports whether previous can go along with primary.
func Fits(previous, primary Frame) bool {
	ticks, size := primary.Timestamp-previous.Timestamp, len(previous.Data)
	return ticks > 0 && ticks <= maxTicks && size > 0 && size <= maxSize && headerSize+1+size+len(primary.Data) <= maxPayload
}

// Append appends a payload of two frames that fit.
func Append(b []byte, payloadType uint8, previous, primary Frame) []byte {
	return AppendBack(b, payloadType, previous, primary, 1)
}

// AppendBack is Append for a frame whose place is some packets back. Empty blocks stand for those in between.
func AppendBack(b []byte, payloadType uint8, earlier, primary Frame, back int) []byte {
	header := uint32(more|payloadType) << 24
	b = binary.BigEndian.AppendUint32(b, header|(primary.Timestamp-earlier.Timestamp)<<sizeBits|uint32(len(earlier.Data)))
	for range back - 1 {
		b = binary.BigEndian.AppendUint32(b, header)
	}
	return append(append(append(b, payloadType), earlier.Data...), primary.Data...)
}

// ParseLate reads a payload whose first block alone has data, and says how many packets back its place is. That is 0 for any other.
func ParseLate(payload []byte, payloadType uint8, timestamp uint32) (late Frame, back int) {
	if _, primary, ok := Parse(payload, payloadType, timestamp); !ok || len(primary.Data) > 0 || payload[0] == payloadType {
		return Frame{}, 0
	}
	for payload[back*headerSize] != payloadType {
		back++
	}
	header, data := binary.BigEndian.Uint32(payload), payload[back*headerSize+1:]
	if len(data) == 0 || len(data) != int(header&maxSize) {
		return Frame{}, 0
	}
	return Frame{timestamp - header>>sizeBits&maxTicks, data}, back
}

// Keep makes f a copy of a frame, in the memory that f already has.
func (f *Frame) Keep(frame Frame) { *f = Frame{frame.Timestamp, append(f.Data[:0], frame.Data...)} }
