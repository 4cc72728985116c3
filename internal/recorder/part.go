package recorder

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/lanternwork/lantern/internal/recorder/capture"
	"github.com/lanternwork/lantern/internal/recorder/ffmpeg"
	"github.com/lanternwork/lantern/internal/recorder/parts"
	"github.com/lanternwork/lantern/internal/recorder/programme"
	"github.com/lanternwork/lantern/internal/room/recording"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/token"
)

// output turns what is captured into one of the formats.
type output interface {
	capture.Sink
	// Flowing may be called only beside the sink's own methods.
	Flowing() bool
	Close() error
}

// part is the sink that joins a capture to its output and its writer. A stream's writer is never given anything to store.
type part struct {
	output
	writer    *parts.Writer
	capturing atomic.Bool
	// encrypted is as in capture.State.
	encrypted atomic.Bool
}

func (p *part) problem() string {
	if p.encrypted.Load() {
		return cmp.Or(p.writer.Problem(), recording.ProblemEncrypted)
	}
	return p.writer.Problem()
}

func (p *part) Tick(state capture.State) error {
	defer func() { p.capturing.Store(p.Flowing()) }()
	p.encrypted.Store(state.Encrypted)
	for _, since := range state.Missing {
		p.writer.Miss(since, state.Heard)
	}
	return cmp.Or(p.writer.Hear(state.Heard), p.output.Tick(state))
}

// record makes one part, and returns once that is stored. Meanwhile it tells the room's owner how things stand.
func (j *job) record() error {
	p := &part{writer: parts.Begin(j.open, j.place, j.assigned.Now.AsTime(), j.holder)}
	p.writer.Describe(j.described.Load())
	done := make(chan error, 1)
	go func() { done <- cmp.Or(j.capture(p), p.writer.Close()) }()
	for ticks := time.Tick(50 * time.Millisecond); ; {
		select {
		case <-ticks:
			p.writer.Describe(j.described.Load())
			j.tell(p.capturing.Load(), p.problem())
		case err := <-done:
			j.tell(false, "")
			return err
		}
	}
}

func (j *job) capture(p *part) (err error) {
	if p.output, err = j.startOutput(p); err != nil {
		return err
	}
	wish := j.assigned.Recording
	director, _ := p.output.(capture.Director)
	vp9, av1 := betterCodecs(j.assigned, j.libraries)
	err = capture.Run(j.running, capture.Config{
		Gateways: j.gateways.inTurn(), Clock: j.clock.now, Director: director, Only: wish.Track, Sink: p,
		VP9: vp9, AV1: av1,
		Token: func(connection int) (string, error) {
			identity := recording.Identity(wish.Id, j.assigned.Part, connection)
			return j.gateways.sign(token.Claims{Room: j.room, Identity: identity, Name: j.Name, Grants: token.Grants{Subscribe: true, Hidden: true}})
		},
	})
	p.capturing.Store(false)
	if errors.Is(err, programme.ErrBehind) { // Another recorder can go on while this one encodes what it holds.
		j.tell(false, err.Error())
		j.quit()
	}
	if !j.isStream() {
		defer p.writer.Pulse(j.open)()
	}
	return cmp.Or(err, p.Close())
}

// betterCodecs reports which of them a part can take. A track's file keeps its codec, so it takes none while an older recorder may have to finish it.
func betterCodecs(assigned *adminpb.Assignment, libraries ffmpeg.Libraries) (vp9, av1 bool) {
	if assigned.Recording.Format != recording.Tracks {
		return true, libraries.AV1
	}
	hasRuns := assigned.Version >= version.TrackRuns
	return hasRuns, hasRuns
}

func (j *job) startOutput(p *part) (output, error) {
	wish, writer := j.assigned.Recording, p.writer
	cfg := programme.Config{FFmpeg: j.FFmpeg, Libraries: j.libraries, Height: int(wish.Height), ID: wish.Id, Layout: wish.Layout, Miss: writer.Miss, Clock: j.clock.now}
	switch wish.Format {
	case recording.Tracks:
		return parts.NewTracks(writer, wish.Started.AsTime(), j.assigned.Now.AsTime()), nil
	case recording.MP4:
		cfg.Segment = writer.AppendProgramme
	case recording.M4A, recording.Ogg:
		cfg.Segment, cfg.Height = writer.AppendProgramme, 0
	case recording.HLS:
		cfg.Segment = writer.AddSegment
	case recording.RTMP:
		destination, err := j.StreamHosts.destination(j.assigned.Url, j.libraries)
		if err != nil {
			return nil, err
		}
		cfg.URL, cfg.Untried = destination, wish.State == recording.Starting
		cfg.Redial = func(failure error) bool { return j.redial(p, failure) }
	default:
		return nil, errors.New("this recorder does not know the format " + wish.Format)
	}
	return programme.Start(j.open, cfg), nil
}

// redial reports whether a stream that has failed must be tried again within its part. That is so while
// the room's owner does not answer, as in a store outage, since no recorder could then be given the next part.
func (j *job) redial(p *part, failure error) bool {
	if !j.reportsLapses.Load() {
		return false
	}
	p.capturing.Store(false)
	j.tell(false, "")
	unanswered, cancel := context.WithTimeout(j.running, shortestTry)
	defer cancel()
	go func() {
		if _, err := j.send(); err == nil {
			cancel()
		}
	}()
	<-unanswered.Done()
	again := errors.Is(unanswered.Err(), context.DeadlineExceeded)
	if again {
		j.log.Warn("trying a stream again, though the room's owner does not answer", "problem", failure)
	}
	return again
}
