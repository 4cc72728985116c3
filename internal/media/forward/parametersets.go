package forward

import (
	"iter"
	"time"

	"github.com/lanternwork/lantern/internal/media"
	"github.com/lanternwork/lantern/internal/media/codec"
	"github.com/lanternwork/lantern/internal/media/index"
)

const (
	// maxPreamble is how many packets before an IDR picture its parameter sets are looked for.
	maxPreamble = 64
	// maxLoggedSets bounds the bytes of parameter sets that a stream adds to its room's state. Encoders need 20 to 60.
	maxLoggedSets = 128
)

// keyStart returns the index at which a decoder can start, if p has just made
// that known, or 0. An H.264 keyframe is an IDR picture with the parameter sets
// before it, and those packets may come in any order.
func (l *layer) keyStart(p *Packet) uint64 {
	if p.info.Key {
		return p.Index
	}
	if p.info.Units.Has(codec.IDR) {
		l.idr = max(l.idr, p.Index)
	}
	if p.Index > l.idr {
		return 0
	}
	var found codec.Units
	for i := l.idr; i > l.idr-maxPreamble; i-- {
		earlier := l.at(i)
		if earlier == nil {
			return 0
		}
		if i < l.idr && earlier.info.Units.Has(codec.Slice) {
			break
		}
		found |= earlier.info.Units
		if found.Has(codec.SPS | codec.PPS) {
			return i
		}
	}
	if l.at(l.idr).parameterSets != nil {
		return l.idr
	}
	return 0
}

// noteParameterSets gives the start of a keyframe the parameter sets that it lacks.
func (l *layer) noteParameterSets(p *Packet) {
	if missing := l.parameterSets.Observe(p.Payload, p.info.Units); missing != nil {
		p.parameterSets = new(missing)
	}
}

// parameterSetsToLog returns those that a successor should have for the stream, or nil.
func (in *inbound) parameterSetsToLog() []byte {
	if in.layer == nil || in.layer.in != in || in.layer.next == 0 {
		return in.parameterSets
	}
	if sets := in.layer.parameterSets.Payload(); len(sets) <= maxLoggedSets {
		return sets
	}
	return nil
}

// recallParameterSets gives a run that begins with none those that the log has.
func (l *layer) recallParameterSets() {
	if l.in.parameterSets != nil && l.parameterSets.Payload() == nil {
		l.parameterSets.Restore(l.in.parameterSets)
	}
}

// sendParameterSets goes just ahead of the keyframe that a slot has begun at, under an index of its own.
func (s *slot) sendParameterSets(key *Packet, now time.Duration) {
	m, g := s.member, &s.segments[len(s.segments)-1]
	payloadType, _ := media.PayloadTypes(m.transport, g.layer.track.info.Codec)
	packet := append(m.out.header(payloadType, g.stamp(key.Timestamp), key.Track), *key.parameterSets...)
	if s.transmit(s.indexes.Media(), g.out, packet, now) {
		g.out++
		s.timestamp, s.stamped = g.stamp(key.Timestamp), now
	}
}

// slicesBehind takes a packet that has been sent again. If that had parameter sets, it yields those that begin the slices of their keyframe.
// Chromium drops a slice whose parameter sets it has never had, and does not ask for it.
func (s *slot) slicesBehind(sequence uint16) iter.Seq[uint16] {
	return func(yield func(uint16) bool) {
		out := index.Extend(s.nextIndex(), sequence)
		g := s.segmentAt(out)
		if g == nil || s.sealed != nil {
			return
		}
		sets := g.layer.at(g.in + out - g.out)
		if sets == nil || sets.info.Units&(codec.SPS|codec.PPS) == 0 {
			return
		}
		for i := sets.Index + 1; i < g.end; i++ {
			switch p := g.layer.at(i); {
			case p == nil:
			case p.Timestamp != sets.Timestamp, codec.BeginsIDRSlice(p.Payload) && !yield(sequence+uint16(i-sets.Index)):
				return
			}
		}
	}
}
