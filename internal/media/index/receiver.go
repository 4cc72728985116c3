package index

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/prefetch"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

const (
	// fastestRollover is how often a stream can wrap, at 5,000 packets a second.
	fastestRollover = 13 * time.Second
	// searchWidth bounds the work that one forged packet can cause.
	searchWidth = 8
	// maxReporters is how many senders of RTCP are remembered for one participant.
	maxReporters = 128
)

// Receiver decrypts what one participant sends, and refuses replays. One
// goroutine at a time may use it.
type Receiver struct {
	rtp, rtcp session
	reporters []reporter
}

type reporter struct {
	ssrc uint32
	window
}

// Source is the index state of one inbound SSRC. The zero value is a stream
// that is new to the room.
type Source struct {
	window
	locked, keepsHoles bool
	// The stream may have wrapped this often more than twice since next. The
	// search for that count goes on from packet to packet.
	rollovers, cursor uint64
}

// NewReceiver returns a Receiver for a transport's keys.
func NewReceiver(c *Ciphers) *Receiver { return &Receiver{rtp: c.receive, rtcp: c.receiveRTCP} }

// Prefetch starts to load the key that Open will use.
func (r *Receiver) Prefetch() { prefetch.Dynamic(r.rtp.aead) }

// PrefetchRTCP does the same for OpenRTCP.
func (r *Receiver) PrefetchRTCP() {
	prefetch.Dynamic(r.rtcp.aead)
	prefetch.Slice(r.reporters)
}

// ResumeSource returns the state of a stream that had reached an index so long ago.
func ResumeSource(index uint64, age time.Duration) Source {
	s := Source{window: startingAt(index + 1)}
	s.Idle(age)
	return s
}

// Idle says how long ago the stream's last packet came. Any number may have been lost since.
func (s *Source) Idle(age time.Duration) { s.rollovers = uint64(max(age, 0)/fastestRollover) + 1 }

// ImportSource continues a stream where Export left it.
func ImportSource(handoffState *clusterpb.Window) Source {
	return Source{window: importWindow(handoffState), locked: true}
}

// Export returns the state for a handoff state, or nil if no packet has come yet.
func (s *Source) Export() *clusterpb.Window {
	if !s.locked {
		return nil
	}
	return s.export()
}

// Locked reports whether this owner has accepted a packet of the stream.
func (s *Source) Locked() bool { return s.locked }

// Highest is the highest index that the stream is known to have had.
func (s *Source) Highest() uint64 { return s.next - 1 }

// Accept records an index that Open returned, so that it never opens again.
func (s *Source) Accept(index uint64) {
	if !s.locked && s.next > 0 && !s.keepsHoles {
		// The previous owner may have forwarded any packet before this one.
		s.window = startingAt(index)
	}
	s.locked, s.rollovers, s.cursor = true, 0, 0
	s.take(index)
}

// KeepHoles leaves the indexes between the logged one and the first that comes open. The caller must tell replays among them.
func (s *Source) KeepHoles() { s.keepsHoles = true }

// CloseHoles refuses from now on every index below the highest.
func (s *Source) CloseHoles() { s.window = startingAt(s.next) }

// Open authenticates an RTP packet of at least 12 bytes, and appends all after
// its header to dst, decrypted. It fails for a forgery or a replay. dst must
// not overlap packet, because a wrong guess at the index would destroy it.
func (r *Receiver) Open(dst, packet []byte, source *Source) (payload []byte, index uint64, ok bool) {
	header := headerSize(packet)
	if header+r.rtp.aead.Overhead() > len(packet) {
		return nil, 0, false
	}
	sequence, ssrc := binary.BigEndian.Uint16(packet[2:]), binary.BigEndian.Uint32(packet[8:])
	try := func(guess uint64) bool {
		if !source.free(guess) || guess >= rtpLimit {
			return false
		}
		var err error
		payload, err = r.rtp.aead.Open(dst, r.rtp.nonceFor(ssrc, guess), packet[header:], packet[:header])
		index, ok = guess, err == nil
		return ok
	}
	first := Extend(source.next, sequence)
	if !source.locked {
		first = source.next + uint64(sequence-uint16(source.next))
	}
	// The second try finds a stream whose packets were lost across a wrap.
	if try(first) || try(first+1<<16) {
		return payload, index, ok
	}
	for range min(source.rollovers, searchWidth) {
		if try(first + (2+source.cursor)<<16) {
			break
		}
		source.cursor = (source.cursor + 1) % source.rollovers
	}
	return payload, index, ok
}

// OpenRTCP authenticates an RTCP packet, and appends it to dst, decrypted. It
// returns nil for a forgery or a replay.
func (r *Receiver) OpenRTCP(dst, packet []byte) []byte {
	end, last := len(packet)-rtcpTrailer, len(packet)-rtcpTrailer
	if r.rtcp.tagLast {
		end, last = len(packet), last-counterTagSize
	}
	if end < rtcpHeader+r.rtcp.aead.Overhead() {
		return nil
	}
	ssrc, trailer := binary.BigEndian.Uint32(packet[4:]), binary.BigEndian.Uint32(packet[last:])
	index := uint64(trailer &^ rtcpEncrypted)
	known := slices.IndexFunc(r.reporters, func(other reporter) bool { return other.ssrc == ssrc })
	if known >= 0 && !r.reporters[known].free(index) {
		return nil
	}
	open, associated := rtcpHeader, r.rtcp.rtcpAssociated(packet, trailer)
	if trailer&rtcpEncrypted == 0 {
		// All of it is in the clear, and only authenticated (RFC 3711 section 3.4, RFC 7714 section 9.3).
		open = end - r.rtcp.aead.Overhead()
		associated = slices.Concat(packet[:open], packet[last:][:rtcpTrailer])
	}
	plain, err := r.rtcp.aead.Open(append(dst, packet[:open]...), r.rtcp.nonceFor(ssrc, index), packet[open:end], associated)
	if err != nil {
		return nil
	}
	if known < 0 {
		r.reporters = append(r.reporters[max(0, len(r.reporters)+1-maxReporters):], reporter{ssrc: ssrc})
		known = len(r.reporters) - 1
	}
	r.reporters[known].take(index)
	return plain
}
