package capture

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/knownbug"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const ms = time.Millisecond

// diary is a sink that keeps the time of each frame of sound.
type diary []time.Time

func (d *diary) Frame(_ Track, f *client.Frame) {
	if !f.Video {
		*d = append(*d, f.Captured)
	}
}

func (*diary) Tick(State) error { return nil }

// In each case the second of two seconds of sound comes 700 ms later than its times say.
func TestSoundIsDatedByItsArrivalOnlyAfterAPauseThatItsClockHasLeftOut(t *testing.T) {
	const frames, length, late = 100, 20 * ms, 700 * ms
	steady := func(time.Duration) time.Duration { return late }
	for name, c := range map[string]struct {
		// delay is by the time since the first late frame.
		delay func(time.Duration) time.Duration
		// A sender report puts the times right from this frame on.
		reported   int
		films      bool
		videoDelay time.Duration
		pause      time.Duration
	}{
		"a pause":                       {delay: steady, reported: frames, pause: late},
		"a pause that a report shows":   {delay: steady, reported: 75, pause: late},
		"a pause with a prompt report":  {delay: steady, reported: 58, pause: late},
		"a stall, with timely pictures": {delay: steady, reported: frames, films: true, pause: late},
		"a link that has become slow":   {delay: steady, reported: frames, films: true, videoDelay: late},
		"a burst":                       {delay: func(since time.Duration) time.Duration { return max(late-since, 0) }, reported: frames},
		"a queue that drains":           {delay: func(since time.Duration) time.Duration { return late - since/2 }, reported: frames},
	} {
		var got diary
		d, start, track := newDates(&got), time.Unix(1e9, 0), Track{Track: &signalpb.Track{Id: 7, Participant: 1}}
		for n := range frames {
			captured := start.Add(time.Duration(n) * length)
			now, videoDelay := captured, time.Duration(0)
			if n >= frames/2 {
				now, videoDelay = now.Add(c.delay(time.Duration(n-frames/2)*length)), c.videoDelay
			}
			if n >= c.reported {
				captured = captured.Add(late)
			}
			if c.films {
				d.frame(track, &client.Frame{Origin: client.Origin{Track: 8, Video: true}, Captured: now.Add(-videoDelay)}, now)
			}
			d.frame(track, &client.Frame{Origin: client.Origin{Track: 7}, Captured: captured, Data: []byte{0xf8, 0}}, now)
			d.tick(map[uint32]Track{7: track}, now)
		}
		d.flush()
		if len(got) != frames {
			t.Fatalf("%s: %d frames were handed on", name, len(got))
		}
		for n := 1; n < frames; n++ {
			want := length
			if n == frames/2 {
				want += c.pause
			}
			if step := got[n].Sub(got[n-1]); step != want {
				t.Errorf("%s: frame %d follows after %v, want %v", name, n, step, want)
			}
		}
	}
}

func TestSoundGoesBackToItsOwnTimesOnceASlowLinkHasHealed(t *testing.T) {
	const frames, length, late = 750, 20 * ms, 800 * ms
	var got diary
	d, start, track := newDates(&got), time.Unix(1e9, 0), Track{Track: &signalpb.Track{Id: 7}}
	var captured, now time.Time
	for n := range frames {
		captured = start.Add(time.Duration(n) * length)
		if n >= 50 && n < 125 {
			now = captured.Add(late)
		} else if captured.After(now) {
			now = captured
		}
		d.frame(track, &client.Frame{Origin: client.Origin{Track: 7}, Captured: captured, Data: []byte{0xf8, 0}}, now)
		d.tick(map[uint32]Track{7: track}, now)
	}
	if off := got[frames-1].Sub(captured); off != 0 || !slices.IsSortedFunc(got, time.Time.Compare) {
		t.Errorf("the last frame is %v late, or the times go back", off)
	}
}

// Her frames come at just the times at which they would if she had paused with her clock stopped.
func TestALastingRiseInDelayIsNoPause(t *testing.T) {
	knownbug.Expect(t, "the recording has a silence")
	const frames, length, late = 150, 20 * ms, 800 * ms
	var got diary
	d, start, track := newDates(&got), time.Unix(1e9, 0), Track{Track: &signalpb.Track{Id: 7}}
	for n := range frames {
		captured := start.Add(time.Duration(n) * length)
		now := captured
		if n >= 50 {
			now = captured.Add(late)
		}
		d.frame(track, &client.Frame{Origin: client.Origin{Track: 7}, Captured: captured, Data: []byte{0xf8, 0}}, now)
		d.tick(map[uint32]Track{7: track}, now)
	}
	if silence := got[50].Sub(got[49]) - length; silence > 0 {
		t.Errorf("the recording has a silence of %v", silence)
	}
}
