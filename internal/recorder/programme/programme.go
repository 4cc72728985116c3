// Package programme makes one film of a meeting: one picture at a time, with all voices mixed.
//
// Every frame has the time of its capture on the room's clock. The programme runs a second behind that clock, and gives
// an encoder the picture and the sound of each 30th of a second. So they stay in step however late or slow anything is.
package programme

import (
	"context"
	"fmt"
	"os"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/recorder/capture"
)

const (
	frameRate = 30
	// delay is how long a frame has to arrive. A worker resends, and its successor fetches, up to a second.
	delay = time.Second
	// maxLag is how far the programme may fall behind before it gives up, so that another recorder can try.
	maxLag = 30 * time.Second
	// trial is how much of an untried stream its server must take, before that counts as flowing.
	trial = 4 * time.Second
)

// Config describes a programme. It has either a URL or Segment.
type Config struct {
	FFmpeg string
	Height int
	// Clock is the room's.
	Clock func() time.Time
	// URL is where to send it by RTMP.
	URL string
	// Untried says that the server has never taken this stream. Some look at its first seconds before they refuse its key.
	Untried bool
	// Segment takes it in MPEG-TS pieces that each play by themselves, with the times that they span.
	Segment func(data []byte, from, to time.Time)
}

func (cfg Config) width() int { return cfg.Height * 16 / 9 }

// Programme is a capture.Sink. It begins at the first Tick.
type Programme struct {
	Config
	ctx      context.Context
	cancel   context.CancelFunc
	tasks    *errgroup.Group
	encoder  *encoder
	pictures *pictures
	mixer    *mixer
	// start is time 0, and heard is as in the last Tick.
	start, heard time.Time

	moved *sync.Cond
	// ready is how far all frames have arrived. It is final once closed is set.
	ready  time.Time
	closed bool
}

// Start starts the encoder. The caller must call Close.
func Start(ctx context.Context, cfg Config) (_ *Programme, err error) {
	p := &Programme{Config: cfg, mixer: newMixer(), moved: sync.NewCond(new(sync.Mutex))}
	ctx, p.cancel = context.WithCancel(ctx)
	p.tasks, p.ctx = errgroup.WithContext(ctx)
	p.pictures = newPictures(p.ctx, cfg)
	if p.encoder, err = startEncoder(p.ctx, cfg); err != nil {
		p.cancel()
	}
	return p, err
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
	if p.start.IsZero() {
		p.start = state.Heard
		// ffmpeg reads its two inputs at its own pace, so neither may wait for the other.
		p.tasks.Go(func() error { return p.feed(p.encoder.video, p.pictures.at) })
		p.tasks.Go(func() error { return p.feed(p.encoder.audio, p.mixer.next) })
		p.tasks.Go(func() error { return p.encoder.drain(p.start) })
	}
	p.pictures.follow(state.Tracks, p.Clock())
	p.advance(earlier(p.heard, p.Clock().Add(-delay)), false)
	return context.Cause(p.ctx)
}

// Flowing reports whether the encoder has put anything out. For a stream, its server has then taken it.
func (p *Programme) Flowing() bool {
	return p.encoder.flowing.Load() && (!p.Untried || lengthOf(int(p.encoder.pictures.Load())) > trial)
}

// Close encodes the rest of what was captured.
func (p *Programme) Close() error {
	defer p.cancel()
	p.advance(p.heard, true)
	return p.tasks.Wait()
}

func (p *Programme) advance(ready time.Time, closed bool) {
	p.moved.L.Lock()
	defer p.moved.L.Unlock()
	p.ready, p.closed = ready, closed
	p.moved.Broadcast()
}

// await reports whether the programme goes on to a time, once all frames up to that have arrived.
func (p *Programme) await(at time.Time) bool {
	p.moved.L.Lock()
	defer p.moved.L.Unlock()
	for at.After(p.ready) && !p.closed {
		p.moved.Wait()
	}
	return !at.After(p.ready)
}

// feed gives one of the encoder's inputs its share of each frame's time.
func (p *Programme) feed(input *os.File, share func(at time.Time) ([]byte, error)) error {
	for n := 0; ; n++ {
		at := p.start.Add(lengthOf(n))
		if !p.await(at) {
			return p.encoder.end(input)
		}
		if p.Clock().Sub(at) > maxLag {
			return fmt.Errorf("the encoder is over %v behind: the recorder needs more cores or a lower --capacity", maxLag)
		}
		data, err := share(at)
		if err == nil {
			err = p.encoder.write(input, data)
		}
		if err != nil {
			return err
		}
	}
}

func lengthOf(frames int) time.Duration { return time.Duration(frames) * time.Second / frameRate }

func earlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}
