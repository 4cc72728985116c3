package tap

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/media/speaker"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// stream is one SSRC's SRTP or SRTCP under one key.
type stream struct {
	ssrc  uint32
	rtcp  bool
	used  []run // In order, and disjoint.
	spans []span
	// tags are those of the newest packets. They tell a datagram that the
	// network repeated from a second packet under the same index.
	tags [16]uint32
	// older takes their place if it is set.
	older *[256]uint32
}

// run is the indexes from first to last.
type run struct{ first, last uint64 }

// span is what one epoch sent on a stream.
type span struct {
	ssrc, epoch     uint32
	lowest, highest uint64
	// at and until are the times of its first and last packets.
	at, until time.Duration
	// offered is the lowest SSRC that its packets have offered the slot. It is 0 unless each was such an offer.
	offered uint32
}

// fallsBehind reports whether a span does not follow that of an earlier epoch in the same slot.
func (s span) fallsBehind(earlier span) bool {
	if int32(s.epoch-earlier.epoch) <= 0 {
		return false
	}
	if s.ssrc == earlier.ssrc {
		return s.lowest <= earlier.highest
	}
	return s.ssrc < earlier.ssrc
}

// offersAWayPast reports that a span on a left SSRC holds nothing but offers of an SSRC above the earlier span's.
func (s span) offersAWayPast(earlier span) bool {
	return s.ssrc < earlier.ssrc && s.offered > earlier.ssrc
}

// offerIn returns the fresh SSRC that a crashed owner's successor asks a client to confirm for a talker slot, or 0.
// Such a successor does not know her transport-wide sequence either, so its packet has no extension.
func offerIn(d []byte, route *signalpb.Route, slot int) uint32 {
	const extensionBit = 0x10
	asks := route.GetConfirm() && len(route.Succession) > 0 && d[0]&extensionBit == 0
	if !asks || slot >= min(speaker.TalkerSlots, len(route.Ssrcs)) {
		return 0
	}
	return route.Ssrcs[slot]
}

// routeIn returns the route that an RTP packet holds, or nil. Such a packet is of track 0, which its second CSRC names.
func routeIn(d, payload []byte) *signalpb.Route {
	const paddingBit = 0x20
	if d[0]&0x0f < 2 || d[0]&paddingBit != 0 || binary.BigEndian.Uint32(d[rtpHeaderSize+4:]) != 0 {
		return nil
	}
	var m signalpb.ServerMessage
	if proto.Unmarshal(payload, &m) != nil {
		return nil
	}
	return m.GetRoute()
}

// epochOf reads an RTP packet's first CSRC, where a worker puts the epoch's low bits.
func epochOf(d []byte) (uint32, bool) {
	if isSRTCP(d) || d[0]&0x0f == 0 {
		return 0, false
	}
	return binary.BigEndian.Uint32(d[rtpHeaderSize:]), true
}

// use reports whether the index was free, and if not, whether it protected this very packet.
func (s *stream) use(index uint64, tag uint32) (fresh, repeated bool) {
	known := &s.tags[index%uint64(len(s.tags))]
	if s.older != nil {
		known = &s.older[index%uint64(len(s.older))]
	}
	if last := len(s.used) - 1; last >= 0 && s.used[last].last+1 == index {
		s.used[last].last, *known = index, tag
		return true, false
	}
	i, _ := slices.BinarySearchFunc(s.used, index, func(r run, index uint64) int { return cmp.Compare(r.last, index) })
	if i < len(s.used) && s.used[i].first <= index {
		return false, *known == tag
	}
	s.used, *known = slices.Insert(s.used, i, run{index, index}), tag
	return true, false
}

func (s *stream) sentUnder(epoch uint32, index uint64, offered uint32, now time.Duration) {
	for i := len(s.spans) - 1; i >= 0; i-- {
		if r := &s.spans[i]; r.epoch == epoch {
			r.lowest, r.highest = min(r.lowest, index), max(r.highest, index)
			r.offered, r.until = min(r.offered, offered), now
			return
		}
	}
	s.spans = append(s.spans, span{s.ssrc, epoch, index, index, now, now, offered})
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
	for _, r := range s.spans {
		text += fmt.Sprintf("; epoch %d sent %d to %d", r.epoch, r.lowest, r.highest)
	}
	return text
}
