package forward

import (
	"time"

	"github.com/lanternwork/lantern/internal/media/codec"
	"github.com/lanternwork/lantern/internal/media/feedback"
	"github.com/lanternwork/lantern/proto/logpb"
)

const (
	// After a crash each idle stream is probed with every report, this many
	// times, until the receiver shows that it followed the jump.
	maxProbes = 8
	// clockMargin covers the difference between two owners' room clocks.
	clockMargin = 10 * time.Millisecond
	// shortestFrame allows for twice the rate of any camera.
	shortestFrame = time.Second / 120
	// replayedFrames allows for those that come from the cache each time a slot starts.
	replayedFrames = 10 * time.Second
	// A slot is logged once it is spareFrames beyond that rate, which leaves the rest of those for the wait.
	spareFrames = 300
)

// prober takes a member's receiver across the jump in indexes that follows a crash.
type prober struct {
	member *Member
	left   int
}

// start sends at once on every stream, silent ones too. That moves the
// receiver's replay windows past the old owner, which may still be sending.
func (pr *prober) start(now time.Duration) {
	m := pr.member
	for i := range m.slots.all {
		s := &m.slots.all[i]
		s.timestamp, s.stamped = s.rate.ticks(now+s.loggedLead+leadStep+clockMargin), now
	}
	m.out.sendControl(feedback.AppendReceiverReport(m.out.path.Buffer(), 0, nil))
	pr.probe(now)
}

func (pr *prober) probe(now time.Duration) {
	pr.left--
	for s := range pr.member.slots.media() {
		if s.indexes.Media().Jumped() && s.playing() == nil {
			s.pad(false, probePadding, now)
		}
		if s.indexes.RTX().Jumped() {
			s.pad(true, probePadding, now)
		}
	}
}

// outrunsSkip reports that the slot sends frames faster than skipPictures allows for, so that the log must hear of it.
func (s *slot) outrunsSkip(now time.Duration) bool {
	return s.track != nil && s.framesAhead(now) > spareFrames
}

// framesAhead is how many more frames the slot has sent since it was logged than one each shortestFrame.
func (s *slot) framesAhead(now time.Duration) int {
	return int((s.picture-s.loggedPicture)&codec.PictureMask) - int((now-s.pictureLogged)/shortestFrame)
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
// packet shows add up, so the slot rotates before the 15-bit id would seem to go back.
func (s *slot) skipPictures(from *logpb.Slot, now time.Duration) {
	// No more frames were sent than indexes, nor than the time since allowed.
	since := max(now-time.Duration(from.TimeUs)*time.Microsecond, 0) + replayedFrames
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
	if unshown >= codec.PictureMask/2 && s.indexes.SSRC() == from.Ssrc {
		s.indexes.Rotate()
	}
	s.picture, s.unshown, s.loggedUnshown = uint16(from.Picture)+uint16(frames), uint16(unshown), from.Unshown > 0
	// A further successor would skip from the same entry, and get only as far as this and the time since.
	s.loggedPicture, s.pictureLogged = s.picture-spareFrames, now
}
