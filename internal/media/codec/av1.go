package codec

import "encoding/binary"

// inspectAV1 reads the aggregation header (RTP Payload Format for AV1, section 4.4). All else that could
// be known of a frame is in the dependency descriptor, which lantern does not negotiate.
func inspectAV1(payload []byte) Info {
	const continuesElement, beginsSequence = 0x80, 0x08
	key := len(payload) > 1 && payload[0]&(continuesElement|beginsSequence) == beginsSequence
	return Info{Key: key, Start: key}
}

// beginsAV1SpatialLayer reports that a payload begins with an OBU of a spatial layer above the first (AV1, section 5.3.3).
func beginsAV1SpatialLayer(payload []byte) bool {
	const continuesElement, elements, oneElement, hasExtension, spatialID = 0x80, 0x30, 0x10, 0x04, 0x18
	if len(payload) == 0 || payload[0]&continuesElement != 0 {
		return false
	}
	obu := payload[1:]
	if payload[0]&elements != oneElement { // Only the last of a known number has no length before it.
		_, size := binary.Uvarint(obu)
		obu = obu[max(size, 0):]
	}
	return len(obu) > 1 && obu[0]&hasExtension != 0 && obu[1]&spatialID != 0
}
