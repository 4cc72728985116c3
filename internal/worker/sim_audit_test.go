package worker

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"github.com/lanternwork/lantern/internal/media/index"
)

// audit checks every packet that any worker sends under a transport's keys,
// delivered or not, and then receives as a stock SRTP implementation would.
type audit struct {
	open    *index.Receiver
	streams map[uint32]*simStream
	rtcp    map[[2]uint32]bool
	// told holds the SSRCs that any Route has named.
	told map[uint32]bool
	// frames counts the packets that were played, by track and frame.
	frames map[[2]uint32]int
	// sequences holds each epoch's first and last transport-wide sequence number.
	sequences map[uint32][2]uint16
}

type simStream struct {
	used map[uint64]bool
	// spans holds the lowest and highest index that each epoch has sent.
	spans map[uint32][2]uint64
	last  uint64

	// The receiver's state: highest is 0 before the first packet.
	highest uint64
	// played is the newest packet with media.
	played *simPacket
	news   bool
}

type simPacket struct {
	rtp.Header
	index   uint64
	payload []byte
}

func newAudit(keys *index.Keys) audit {
	// A Receiver opens what the client sends, so it is given the server's keys as those.
	swapped := index.Keys(slices.Concat(keys[16:32], keys[:16], keys[44:], keys[32:44]))
	return audit{
		open: index.NewReceiver(&swapped), streams: map[uint32]*simStream{},
		rtcp: map[[2]uint32]bool{}, told: map[uint32]bool{}, frames: map[[2]uint32]int{}, sequences: map[uint32][2]uint16{},
	}
}

func (t *simTransport) auditRTCP(datagram []byte) {
	key := [2]uint32{binary.BigEndian.Uint32(datagram[4:]), binary.BigEndian.Uint32(datagram[len(datagram)-4:]) << 1 >> 1}
	t.c.w.require(!t.rtcp[key], "P4", "SRTCP index %d of SSRC %d to %s is used twice", key[1], key[0], t.c.name)
	t.rtcp[key] = true
}

func (t *simTransport) auditRTP(from *simWorker, datagram []byte) *simPacket {
	w, name, p := t.c.w, t.c.name, &simPacket{}
	orPanic(p.Unmarshal(datagram))
	s := t.streams[p.SSRC]
	if s == nil {
		s = &simStream{used: map[uint64]bool{}, spans: map[uint32][2]uint64{}}
		t.streams[p.SSRC] = s
	}
	// Only the true index authenticates, and a zombie's may be far behind.
	var ok bool
	for _, near := range []uint64{s.last - min(s.last, 1<<15), 0} {
		if source := index.ResumeSource(near, time.Minute); !ok {
			p.payload, p.index, ok = t.open.Open(nil, datagram, &source)
		}
	}
	w.require(ok, "P4", "a packet to %s is not under its keys", name)
	w.require(!s.used[p.index], "P4", "index %d of SSRC %d to %s is used twice", p.index, p.SSRC, name)
	s.used[p.index], s.last = true, p.index
	w.seen["packets"]++

	epoch := p.CSRC[0]
	w.require(t.c.room.mayCarry(from, epoch), "P3", "%s sends %s a packet labelled with epoch %d", from.name, name, epoch)
	w.require(epoch >= uint32(from.left[t]), "P3", "%s wakes and sends epoch %d to %s, which had moved on", from.name, epoch, name)
	sequence := binary.BigEndian.Uint16(p.GetExtension(sequenceID))
	if ends, begun := t.sequences[epoch]; begun {
		t.sequences[epoch] = [2]uint16{ends[0], sequence}
	} else {
		t.sequences[epoch] = [2]uint16{sequence, sequence}
	}
	inOrder := true
	for other, span := range s.spans {
		inOrder = inOrder && (other >= epoch || span[1] < p.index) && (other <= epoch || p.index < span[0])
	}
	w.require(inOrder, "P5", "index %d of SSRC %d to %s in epoch %d is out of order with %v", p.index, p.SSRC, name, epoch, s.spans)
	span, begun := s.spans[epoch]
	if !begun {
		span[0] = p.index
	}
	s.spans[epoch] = [2]uint64{min(span[0], p.index), max(span[1], p.index)}
	return p
}

func (t *simTransport) play(p *simPacket) {
	c, w, s := t.c, t.c.w, t.streams[p.SSRC]
	if !t.told[p.SSRC&^1] || !t.keyed {
		return
	}
	// RFC 3711 section 3.3.1: a first packet has rollover count 0, and any other
	// is taken to be within 2^15 of the highest.
	placed := p.index < s.highest+1<<15 || s.highest == 0 && p.index < 1<<16
	w.require(placed, "P5", "%s cannot place index %d of SSRC %d after %d", c.name, p.index, p.SSRC, s.highest)
	if p.PayloadType == vp8Type && s.highest > 0 && p.index > s.highest+1 && p.index < s.highest+16 {
		t.sendRTCP(&rtcp.TransportLayerNack{MediaSSRC: p.SSRC, Nacks: []rtcp.NackPair{{PacketID: uint16(s.highest + 1)}}})
	}
	newest := p.index > s.highest
	s.highest, s.news = max(s.highest, p.index), true

	epoch := c.mark&^(1<<32-1) | uint64(p.CSRC[0])
	if !p.Padding {
		t.frames[[2]uint32(p.mark())]++
	}
	if epoch < c.mark {
		w.seen["stale packets"]++
		return
	}
	if c.mark = epoch; p.Padding {
		return
	}
	if p.PayloadType == rtxType {
		w.seen["retransmissions"]++
	} else if newest {
		if last := s.played; last != nil {
			w.require(int32(p.Timestamp-last.Timestamp) >= 0, "P5", "the timestamps of SSRC %d to %s go back by %d", p.SSRC, c.name, last.Timestamp-p.Timestamp)
		}
		s.played = p
	}
	for i, track := range c.watches.tracks {
		if p.mark()[0] == track.id {
			c.played[i] = w.now
		}
	}
}

// rate is in ticks a millisecond.

// mark returns the track and the frame that the payload ends in.
func (p *simPacket) mark() []uint32 {
	end := p.payload[len(p.payload)-8:]
	return []uint32{binary.BigEndian.Uint32(end), binary.BigEndian.Uint32(end[4:])}
}

func (t *simTransport) blocks() (blocks []rtcp.ReceptionReport) {
	for _, ssrc := range slices.Sorted(maps.Keys(t.streams)) {
		if s := t.streams[ssrc]; s.news && len(blocks) < 31 {
			s.news, blocks = false, append(blocks, rtcp.ReceptionReport{SSRC: ssrc, LastSequenceNumber: uint32(s.highest)})
		}
	}
	return blocks
}
