package forward

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/media/feedback"
	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/slice"
	"github.com/lanternwork/lantern/proto/logpb"
)

const (
	// A stream is logged again well before its sequence number could wrap twice,
	// when it falls silent, and when its timestamps stray from what the log predicts.
	inboundStep    = 1 << 14
	inboundSilence = time.Second
	inboundDrift   = 200 * time.Millisecond

	// A successor has no replay window. For its first moments it refuses packets
	// whose timestamps are older than this; after them, live ones have set the window.
	replayAge   = 2 * inboundDrift
	replayWatch = time.Second
)

// inbound is one SSRC that a member sends.
type inbound struct {
	ssrc     uint32
	mid, rid string
	rtx      bool
	// layer is nil while no track has the MID.
	layer     *layer
	indexes   index.Source
	reception feedback.Reception

	// The newest packet, and the one that the log was last told of.
	newest, logged sighting
	// labelled says that the log was told of mid and rid, and committed that it has them.
	labelled, committed bool
}

type sighting struct {
	index     uint64
	timestamp uint32
	at        time.Duration
}

// sequences is the span of transport-wide sequence numbers that a member has
// sent to this owner. It is 0 to 0 before the first.
type sequences struct{ first, newest uint64 }

func (s *sequences) add(sequence uint16) {
	if s.first == 0 {
		s.first = indexBase + uint64(sequence)
	}
	s.newest = max(s.newest, index.Extend(max(s.newest, s.first), sequence))
}

func (s *sequences) precedes(sequence uint16) bool { return index.Extend(s.newest, sequence) < s.first }

func resumeInbound(from *logpb.Inbound, now time.Duration) *inbound {
	logged := sighting{from.Index, from.Timestamp, time.Duration(from.TimeUs) * time.Microsecond}
	return &inbound{
		ssrc: from.Ssrc, mid: from.Mid, rid: from.Rid, rtx: from.Rtx,
		indexes: index.ResumeSource(from.Index, now-logged.at),
		newest:  logged, logged: logged, labelled: true, committed: true,
	}
}

// lateBy returns how far a timestamp seen at some time lags the log's prediction.
func (in *inbound) lateBy(timestamp uint32, at time.Duration) time.Duration {
	rate := in.layer.track.rate
	return rate.between(timestamp, in.logged.timestamp+rate.ticks(at-in.logged.at))
}

// stale reports that the log should hear of the stream.
func (in *inbound) stale(now time.Duration) bool {
	switch {
	case in.mid == "" || !in.indexes.Locked():
		return false
	case !in.labelled || in.newest.index >= in.logged.index+inboundStep:
		return true
	case in.rtx || in.layer == nil || in.newest.index == in.logged.index:
		return false
	}
	return now-in.newest.at > inboundSilence || in.lateBy(in.newest.timestamp, in.newest.at).Abs() > inboundDrift
}

func (in *inbound) propose() *logpb.Inbound {
	in.logged, in.labelled = in.newest, true
	return &logpb.Inbound{
		Ssrc: in.ssrc, Mid: in.mid, Rid: in.rid, Rtx: in.rtx,
		Index: in.newest.index, Timestamp: in.newest.timestamp, TimeUs: in.newest.at.Microseconds(),
	}
}

func (m *Member) inboundOf(ssrc uint32) *inbound {
	for _, in := range m.inbound {
		if in.ssrc == ssrc {
			return in
		}
	}
	return nil
}

// remember adds a stream, at the cost of another if it must.
func (m *Member) remember(in *inbound) {
	if len(m.inbound) == room.MaxInbound {
		oldest := slices.MinFunc(m.inbound, func(a, b *inbound) int {
			return cmp.Compare(room.Worth(a.layer != nil, a.newest.at), room.Worth(b.layer != nil, b.newest.at))
		})
		m.inbound = slice.Without(m.inbound, oldest)
	}
	m.inbound = append(m.inbound, in)
}

// label says which layer a stream carries.
func (m *Member) label(in *inbound, mid, rid string, rtx bool) {
	if in.mid != mid || in.rid != rid || in.rtx != rtx {
		in.mid, in.rid, in.rtx, in.labelled, in.committed = mid, rid, rtx, false, false
	}
	m.bind(in)
}

func (m *Member) bind(in *inbound) {
	in.layer = nil
	for _, t := range m.tracks {
		for i, l := range t.layers {
			if t.info.Mid == in.mid && (len(t.layers) == 1 || t.info.Layers[i].Rid == in.rid) {
				in.layer = l
			}
		}
	}
	if l := in.layer; l != nil && !in.rtx && (l.in == nil || l.next == 0 && in.newest.at > l.in.newest.at) {
		l.in = in
	}
}

// own makes the member the publisher of tracks.
func (m *Member) own(tracks ...*track) {
	m.tracks = append(m.tracks, tracks...)
	m.bindAll()
	for _, t := range tracks {
		t.publisher = m
		m.declare(t)
	}
}

// declare labels the SSRCs that a track's request named.
func (m *Member) declare(t *track) {
	for _, layer := range t.info.Layers {
		for i, ssrc := range []uint32{layer.Ssrc, layer.RtxSsrc} {
			if ssrc == 0 {
				continue
			}
			if m.inboundOf(ssrc) == nil {
				m.remember(&inbound{ssrc: ssrc})
			}
			m.label(m.inboundOf(ssrc), t.info.Mid, layer.Rid, i == 1)
		}
	}
}

func (m *Member) disown(t *track) {
	t.publisher = nil
	m.tracks = slice.Without(m.tracks, t)
	for _, l := range t.layers {
		l.restart(l.run + 1)
		l.in = nil
	}
	m.bindAll()
}

func (m *Member) bindAll() {
	for _, in := range m.inbound {
		m.bind(in)
	}
}
