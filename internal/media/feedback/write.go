// Package feedback keeps the receiver's side of RTP streams (what arrived, when, and what is
// missing) and reads and writes the RTCP that reports on it.
//
// It stands in for pion/rtcp on the packet path because it does not allocate. Times are offsets on
// one monotonic scale of the caller's choice. Zero values are ready, and nothing is safe for
// concurrent use.
package feedback

import (
	"encoding/binary"
	"time"
)

// Packet types and feedback formats, from RFC 3550, 4585 and 5104 and
// draft-holmer-rmcat-transport-wide-cc-extensions-01.
const (
	typeSenderReport   = 200
	typeReceiverReport = 201
	typeTransport      = 205
	typePayload        = 206

	formatNack     = 1
	formatArrivals = 15
	formatPLI      = 1
	formatFIR      = 4

	blockSize = 24
	maxBlocks = 31 // the count field has five bits
)

// MaxBlockBytes is the size of as many blocks as one report can hold.
const MaxBlockBytes = maxBlocks * blockSize

// maxGap is the longest run of absent sequence numbers that counts as loss. A longer one is the
// sender starting afresh, as a successor does after a crash. libwebrtc draws the same line.
const maxGap = 1000

var be = binary.BigEndian

// begin appends a header whose length end fills in.
func begin(buf []byte, count, packetType byte, sender uint32) []byte {
	return be.AppendUint32(append(buf, 0x80|count, packetType, 0, 0), sender)
}

// end completes the packet that begins at buf[start].
func end(buf []byte, start int) []byte {
	for (len(buf)-start)%4 != 0 {
		buf = append(buf, 0)
	}
	be.PutUint16(buf[start+2:], uint16((len(buf)-start)/4-1))
	return buf
}

// AppendReceiverReport wraps blocks, built by [Reception.AppendBlock], in as many receiver reports
// as they need. blocks must not overlap the spare capacity of buf.
func AppendReceiverReport(buf []byte, sender uint32, blocks []byte) []byte {
	for {
		start, count := len(buf), min(len(blocks)/blockSize, maxBlocks)
		buf = begin(buf, byte(count), typeReceiverReport, sender)
		buf = end(append(buf, blocks[:count*blockSize]...), start)
		blocks = blocks[count*blockSize:]
		if len(blocks) < blockSize {
			return buf
		}
	}
}

// AppendSenderReport appends a sender report with no blocks.
func AppendSenderReport(buf []byte, ssrc uint32, ntp uint64, timestamp, packets, octets uint32) []byte {
	start := len(buf)
	buf = be.AppendUint64(begin(buf, 0, typeSenderReport, ssrc), ntp)
	buf = be.AppendUint32(buf, timestamp)
	buf = be.AppendUint32(buf, packets)
	return end(be.AppendUint32(buf, octets), start)
}

// AppendNack asks for sequences again, or appends nothing if there are none. It takes 12 bytes,
// and at most 4 more for each sequence number; far fewer if they are close and in order.
func AppendNack(buf []byte, sender, media uint32, sequences []uint16) []byte {
	if len(sequences) == 0 {
		return buf
	}
	start := len(buf)
	buf = be.AppendUint32(begin(buf, formatNack, typeTransport, sender), media)
	for len(sequences) > 0 {
		first, following := sequences[0], uint16(0)
		for sequences = sequences[1:]; len(sequences) > 0 && sequences[0]-first-1 < 16; sequences = sequences[1:] {
			following |= 1 << (sequences[0] - first - 1)
		}
		buf = be.AppendUint16(be.AppendUint16(buf, first), following)
	}
	return end(buf, start)
}

// AppendNackRange asks for some sequence numbers in a row. It takes 12 bytes, and 4 more for every 17.
func AppendNackRange(buf []byte, sender, media uint32, first uint16, count int) []byte {
	start := len(buf)
	buf = be.AppendUint32(begin(buf, formatNack, typeTransport, sender), media)
	for ; count > 0; first, count = first+17, count-17 {
		buf = be.AppendUint16(be.AppendUint16(buf, first), uint16(1<<min(count-1, 16)-1))
	}
	return end(buf, start)
}

// AppendPLI asks for a keyframe.
func AppendPLI(buf []byte, sender, media uint32) []byte {
	return end(be.AppendUint32(begin(buf, formatPLI, typePayload, sender), media), len(buf))
}

// AppendResync asks for a sender report at once (RFC 6051).
func AppendResync(buf []byte, sender, media uint32) []byte {
	const formatResync = 5
	return end(be.AppendUint32(begin(buf, formatResync, typeTransport, sender), media), len(buf))
}

const secondsFrom1900To1970 = 2208988800

// NTP converts a time since 1970 to NTP's 32.32 fixed point.
func NTP(now time.Duration) uint64 {
	seconds, rest := uint64(now/time.Second), uint64(now%time.Second)
	return (seconds+secondsFrom1900To1970)<<32 | rest<<32/uint64(time.Second)
}

// FromNTP is the inverse of [NTP]. It holds across NTP's rollover in 2036.
func FromNTP(ntp uint64) time.Duration {
	seconds := uint32(ntp>>32) - secondsFrom1900To1970
	rest := (uint64(uint32(ntp))*uint64(time.Second) + 1<<31) >> 32
	return time.Duration(seconds)*time.Second + time.Duration(rest)
}
