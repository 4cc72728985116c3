package parity

import (
	"iter"
	"slices"

	"github.com/pion/rtp"
)

// kept is how many of a stream's newest packets a Decoder has.
const kept = 64

// Decoder brings back the lost packets of one stream, under one set of keys.
type Decoder struct {
	// SequenceID is that of the transport-wide sequence number's extension.
	SequenceID uint8

	packets   [kept]entry
	buffer    []byte
	recovered rtp.Packet
}

type entry struct {
	index  uint64
	packet []byte
}

// Keep takes an authentic packet that came in RED, and not as a retransmission. Its header has been parsed.
// The payload begins with RED's byte, and ends with any padding.
func (d *Decoder) Keep(index uint64, header, payload []byte) {
	e := &d.packets[index%kept]
	if e.index > index {
		return
	}
	start, sequence := layout(header, d.SequenceID)
	e.index, e.packet = index, append(append(e.packet[:0], header[:start]...), payload[1:]...)
	e.packet[1] = e.packet[1]&marker | payload[0]
	if sequence != 0 {
		be.PutUint16(e.packet[sequence:], 0)
	}
}

// Recover takes the payload of the parity packet at an index. If exactly one of its group is missing, it returns
// that packet, which has no SSRC and lasts until the next call. Otherwise it returns nil.
func (d *Decoder) Recover(index uint64, payload []byte) (*rtp.Packet, uint64) {
	maskEnd := shortMaskEnd
	if len(payload) > 0 && payload[0]&longMask != 0 {
		maskEnd = longMaskEnd
	}
	if len(payload) < maskEnd {
		return nil, 0
	}
	back := uint64(uint16(index) - be.Uint16(payload[baseAt:]))
	if back > min(index, kept) {
		return nil, 0
	}
	group, body := members(index-back, payload[maskAt:maskEnd]), payload[maskEnd:]
	lost, ok := d.onlyMissing(group, len(body))
	if !ok || lost >= index {
		return nil, 0
	}
	fields := [longestAt]byte(payload)
	d.buffer = append(append(d.buffer[:0], make([]byte, rtpHeader)...), body...)
	for member := range group {
		if member != lost {
			fold(fields[:], d.buffer[rtpHeader:], d.packets[member%kept].packet)
		}
	}
	if !d.finish(fields[:], lost) {
		return nil, 0
	}
	// Groups may overlap.
	e := &d.packets[lost%kept]
	e.index, e.packet = lost, append(e.packet[:0], d.buffer...)
	return &d.recovered, lost
}

func members(base uint64, mask []byte) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for place := range uint64(8 * len(mask)) {
			if mask[place/8]&(0x80>>(place%8)) != 0 && !yield(base+place) {
				return
			}
		}
	}
}

// onlyMissing returns the one packet of a group that is not here, if all the others are, and are covered whole by so many bytes.
func (d *Decoder) onlyMissing(group iter.Seq[uint64], covered int) (lost uint64, ok bool) {
	for member := range group {
		switch e := &d.packets[member%kept]; {
		case e.index == member && e.packet != nil && len(e.packet)-rtpHeader <= covered:
		case ok || e.index >= member && e.packet != nil:
			return 0, false
		default:
			lost, ok = member, true
		}
	}
	return lost, ok
}

// finish gives the packet in the buffer its fixed header, and reports whether it is sound.
// The bytes that must be 0 show any sender that has counted its packets otherwise.
func (d *Decoder) finish(fields []byte, index uint64) bool {
	const version = 0x80
	size := rtpHeader + int(be.Uint16(fields[lengthAt:]))
	nonzero := func(b byte) bool { return b != 0 }
	if size > len(d.buffer) || slices.ContainsFunc(d.buffer[size:], nonzero) {
		return false
	}
	d.buffer = d.buffer[:size]
	copy(d.buffer, fields[:lengthAt])
	d.buffer[0] = version | fields[0]&^versionBits
	be.PutUint16(d.buffer[2:], uint16(index))
	return d.recovered.Unmarshal(d.buffer) == nil && !slices.ContainsFunc(d.recovered.GetExtension(d.SequenceID), nonzero)
}
