package forward

import (
	"encoding/binary"
	"time"

	"github.com/lanternwork/lantern/internal/media/codec"
	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// bookmarkPatience is how long, beyond two round trips, a slot waits for its
	// viewer's bookmark and then for the packets after it.
	bookmarkPatience = 100 * time.Millisecond
	// fetchAhead packets are asked for before the publisher shows how far it has got.
	fetchAhead = 32
)

// bookmark is a VP8 frame's place in a slot's numbering and in its publisher's.
// Every packet carries one in its last two CSRCs. A viewer hands that of its
// last frame to a successor, which carries on from there with no keyframe.
type bookmark struct {
	layer, temporal, base          uint8
	picture, sequence, fromPicture uint16
}

func (g *segment) appendBookmark(b []byte, p *Packet) []byte {
	b = append(b, uint8(g.layer.number)<<2|g.temporal, p.info.Base+g.base)
	b = binary.BigEndian.AppendUint16(b, g.pictureOf(p))
	b = binary.BigEndian.AppendUint16(b, uint16(p.Index))
	return binary.BigEndian.AppendUint16(b, p.info.Picture)
}

func readBookmark(v uint64) *bookmark {
	return &bookmark{
		layer: uint8(v >> 58), temporal: uint8(v>>56) & allTemporal, base: uint8(v >> 48),
		picture: uint16(v >> 32), sequence: uint16(v >> 16), fromPicture: uint16(v),
	}
}

// CarryOn takes a viewer's last frames after a crash.
func (m *Member) CarryOn(frames []*signalpb.LastFrame, now time.Duration) {
	m.awaitsBookmarks, m.bookmarked = false, now
	for _, last := range frames {
		if int(last.Slot) >= len(m.slots)-index.FirstVideo {
			continue
		}
		s, mark := &m.slots[index.FirstVideo+int(last.Slot)], readBookmark(last.Bookmark)
		if t := s.track; t != nil && t.info.Id == last.Track && t.info.Codec == signalpb.Codec_CODEC_VP8 && s.packets == 0 && int(mark.layer) < len(t.layers) {
			s.bookmark = mark
			t.touch()
		}
	}
}

// Fetch has a local publisher send again what followed a viewer's last frame.
func (r *Room) Fetch(last *signalpb.LastFrame, now time.Duration) {
	mark := readBookmark(last.Bookmark)
	l := r.layerOf(last.Track, uint32(mark.layer))
	if l == nil || l.track.publisher == nil || l.in == nil || l.track.audio() || now-r.started > eagerSpan {
		return
	}
	from := index.Extend(indexBase+l.in.newest.index, mark.sequence) + 1
	if l.next == 0 {
		l.first, l.next = from, from
		l.losses.Expect(from, from+fetchAhead, now)
	} else if from < l.first && l.first-from < maxHole {
		l.losses.Expect(from, l.first, now)
		l.first = from
	}
	if l.clock.at == 0 {
		l.clock = clock{l.in.logged.timestamp, l.in.logged.at}
	}
	if m := l.track.publisher; m.live {
		m.repair(now)
	}
}

// carryOn starts a slot after its bookmark, and reports whether it may yet do so.
func (s *slot) carryOn(now time.Duration) (waiting bool) {
	m, t, mark := s.member, s.track, s.bookmark
	patience := 2*m.roundTrip + bookmarkPatience
	if s.packets > 0 || mark == nil {
		return s.packets == 0 && m.awaitsBookmarks && (!m.live || now-m.connected < patience)
	}
	if !m.live || t.heard == 0 {
		return now-m.room.started < eagerSpan
	}
	l := t.layers[mark.layer]
	for i := index.Extend(l.next, mark.sequence) + 1; i < l.next; i++ {
		if p := l.at(i); p != nil && p.info.Start && p.info.Picture == (mark.fromPicture+1)&codec.PictureMask {
			if s.picture, s.base = mark.picture+1, mark.base; p.info.Temporal == 0 {
				s.base++
			}
			s.begin(l, p, now)
			s.playing().temporal, s.keyAt, s.bookmark = mark.temporal, now, nil
			return false
		}
	}
	if now-max(t.since, m.bookmarked) >= patience {
		s.bookmark = nil
	}
	return s.bookmark != nil
}
