package feedback

import (
	"iter"
	"math/bits"
	"time"
)

// Kind says what a [Packet] is, and so which of its methods have something to tell.
type Kind uint8

// The kinds of packet that a forwarder acts on. A packet too short for its type is Other.
const (
	Other Kind = iota
	SenderReport
	ReceiverReport
	Nack
	KeyframeRequest // PLI or FIR
	TransportFeedback
	ExtendedReport
)

// Packet is a view of one RTCP packet. Methods that do not apply to its kind return nothing.
type Packet struct {
	data []byte // at least 8 bytes, without padding
	kind Kind
}

// Packets yields the packets of a decrypted RTCP datagram, up to the first malformed one.
func Packets(compound []byte) iter.Seq[Packet] {
	return func(yield func(Packet) bool) { split(compound, yield) }
}

func split(rest []byte, yield func(Packet) bool) {
	for len(rest) >= 4 && rest[0]>>6 == 2 {
		size := 4 + 4*int(be.Uint16(rest[2:]))
		if size > len(rest) {
			return
		}
		data := rest[:size]
		rest = rest[size:]
		if data[0]&0x20 != 0 {
			data = data[:max(0, size-int(data[size-1]))]
		}
		if len(data) >= 8 && !yield(Packet{data, classify(data)}) {
			return
		}
	}
}

func classify(data []byte) Kind {
	count, packetType, size := int(data[0]&0x1f), data[1], len(data)
	switch {
	case packetType == typeSenderReport && size >= 28+count*blockSize:
		return SenderReport
	case packetType == typeReceiverReport && size >= 8+count*blockSize:
		return ReceiverReport
	case packetType == typeTransport && count == formatNack && size >= 12:
		return Nack
	case packetType == typeTransport && count == formatArrivals && size >= 20:
		return TransportFeedback
	case packetType == typePayload && (count == formatPLI && size >= 12 || count == formatFIR && size >= 20):
		return KeyframeRequest
	case packetType == typeExtendedReport:
		return ExtendedReport
	}
	return Other
}

// Kind returns the packet's kind.
func (p Packet) Kind() Kind { return p.kind }

// Sender returns the SSRC of the packet's author.
func (p Packet) Sender() uint32 { return be.Uint32(p.data[4:]) }

// Media returns the SSRC that a Nack, KeyframeRequest or TransportFeedback is about.
func (p Packet) Media() uint32 {
	switch {
	case p.kind == KeyframeRequest && p.data[0]&0x1f == formatFIR:
		return be.Uint32(p.data[12:]) // RFC 5104 names the stream in the body
	case p.kind == KeyframeRequest, p.kind == Nack, p.kind == TransportFeedback:
		return be.Uint32(p.data[8:])
	}
	return 0
}

// SenderInfo returns the instant that a SenderReport gives on both of its sender's clocks.
func (p Packet) SenderInfo() (ntp uint64, timestamp uint32) {
	if p.kind != SenderReport {
		return 0, 0
	}
	return be.Uint64(p.data[8:]), be.Uint32(p.data[16:])
}

// SenderPackets returns how many packets a SenderReport says that its stream has sent.
func (p Packet) SenderPackets() uint32 {
	if p.kind != SenderReport {
		return 0
	}
	return be.Uint32(p.data[20:])
}

// Block is a reception report on one stream (RFC 3550, section 6.4.1).
type Block struct {
	SSRC         uint32
	Highest      uint32 // the receiver's count of wraps, then the sequence number
	LastSR       uint32 // the middle 32 bits of the last sender report's NTP time, or 0
	DelaySinceSR uint32 // in 1/65536 s
	Jitter       uint32 // in ticks of the stream's clock
	FractionLost uint8  // in 1/256, since the last block
}

// RoundTrip returns the round trip that the block shows, if the stream's sender reports were
// stamped with [NTP] of the same clock as now.
func (b Block) RoundTrip(now time.Duration) (time.Duration, bool) {
	ticks := int32(uint32(NTP(now)>>16) - b.LastSR - b.DelaySinceSR)
	if b.LastSR == 0 || ticks < -1 { // rounding alone can make it -1
		return 0, false
	}
	return time.Duration(max(ticks, 0)) * time.Second >> 16, true
}

// Blocks yields the blocks of a SenderReport or ReceiverReport.
func (p Packet) Blocks() iter.Seq[Block] {
	return func(yield func(Block) bool) { p.blocks(yield) }
}

func (p Packet) blocks(yield func(Block) bool) {
	rest := p.data[8:]
	if p.kind == SenderReport {
		rest = p.data[28:]
	} else if p.kind != ReceiverReport {
		return
	}
	for i := range int(p.data[0] & 0x1f) {
		b := rest[i*blockSize:]
		if !yield(Block{
			SSRC: be.Uint32(b), FractionLost: b[4], Highest: be.Uint32(b[8:]),
			Jitter: be.Uint32(b[12:]), LastSR: be.Uint32(b[16:]), DelaySinceSR: be.Uint32(b[20:]),
		}) {
			return
		}
	}
}

// Nacked yields the sequence numbers that a Nack asks for.
func (p Packet) Nacked() iter.Seq[uint16] {
	return func(yield func(uint16) bool) { p.nacked(yield) }
}

func (p Packet) nacked(yield func(uint16) bool) {
	if p.kind != Nack {
		return
	}
	for rest := p.data[12:]; len(rest) >= 4; rest = rest[4:] {
		first := be.Uint16(rest)
		for set := uint32(be.Uint16(rest[2:]))<<1 | 1; set != 0; set &= set - 1 {
			if !yield(first + uint16(bits.TrailingZeros32(set))) {
				return
			}
		}
	}
}

// Status is transport-wide feedback on one packet that arrived, and on the losses before it.
// Losses come as a count because two bytes can claim thousands: the work of reading stays in
// proportion to the packet's size.
type Status struct {
	Sequence uint16
	Missing  int           // how many numbers just before Sequence had not arrived
	At       time.Duration // on the receiver's clock, which wraps every 12 days
}

// FeedbackCount returns the number of a TransportFeedback, which rises by one with each that is sent.
func (p Packet) FeedbackCount() uint8 { return p.data[19] }

// Statuses yields what a TransportFeedback says, in order of sequence number.
func (p Packet) Statuses() iter.Seq[Status] {
	return func(yield func(Status) bool) { p.statuses(yield) }
}

func (p Packet) statuses(yield func(Status) bool) {
	if p.kind != TransportFeedback {
		return
	}
	count := int(be.Uint16(p.data[14:]))
	chunks, deltas := p.data[20:], p.data[20:]
	for covered := 0; covered < count; deltas = deltas[2:] {
		if len(deltas) < 2 {
			return
		}
		covered += chunk(be.Uint16(deltas)).length()
	}
	status := Status{Sequence: be.Uint16(p.data[12:]), At: time.Duration(be.Uint32(p.data[16:])>>8) * referenceUnit}
	for ; count > 0; chunks = chunks[2:] {
		c := chunk(be.Uint16(chunks))
		n := min(c.length(), count)
		count -= n
		if c.isRun() && c.symbol(0) == absent {
			status.Sequence, status.Missing = status.Sequence+uint16(n), status.Missing+n
			continue
		}
		for i := range n {
			switch symbol := c.symbol(i); {
			case symbol == absent:
				status.Sequence, status.Missing = status.Sequence+1, status.Missing+1
				continue
			case symbol == smallDelta && len(deltas) >= 1:
				status.At, deltas = status.At+time.Duration(deltas[0])*deltaUnit, deltas[1:]
			case symbol == largeDelta && len(deltas) >= 2:
				status.At, deltas = status.At+time.Duration(int16(be.Uint16(deltas)))*deltaUnit, deltas[2:]
			default:
				return
			}
			if !yield(status) {
				return
			}
			status.Sequence, status.Missing = status.Sequence+1, 0
		}
	}
}
