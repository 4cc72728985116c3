package client

import (
	"sync"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"
	"github.com/pion/srtp/v3"
)

const (
	// replayWindow and controlReplayWindow are libwebrtc's, for SRTP and SRTCP.
	replayWindow        = 1024
	controlReplayWindow = 128
)

// cipher protects one transport's packets, in place. Its callers own the RTP
// indexes and state them for each packet, because pion would otherwise guess.
type cipher struct {
	keys    Keys
	in, out *srtp.Context // made on first use: an idle client needs neither
	rtp     rtp.Header
	rtcp    rtcp.Header
}

func newContext(key, salt []byte) *srtp.Context {
	context, err := srtp.CreateContext(key, salt, srtp.ProtectionProfileAeadAes128Gcm, srtp.SRTCPReplayProtection(controlReplayWindow))
	if err != nil {
		panic(err) // the same profile gave the keys their lengths
	}
	return context
}

func (c *cipher) inbound() *srtp.Context {
	if c.in == nil {
		c.in = newContext(c.keys.WorkerKey, c.keys.WorkerSalt)
	}
	return c.in
}

func (c *cipher) outbound() *srtp.Context {
	if c.out == nil {
		c.out = newContext(c.keys.ClientKey, c.keys.ClientSalt)
	}
	return c.out
}

// open leaves the packet's header in c.rtp. opened is Trace.Opened, and may be nil.
func (c *cipher) open(d []byte, ssrc uint32, index uint64, opened func([]byte) (uint64, bool)) ([]byte, error) {
	if opened != nil {
		if actual, ok := opened(d); ok && actual != index {
			return nil, srtp.ErrFailedToVerifyAuthTag
		} else if ok {
			_, err := c.rtp.Unmarshal(d)
			return d, err
		}
	}
	in := c.inbound()
	in.SetROC(ssrc, uint32(index>>16))
	return in.DecryptRTP(d, d, &c.rtp)
}

// window remembers which of a stream's latest indexes have been seen.
type window struct {
	next uint64 // one past the highest, or 0 before the first
	bits [replayWindow / 64]uint64
}

// estimate picks the index nearest to the highest (RFC 3711, section 3.3.1). A
// stream's first packet has rollover count 0, and none can have less.
func (w *window) estimate(sequence uint16) (uint64, bool) {
	if w.next == 0 {
		return uint64(sequence), true
	}
	highest := w.next - 1
	index := int64(highest) + int64(int16(sequence-uint16(highest)))
	return uint64(index), index >= 0
}

// fresh reports whether index is neither seen nor too old to tell.
func (w *window) fresh(index uint64) bool {
	word, bit := w.at(index)
	return index >= w.next || (w.next-index <= replayWindow && *word&bit == 0)
}

func (w *window) add(index uint64) {
	if index >= w.next+replayWindow {
		*w = window{next: index}
	}
	for ; w.next <= index; w.next++ {
		word, bit := w.at(w.next)
		*word &^= bit
	}
	word, bit := w.at(index)
	*word |= bit
}

func (w *window) forget(index uint64) {
	if word, bit := w.at(index); w.next-index <= replayWindow {
		*word &^= bit
	}
}

func (w *window) at(index uint64) (word *uint64, bit uint64) {
	return &w.bits[index%replayWindow/64], 1 << (index % 64)
}

// burst gathers datagrams for one Send. Clients share them, so none owns a send buffer.
type burst struct {
	t         *transport
	datagrams [][]byte
	space     [32][maxDatagram]byte
}

var bursts = sync.Pool{New: func() any { return new(burst) }}

func (t *transport) newBurst() *burst {
	b := bursts.Get().(*burst)
	b.t = t
	return b
}

// buffer returns empty space for the next datagram.
func (b *burst) buffer() []byte {
	if len(b.datagrams) == len(b.space) {
		b.flush()
	}
	return b.space[len(b.datagrams)][:0]
}

// addRTP protects a packet built in buffer, and spends the stream's next index on it.
func (b *burst) addRTP(s *outbound, packet []byte) {
	c := b.t.cipher
	out := c.outbound()
	out.SetROC(s.ssrc, uint32(s.index>>16))
	s.index++
	b.t.c.stats.PacketsSent++
	b.add(out.EncryptRTP(packet, packet, &c.rtp))
}

// addRTCP protects a packet built in buffer. pion counts SRTCP indexes, and refuses to wrap.
func (b *burst) addRTCP(packet []byte) {
	if len(packet) > 0 {
		b.add(b.t.cipher.outbound().EncryptRTCP(packet, packet, &b.t.cipher.rtcp))
	}
}

func (b *burst) add(datagram []byte, err error) {
	if err == nil {
		b.datagrams = append(b.datagrams, datagram)
	}
}

func (b *burst) flush() {
	if len(b.datagrams) > 0 && !b.t.closed {
		b.t.socket.Send(b.datagrams, b.t.ice.sendTo)
	}
	b.datagrams = b.datagrams[:0]
}

// send is the burst's last use.
func (b *burst) send() {
	b.flush()
	b.t = nil
	bursts.Put(b)
}
