package codec

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// NAL unit types (H.264 table 7-1, RFC 6184 section 5.2).
const (
	typeMask                = 0x1f
	typeIDR, typeSPS        = 5, 7
	typePPS                 = 8
	typeAggregate, typeFrag = 24, 28
)

// Units says which NAL units an H.264 payload holds, or begins.
type Units uint8

// The kinds of NAL unit that decide where a decoder can start.
const (
	// Slice is any part of a picture.
	Slice Units = 1 << iota
	// IDR is the start of a picture that needs no earlier one.
	IDR
	SPS
	PPS
)

// Has reports whether u has all of some kinds.
func (u Units) Has(kinds Units) bool { return u&kinds == kinds }

func inspectH264(payload []byte) Info {
	const fragmentStart = 0x80
	var info Info
	if len(payload) > 2 && payload[0]&typeMask == typeFrag {
		info.Units = kindOf(payload[1:])
		if payload[1]&fragmentStart == 0 {
			info.Units &= Slice
		}
		return info
	}
	eachUnit(payload, func(unit []byte) { info.Units |= kindOf(unit) })
	return info
}

func kindOf(unit []byte) Units {
	// A slice header begins with its first macroblock's number, and 0 is coded as one set bit.
	const firstOfPicture = 0x80
	switch kind := unit[0] & typeMask; {
	case kind == typeIDR && len(unit) > 1 && unit[1]&firstOfPicture != 0:
		return Slice | IDR
	case kind >= 1 && kind <= typeIDR:
		return Slice
	case kind == typeSPS:
		return SPS
	case kind == typePPS:
		return PPS
	}
	return 0
}

// BeginsIDRSlice reports whether an H.264 payload has the header of any slice of an IDR picture.
func BeginsIDRSlice(payload []byte) (found bool) {
	eachBegunUnit(payload, func(unit []byte) { found = found || unit[0]&typeMask == typeIDR })
	return found
}

// eachBegunUnit is eachUnit, but also visits the start of a fragmented unit.
func eachBegunUnit(payload []byte, visit func(unit []byte)) {
	const fragmentStart = 0x80
	if len(payload) <= 2 || payload[0]&typeMask != typeFrag {
		eachUnit(payload, visit)
	} else if payload[1]&fragmentStart != 0 {
		visit(payload[1:])
	}
}

// BeginsBFrame reports whether an H.264 payload begins a picture with a B slice.
func BeginsBFrame(payload []byte) (found bool) {
	const typeSlice = 1
	eachBegunUnit(payload, func(unit []byte) {
		// After the first macroblock's number, 0, comes the slice type, 1 or 6, in Exp-Golomb code (H.264 section 7.3.3).
		found = found || unit[0]&typeMask == typeSlice && len(unit) > 1 && (unit[1]>>4 == 0b1_010 || unit[1]>>2 == 0b1_00111)
	})
	return found
}

// eachUnit visits the one unit of a payload, or those that it aggregates. None is empty.
func eachUnit(payload []byte, visit func(unit []byte)) {
	if len(payload) == 0 {
		return
	}
	if payload[0]&typeMask != typeAggregate {
		visit(payload)
		return
	}
	for rest := payload[1:]; len(rest) > 2; {
		size := int(binary.BigEndian.Uint16(rest))
		rest = rest[2:]
		if size > len(rest) {
			return
		}
		if size > 0 {
			visit(rest[:size])
		}
		rest = rest[size:]
	}
}

// GrowLastUnit makes an H.264 payload's last NAL unit take in some bytes that are about to
// be appended. Only an aggregation packet has a length that must change for that.
func GrowLastUnit(payload []byte, bytes int) {
	if len(payload) == 0 || payload[0]&typeMask != typeAggregate {
		return
	}
	size := 0
	eachUnit(payload, func(unit []byte) { size = len(unit) })
	if length := payload[max(len(payload)-size-2, 0):]; size > 0 && int(binary.BigEndian.Uint16(length)) == size {
		binary.BigEndian.PutUint16(length, uint16(size+bytes))
	}
}

const (
	// maxParameterSets is in bytes. It keeps them within one packet.
	maxParameterSets = 1100
	// maxKept bounds how many are kept, and how many one packet may bring, since each of
	// those is compared with each of these. Encoders use two or three. Past a limit all are forgotten.
	maxKept = 32
)

// ParameterSets remembers an H.264 stream's SPS and PPSs. A sender may leave them
// out of a keyframe if they have not changed, and a late viewer still needs them.
type ParameterSets struct {
	// aggregate is a STAP-A payload: the SPS, and then each PPS, oldest first.
	aggregate []byte
	// partial is the start of a fragmented one.
	partial []byte
	// recent are the kinds that have come since the last slice.
	recent Units
}

// Observe takes each payload of the stream. At the start of a keyframe that does not bring its own
// parameter sets, it returns a payload that holds them. Otherwise it returns nil.
func (s *ParameterSets) Observe(payload []byte, units Units) (missing []byte) {
	const fragmentEnd = 0x40
	switch fragment := len(payload) > 2 && payload[0]&typeMask == typeFrag; {
	case fragment && !units.Has(Slice):
		if units != 0 {
			s.partial = append(s.partial[:0], payload[0]&^typeMask|payload[1]&typeMask)
		}
		if len(s.partial) > 0 && len(s.partial) < maxParameterSets {
			s.partial = append(s.partial, payload[2:]...)
			if payload[1]&fragmentEnd != 0 {
				s.add(s.partial)
				s.partial = s.partial[:0]
			}
		}
	case units&(SPS|PPS) != 0:
		s.addAll(payload)
	}
	s.recent |= units
	if units.Has(IDR) && !s.recent.Has(SPS|PPS) {
		missing = s.Payload()
	}
	if units.Has(Slice) {
		s.recent = 0
	}
	return missing
}

// Payload returns a new payload with all of the parameter sets, or nil if either kind is unknown.
func (s *ParameterSets) Payload() []byte {
	if !inspectH264(s.aggregate).Units.Has(SPS | PPS) {
		return nil
	}
	return bytes.Clone(s.aggregate)
}

// Restore takes what Payload returned.
func (s *ParameterSets) Restore(payload []byte) { s.addAll(payload) }

func (s *ParameterSets) addAll(payload []byte) {
	count := 0
	eachUnit(payload, func(unit []byte) {
		if kindOf(unit)&(SPS|PPS) == 0 {
			return
		}
		count++
		if count <= maxKept {
			s.add(unit)
		} else {
			s.aggregate = s.aggregate[:0]
		}
	})
}

func (s *ParameterSets) add(unit []byte) {
	const reference = 0x60
	kind, at, offset, others := kindOf(unit), 0, 1, 0
	eachUnit(s.aggregate, func(known []byte) {
		if bytes.Equal(known, unit) {
			at = offset
		} else {
			others++
		}
		offset += 2 + len(known)
	})
	switch {
	case kind == SPS && at == 0:
		s.aggregate, others = append(s.aggregate[:0], reference|typeAggregate), 0
	case kind != PPS || len(s.aggregate) == 0:
		return
	case at != 0: // It goes last again, since a later PPS replaces an earlier one with its id.
		s.aggregate = slices.Delete(s.aggregate, at, at+2+len(unit))
	}
	if len(s.aggregate)+2+len(unit) > maxParameterSets || others == maxKept {
		s.aggregate = s.aggregate[:0]
		return
	}
	s.aggregate = append(binary.BigEndian.AppendUint16(s.aggregate, uint16(len(unit))), unit...)
}
