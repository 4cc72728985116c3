// Package codec reads the little that a forwarder must know of a payload,
// and rewrites the counters in it. Neither allocates.
package codec

import (
	"encoding/binary"

	"github.com/lanternwork/lantern/proto/signalpb"
)

// PictureMask keeps the 15 bits of a VP8 picture id.
const PictureMask = 1<<15 - 1

// Info describes one packet's payload. The zero value is a packet in the
// middle of a base-layer frame.
type Info struct {
	// Picture is the VP8 picture id, and Base its TL0PICIDX.
	Picture uint16
	Base    uint8
	// Temporal is the frame's temporal layer.
	Temporal uint8
	// Key marks the first packet of a VP8 keyframe.
	Key bool
	// Start marks a VP8 frame's first packet. Sync says that the frame depends
	// only on the base layer, so that its temporal layer can be joined here.
	Start, Sync bool
	// Units is what an H.264 payload holds.
	Units Units

	// Where the counters are in the payload, or 0.
	pictureAt, baseAt, temporalAt uint8
}

// Inspect reads a payload. A malformed one yields the zero Info.
func Inspect(codec signalpb.Codec, payload []byte) Info {
	switch codec {
	case signalpb.Codec_CODEC_VP8:
		return inspectVP8(payload)
	case signalpb.Codec_CODEC_H264:
		return inspectH264(payload)
	default:
		return Info{}
	}
}

// Renumber adds offsets to the counters in a copy of the inspected payload.
func (i Info) Renumber(payload []byte, picture uint16, base uint8) {
	if i.pictureAt > 0 {
		binary.BigEndian.PutUint16(payload[i.pictureAt:], (i.Picture+picture)|^uint16(PictureMask))
	}
	if i.baseAt > 0 {
		payload[i.baseAt] = i.Base + base
	}
}

// Relabel gives the inspected payload another picture id and temporal layer, if it has them.
func (i *Info) Relabel(payload []byte, picture uint16, temporal uint8) {
	if i.pictureAt > 0 {
		i.Picture = picture & PictureMask
		i.Renumber(payload, 0, 0)
	}
	if i.temporalAt > 0 {
		i.Temporal, payload[i.temporalAt] = temporal, temporal<<6|payload[i.temporalAt]&0x3f
	}
}

// Numbered reports whether the payload has a 15-bit picture id.
func (i Info) Numbered() bool { return i.pictureAt > 0 }

// The bits of a VP8 payload descriptor (RFC 7741 section 4.2), and of the frame after it.
const (
	extended, start, partition                 = 0x80, 0x10, 0x07
	hasPicture, hasBase, hasTemporal, hasKeyID = 0x80, 0x40, 0x20, 0x10
	longPicture, layerSync, interframe         = 0x80, 0x20, 0x01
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
			info.temporalAt, info.Temporal, info.Sync = at, b[at]>>6, b[at]&layerSync != 0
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

// Widen appends a VP8 payload to dst with its 7-bit picture id made 15 bits long, which is what
// Renumber needs. It returns any other payload as it is.
func Widen(dst, payload []byte) []byte {
	const at = 2
	if len(payload) <= at || payload[0]&extended == 0 || payload[1]&hasPicture == 0 || payload[at]&longPicture != 0 {
		return payload
	}
	return append(append(append(dst, payload[:at]...), longPicture), payload[at:]...)
}
