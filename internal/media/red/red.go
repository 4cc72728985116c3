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
	ticks := primary.Timestamp - previous.Timestamp
	b = binary.BigEndian.AppendUint32(b, uint32(more|payloadType)<<24|ticks<<sizeBits|uint32(len(previous.Data)))
	return append(append(append(b, payloadType), previous.Data...), primary.Data...)
}

// Keep makes f a copy of a frame, in the memory that f already has.
func (f *Frame) Keep(frame Frame) { *f = Frame{frame.Timestamp, append(f.Data[:0], frame.Data...)} }
