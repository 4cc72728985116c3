package index

import (
	"encoding/binary"
	"time"

	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/pion/rtcp"
	"github.com/pion/rtp"
	"github.com/pion/srtp/v3"
)

const (
	// fastestRollover is how often a stream can wrap, at 5,000 packets a second.
	fastestRollover = 13 * time.Second
	// searchWidth bounds the work that one forged packet can cause.
	searchWidth = 8
	// maxReporters bounds the RTCP senders that one participant may have.
	maxReporters = 256
	// pion keeps a record for every SSRC that it is asked about, forged ones
	// too, so its context is replaced after this many first attempts.
	maxSearches = 1024

	rtcpTrailer = 4
)

// Receiver decrypts what one participant sends, and refuses replays. One
// goroutine at a time may use it.
type Receiver struct {
	keys      Keys
	cipher    *srtp.Context
	searches  int
	reporters map[uint32]*window
	header    rtcp.Header
}

// Source is the index state of one inbound SSRC. The zero value is a stream
// that is new to the room.
type Source struct {
	window
	locked bool
	// Until it is locked, the stream may have wrapped this often more than
	// twice since next. The search for that count goes on from packet to packet.
	rollovers, cursor uint64
}

// NewReceiver returns a Receiver for a transport's keys.
func NewReceiver(keys *Keys) *Receiver {
	return &Receiver{keys: *keys, cipher: keys.context(clientSide), reporters: map[uint32]*window{}}
}

// ResumeSource returns the state of a stream that had reached an index so long ago.
func ResumeSource(index uint64, age time.Duration) Source {
	return Source{window: startingAt(index + 1), rollovers: uint64(max(age, 0)/fastestRollover) + 1}
}

// InheritSource continues a stream where Export left it.
func InheritSource(gift *clusterpb.Window) Source {
	return Source{window: importWindow(gift), locked: true}
}

// Export returns the state for a gift, or nil if no packet has come yet.
func (s *Source) Export() *clusterpb.Window {
	if !s.locked {
		return nil
	}
	return s.export()
}

// Locked reports whether this owner has accepted a packet of the stream.
func (s *Source) Locked() bool { return s.locked }

// Accept records an index that Open returned, so that it never opens again.
func (s *Source) Accept(index uint64) {
	if !s.locked && s.next > 0 {
		// The previous owner may have forwarded any packet before this one.
		s.window = startingAt(index)
	}
	s.locked = true
	s.take(index)
}

// Open authenticates and decrypts an RTP packet of at least 12 bytes into dst,
// and fills in header. It returns nil for a forgery or a replay. dst must not
// overlap packet, because a wrong guess at the index would destroy it.
func (r *Receiver) Open(dst, packet []byte, source *Source, header *rtp.Header) (plain []byte, index uint64) {
	sequence := binary.BigEndian.Uint16(packet[2:])
	first := Extend(source.next, sequence)
	if !source.locked {
		first = source.next + uint64(sequence-uint16(source.next))
		if r.searches++; r.searches > maxSearches {
			r.cipher, r.searches = r.keys.context(clientSide), 0
		}
	}
	// The second try finds a stream whose packets were lost across a wrap.
	for index = first; index <= first+1<<16; index += 1 << 16 {
		if plain = r.try(dst, packet, source, index, header); plain != nil {
			return plain, index
		}
	}
	if source.locked {
		return nil, 0
	}
	for range min(source.rollovers, searchWidth) {
		index = first + (2+source.cursor)<<16
		if plain = r.try(dst, packet, source, index, header); plain != nil {
			return plain, index
		}
		source.cursor = (source.cursor + 1) % source.rollovers
	}
	return nil, 0
}

func (r *Receiver) try(dst, packet []byte, source *Source, index uint64, header *rtp.Header) []byte {
	if !source.free(index) {
		return nil
	}
	r.cipher.SetROC(binary.BigEndian.Uint32(packet[8:]), uint32(index>>16))
	plain, err := r.cipher.DecryptRTP(dst, packet, header)
	if err != nil {
		return nil
	}
	return plain
}

// OpenRTCP authenticates and decrypts an RTCP packet of at least 12 bytes into
// dst. It returns nil for a forgery or a replay.
func (r *Receiver) OpenRTCP(dst, packet []byte) []byte {
	ssrc := binary.BigEndian.Uint32(packet[4:])
	index := uint64(binary.BigEndian.Uint32(packet[len(packet)-rtcpTrailer:]) % rtcpLimit)
	seen := r.reporters[ssrc]
	if seen != nil && !seen.free(index) {
		return nil
	}
	plain, err := r.cipher.DecryptRTCP(dst, packet, &r.header)
	if err != nil {
		return nil
	}
	if seen == nil {
		if len(r.reporters) == maxReporters {
			clear(r.reporters)
			r.cipher = r.keys.context(clientSide)
		}
		seen = &window{}
		r.reporters[ssrc] = seen
	}
	seen.take(index)
	return plain
}
