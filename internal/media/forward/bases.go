package forward

import (
	"cmp"
	"time"

	"github.com/lanternwork/lantern/proto/logpb"
)

// A slot's TL0PICIDX must move forward across a crash. libwebrtc remembers the last 50, and takes a base-layer frame
// whose index it has seen for received, so after a loss it would decode from the wrong picture. With only
// 8 bits no skip is sure to be long enough and short enough, so the log predicts the index from its rate.
const (
	// A slot is logged when it is maxBaseError from the prediction, and a successor goes on baseSkip beyond that.
	maxBaseError, baseSkip = 24, 64
	// An index that may be anywhere goes on by longestSkip at a second keyframe. A receiver would take any more for a step back.
	longestSkip = 126
)

// baseLog is what the log was last told of a slot's TL0PICIDX.
type baseLog struct {
	at      time.Duration
	perHour uint32
	// sent counts the base-layer frames since.
	sent uint32
	next uint8
	// skip is yet to be added, at the next keyframe. Skips that no packet shows must not add up.
	skip uint8
	// astray says that the next keyframe may put the index behind what its receiver has seen.
	astray bool
}

func baseLogOf(logged *logpb.Slot) baseLog {
	return baseLog{at: time.Duration(logged.TimeUs) * time.Microsecond, perHour: logged.BasesPerHour, next: uint8(logged.Base)}
}

func (b *baseLog) predict(at time.Duration) uint8 {
	return b.next + uint8(int64(float64(b.perHour)*(at-b.at).Hours()))
}

// noteBase takes the TL0PICIDX that follows a packet's.
func (s *slot) noteBase(next uint8) {
	if next != s.base {
		s.base = next
		s.bases.sent++
	}
}

func (s *slot) baseIsStale(now time.Duration) bool {
	off := int(int8(s.base - s.bases.predict(now)))
	return max(off, -off) > maxBaseError
}

func (s *slot) proposeBase(news *logpb.Slot, now time.Duration) {
	b := &s.bases
	switch {
	case s.playing() == nil || now-s.stamped > inboundSilence:
		b.perHour = 0
	case now-b.at > inboundSilence/4:
		b.perHour = uint32(float64(b.sent) / (now - b.at).Hours())
	}
	b.at, b.sent, b.next = now, 0, s.base
	news.Base, news.BasesPerHour = uint32(b.next), b.perHour
}

// skipBases follows a crash, whose time is 0 if it is not known.
func (s *slot) skipBases(crashed, now time.Duration) {
	s.base, s.bases.skip = s.bases.predict(cmp.Or(crashed, now)), baseSkip
}

// DoubtBases follows a crash in a store outage, through which the log could not correct its predictions.
func (r *Room) DoubtBases() {
	for _, m := range r.members {
		for s := range m.slots.video() {
			s.bases.astray = s.track != nil
		}
	}
}

// recoverBase follows a slot's start at a keyframe, if its index was astray. VP8 then goes without one, so that libwebrtc forgets
// those that it has seen. VP9 cannot, and asks for another keyframe. Either way the next start passes all that the receiver can have seen.
func (s *slot) recoverBase(g *segment, key *Packet) {
	astray := s.bases.astray && key.info.HasBase()
	s.bases.astray = false
	if !astray {
		return
	}
	s.bases.skip, g.omitsBase = longestSkip, g.layer.format.OmitBase != nil
	if !g.omitsBase {
		s.stuck = true
		s.track.wait()
	}
}
