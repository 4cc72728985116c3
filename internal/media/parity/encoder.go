package parity

import (
	"iter"
	"time"
)

const (
	// MaxPacket is the largest packet that may be protected, so that its parity stays under 1,350 bytes.
	MaxPacket = 1260
	// Parity follows the frame that brings it to enoughPackets, or that ends longestWait after the first began. A longer wait would be a freeze.
	enoughPackets, longestWait = 10, 90 * time.Millisecond
	// A group has at most groupSize packets, within maskSpan indexes. A receiver keeps little more than maxGroups of them.
	groupSize, maskSpan, maxGroups = 16, 48, 3
)

// Encoder gathers one stream's packets into groups. The zero value is ready.
type Encoder struct {
	groups [maxGroups]group
	// open is how many groups have packets, the first of which came at began.
	open, packets int
	began         time.Duration
}

type group struct {
	base    uint64
	packets int
	payload []byte
}

// Add takes a packet that is about to be wrapped and sent under an index above all earlier ones.
// sequenceID is that of the transport-wide sequence number's extension.
func (e *Encoder) Add(index uint64, packet []byte, sequenceID uint8, now time.Duration) {
	if e.open == 0 {
		e.began = now
	}
	g := &e.groups[max(e.open-1, 0)]
	if e.open == 0 || g.packets == groupSize || index-g.base >= maskSpan {
		if e.open == maxGroups {
			return
		}
		g = &e.groups[e.open]
		g.begin(index)
		e.open++
	}
	g.add(index, packet, sequenceID)
	e.packets++
}

// Due reports, at the end of a frame, whether parity should follow it.
func (e *Encoder) Due(now time.Duration) bool {
	return e.packets >= enoughPackets || e.open > 0 && now-e.began >= longestWait
}

// Take yields each group's parity payload, and begins afresh. A receiver cannot assemble a frame that has parity in its midst.
func (e *Encoder) Take() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		groups := e.groups[:e.open]
		e.open, e.packets = 0, 0
		for _, g := range groups {
			if !yield(g.payload) {
				return
			}
		}
	}
}

func (g *group) begin(base uint64) {
	g.base, g.packets, g.payload = base, 0, append(g.payload[:0], make([]byte, longMaskEnd)...)
	g.payload[0] = longMask
	be.PutUint16(g.payload[baseAt:], uint16(base))
}

func (g *group) add(index uint64, packet []byte, sequenceID uint8) {
	if more := longMaskEnd + len(packet) - rtpHeader - len(g.payload); more > 0 {
		g.payload = append(g.payload, make([]byte, more)...)
		be.PutUint16(g.payload[longestAt:], uint16(len(packet)-rtpHeader))
	}
	body := g.payload[longMaskEnd:]
	fold(g.payload, body, packet)
	if _, at := layout(packet, sequenceID); at != 0 {
		body[at-rtpHeader] ^= packet[at]
		body[at-rtpHeader+1] ^= packet[at+1]
	}
	place := index - g.base
	g.payload[maskAt+place/8] |= 0x80 >> (place % 8)
	g.packets++
}
