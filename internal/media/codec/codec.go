// Package codec reads the little that a forwarder must know of a payload,
// and rewrites the counters in it. Neither allocates.
package codec

import (
	"encoding/binary"

	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// PictureMask keeps the 15 bits of a picture id.
	PictureMask = 1<<15 - 1
	// MaxTemporal is the highest temporal layer that is told from those above it.
	MaxTemporal = 3
)

// Info describes one packet's payload. The zero value is a packet in the
// middle of a base-layer frame.
type Info struct {
	// Picture is the picture id of VP8 or VP9, and Base its TL0PICIDX.
	Picture uint16
	Base    uint8
	// Temporal is the frame's temporal layer.
	Temporal uint8
	// Key marks the first packet of a keyframe, except in H.264.
	Key bool
	// Start marks a frame's first packet, where the codec tells. Sync says
	// that the frame's temporal layer can be joined here, from the one below it.
	Start, Sync bool
	// Spatial is the frame's spatial layer in VP9, and End marks the last packet of that layer's frame.
	// Supports says that the picture's higher spatial layers may depend on it.
	Spatial       uint8
	End, Supports bool
	// Units is what an H.264 payload holds.
	Units Units

	// Where the counters are in the payload, or 0.
	pictureAt, baseAt, temporalAt uint8
	// temporalShift is how many bits follow the temporal layer in its byte.
	temporalShift uint8
}

// Inspect reads a payload. A malformed one yields the zero Info.
func Inspect(codec signalpb.Codec, payload []byte) Info { return FormatOf(codec).Inspect(payload) }

// OpensKeyframe reports that the payload may be the first of a keyframe.
func (i Info) OpensKeyframe() bool { return i.Key || i.Units.Has(SPS) }

// MayEndFrame reports whether a marker on the payload's packet is to be believed. Some
// senders mark an H.264 parameter set, though its picture follows with its timestamp.
func (i Info) MayEndFrame() bool { return i.Units == 0 || i.Units.Has(Slice) }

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
		rest := payload[i.temporalAt] & (1<<i.temporalShift - 1)
		i.Temporal, payload[i.temporalAt] = temporal, temporal<<i.temporalShift|rest
	}
}

// HasBase reports whether the payload has a TL0PICIDX.
func (i Info) HasBase() bool { return i.baseAt > 0 }

// Numbered reports whether the payload has a 15-bit picture id.
func (i Info) Numbered() bool { return i.pictureAt > 0 }
