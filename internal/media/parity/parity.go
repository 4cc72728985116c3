// Package parity makes and uses ULPFEC (RFC 5109) as browsers do. A parity packet is the XOR of a group of
// one stream's packets, and brings back any one of them. Both kinds travel in that stream, inside RED (RFC 2198).
//
// A packet counts as it is without RED, and with a transport-wide sequence number of 0.
package parity

import (
	"crypto/subtle"
	"encoding/binary"
	"time"
)

// Distant is the round trip from which parity is worth its bytes. Nearer, a retransmission freezes no picture.
const Distant = 150 * time.Millisecond

const (
	rtpHeader = 12
	marker    = 0x80
	// A parity payload has these fields, and then the XOR of all that follows each packet's fixed header.
	baseAt, timestampAt, lengthAt, longestAt, maskAt = 2, 4, 8, 10, 12
	shortMaskEnd, longMaskEnd                        = 14, 18
	// longMask is a flag in its first byte, in the place of RTP's version.
	longMask, versionBits = 0x40, 0xc0
)

var be = binary.BigEndian

// Wrap puts a packet's payload into RED, in place. The packet must have room for one more byte.
func Wrap(packet []byte, red uint8) []byte {
	start, _ := layout(packet, 0)
	packet = append(packet, 0)
	copy(packet[start+1:], packet[start:])
	packet[start], packet[1] = packet[1]&^marker, packet[1]&marker|red
	return packet
}

// layout returns where a well-formed packet's payload begins, and where its two-byte extension with some id does, or 0.
func layout(packet []byte, id uint8) (payload, extension int) {
	const hasExtensions, csrcs, oneByteForm = 0x10, 0x0f, 0xbede
	at := rtpHeader + 4*int(packet[0]&csrcs)
	if packet[0]&hasExtensions == 0 {
		return at, 0
	}
	oneByte := be.Uint16(packet[at:]) == oneByteForm
	payload = at + 4 + 4*int(be.Uint16(packet[at+2:]))
	for at += 4; at+1 < payload && id != 0; {
		found, size, value := packet[at], int(packet[at+1]), at+2
		if oneByte {
			found, size, value = packet[at]>>4, int(packet[at]&0x0f)+1, at+1
		}
		switch {
		case found == 0:
			at++
		case found == id && size == 2 && value+size <= payload:
			return payload, value
		default:
			at = value + size
		}
	}
	return payload, 0
}

// fold XORs a packet into the fields of a parity payload, and into a body that is long enough.
func fold(fields, body, packet []byte) {
	fields[0] ^= packet[0] &^ versionBits
	fields[1] ^= packet[1]
	subtle.XORBytes(fields[timestampAt:], fields[timestampAt:], packet[timestampAt:lengthAt])
	be.PutUint16(fields[lengthAt:], be.Uint16(fields[lengthAt:])^uint16(len(packet)-rtpHeader))
	subtle.XORBytes(body, body, packet[rtpHeader:])
}
