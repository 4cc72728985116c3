// Package codec reads the little that a forwarder must know of a video payload,
// and rewrites the counters in it. It allocates nothing.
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
	// Key marks the packet where a decoder can start.
	Key bool
	// Start marks a VP8 frame's first packet. Sync says that the frame depends
	// only on the base layer, so that its temporal layer can be joined here.
	Start, Sync bool

	// Where the counters are in the payload, or 0.
	pictureAt, baseAt uint8
}

// Inspect reads a payload. A malformed one yields the zero Info.
func Inspect(codec signalpb.Codec, payload []byte) Info {
	switch codec {
	case signalpb.Codec_CODEC_VP8:
		return inspectVP8(payload)
	case signalpb.Codec_CODEC_H264:
		return Info{Key: startsH264(payload)}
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

// Numbered reports whether the payload has a 15-bit picture id.
func (i Info) Numbered() bool { return i.pictureAt > 0 }

// inspectVP8 follows RFC 7741 section 4.2.
func inspectVP8(payload []byte) Info {
	const (
		extended, start, partition                 = 0x80, 0x10, 0x07
		hasPicture, hasBase, hasTemporal, hasKeyID = 0x80, 0x40, 0x20, 0x10
		longPicture, layerSync, interframe         = 0x80, 0x20, 0x01
	)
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
			info.Temporal, info.Sync = b[at]>>6, b[at]&layerSync != 0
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

// startsH264 looks for a sequence parameter set (RFC 6184 section 5). WebRTC
// senders put one before each IDR picture, which cannot be decoded without it.
func startsH264(payload []byte) bool {
	const typeMask, sps, aggregate = 0x1f, 7, 24
	if len(payload) == 0 {
		return false
	}
	if payload[0]&typeMask != aggregate {
		return payload[0]&typeMask == sps
	}
	for rest := payload[1:]; len(rest) > 2; {
		if rest[2]&typeMask == sps {
			return true
		}
		rest = rest[min(len(rest), 2+int(binary.BigEndian.Uint16(rest))):]
	}
	return false
}
