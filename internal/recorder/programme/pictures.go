package programme

import (
	"context"
	"image"
	"slices"
	"sync"
	"time"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/recorder/layout"
	"github.com/lanternwork/lantern/internal/room"
)

// cueTimeout is how long a scene may wait for a track.
const cueTimeout = 700 * time.Millisecond

// pictures draws the programme's picture for each time.
type pictures struct {
	Config
	ctx   context.Context
	names names
	// keyless takes the tracks that need a keyframe.
	keyless chan uint32

	mu sync.Mutex
	// These wait for take.
	arrived []videoFrame
	cued    []*cue

	// The rest belongs to the caller of at. cues begins with the one that holds.
	cues   []*cue
	data   []byte
	canvas canvas
	feeds  map[uint32]*feed
	// The canvas has the tiles of drawn, with the pictures in shown.
	drawn *cue
	shown []*canvas
}

// cue shows a scene from some time on.
type cue struct {
	at    time.Time
	scene layout.Scene
	// names has one for each tile.
	names []func() lettering
}

func (c *cue) shows(track uint32) bool {
	return slices.ContainsFunc(c.scene, func(t layout.Tile) bool { return t.Track == track })
}

func newPictures(ctx context.Context, cfg Config) *pictures {
	size := image.Pt(cfg.width(), cfg.Height)
	p := &pictures{Config: cfg, ctx: ctx, names: names{Config: cfg, ctx: ctx}, data: make([]byte, pictureSize(size)), feeds: map[uint32]*feed{}, cues: []*cue{{}}}
	p.canvas, p.keyless = canvasOf(p.data, size), make(chan uint32, room.MaxVideoSlots)
	return p
}

// show must come before the frames of any track that is new in the scene.
func (p *pictures) show(scene layout.Scene, at time.Time) {
	var names []string
	for _, tile := range scene {
		names = append(names, tile.Name)
	}
	next := &cue{at: at, scene: scene, names: p.names.order(names)}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.cued = append(p.cued, next)
}

func (p *pictures) add(f *client.Frame, at time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.arrived = append(p.arrived, videoFrame{
		track: f.Track, codec: f.Codec, at: at, key: f.Keyframe, data: slices.Clone(f.Data), temporal: f.Temporal, layerSync: f.LayerSync,
	})
}

// take moves what has come since the last call to the caller of at.
func (p *pictures) take() (arrived []videoFrame) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.cues = append(p.cues, p.cued...)
	arrived, p.arrived, p.cued = p.arrived, nil, nil
	return arrived
}

// holds reports whether the next cue's time has come. It waits a little for the first frames of its new tracks, or their cards would flash up.
func (p *pictures) holds(next *cue, at time.Time) bool {
	awaited := func(t layout.Tile) bool {
		f := p.feeds[t.Track]
		return t.Track != 0 && !p.cues[0].shows(t.Track) && (f == nil || f.due == 0)
	}
	return !next.at.After(at) && (at.Sub(next.at) > cueTimeout || !slices.ContainsFunc(next.scene, awaited))
}

// at returns the picture that is nearest to a time. Times must rise, and the picture is valid until the next call.
func (p *pictures) at(at time.Time) []byte {
	at = at.Add(time.Second / frameRate / 2)
	p.feed(p.take(), at)
	for len(p.cues) > 1 && p.holds(p.cues[1], at) {
		p.cues = p.cues[1:]
	}
	now := p.cues[0]
	for _, tile := range now.scene { // New decoders start side by side.
		if f := p.feeds[tile.Track]; f != nil {
			f.halfRate = tile.HalfRate
			f.fit(tile.Size(), at)
		}
	}
	fresh := now != p.drawn
	if fresh {
		p.drawn, p.shown = now, make([]*canvas, len(now.scene))
		p.canvas.fill(backgroundColour)
	}
	for i, tile := range now.scene {
		var picture *canvas
		if f := p.feeds[tile.Track]; f != nil {
			picture = f.picture(tile.Size(), at)
		}
		if fresh || picture != p.shown[i] {
			p.shown[i] = picture
			p.canvas.drawTile(tile, picture, now.names[i]())
		}
	}
	return p.data
}

// feed gives frames to their tracks' feeds, and ends those that no cue needs.
func (p *pictures) feed(arrived []videoFrame, at time.Time) {
	for _, frame := range arrived {
		if p.feeds[frame.track] == nil {
			p.feeds[frame.track] = &feed{Config: p.Config, ctx: p.ctx, keyless: p.keyless, first: 1}
		}
		p.feeds[frame.track].add(frame)
	}
	for track, f := range p.feeds {
		if !p.cues[0].shows(track) {
			f.stop()
			f.started, f.blindSince = time.Time{}, time.Time{}
		}
		f.advance(at)
		if !slices.ContainsFunc(p.cues, func(c *cue) bool { return c.shows(track) }) {
			delete(p.feeds, track)
		}
	}
}
