package forward

import (
	"time"

	"github.com/lanternwork/lantern/internal/media/codec"
	"github.com/lanternwork/lantern/proto/logpb"
)

const (
	// shortestFrame allows for twice the rate of any camera.
	shortestFrame = time.Second / 120
	// replayedFrames allows for those that come from the cache each time a slot starts.
	replayedFrames = 10 * time.Second
	// A slot is logged once it is spareFrames beyond that rate, which leaves the rest of those for the wait.
	spareFrames = 300
	// One that stays so for this long cannot be logged, and changes SSRC.
	outrunTimeout = time.Second
)

// pictureLog is what a successor may know of a slot's picture ids, from which it skips by the time since.
type pictureLog struct {
	proposed, committed pictureMark
	// unlogged says that the slot has changed SSRC since, so no successor would go on with its ids.
	unlogged bool
	// outrunSince is when the slot was first found to be too far ahead, or 0.
	outrunSince time.Duration
}

type pictureMark struct {
	id uint16
	at time.Duration
}

func pictureMarkOf(logged *logpb.Slot) pictureMark {
	return pictureMark{uint16(logged.Picture), time.Duration(logged.TimeUs) * time.Microsecond}
}

// ahead is how many more frames lead from the mark to an id than one each shortestFrame.
func (m pictureMark) ahead(id uint16, now time.Duration) int {
	return int((id-m.id)&codec.PictureMask) - int((now-m.at)/shortestFrame)
}

func (p *pictureLog) start(from pictureMark) { *p = pictureLog{proposed: from, committed: from} }

// outrunsSkip reports that the slot sends frames faster than skipPictures allows for, so that the log must hear of it.
func (s *slot) outrunsSkip(now time.Duration) bool {
	return s.track != nil && s.pictures.proposed.ahead(s.picture, now) > spareFrames
}

// outrunsLog reports that the log has not followed such a slot, as in a store outage.
func (s *slot) outrunsLog(now time.Duration) bool {
	p := &s.pictures
	if !s.watching() || p.unlogged || s.framesAhead(now) <= spareFrames {
		p.outrunSince = 0
	} else if p.outrunSince == 0 {
		p.outrunSince = now
	}
	return p.outrunSince != 0 && now-p.outrunSince >= outrunTimeout
}

// framesAhead counts from whichever mark is worse for a successor to read.
func (s *slot) framesAhead(now time.Duration) int {
	return max(s.pictures.proposed.ahead(s.picture, now), s.pictures.committed.ahead(s.picture, now))
}

// skipCovers reports whether skipPictures allows for a screen's frames from its keyframe on, which go out at once.
func (s *slot) skipCovers(l *layer, now time.Duration) bool {
	key, newest := l.at(l.key), l.at(l.next-1)
	if !l.track.screen() || key == newest || !key.info.Numbered() {
		return true
	}
	return s.framesAhead(now)+int(min(uint64((newest.info.Picture-key.info.Picture)&codec.PictureMask), l.next-l.key)) <= int(replayedFrames/shortestFrame)
}

// skipPictures moves the picture id past any that earlier owners may have used. Skips that no
// packet shows add up, so the slot changes SSRC before the 15-bit id would seem to go back.
func (s *slot) skipPictures(from *logpb.Slot, now time.Duration) {
	// No more frames were sent than indexes, nor than the time since allowed.
	since := max(now-pictureMarkOf(from).at, 0) + replayedFrames
	indexes := from.Media.GetFloor() - from.PictureIndex
	frames := min(indexes, uint64(since/shortestFrame))
	if from.Idle {
		frames = 0
	}
	unshown := uint64(from.Unshown) + frames
	// Firefox's decoder also counts 16-bit sequence numbers from its last picture, whatever padding it has reported since.
	if used := s.track != nil || from.Picture != from.Unshown; used {
		unshown = uint64(from.Unshown) + max(frames, indexes/2)
	}
	// A viewer that cannot follow an SSRC change is better off without one, as most decoders start afresh at a keyframe.
	if unshown >= codec.PictureMask/2 && s.indexes.SSRC() == from.Ssrc && !s.member.transport.Unsignalled {
		s.indexes.ChangeSSRC()
	}
	s.picture, s.unshown, s.loggedUnshown = uint16(from.Picture)+uint16(frames), uint16(unshown), from.Unshown > 0
	// A further successor would skip from the same entry, and get only as far as this and the time since.
	s.pictures.start(pictureMark{s.picture - spareFrames, now})
}
