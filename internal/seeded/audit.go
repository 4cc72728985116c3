package seeded

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/internal/sim/check/tap"
	"github.com/lanternwork/lantern/proto/logpb"
)

// audit checks every packet that any worker sends under a transport's keys,
// delivered or not, and then receives as a stock SRTP implementation would.
type audit struct {
	tap     tap.Tap
	scratch tap.Scratch
	open    *index.Receiver
	streams map[uint32]*simStream
	offers  map[offerings]offered
	// newest is the highest epoch that has sent.
	newest uint32
	// told holds the SSRCs that any Route has named.
	told map[uint32]bool
	// frames counts the packets that were played, by track and frame.
	frames map[[2]uint32]int
	// sequences holds each epoch's first and last transport-wide sequence number.
	sequences map[uint32][2]uint16
	// nominations has all that any worker has sent.
	nominations []nomination
}

const relayedPackets = "packets that a drain relayed"

type simStream struct {
	// These are of the last packet sent.
	epoch uint32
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
	a := audit{
		open: index.NewReceiver(swapped.Derive()), streams: map[uint32]*simStream{},
		told: map[uint32]bool{}, frames: map[[2]uint32]int{}, sequences: map[uint32][2]uint16{}, offers: map[offerings]offered{},
	}
	if err := a.tap.AddKey(keys[16:32], keys[44:]); err != nil {
		panic(err)
	}
	return a
}

func (t *simTransport) inspect(datagram []byte) tap.Packet {
	w := t.c.w
	p, ok := t.tap.Inspect(datagram, w.Now, &t.scratch)
	w.Require(ok, "P4", "a packet to %s is not under its keys", t.c.name)
	w.Require(p.Reused == nil, "P4", "to %s, %v", t.c.name, p.Reused)
	return p
}

func (t *simTransport) auditRTCP(datagram []byte) { t.inspect(datagram) }

func (t *simTransport) auditRTP(from *Worker, datagram []byte) *simPacket {
	w, name, opened := t.c.w, t.c.name, t.inspect(datagram)
	p := &simPacket{index: opened.Index, payload: slices.Clone(opened.Payload)}
	orPanic(p.Unmarshal(datagram))
	s := t.streams[p.SSRC]
	if s == nil {
		s = &simStream{}
		t.streams[p.SSRC] = s
	}
	w.Seen["packets"]++

	epoch := p.CSRC[0]
	w.Require(t.c.room.mayCarry(from, epoch), "P3", "%s sends %s a packet labelled with epoch %d", from.Name, name, epoch)
	w.Require(epoch >= uint32(from.left[t]), "P3", "%s wakes and sends epoch %d to %s, which had moved on", from.Name, epoch, name)
	if claim := t.c.room.Claim; epoch == uint32(claim.Epoch) && from.ID != claim.Owner.Id {
		w.Seen[relayedPackets]++
	}
	if number := p.GetExtension(sequenceID); number != nil {
		t.noteSequence(epoch, binary.BigEndian.Uint16(number))
	} else {
		w.Require(p.isPosted(), "P5", "%s sends %s media with no transport-wide sequence number", from.Name, name)
		t.noteOffer(offerings{epoch, p.SSRC})
	}
	// Only a packet that is not the newest epoch's next can break the order, unless that is broken already.
	_, hasOffers := t.offers[offerings{epoch, p.SSRC}]
	if epoch != s.epoch || epoch != t.newest || p.index != s.last+1 || hasOffers {
		for _, r := range t.tap.Regressions() {
			w.Require(t.isKnownBug(r), "P5", "to %s, %s", name, r.What)
		}
	}
	s.epoch, s.last, t.newest = epoch, p.index, max(t.newest, epoch)
	return p
}

// offerings names the routes that one epoch has posted on one SSRC with no transport-wide number.
type offerings struct{ epoch, ssrc uint32 }

// offered is what held when those were sent.
type offered struct {
	// needless says that one went to a client with a session, or with no outage before it.
	needless bool
	// logged is the log's slots at the first.
	logged []*logpb.Slot
}

func (t *simTransport) noteOffer(those offerings) {
	c := t.c
	o, known := t.offers[those]
	if !known {
		o.logged = c.room.replay(uint64(len(c.room.records))).Member(c.id).GetProgress().GetSlots()
	}
	o.needless = o.needless || c.w.Store.fell == 0 || c.attachment != 0
	t.offers[those] = o
}

// isKnownBug recognizes bug 4481: offers to a client with no signalling, whose SSRC an outage has kept out of the log.
func (t *simTransport) isKnownBug(r tap.Regression) bool {
	o := t.offers[offerings{r.Epoch, r.SSRC}]
	return r.Offer && !o.needless && o.logged != nil && o.logged[index.FirstAudio+r.Slot].Ssrc < r.Reached
}

func (t *simTransport) noteSequence(epoch uint32, sequence uint16) {
	if ends, begun := t.sequences[epoch]; begun {
		t.sequences[epoch] = [2]uint16{ends[0], sequence}
	} else {
		t.sequences[epoch] = [2]uint16{sequence, sequence}
	}
}

// isPosted reports whether the packet holds a route.
func (p *simPacket) isPosted() bool { return !p.Padding && p.CSRC[1] == 0 }

func (t *simTransport) play(p *simPacket) {
	c, w, s := t.c, t.c.w, t.streams[p.SSRC]
	if !t.told[p.SSRC&^1] || !t.keyed {
		return
	}
	// RFC 3711 section 3.3.1: a first packet has rollover count 0, and any other
	// is taken to be within 2^15 of the highest.
	placed := p.index < s.highest+1<<15 || s.highest == 0 && p.index < 1<<16
	w.Require(placed, "P5", "%s cannot place index %d of SSRC %d after %d", c.name, p.index, p.SSRC, s.highest)
	if p.PayloadType == vp8Type && s.highest > 0 && p.index > s.highest+1 && p.index < s.highest+16 {
		t.sendRTCP(&rtcp.TransportLayerNack{MediaSSRC: p.SSRC, Nacks: []rtcp.NackPair{{PacketID: uint16(s.highest + 1)}}})
	}
	newest := p.index > s.highest
	s.highest, s.news = max(s.highest, p.index), true

	epoch := c.mark&^(1<<32-1) | uint64(p.CSRC[0])
	posted := p.isPosted()
	if !p.Padding && !posted {
		t.frames[[2]uint32(p.mark())]++
	}
	if epoch < c.mark {
		w.Seen["stale packets"]++
		return
	}
	c.mark = epoch
	if posted && newest {
		t.followPosted(p.payload)
	}
	if p.Padding || posted {
		return
	}
	if p.PayloadType == rtxType {
		w.Seen["retransmissions"]++
	} else if newest {
		if last := s.played; last != nil {
			w.Require(int32(p.Timestamp-last.Timestamp) >= 0, "P5", "the timestamps of SSRC %d to %s go back by %d", p.SSRC, c.name, last.Timestamp-p.Timestamp)
		}
		s.played = p
	}
	for i, track := range c.watches.tracks {
		if p.mark()[0] == track.id {
			c.played[i] = w.Now
		}
	}
}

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
