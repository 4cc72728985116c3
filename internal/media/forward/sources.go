package forward

import (
	"cmp"
	"encoding/binary"
	"slices"
	"unicode/utf8"

	"github.com/pion/rtp"

	"github.com/lanternwork/lantern/internal/media"
	"github.com/lanternwork/lantern/internal/slice"
)

// sources matches the SSRCs that a member sends to the layers of the tracks that it has published.
type sources struct {
	member  *Member
	inbound []*inbound
	tracks  []*track
	budget  budget
}

func (all *sources) find(ssrc uint32) *inbound {
	for _, in := range all.inbound {
		if in.ssrc == ssrc {
			return in
		}
	}
	return nil
}

// remember adds a stream, at the cost of another if it must.
func (all *sources) remember(in *inbound) {
	if len(all.inbound) == media.MaxInbound {
		oldest := slices.MinFunc(all.inbound, func(a, b *inbound) int {
			return cmp.Compare(media.Worth(a.layer != nil, a.newest.at), media.Worth(b.layer != nil, b.newest.at))
		})
		all.inbound = slice.Without(all.inbound, oldest)
	}
	all.inbound = append(all.inbound, in)
}

// label says which layer a stream carries.
func (all *sources) label(in *inbound, mid, rid string, rtx bool) {
	if in.mid != mid || in.rid != rid || in.rtx != rtx {
		in.mid, in.rid, in.rtx, in.labelled, in.committed = mid, rid, rtx, false, false
	}
	all.bind(in)
}

func (all *sources) bind(in *inbound) {
	in.layer = nil
	for _, t := range all.tracks {
		for i, l := range t.layers {
			named := len(t.layers) == 1 || t.info.Layers[i].Rid == in.rid || t.info.Scalable && in.rid == ""
			if t.info.Mid == in.mid && named && !l.dealt() {
				in.layer = l
			}
		}
	}
	if l := in.layer; l != nil && !in.rtx {
		if vacant := l.in == nil || l.next == 0 && in.newest.at > l.in.newest.at; vacant {
			l.in = in
		}
	}
}

// own makes the member the publisher of tracks.
func (all *sources) own(tracks ...*track) {
	all.tracks = append(all.tracks, tracks...)
	all.bindAll()
	for _, t := range tracks {
		t.publisher = all.member
		all.declare(t)
	}
}

// declare labels the SSRCs that a track's request named.
func (all *sources) declare(t *track) {
	for _, layer := range t.info.Layers {
		for i, ssrc := range []uint32{layer.Ssrc, layer.RtxSsrc} {
			if ssrc == 0 {
				continue
			}
			if all.find(ssrc) == nil {
				all.remember(&inbound{ssrc: ssrc})
			}
			all.label(all.find(ssrc), t.info.Mid, layer.Rid, i == 1)
		}
	}
}

func (all *sources) disown(t *track) {
	t.publisher = nil
	all.tracks = slice.Without(all.tracks, t)
	for _, l := range t.layers {
		l.restart(l.run + 1)
		if l.in != nil {
			l.in.shut()
		}
		l.in = nil
	}
	all.bindAll()
}

func (all *sources) bindAll() {
	for _, in := range all.inbound {
		all.bind(in)
	}
}

// readLabels learns what a stream is from the header extensions that a sender
// attaches until its first receiver report (RFC 8843, RFC 8852).
func (all *sources) readLabels(in *inbound, header *rtp.Header) {
	t := all.member.transport
	rtx := media.IsRTX(t, header.PayloadType)
	mid, rid := extension(header, t.MidExtension), extension(header, t.RidExtension)
	if repaired := extension(header, t.RepairedRidExtension); rtx && len(repaired) > 0 {
		rid = repaired
	}
	if len(mid) > 0 && isLabel(mid) && isLabel(rid) {
		all.label(in, string(mid), string(rid), rtx)
	}
}

// SendsVideo reports whether a datagram claims to be RTP of one of the member's video streams. It decrypts nothing.
func (m *Member) SendsVideo(datagram []byte) bool {
	if !IsRTP(datagram) {
		return false
	}
	in := m.sources.find(binary.BigEndian.Uint32(datagram[8:]))
	return in != nil && in.layer != nil && !in.layer.track.audio()
}

func isLabel(text []byte) bool { return len(text) <= media.MaxLabel && utf8.Valid(text) }
