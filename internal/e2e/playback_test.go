package e2e

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/client"
)

// retransmittedFrames is the most sound that a successor has retransmitted. Only that many frames at the start of an epoch may come in any order.
const retransmittedFrames = int(time.Second / audioInterval)

// playback is what one slot has played, in the order in which a jitter buffer would play it.
type playback struct {
	frames []stampedFrame
	// skips counts the frames that are missing between two of one track.
	skips int
}

type stampedFrame struct {
	client.Frame
	stamp
}

// play checks that a decoder could take f.
func (p *playback) play(f *client.Frame) (stamp, error) {
	s, err := stampOf(f)
	frame := stampedFrame{*f, s}
	frame.Data = nil
	place := p.placeOf(frame)
	before := p.before(place)
	err = cmp.Or(err, frame.checkAfter(before))
	p.skips += frame.missingSince(before)
	if place < len(p.frames) {
		after := p.frames[place]
		err = cmp.Or(err, after.checkAfter(frame))
		p.skips += after.missingSince(frame) - after.missingSince(before)
	}
	p.frames = slices.Insert(p.frames, place, frame)
	return s, err
}

// placeOf puts a frame last, unless it is retransmitted sound that live sound of the same epoch has overtaken.
func (p *playback) placeOf(f stampedFrame) int {
	place := len(p.frames)
	if f.Video || p.before(place-retransmittedFrames).Epoch == f.Epoch {
		return place
	}
	for p.before(place).Origin == f.Origin && p.before(place).number > f.number {
		place--
	}
	return place
}

// before returns the frame before a place, or else an empty one.
func (p *playback) before(place int) stampedFrame {
	if place <= 0 {
		return stampedFrame{}
	}
	return p.frames[place-1]
}

func (p *playback) last() stampedFrame { return p.before(len(p.frames)) }

func (f stampedFrame) checkAfter(last stampedFrame) error {
	s, before := f.stamp, last.stamp
	switch {
	case f.Video && !f.Keyframe && s != (stamp{before.track, before.layer, before.number + 1}):
		return fmt.Errorf("delta frame %+v follows %+v", s, before)
	case !f.Keyframe && f.Epoch == last.Epoch && s.track == before.track && s.number <= before.number:
		return fmt.Errorf("frame %+v follows %+v", s, before)
	case last.SSRC != f.SSRC:
	case int32(f.Timestamp-last.Timestamp) <= 0:
		return fmt.Errorf("timestamp %d of %+v follows %d of %+v", f.Timestamp, s, last.Timestamp, before)
	case f.Video && int16((f.PictureID-last.PictureID)<<1) <= 0:
		return fmt.Errorf("picture id %d of %+v follows %d of %+v", f.PictureID, s, last.PictureID, before)
	}
	return nil
}

func (f stampedFrame) missingSince(last stampedFrame) int {
	if f.track != last.track || f.number <= last.number {
		return 0
	}
	return int(f.number - last.number - 1)
}

func TestPlaybackTakesLateSoundOnlyInItsOwnHole(t *testing.T) {
	type sound struct{ epoch, number, timestamp uint32 }
	var long []sound
	for n := range uint32(retransmittedFrames) {
		long = append(long, sound{2, 15 + n, 150 + 10*n})
	}
	for name, c := range map[string]struct {
		then  []sound
		taken bool
	}{
		"in its hole":                 {[]sound{{2, 12, 120}}, true},
		"twice":                       {[]sound{{2, 12, 120}, {2, 12, 120}}, false},
		"twice, with a new timestamp": {[]sound{{2, 12, 120}, {2, 12, 130}}, false},
		"with a later timestamp":      {[]sound{{2, 12, 150}}, false},
		"before the last epoch's":     {[]sound{{2, 9, 90}}, false},
		"long after the takeover":     {append(long, sound{2, 12, 120}), false},
	} {
		var slot playback
		var err error
		for _, s := range append([]sound{{1, 10, 100}, {2, 14, 140}}, c.then...) {
			if err != nil {
				t.Fatalf("%s: %v", name, err)
			}
			from := client.Origin{Epoch: uint64(s.epoch), Track: 1, SSRC: 1}
			_, err = slot.play(&client.Frame{Origin: from, Timestamp: s.timestamp, Data: stamp{1, 0, s.number}.frame(false)})
		}
		if c.taken != (err == nil) || c.taken && slot.skips != 2 {
			t.Errorf("a frame that comes %s gives %v, with %d skips", name, err, slot.skips)
		}
	}
}
