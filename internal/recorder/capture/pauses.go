package capture

import (
	"maps"
	"slices"
	"time"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/media/codec"
)

// A sender may stop its RTP clock while it sends nothing, as a bot does between sentences and a browser in a stall.
// Its next sound is then dated as if there had been no pause, until its next sender report. Sound that the network has
// held up seems as late at first, but comes in a burst. So the recorder waits a moment to see which it is.
const (
	// A frame that is shortestPause later than the one before it may follow such a pause.
	shortestPause = 150 * time.Millisecond
	// It does if the frames of the next trialSpan, which must hold leastEvidence of sound, are all as late to within steadyWithin.
	trialSpan, leastEvidence, steadyWithin = 200 * time.Millisecond, 100 * time.Millisecond, 60 * time.Millisecond
	// Times of capture that leap by leastCorrection have been corrected, or show a pause by themselves.
	leastCorrection = 40 * time.Millisecond
	// A pause that turns out to have been the link's delay is taken back by one part in catchUp of the sound that follows.
	catchUp = 10
)

// dates hands frames on to a sink, with the pauses that their senders' clocks have left out.
type dates struct {
	sink   Sink
	voices map[uint32]*pauses
	// pictures has each participant's newest.
	pictures map[uint32]arrival
}

type arrival struct {
	at    time.Time
	delay time.Duration
}

func newDates(sink Sink) dates {
	return dates{sink: sink, voices: map[uint32]*pauses{}, pictures: map[uint32]arrival{}}
}

func (d *dates) frame(track Track, f *client.Frame, now time.Time) {
	if f.Video {
		d.pictures[track.GetParticipant()] = arrival{now, now.Sub(f.Captured)}
		d.sink.Frame(track, f)
		return
	}
	voice := d.voices[f.Track]
	if voice == nil {
		voice = new(pauses)
		d.voices[f.Track] = voice
	}
	voice.track = track
	if voice.leapTo(f) > 0 { // What follows says nothing of the frames on trial.
		d.release(voice)
	}
	if dated := *f; voice.add(&dated, now) {
		d.sink.Frame(track, &dated)
	}
}

// tick ends the trials that are due, and forgets what is no longer needed.
func (d *dates) tick(published map[uint32]Track, now time.Time) {
	maps.DeleteFunc(d.pictures, func(_ uint32, newest arrival) bool { return now.Sub(newest.at) > 2*trialSpan })
	for id, voice := range d.voices {
		_, found := published[id]
		if !found || now.Sub(voice.heldAt) >= trialSpan {
			d.release(voice)
		}
		if !found {
			delete(d.voices, id)
		}
	}
}

// flush hands on all that is held.
func (d *dates) flush() {
	for _, voice := range d.voices {
		d.release(voice)
	}
}

func (d *dates) release(voice *pauses) {
	for _, f := range voice.release(d.pictures[voice.track.GetParticipant()].delay) {
		d.sink.Frame(voice.track, f)
	}
}

// pauses dates one track's sound.
type pauses struct {
	track Track
	// shift is added to each time of capture.
	shift time.Duration
	// captured is the newest frame's own time, and delay how long after its corrected time it came.
	captured time.Time
	delay    time.Duration
	// held are the frames on trial, with their delays, since heldAt. before is the delay of the last frame that needed no shift.
	held   []*client.Frame
	delays []time.Duration
	heldAt time.Time
	before time.Duration
}

// add corrects a frame's time of capture, and reports whether it can go on. Otherwise a copy is kept for release.
func (p *pauses) add(f *client.Frame, now time.Time) bool {
	step, first := f.Captured.Sub(p.captured), p.captured.IsZero()
	p.shift = max(p.shift-p.leapTo(f), 0)
	if step > 0 {
		p.captured = f.Captured
	}
	if early := p.before - now.Sub(f.Captured.Add(p.shift)); early > 0 && step > 0 {
		p.shift -= min(early, step/catchUp, p.shift)
	}
	f.Captured = f.Captured.Add(p.shift)
	delay := now.Sub(f.Captured)
	if step > 0 {
		if !first && p.held == nil && delay-p.delay >= shortestPause {
			p.held, p.delays, p.heldAt = []*client.Frame{}, nil, now
			if p.shift == 0 {
				p.before = p.delay
			}
		}
		p.delay = delay
	}
	if p.held == nil {
		return true
	}
	kept := *f
	kept.Data = slices.Clone(f.Data)
	p.held, p.delays = append(p.held, &kept), append(p.delays, delay)
	return false
}

// leapTo returns by how much the times of capture leap at a frame, or 0 if that is under leastCorrection.
func (p *pauses) leapTo(f *client.Frame) time.Duration {
	if leap := f.Captured.Sub(p.captured) - codec.OpusDuration(f.Data); leap >= leastCorrection {
		return leap
	}
	return 0
}

// release ends any trial, and returns its frames. videoDelay is that of the sender's newest picture, or 0.
// If her pictures are late too then her link is, and the sound must stay in step with them.
func (p *pauses) release(videoDelay time.Duration) []*client.Frame {
	held := p.held
	p.held = nil
	if len(held) == 0 || held[len(held)-1].Captured.Sub(held[0].Captured) < leastEvidence {
		return held
	}
	least := slices.Min(p.delays)
	steady := slices.Max(p.delays)-least <= steadyWithin
	if pause := least - max(p.before, videoDelay); steady && pause >= shortestPause-steadyWithin {
		p.shift, p.delay = p.shift+pause, p.delay-pause
		for _, f := range held {
			f.Captured = f.Captured.Add(pause)
		}
	}
	return held
}
