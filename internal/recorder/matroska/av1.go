package matroska

import "encoding/binary"

// av1Configuration returns an AV1CodecConfigurationRecord (AV1 Codec ISO Media File Format Binding, section 2.3) for a keyframe.
// It states profile 0 with 8 bits and 4:2:0, which is what WebRTC sends.
func av1Configuration(keyframe []byte) []byte {
	const version, subsampled, anyLevel = 0x81, 0x0c, 31
	record := []byte{version, anyLevel, subsampled, 0}
	unit, payload := sequenceHeader(keyframe)
	// Without these two, the first operating point's level begins the fourth byte (AV1 Bitstream Specification, section 5.5.1).
	const isReduced, hasTiming = 0x08, 0x04
	if len(payload) > 3 && payload[0]&(isReduced|hasTiming) == 0 {
		record[1] = payload[3] >> 3
	}
	return append(record, unit...)
}

// sequenceHeader returns that OBU and its payload, if a frame begins with one. The client gives each OBU its size.
func sequenceHeader(frame []byte) (unit, payload []byte) {
	const sizedSequenceHeader, hasExtension = 0x0a, 0x04
	if len(frame) < 2 || frame[0]&^hasExtension != sizedSequenceHeader {
		return nil, nil
	}
	start := 1
	if frame[0]&hasExtension != 0 {
		start++
	}
	size, n := binary.Uvarint(frame[start:])
	start += n
	if n <= 0 || size > uint64(len(frame)-start) {
		return nil, nil
	}
	return frame[:start+int(size)], frame[start:][:size]
}
