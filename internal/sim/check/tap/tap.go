// Package tap checks the datagrams that pass one way between a worker and a
// client: that no key and index protect two packets (P4), and that each slot's
// indexes rise from one epoch to the next (P5). The simulator, the seeded
// simulation and the end-to-end tests all use it.
package tap

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"
)

// rollovers is how far around the last rollover count an index is looked for.
const rollovers = 16

// Tap is the record of one direction. It is not safe for concurrent use.
type Tap struct {
	// NetworkRepeats allows the very same packet to come twice in quick succession.
	NetworkRepeats bool
	// Resends allows that for a second or more, since a client sends audio again as it was.
	Resends bool

	keys  []*key          // Newest first.
	lanes map[uint32]lane // By SSRC.
}

// lane is a slot's media or its retransmissions, whichever SSRC they have.
type lane struct {
	slot int
	rtx  bool
}

type key struct {
	master    string
	rtp, rtcp seal
	streams   []*stream
	// names are those of the streams. Searching them touches no stream, each of which would be a cache miss.
	names []streamName
}

type streamName struct {
	ssrc uint32
	rtcp bool
}

// Scratch is a buffer for the use of one goroutine.
type Scratch [2048]byte

// Packet is a datagram that one of the keys protected.
type Packet struct {
	Index uint64
	// Payload lies in the Scratch.
	Payload []byte
	// Plain is the whole of an RTP packet under the newest key, decrypted. It lies in the Scratch too, and is nil for any other packet.
	Plain []byte
	// Reused is an error if the index had been used before.
	Reused error
}

// AddKey records a master key and salt of the sender's. A known one keeps its record.
func (t *Tap) AddKey(masterKey, masterSalt []byte) error {
	master := string(masterKey) + string(masterSalt)
	if slices.ContainsFunc(t.keys, func(k *key) bool { return k.master == master }) {
		return nil
	}
	rtp, err := newSeal(masterKey, masterSalt, rtpLabel)
	if err != nil {
		return err
	}
	rtcp, err := newSeal(masterKey, masterSalt, rtcpLabel)
	if err != nil {
		return err
	}
	t.keys = slices.Insert(t.keys, 0, &key{master: master, rtp: rtp, rtcp: rtcp})
	return nil
}

// AddRoute learns which slot each SSRC of a route serves. Inspect finds the routes that come in the media by itself.
func (t *Tap) AddRoute(ssrcs []uint32) {
	if t.lanes == nil {
		t.lanes = map[uint32]lane{}
	}
	for slot, ssrc := range ssrcs {
		t.lanes[ssrc], t.lanes[ssrc+1] = lane{slot, false}, lane{slot, true}
	}
}

// Inspect records a Protected datagram, and reports whether some key and index fit it.
func (t *Tap) Inspect(d []byte, now time.Duration, scratch *Scratch) (p Packet, ok bool) {
	for _, k := range t.keys {
		var s *stream
		if isSRTCP(d) {
			s, p = k.openRTCP(d, scratch)
		} else {
			s, p = k.openRTP(d, scratch)
		}
		if s == nil {
			continue
		}
		if k != t.keys[0] {
			p.Plain = nil
		}
		if t.Resends && s.older == nil {
			s.older = new([256]uint32)
		}
		// SRTCP's index follows its tag, so these bytes are in the tag of both.
		if fresh, repeated := s.use(p.Index, binary.BigEndian.Uint32(d[len(d)-8:])); !fresh && (!repeated || !t.NetworkRepeats && !t.Resends) {
			p.Reused = fmt.Errorf("%s protected a second packet with index %d%s", s, p.Index, s.history(d))
		}
		if epoch, ok := epochOf(d); ok {
			var offered uint32
			if route := routeIn(d, p.Payload); route != nil {
				t.AddRoute(route.Ssrcs)
				offered = offerIn(d, route, t.lanes[s.ssrc].slot)
			}
			s.sentUnder(epoch, p.Index, offered, now)
		}
		return p, true
	}
	return Packet{}, false
}

func (k *key) openRTCP(d []byte, scratch *Scratch) (*stream, Packet) {
	ssrc, trailer := binary.BigEndian.Uint32(d[4:]), d[len(d)-4:]
	index := uint64(binary.BigEndian.Uint32(trailer) &^ (1 << 31))
	header := append(append(scratch[:0], d[:rtcpHeaderSize]...), trailer...)
	plain, ok := k.rtcp.open(ssrc, index, d[rtcpHeaderSize:len(d)-4], header, scratch[len(header):])
	if !ok {
		return nil, Packet{}
	}
	return k.ensure(k.stream(ssrc, true), ssrc, true), Packet{Index: index, Payload: plain}
}

// openRTP tries the nearest index first, and then the others outward from it.
func (k *key) openRTP(d []byte, scratch *Scratch) (*stream, Packet) {
	header := rtpHeaderLength(d)
	if header == 0 {
		return nil, Packet{}
	}
	ssrc, sequence := binary.BigEndian.Uint32(d[8:]), binary.BigEndian.Uint16(d[2:])
	s, nearest := k.stream(ssrc, false), int64(sequence)
	if s != nil {
		highest := s.used[len(s.used)-1].last
		nearest = int64(highest) + int64(int16(sequence-uint16(highest)))
	}
	for try := range int64(2*rollovers + 1) {
		index := nearest + (try+1)/2*(try%2*2-1)<<16
		if index < 0 {
			continue
		}
		if plain, ok := k.rtp.open(ssrc, uint64(index), d[header:], d[:header], scratch[header:]); ok {
			return k.ensure(s, ssrc, false), Packet{Index: uint64(index), Payload: plain, Plain: scratch[:copy(scratch[:], d[:header])+len(plain)]}
		}
	}
	return nil, Packet{}
}

func (k *key) stream(ssrc uint32, rtcp bool) *stream {
	if i := slices.Index(k.names, streamName{ssrc, rtcp}); i >= 0 {
		return k.streams[i]
	}
	return nil
}

func (k *key) ensure(s *stream, ssrc uint32, rtcp bool) *stream {
	if s == nil {
		s = &stream{ssrc: ssrc, rtcp: rtcp}
		k.streams, k.names = append(k.streams, s), append(k.names, streamName{ssrc, rtcp})
	}
	return s
}

// Regression is an epoch that sent on a slot at or below what an earlier epoch sent.
type Regression struct {
	// The later epoch sent on the SSRC from At until Until.
	SSRC      uint32
	At, Until time.Duration
	What      string
	// Epoch is the later one's low bits. The earlier one had sent on the SSRC Reached since the time Left.
	Epoch, Reached uint32
	Slot           int
	Left           time.Duration
	// Offer says that the later epoch sent nothing there but routes that ask the client to confirm an SSRC above the earlier one's.
	// That is open bug 4481 if the store was down when the slot moved, and the client had not resumed by the last of them. Only the caller can know.
	Offer bool
}

// Regressions compares the epochs of each slot. A zombie may send at any time,
// and a packet may come before its route, so only the last call is complete.
func (t *Tap) Regressions() (found []Regression) {
	for _, k := range t.keys {
		var order []lane
		spans := map[lane][]span{}
		for _, s := range k.streams {
			l, named := t.lanes[s.ssrc]
			if !named {
				l = lane{slot: -int(s.ssrc) - 1}
			}
			if !slices.Contains(order, l) {
				order = append(order, l)
			}
			spans[l] = append(spans[l], s.spans...)
		}
		for _, l := range order {
			for _, later := range spans[l] {
				found = append(found, later.regressions(l.slot, spans[l])...)
			}
		}
	}
	return found
}

// regressions compares a span with all of its slot's. It stops at the first regression that is no offer.
func (s span) regressions(slot int, all []span) (found []Regression) {
	for _, earlier := range all {
		if !s.fallsBehind(earlier) {
			continue
		}
		r := Regression{SSRC: s.ssrc, At: s.at, Until: s.until, Epoch: s.epoch, Reached: earlier.ssrc, Slot: slot, Left: earlier.at, Offer: s.offersAWayPast(earlier)}
		r.What = fmt.Sprintf("slot %d had SSRC %d, index %d in epoch %d, but epoch %d reached SSRC %d, index %d",
			slot, s.ssrc, s.lowest, s.epoch, earlier.epoch, earlier.ssrc, earlier.highest)
		if !r.Offer {
			return []Regression{r}
		}
		found = append(found, r)
	}
	return found
}
