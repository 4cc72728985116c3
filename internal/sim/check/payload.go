package check

import (
	"bytes"
	"encoding/binary"
	"time"
)

// A frame is a codec's header followed by copies of one cell, which names the
// frame and numbers the copy. So any packet says what it is a part of, and
// which part, wherever the sender cut the frame.
const (
	headerSize = 10
	cellSize   = 32
	// leastPacket is the least that a packet of a frame of several may carry.
	leastPacket = 512

	// MinFrame and MaxFrame bound a frame's size.
	MinFrame = headerSize + cellSize
	MaxFrame = cellSize << 16
)

// Frame describes a captured frame. Its bytes follow from that alone.
type Frame struct {
	// Room is a Room's Tag.
	Room, Track uint32
	// Number counts the track's Cadence, and is the same on all layers.
	Number uint32
	Layer  int
	Size   int
	Video  bool
	// Key frames depend on no other. Any other video frame depends on the one
	// before it in its layer.
	Key bool
	// VP9 frames begin as that codec's do, and other video as VP8's.
	VP9 bool
	// Captured and Sent keep whole microseconds.
	Captured, Sent time.Duration
}

// Cadence is when a track's frames are captured.
type Cadence struct {
	Phase, Period time.Duration
}

// At is when a frame is captured.
func (c Cadence) At(number uint32) time.Duration { return c.Phase + time.Duration(number)*c.Period }

// Next is the first frame that is captured after t.
func (c Cadence) Next(t time.Duration) uint32 { return uint32(max(0, t-c.Phase)/c.Period) + 1 }

type cell [4]uint64

func (c *cell) seal() uint64 {
	const odd = 0x9e3779b97f4a7c15
	h := (c[0] + 1) * odd
	h = (h ^ h>>29 ^ c[1]) * odd
	h = (h ^ h>>29 ^ c[2]) * odd
	return h &^ 0xffff
}

const (
	keyBit   = 1 << 2
	videoBit = 1 << 3
	vp9Bit   = 1 << 4
)

// Append appends the frame's bytes to b.
func (f *Frame) Append(b []byte) []byte { return f.appendPart(b, 0, f.Size) }

// appendPart appends the bytes from offset on, and may start up to a cell early.
func (f *Frame) appendPart(b []byte, offset, end int) []byte {
	flags := uint64(f.Layer)
	header := [headerSize]byte{0x78} // Opus: one 20 ms frame (RFC 6716, section 3.1).
	if f.Video {
		flags |= videoBit
		header = [headerSize]byte{0x11} // VP8: a shown delta frame (RFC 6386, section 9.1).
	}
	if f.Key {
		flags |= keyBit
	}
	if f.Video && f.Key {
		header = [headerSize]byte{0x10, 0, 0, 0x9d, 0x01, 0x2a}
		binary.LittleEndian.PutUint16(header[6:], 320<<f.Layer)
		binary.LittleEndian.PutUint16(header[8:], 180<<f.Layer)
	}
	if f.VP9 {
		flags |= vp9Bit
		header = [headerSize]byte{0x86} // A shown delta frame of profile 0 (VP9 Bitstream Specification, section 6.2).
		if f.Key {
			header = [headerSize]byte{0x82, 0x49, 0x83, 0x42}
		}
	}
	c := cell{
		uint64(f.Room)<<32 | uint64(f.Track),
		uint64(f.Number)<<32 | uint64(f.Size)<<8 | flags,
		uint64(f.Captured.Microseconds())<<32 | uint64(uint32(f.Sent.Microseconds())),
	}
	seal := c.seal()
	if offset < headerSize {
		b = append(b, header[:]...)
	}
	n := max(0, offset-headerSize) / cellSize
	for ; headerSize+n*cellSize < end; n++ {
		b = binary.LittleEndian.AppendUint64(b, c[0])
		b = binary.LittleEndian.AppendUint64(b, c[1])
		b = binary.LittleEndian.AppendUint64(b, c[2])
		b = binary.LittleEndian.AppendUint64(b, seal|uint64(n))
	}
	return b[:len(b)-(headerSize+n*cellSize-end)]
}

// identify finds the frame that a payload is from and its offset there, and
// checks every byte. now is within half an hour of the frame's capture.
func identify(payload []byte, now time.Duration) (f Frame, offset int, ok bool) {
	for shift := 0; shift < headerSize+cellSize && shift+cellSize <= len(payload); shift++ {
		c := cellOf(payload[shift:])
		if c[3]&^0xffff != c.seal() {
			continue
		}
		f = Frame{
			Room: uint32(c[0] >> 32), Track: uint32(c[0]),
			Number: uint32(c[1] >> 32), Size: int(uint32(c[1]) >> 8), Layer: int(c[1] & 3),
			Video: c[1]&videoBit != 0, Key: c[1]&keyBit != 0, VP9: c[1]&vp9Bit != 0,
			Captured: near(now, uint32(c[2]>>32)), Sent: near(now, uint32(c[2])),
		}
		offset = headerSize + int(uint16(c[3]))*cellSize - shift
		if offset < 0 || offset+len(payload) > f.Size {
			return f, 0, false
		}
		// Whole cells are compared where they lie, and the bytes around them with a copy.
		rest := payload[shift:]
		for want := c; len(rest) >= cellSize && cellOf(rest) == want; want[3]++ {
			rest = rest[cellSize:]
		}
		return f, offset, len(rest) < cellSize && f.has(offset, payload[:shift+cellSize]) && f.has(offset+len(payload)-len(rest), rest)
	}
	return f, 0, false
}

func cellOf(b []byte) cell {
	_ = b[cellSize-1]
	return cell{binary.LittleEndian.Uint64(b), binary.LittleEndian.Uint64(b[8:]), binary.LittleEndian.Uint64(b[16:]), binary.LittleEndian.Uint64(b[24:])}
}

// has reports whether the frame has a few bytes at an offset.
func (f *Frame) has(offset int, part []byte) bool {
	var scratch [5 * cellSize]byte
	return bytes.HasSuffix(f.appendPart(scratch[:0], offset, offset+len(part)), part)
}

// near returns the time nearest to now whose microseconds end in the given 32 bits.
func near(now time.Duration, low uint32) time.Duration {
	micros := now.Microseconds()
	return time.Duration(micros+int64(int32(low-uint32(micros)))) * time.Microsecond
}
