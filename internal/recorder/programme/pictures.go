package programme

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/recorder/capture"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// pictures says what the programme shows at each time.
type pictures struct {
	Config
	ctx      context.Context
	black    []byte
	decoders map[signalpb.Codec]*decoder
	// newest is the cue of the last frame, which was of track. hidden says that black has been cued since.
	newest cue
	track  uint32
	hidden bool
	// highest is the highest id that the roster has shown. A track above that is so new that the roster lacks it.
	highest uint32

	mu sync.Mutex
	// cues begins with the one that holds.
	cues []cue
	err  error
}

// cue shows a frame from some time on, or black if it has no decoder.
type cue struct {
	at      time.Time
	decoder *decoder
	number  int64
	queued  time.Time
}

// pictureSize is that of a picture in planar YUV 4:2:0.
func (cfg Config) pictureSize() int { return cfg.width() * cfg.Height * 3 / 2 }

func newPictures(ctx context.Context, cfg Config) *pictures {
	const darkest, noColour = 16, 128
	black := slices.Concat(bytes.Repeat([]byte{darkest}, cfg.pictureSize()*2/3), bytes.Repeat([]byte{noColour}, cfg.pictureSize()/3))
	return &pictures{Config: cfg, ctx: ctx, decoders: map[signalpb.Codec]*decoder{}, black: black, cues: []cue{{}}}
}

// add has a frame decoded at once, so that its picture is ready when its time comes.
func (p *pictures) add(f *client.Frame, at time.Time) {
	var err error
	if p.decoders[f.Codec] == nil {
		p.decoders[f.Codec], err = startDecoder(p.ctx, p.Config, f.Codec)
	}
	p.newest, p.track, p.hidden = cue{at: at, decoder: p.decoders[f.Codec], queued: time.Now()}, f.Track, false
	if err == nil {
		p.newest.number, err = p.newest.decoder.decode(f.Data)
	}
	p.push(p.newest, err)
}

// follow takes the last picture away while its track is muted, or once that has ended.
func (p *pictures) follow(tracks map[uint32]capture.Track, now time.Time) {
	track, published := tracks[p.track]
	for id := range tracks {
		p.highest = max(p.highest, id)
	}
	if live := published && !track.Muted || p.track > p.highest; live && p.hidden { // A frame can overtake the news of its unmute.
		p.hidden, p.newest.at = false, now
		p.push(p.newest, nil)
	} else if !live && !p.hidden {
		p.hidden = true
		p.push(cue{at: now}, nil)
	}
}

func (p *pictures) push(c cue, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.cues, p.err = append(p.cues, c), cmp.Or(p.err, err)
}

// due returns the cue that holds at a time, and forgets earlier ones.
func (p *pictures) due(at time.Time) (cue, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for len(p.cues) > 1 && !p.cues[1].at.After(at) {
		p.cues = p.cues[1:]
	}
	return p.cues[0], p.err
}

// at returns the picture that is nearest to a time. Times must rise, and the picture is valid until the next call.
func (p *pictures) at(at time.Time) (picture []byte, err error) {
	c, err := p.due(at.Add(time.Second / frameRate / 2))
	if c.decoder != nil && err == nil {
		picture, err = c.decoder.through(c.number, c.queued)
	}
	if picture == nil {
		return p.black, err
	}
	return picture, err
}
