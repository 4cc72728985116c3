package forward

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/media"
	"github.com/lanternwork/lantern/internal/media/feedback"
	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/internal/slice"
	"github.com/lanternwork/lantern/proto/logpb"
)

const (
	// A stream is logged again well before its sequence number could wrap twice,
	// when it falls silent, and when its timestamps stray from what the log predicts.
	inboundStep    = 1 << 14
	inboundSilence = time.Second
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

	// The newest packet, and the one that the log was last told of, as if that had come with the least delay.
	newest, logged sighting
	// quickest is the frame with the least delay since the last checkpoint, and
	// punctual when that last agreed with the log.
	quickest sighting
	punctual time.Duration
	replayGuard
	// labelled says that the log was told of mid and rid, and committed that it has them.
	labelled, committed bool
}

type sighting struct {
	index     uint64
	timestamp uint32
	at        time.Duration
}

func resumeInbound(from *logpb.Inbound, now time.Duration) *inbound {
	logged := sighting{from.Index, from.Timestamp, time.Duration(from.TimeUs) * time.Microsecond}
	return &inbound{
		ssrc: from.Ssrc, mid: from.Mid, rid: from.Rid, rtx: from.Rtx,
		indexes: index.ResumeSource(from.Index, now-logged.at),
		newest:  logged, logged: logged, labelled: true, committed: true, punctual: now, replayGuard: replayGuard{unproven: true},
	}
}

// sight notes an authentic packet. Padding has no timestamp of its own.
func (in *inbound) sight(index uint64, timestamp uint32, media bool, now time.Duration) {
	if index < in.newest.index {
		return
	}
	if in.newest.index, in.newest.at = index, now; media && (timestamp != in.newest.timestamp || in.quickest.at == 0) {
		if in.newest.timestamp = timestamp; in.layer != nil && !in.rtx {
			in.noteDelay(timestamp, now)
		}
	}
}

// progress returns what the log should now be told of the stream, or nil.
func (in *inbound) progress(now time.Duration) *logpb.Inbound {
	correction := in.correction(now)
	if in.mid == "" || !in.indexes.Locked() {
		return nil
	}
	timed := !in.rtx && in.layer != nil
	silent := timed && in.newest.index != in.logged.index && now-in.newest.at > inboundSilence
	if in.labelled && in.newest.index < in.logged.index+inboundStep && !silent && correction == 0 {
		return nil
	}
	logged := in.newest
	if timed && (in.labelled || correction != 0) {
		logged.at += correction - in.lateBy(logged.timestamp, logged.at)
	}
	in.logged, in.labelled = logged, true
	return &logpb.Inbound{
		Ssrc: in.ssrc, Mid: in.mid, Rid: in.rid, Rtx: in.rtx,
		Index: logged.index, Timestamp: logged.timestamp, TimeUs: logged.at.Microseconds(),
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
	if len(m.inbound) == media.MaxInbound {
		oldest := slices.MinFunc(m.inbound, func(a, b *inbound) int {
			return cmp.Compare(media.Worth(a.layer != nil, a.newest.at), media.Worth(b.layer != nil, b.newest.at))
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
