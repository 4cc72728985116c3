package codec

import (
	"encoding/binary"
	"slices"
)

// The bits of a VP8 payload descriptor (RFC 7741 section 4.2), and of the frame after it.
const (
	extended, start, partition                 = 0x80, 0x10, 0x07
	hasPicture, hasBase, hasTemporal, hasKeyID = 0x80, 0x40, 0x20, 0x10
	longPicture, layerSync, interframe         = 0x80, 0x20, 0x01
	vp8TemporalShift                           = 6
)

func inspectVP8(payload []byte) Info {
	// The longest descriptor, and the frame's first byte.
	var b [7]byte
	copy(b[:], payload)
	info := Info{Start: b[0]&(start|partition) == start}
	at := uint8(1)
	if b[0]&extended != 0 {
		at++
		if b[1]&hasPicture != 0 {
			if b[at]&longPicture != 0 {
				info.pictureAt, info.Picture = at, binary.BigEndian.Uint16(b[at:])&PictureMask
				at++
			}
			at++
		}
		if b[1]&hasBase != 0 {
			info.baseAt, info.Base = at, b[at]
			at++
		}
		if b[1]&hasTemporal != 0 {
			info.temporalAt, info.temporalShift = at, vp8TemporalShift
			info.Temporal, info.Sync = b[at]>>vp8TemporalShift, b[at]&layerSync != 0
		}
		if b[1]&(hasTemporal|hasKeyID) != 0 {
			at++
		}
	}
	if int(at) >= len(payload) {
		return Info{}
	}
	info.Key = info.Start && b[at]&interframe == 0
	return info
}

func omitVP8Base(info Info, payload []byte) []byte {
	if !info.HasBase() {
		return payload
	}
	payload[1] &^= hasBase
	return slices.Delete(payload, int(info.baseAt), int(info.baseAt)+1)
}

// Widen appends a VP8 payload to dst with its 7-bit picture id made 15 bits long, which is what
// Renumber needs. It returns any other payload as it is.
func Widen(dst, payload []byte) []byte {
	const at = 2
	if len(payload) <= at || payload[0]&extended == 0 || payload[1]&hasPicture == 0 {
		return payload
	}
	return widenAt(dst, payload, at)
}

func widenAt(dst, payload []byte, at int) []byte {
	if payload[at]&longPicture != 0 {
		return payload
	}
	return append(append(append(dst, payload[:at]...), longPicture), payload[at:]...)
}
