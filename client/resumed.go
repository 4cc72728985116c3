package client

import (
	"slices"

	"github.com/lanternwork/lantern/internal/media"
)

// After a crash the successor may send media that the failed worker had already forwarded, or that does not follow
// on from it. Nothing is played twice, and no picture is decoded from the wrong one.
const (
	// repeatSeconds is further back than a successor fetches.
	repeatSeconds = 2
	// maxTalkers are remembered, which is some more than there can be audio slots.
	maxTalkers = 48
)

// playhead is the newest timestamp that was played, and the newest of any earlier epoch.
type playhead struct {
	epoch           uint64
	newest, earlier uint32
	hasEarlier      bool
}

// passed reports that an earlier epoch than this one has played up to a timestamp, and no more than a span beyond it.
func (h *playhead) passed(epoch uint64, timestamp, span uint32) bool {
	if epoch != h.epoch {
		return h.epoch != 0 && h.newest-timestamp < span
	}
	return h.hasEarlier && h.earlier-timestamp < span
}

func (h *playhead) play(epoch uint64, timestamp uint32) {
	if epoch != h.epoch {
		*h = playhead{epoch, timestamp, h.newest, h.epoch != 0}
	} else if int32(timestamp-h.newest) > 0 {
		// The earlier one is forgotten long before timestamps could come round to it.
		h.newest, h.hasEarlier = timestamp, h.hasEarlier && timestamp-h.earlier < 1<<30
	}
}

// talker is how far a track has been played, by its publisher's timestamps and on whichever slot.
type talker struct {
	track uint32
	playhead
}

// hears reports whether an audio packet is to be played, and if so notes that.
func (s *slot) hears(p *Packet) bool {
	if p.tag&media.Resumed != 0 && s.sound.passed(p.Epoch, p.Timestamp, repeatSeconds*audioRate) {
		return false
	}
	if p.tag != 0 {
		t, spoken := s.r.talker(p.Track), p.tag.Spoken(p.Timestamp)
		if t.passed(p.Epoch, spoken, 4*repeatSeconds*audioRate) { //mutant:hear-once
			return false
		}
		t.play(p.Epoch, spoken)
	}
	s.sound.play(p.Epoch, p.Timestamp)
	return true
}

// talker returns a track's record, which it moves to the end. The one that has been silent for longest makes room.
func (r *receiver) talker(track uint32) *talker {
	t := talker{track: track}
	if i := slices.IndexFunc(r.talkers, func(t talker) bool { return t.track == track }); i >= 0 {
		t = r.talkers[i]
		r.talkers = slices.Delete(r.talkers, i, i+1)
	} else if len(r.talkers) == maxTalkers {
		r.talkers = slices.Delete(r.talkers, 0, 1)
	}
	r.talkers = append(r.talkers, t)
	return &r.talkers[len(r.talkers)-1]
}

// takes reports whether a video packet that follow has seen may be part of a frame that is played.
func (a *assembler) takes(p *Packet) bool {
	if p.tag&media.Resumed != 0 && (!a.decoding || p.Track != a.frame.Track || p.tag&^media.Resumed != a.tag) { //mutant:resumed-follows
		return false
	}
	a.jumped = a.jumped && (!p.Keyframe || p.tag&media.Resumed != 0)
	return !a.jumped || a.frame.Timestamp-p.Timestamp >= repeatSeconds*videoRate
}
