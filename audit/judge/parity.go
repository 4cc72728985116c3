package judge

import (
	"bytes"
	"crypto/subtle"
	"slices"
)

const (
	fixedHeader = 12
	// These are places in a payload of ULPFEC (RFC 5109, sections 7.3 and 7.4).
	parityBase, parityLength, parityMask = 2, 8, 12
)

// isParity takes a packet that may still be in RED.
func (r *receiver) isParity(p packet, payload []byte) bool {
	red := r.s.transport.GetVideoRedPayloadType()
	return red != 0 && p.payloadType == red && len(payload) > 0 && uint32(payload[0]) == r.s.transport.GetParityPayloadType()
}

// keepForParity notes a packet that came in RED as parity counts it: without RED, and with a transport-wide sequence number of 0.
func (r *receiver) keepForParity(p packet, epoch uint64, payload []byte) {
	padding := make([]byte, len(p.body)-tagSize-1-len(payload))
	if len(padding) > 0 {
		padding[len(padding)-1] = byte(len(padding))
	}
	plain := slices.Concat(p.header, payload, padding, make([]byte, tagSize))
	plain[1] = plain[1]&0x80 | byte(p.payloadType)
	if own, ok := parseRTP(plain); ok {
		clear(own.extension(r.s.transport.GetTransportSequenceExtension()))
	}
	r.protected[packetID{p.ssrc, p.sequence, epoch}] = plain[:len(plain)-tagSize]
}

// rebuild returns the one packet that a parity packet's group lacks, if all the others came in the same epoch.
func (r *receiver) rebuild(ssrc uint32, epoch uint64, parity []byte) (p packet, payload []byte, ok bool) {
	maskEnd := parityMask + 2
	if len(parity) > 0 && parity[0]&0x40 != 0 {
		maskEnd += 4
	}
	if len(parity) < maskEnd {
		return p, nil, false
	}
	plain, length := slices.Concat(parity[:fixedHeader], parity[maskEnd:]), be.Uint16(parity[parityLength:])
	var missing []uint16
	for place := range 8 * (maskEnd - parityMask) {
		sequence := be.Uint16(parity[parityBase:]) + uint16(place)
		switch member := r.protected[packetID{ssrc, sequence, epoch}]; {
		case parity[parityMask+place/8]&(0x80>>(place%8)) == 0:
		case member == nil:
			missing = append(missing, sequence)
		default:
			subtle.XORBytes(plain, plain, member)
			length ^= uint16(len(member) - fixedHeader)
		}
	}
	if len(missing) != 1 || fixedHeader+int(length) > len(plain) {
		return p, nil, false
	}
	plain = plain[:fixedHeader+int(length)]
	plain[0] = 0x80 | plain[0]&0x3f
	be.PutUint16(plain[2:], missing[0])
	be.PutUint32(plain[8:], ssrc)
	p, ok = parseRTP(append(bytes.Clone(plain), make([]byte, tagSize)...))
	if !ok || len(p.csrcs) < 8 || be.Uint32(p.csrcs) != uint32(epoch) {
		return p, nil, false
	}
	r.protected[packetID{ssrc, p.sequence, epoch}] = plain
	payload = plain[len(p.header):]
	if p.padded && len(payload) > 0 {
		payload = payload[:max(len(payload)-int(payload[len(payload)-1]), 0)]
	}
	return p, payload, len(payload) > 0
}
