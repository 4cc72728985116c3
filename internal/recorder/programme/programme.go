// Package programme makes one film of a meeting: its people in a layout, with all voices mixed.
//
// Every frame has the time of its capture on the room's clock. The programme runs a second behind that clock, and gives
// an encoder the picture and the sound of each 30th of a second. So they stay in step however late or slow anything is.
package programme

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/recorder/capture"
	"github.com/lanternwork/lantern/internal/recorder/ffmpeg"
	"github.com/lanternwork/lantern/internal/recorder/layout"
	"github.com/lanternwork/lantern/internal/room/recording"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	frameRate   = 30
	blankHeight = 36
	// delay is how long a frame has to arrive. A worker resends, and its successor fetches, up to a second.
	delay = time.Second
	// maxLag is how far the programme may fall behind before its capture ends, so that another recorder can go on.
	maxLag = 30 * time.Second
	// encoderTries is how many encoders in a row may fail before they make a segment.
	encoderTries = 3
	// trial is how much of an untried stream its server must take, before that counts as flowing.
	trial = 4 * time.Second
)

// ErrBehind ends a capture. The programme can still encode what it holds.
var ErrBehind = fmt.Errorf("the encoder is over %v behind: the recorder needs more cores or a lower --capacity", maxLag)

// Config describes a programme. It has either a URL or Segment.
type Config struct {
	FFmpeg    string
	Libraries ffmpeg.Libraries
	// Height is 0 for sound alone. The programme then has a tiny black picture, by whose keyframes it is cut.
	Height int
	// ID is the recording's. It has Layout unless the roster shows another.
	ID, Layout string
	// Miss takes the times for which a track could not be decoded.
	Miss func(from, to time.Time)
	// Clock is the room's.
	Clock func() time.Time
	// URL is where to send it by RTMP.
	URL *recording.StreamURL
	// Untried says that the server has never taken this stream. Some look at its first seconds before they refuse its key.
	Untried bool
	// Redial is asked whether to connect again, after the failure of a stream that its server has taken before. It may wait.
	Redial func(failure error) bool
	// Segment takes it in MPEG-TS pieces that each play by themselves, with the times that they span.
	Segment func(data []byte, from, to time.Time)
}

func (cfg Config) width() int { return cfg.Height * 16 / 9 }

// Programme is a capture.Sink and a capture.Director. It begins at the first Tick.
type Programme struct {
	Config
	ctx       context.Context
	cancel    context.CancelCauseFunc
	soundOnly bool
	// done has the outcome of the encoding.
	done         chan error
	pictures     *pictures
	mixer        *mixer
	video, audio tape
	// stalled means that a stream's server takes nothing just now.
	flowing, stalled atomic.Bool
	// fed counts the pictures that the encoder has taken, and cut those that are in segments.
	fed, cut atomic.Int64
	// heard is as in the last Tick.
	heard    time.Time
	director layout.Director
	scene    layout.Scene
	// layout is the one that the roster last showed.
	layout string

	moved *sync.Cond
	// start is time 0, and ready is how far all frames have arrived. That is final once closed is set.
	start, ready time.Time
	closed       bool
}

// Start starts the encoder. The caller must call Close.
func Start(ctx context.Context, cfg Config) *Programme {
	soundOnly := cfg.Height == 0
	cfg.Height = cmp.Or(cfg.Height, blankHeight)
	p := &Programme{Config: cfg, soundOnly: soundOnly, done: make(chan error, 1), mixer: newMixer(), moved: sync.NewCond(new(sync.Mutex))}
	p.ctx, p.cancel = context.WithCancelCause(ctx)
	p.pictures = newPictures(p.ctx, cfg)
	p.director.Canvas = p.pictures.canvas.size()
	p.video.share, p.audio.share = p.pictures.at, p.mixer.next
	go func() {
		encode := p.encodeAll
		if cfg.URL != nil {
			encode = p.stream
		}
		err := encode()
		p.cancel(err)
		p.done <- err
	}()
	return p
}

// Direct implements capture.Director.
func (p *Programme) Direct(roster *signalpb.Roster, loudest uint32) map[uint32]int {
	if p.soundOnly {
		return nil
	}
	for _, r := range roster.Recordings {
		if r.Id == p.ID {
			p.layout = r.Layout
		}
	}
	now := p.Clock()
	if scene := p.director.Direct(cmp.Or(p.layout, p.Layout), roster, loudest, now); !slices.Equal(scene, p.scene) {
		p.scene = scene
		if p.heard.IsZero() { // The programme begins a little before its first Tick.
			now = time.Time{}
		}
		p.pictures.show(scene, now)
	}
	layers := map[uint32]int{}
	for _, tile := range p.scene {
		if tile.Track != 0 {
			layers[tile.Track] = tile.Layer
		}
	}
	return layers
}

// KeyframesWanted implements capture.Director.
func (p *Programme) KeyframesWanted() (tracks []uint32) {
	for len(p.pictures.keyless) > 0 {
		tracks = append(tracks, <-p.pictures.keyless)
	}
	return tracks
}

// Frame implements capture.Sink.
func (p *Programme) Frame(_ capture.Track, f *client.Frame) {
	// A frame from the future would hold up those behind it.
	at := earlier(f.Captured, p.Clock().Add(delay))
	if f.Video {
		p.pictures.add(f, at)
	} else {
		p.mixer.add(f, at)
	}
}

// Tick implements capture.Sink.
func (p *Programme) Tick(state capture.State) error {
	p.heard = state.Heard
	p.advance(earlier(p.heard, p.Clock().Add(-delay)), false)
	if p.ctx.Err() == nil && p.heard.Sub(p.start)-lengthOf(int(p.fed.Load())) > maxLag {
		if p.URL != nil { // Nobody wants a stream that late.
			p.cancel(ErrBehind)
		}
		return ErrBehind
	}
	return context.Cause(p.ctx)
}

// Flowing reports whether the encoder has put anything out. For a stream, its server has then taken it, and still does.
func (p *Programme) Flowing() bool { return p.flowing.Load() && p.tried() && !p.stalled.Load() }

func (p *Programme) tried() bool { return !p.Untried || lengthOf(int(p.fed.Load())) > trial }

// Close encodes the rest of what was captured.
func (p *Programme) Close() error {
	if p.heard.IsZero() {
		p.cancel(nil)
		return nil
	}
	p.advance(p.heard, true)
	return <-p.done
}

func (p *Programme) advance(ready time.Time, closed bool) {
	p.moved.L.Lock()
	defer p.moved.L.Unlock()
	if p.start.IsZero() {
		p.start = p.heard
	}
	p.ready, p.closed = ready, closed
	p.moved.Broadcast()
}

// await returns a frame's time once all up to that has arrived, or false if the programme or ctx ends first.
func (p *Programme) await(ctx context.Context, frame int) (at time.Time, goesOn bool) {
	p.moved.L.Lock()
	defer p.moved.L.Unlock()
	for ; ctx.Err() == nil; p.moved.Wait() {
		at = p.start.Add(lengthOf(frame))
		goesOn = !p.start.IsZero() && !at.After(p.ready)
		if goesOn || p.closed {
			return at, goesOn
		}
	}
	return at, false
}

func (p *Programme) wake() {
	p.moved.L.Lock()
	defer p.moved.L.Unlock()
	p.moved.Broadcast()
}

// encodeAll replaces an encoder that dies or stands still, and gives the next all that is not yet in a segment.
func (p *Programme) encodeAll() error {
	for failures := 1; ; failures++ {
		first := p.cut.Load()
		err := p.encode(int(first))
		if p.cut.Load() > first {
			failures = 1
		}
		if err == nil || p.ctx.Err() != nil || failures == encoderTries {
			return err
		}
		slog.Warn("replacing a recording's encoder", "error", err)
	}
}

// stream connects for as long as Redial says so. Each connection begins at the present.
func (p *Programme) stream() error {
	for first := 0; ; {
		err := p.encode(first)
		if err == nil || p.ctx.Err() != nil || !p.tried() {
			return err
		}
		p.flowing.Store(false)
		goesOn := p.Redial(err)
		if goesOn {
			first, goesOn = p.present()
		}
		if !goesOn {
			return err
		}
	}
}

// present returns the first frame that has yet to arrive, and whether any more will.
func (p *Programme) present() (frame int, goesOn bool) {
	p.moved.L.Lock()
	defer p.moved.L.Unlock()
	if p.ready.Before(p.start) {
		return 0, !p.closed
	}
	return int(p.ready.Sub(p.start)*frameRate/time.Second) + 1, !p.closed
}

// encode runs one encoder, from some frame on.
func (p *Programme) encode(first int) error {
	ctx, cancel := context.WithCancel(p.ctx)
	defer cancel()
	tasks, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, p.wake)
	e, err := startEncoder(ctx, p.Config, first)
	if err != nil {
		return err
	}
	// ffmpeg reads its two inputs at its own pace, so neither may wait for the other.
	tasks.Go(func() error { return p.feed(ctx, e, e.video, &p.video, first) })
	tasks.Go(func() error { return p.feed(ctx, e, e.audio, &p.audio, first) })
	tasks.Go(func() error { return e.drain(func() { p.flowing.Store(true) }, p.take) })
	if p.URL != nil {
		tasks.Go(func() error { return e.watch(&p.stalled) })
	}
	return tasks.Wait()
}

// feed gives one of the encoder's inputs its share of each frame's time. What a stream has missed
// is made and dropped, since sound and pictures can be made only in order.
func (p *Programme) feed(ctx context.Context, e *encoder, input *os.File, source *tape, first int) error {
	for frame := min(source.oldest(), first); ; frame++ {
		at, goesOn := p.await(ctx, frame)
		if !goesOn {
			return cmp.Or(ctx.Err(), e.end(input))
		}
		if p.URL != nil {
			source.forget(frame + 1)
		}
		if share := source.play(frame, at); frame >= first {
			if err := e.write(input, share); err != nil {
				return err
			}
		}
		if input == e.video {
			p.fed.Store(int64(frame) + 1)
		}
	}
}

func (p *Programme) take(s segment) {
	end := int(p.cut.Add(int64(s.frames)))
	p.Segment(s.data, p.start.Add(lengthOf(end-s.frames)), p.start.Add(lengthOf(end)))
	p.video.forget(end)
	p.audio.forget(end)
}

func lengthOf(frames int) time.Duration { return time.Duration(frames) * time.Second / frameRate }

func earlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}
