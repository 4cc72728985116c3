package check

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"
)

// wire is the part of a participant that sees every datagram at its socket,
// before the emulated network, the replay window and the epoch gate.
type wire struct {
	keys []*key // Newest first.
	// early datagrams fitted no key yet. The worker may send before the
	// client's handshake has finished.
	early []datagram
	slots map[uint32]lane // By SSRC, from all routes.
}

type datagram struct {
	bytes []byte
	at    time.Duration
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
}

// stream is one SSRC's SRTP or SRTCP under one key.
type stream struct {
	ssrc   uint32
	rtcp   bool
	used   []run // In order, and disjoint.
	epochs []reign
	// tags are those of the newest packets. They tell a datagram that the
	// network repeated from a second packet under the same index.
	tags [16]uint32
}

// run is the indexes from first to last.
type run struct{ first, last uint64 }

// reign is what one epoch sent on a stream.
type reign struct {
	epoch          uint32
	first, highest uint64
	at             time.Duration
}

const (
	earlyKept = 64
	// rollovers is how far around the last rollover count an index is looked for.
	rollovers = 16
)

// Scratch is a buffer for the use of one goroutine.
type Scratch [2048]byte

// Keyed records the master key and salt that the worker sends under.
func (p *Participant) Keyed(masterKey, masterSalt []byte) error {
	rtp, err := newSeal(masterKey, masterSalt, rtpLabel)
	if err != nil {
		return err
	}
	rtcp, err := newSeal(masterKey, masterSalt, rtcpLabel)
	if err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	w := &p.wire
	// A new socket reports the keys again. Its indexes must be held against the old one's.
	master := string(masterKey) + string(masterSalt)
	if slices.ContainsFunc(w.keys, func(k *key) bool { return k.master == master }) {
		return nil
	}
	w.keys = slices.Insert(w.keys, 0, &key{master: master, rtp: rtp, rtcp: rtcp})
	if len(w.early) > 0 {
		scratch := new(Scratch)
		w.early = slices.DeleteFunc(w.early, func(d datagram) bool { return p.inspect(d.bytes, d.at, scratch) })
	}
	return nil
}

// Reaches judges a datagram that reached the socket. It keeps none of it.
func (p *Participant) Reaches(d []byte, now time.Duration, scratch *Scratch) {
	if !isSRTP(d) {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.over || p.inspect(d, now, scratch) {
		return
	}
	w := &p.wire
	if len(w.early) == earlyKept {
		w.early = slices.Delete(w.early, 0, 1)
		p.counts[unauthenticated]++
	}
	w.early = append(w.early, datagram{slices.Clone(d), now})
}

// inspect reports whether some key and index protected the datagram.
func (p *Participant) inspect(d []byte, now time.Duration, scratch *Scratch) bool {
	for _, k := range p.wire.keys {
		var s *stream
		var index uint64
		tag := d[len(d)-8:] // SRTCP's index follows its tag.
		if isSRTCP(d) {
			s, index = k.openRTCP(d, scratch)
		} else {
			s, index = k.openRTP(d, scratch)
		}
		if s == nil {
			continue
		}
		if !s.use(index, binary.BigEndian.Uint32(tag)) {
			p.found(IndexReused, now, "%s protected a second packet with index %d%s", s, index, s.history(d))
		}
		if epoch, ok := epochOf(d); ok {
			s.sentUnder(epoch, index, now)
		}
		return true
	}
	return false
}

func epochOf(d []byte) (uint32, bool) {
	if isSRTCP(d) || d[0]&0x0f == 0 {
		return 0, false
	}
	return binary.BigEndian.Uint32(d[rtpHeaderSize:]), true
}

func (k *key) openRTCP(d []byte, scratch *Scratch) (*stream, uint64) {
	ssrc, trailer := binary.BigEndian.Uint32(d[4:]), d[len(d)-4:]
	index := uint64(binary.BigEndian.Uint32(trailer) &^ (1 << 31))
	header := append(append(scratch[:0], d[:rtcpHeaderSize]...), trailer...)
	if !k.rtcp.opens(ssrc, index, d[rtcpHeaderSize:len(d)-4], header, scratch[len(header):]) {
		return nil, 0
	}
	return k.ensure(k.stream(ssrc, true), ssrc, true), index
}

// openRTP tries the nearest index first, and then the others outward from it.
func (k *key) openRTP(d []byte, scratch *Scratch) (*stream, uint64) {
	header := rtpHeaderLength(d)
	if header == 0 {
		return nil, 0
	}
	ssrc, sequence := binary.BigEndian.Uint32(d[8:]), binary.BigEndian.Uint16(d[2:])
	s, nearest := k.stream(ssrc, false), int64(sequence)
	if s != nil {
		highest := s.used[len(s.used)-1].last
		nearest = int64(highest) + int64(int16(sequence-uint16(highest)))
	}
	for try := range int64(2*rollovers + 1) {
		index := nearest + (try+1)/2*(try%2*2-1)<<16
		if index >= 0 && k.rtp.opens(ssrc, uint64(index), d[header:], d[:header], scratch[:]) {
			return k.ensure(s, ssrc, false), uint64(index)
		}
	}
	return nil, 0
}

func (k *key) stream(ssrc uint32, rtcp bool) *stream {
	for _, s := range k.streams {
		if s.ssrc == ssrc && s.rtcp == rtcp {
			return s
		}
	}
	return nil
}

func (k *key) ensure(s *stream, ssrc uint32, rtcp bool) *stream {
	if s == nil {
		s = &stream{ssrc: ssrc, rtcp: rtcp}
		k.streams = append(k.streams, s)
	}
	return s
}

// use reports whether the index was free, or protected this very packet.
func (s *stream) use(index uint64, tag uint32) bool {
	known := &s.tags[index%uint64(len(s.tags))]
	if last := len(s.used) - 1; last >= 0 && s.used[last].last+1 == index {
		s.used[last].last, *known = index, tag
		return true
	}
	i, _ := slices.BinarySearchFunc(s.used, index, func(r run, index uint64) int { return cmp.Compare(r.last, index) })
	if i < len(s.used) && s.used[i].first <= index {
		return *known == tag
	}
	s.used, *known = slices.Insert(s.used, i, run{index, index}), tag
	return true
}

func (s *stream) sentUnder(epoch uint32, index uint64, now time.Duration) {
	for i := len(s.epochs) - 1; i >= 0; i-- {
		if r := &s.epochs[i]; r.epoch == epoch {
			r.highest = max(r.highest, index)
			return
		}
	}
	s.epochs = append(s.epochs, reign{epoch, index, index, now})
}

func (s *stream) String() string {
	if s.rtcp {
		return fmt.Sprintf("SRTCP of SSRC %d", s.ssrc)
	}
	return fmt.Sprintf("SSRC %d", s.ssrc)
}

func (s *stream) history(d []byte) (text string) {
	if epoch, ok := epochOf(d); ok {
		text = fmt.Sprintf(", in epoch %d", epoch)
	}
	for _, r := range s.epochs {
		text += fmt.Sprintf("; epoch %d sent %d to %d", r.epoch, r.first, r.highest)
	}
	return text
}

// name learns which slot each SSRC of a route serves.
func (w *wire) name(ssrcs []uint32) {
	for slot, ssrc := range ssrcs {
		put(&w.slots, ssrc, lane{slot, false})
		if slot >= audioSlots {
			w.slots[ssrc+1] = lane{slot, true}
		}
	}
}

// finish compares the epochs of each lane. It waits for the end because a
// zombie may send at any time, and a packet may come before its route.
func (w *wire) finish(p *Participant) {
	type stretch struct {
		ssrc uint32
		reign
	}
	for _, k := range w.keys {
		lanes := map[lane][]stretch{}
		for _, s := range k.streams {
			l, named := w.slots[s.ssrc]
			if !named {
				l = lane{slot: -int(s.ssrc) - 1}
			}
			for _, r := range s.epochs {
				lanes[l] = append(lanes[l], stretch{s.ssrc, r})
			}
		}
		for l, stretches := range lanes {
			for _, later := range stretches {
				opens := !slices.ContainsFunc(stretches, func(s stretch) bool { return s.epoch == later.epoch && s.at < later.at })
				i := slices.IndexFunc(stretches, func(s stretch) bool {
					return int32(later.epoch-s.epoch) > 0 && cmp.Or(cmp.Compare(later.ssrc, s.ssrc), cmp.Compare(later.first, s.highest)) <= 0
				})
				if opens && i >= 0 {
					p.found(SequenceRegressed, later.at, "slot %d began epoch %d at SSRC %d, index %d, but epoch %d reached SSRC %d, index %d",
						l.slot, later.epoch, later.ssrc, later.first, stretches[i].epoch, stretches[i].ssrc, stretches[i].highest)
				}
			}
		}
	}
	p.counts[unauthenticated] += uint64(len(w.early))
	*w = wire{}
}
