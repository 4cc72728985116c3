package record

import (
	"encoding/binary"
	"iter"
)

// Kind says what an entry of a tape is.
type Kind uint8

// The kinds of entry.
const (
	// The wire, byte for byte. Channel numbers the WebSocket connection.
	MessageOut Kind = iota
	MessageIn
	Hangup
	DatagramOut
	DatagramIn
	// Keys holds the client's master key and salt, then the worker's.
	Keys

	// What the client library handed to the application.
	GotPacket  // a Delivery
	GotFrame   // a Delivery, then the frame's first StampSize bytes
	GotControl // the message's epoch
	GotEvent   // a signalpb.Event
	Acknowledged
	Refused // Channel is the request's counter, and Data the reason
	Ended   // the reason, if the application did not ask for it

	// What the application did. Channel is the signalpb.Source.
	CaptureStarted
	CaptureStopped
	Vanished
	// VoiceResumed starts a capture that only a silence has parted from the last.
	VoiceResumed
)

// Entry is one thing that happened at one client.
type Entry struct {
	At      Time
	Kind    Kind
	Channel uint32
	Data    []byte
}

// Tape holds a client's entries in order. They are packed into chunks, since
// millions of pointers would have the garbage collector disturb the clients.
type Tape struct{ Chunks [][]byte }

const (
	entryHeader = 17
	chunkSize   = 128 << 10
)

var order = binary.BigEndian

// Append copies an entry to the end of the tape.
func (t *Tape) Append(e Entry) {
	size, last := entryHeader+len(e.Data), len(t.Chunks)-1
	if last < 0 || cap(t.Chunks[last])-len(t.Chunks[last]) < size {
		t.Chunks = append(t.Chunks, make([]byte, 0, max(size, chunkSize)))
		last++
	}
	b := append(order.AppendUint64(t.Chunks[last], uint64(e.At)), byte(e.Kind))
	b = order.AppendUint32(order.AppendUint32(b, e.Channel), uint32(len(e.Data)))
	t.Chunks[last] = append(b, e.Data...)
}

// All yields the entries. Their data is the tape's own.
func (t *Tape) All() iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		for _, b := range t.Chunks {
			for len(b) > 0 {
				end := entryHeader + int(order.Uint32(b[13:]))
				if !yield(Entry{Time(order.Uint64(b)), Kind(b[8]), order.Uint32(b[9:]), b[entryHeader:end:end]}) {
					return
				}
				b = b[end:]
			}
		}
	}
}

// Delivery is what the client library said of a packet or frame.
type Delivery struct {
	Epoch       uint64
	SSRC, Track uint32
	// Check is a packet's sequence number, or the CRC-32 of a frame.
	Check uint32
	Slot  uint8
	// Timestamp is the RTP timestamp.
	Timestamp uint32
}

// DeliverySize is the length of an encoded Delivery.
const DeliverySize = 25

// Append encodes the delivery.
func (d Delivery) Append(b []byte) []byte {
	b = order.AppendUint32(order.AppendUint64(b, d.Epoch), d.SSRC)
	b = append(order.AppendUint32(order.AppendUint32(b, d.Track), d.Check), d.Slot)
	return order.AppendUint32(b, d.Timestamp)
}

// ParseDelivery decodes the start of b.
func ParseDelivery(b []byte) Delivery {
	return Delivery{order.Uint64(b), order.Uint32(b[8:]), order.Uint32(b[12:]), order.Uint32(b[16:]), b[20], order.Uint32(b[21:])}
}
