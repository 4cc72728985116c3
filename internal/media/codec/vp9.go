package codec

import "encoding/binary"

// The bits of a VP9 payload descriptor's first byte, and of its layer indices (RFC 9628 section 4.2).
const (
	vp9HasPicture, vp9Predicted, vp9HasLayers, vp9Flexible, vp9Begins = 0x80, 0x40, 0x20, 0x10, 0x08
	vp9Ends, vp9Unreferenced                                          = 0x04, 0x01
	vp9SwitchesUp, vp9Spatial, vp9DependsOnLower                      = 0x10, 0x0e, 0x01
	vp9TemporalShift                                                  = 5
)

// inspectVP9 takes the frame of a spatial layer, and those of its picture that it depends on, for one frame.
func inspectVP9(payload []byte) Info {
	// The flags, a picture id, the layer indices and a TL0PICIDX.
	var b [5]byte
	copy(b[:], payload)
	info, at := Info{Start: b[0]&vp9Begins != 0}, uint8(1)
	if b[0]&vp9HasPicture != 0 {
		if b[at]&longPicture != 0 {
			info.pictureAt, info.Picture = at, binary.BigEndian.Uint16(b[at:])&PictureMask
			at++
		}
		at++
	}
	if b[0]&vp9HasLayers != 0 {
		info.temporalAt, info.temporalShift = at, vp9TemporalShift
		info.Temporal, info.Sync = min(b[at]>>vp9TemporalShift, MaxTemporal), b[at]&vp9SwitchesUp != 0
		info.Spatial, info.End, info.Supports = b[at]&vp9Spatial>>1, b[0]&vp9Ends != 0, b[0]&vp9Unreferenced == 0
		info.Start = info.Start && (info.Spatial == 0 || b[at]&vp9DependsOnLower == 0)
		at++
		if b[0]&vp9Flexible == 0 {
			info.baseAt, info.Base = at, b[at]
			at++
		}
	}
	if int(at) >= len(payload) {
		return Info{}
	}
	info.Key = info.Start && b[0]&vp9Predicted == 0
	return info
}

// widenVP9 is Widen for VP9.
func widenVP9(dst, payload []byte) []byte {
	const at = 1
	if len(payload) <= at || payload[0]&vp9HasPicture == 0 {
		return payload
	}
	return widenAt(dst, payload, at)
}
