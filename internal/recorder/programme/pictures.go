package programme

import (
	"cmp"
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
	arrived []arrival
	cued    []*cue
	// receiving has the feeds of the newest cue.
	receiving map[uint32]*feed

	// The rest belongs to the caller of at. cues begins with the one that holds.
	cues   []*cue
	data   []byte
	canvas canvas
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
	// feeds is by track. A track that leaves the scene and comes back gets a new feed, so that no old picture of it is shown.
	feeds map[uint32]*feed
}

// arrival is a frame on its way to a feed.
type arrival struct {
	to    *feed
	frame videoFrame
}

func newPictures(ctx context.Context, cfg Config) *pictures {
	size := image.Pt(cfg.width(), cfg.Height)
	p := &pictures{Config: cfg, ctx: ctx, names: names{Config: cfg, ctx: ctx}, data: make([]byte, pictureSize(size)), cues: []*cue{{}}}
	p.canvas, p.keyless = canvasOf(p.data, size), make(chan uint32, room.MaxVideoSlots)
	return p
}

// show must come before the frames of any track that is new in the scene.
func (p *pictures) show(scene layout.Scene, at time.Time) {
	var names []string
	for _, tile := range scene {
		names = append(names, tile.Name)
	}
	next := &cue{at: at, scene: scene, names: p.names.order(names), feeds: map[uint32]*feed{}}
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, tile := range scene {
		if tile.Track != 0 {
			next.feeds[tile.Track] = cmp.Or(p.receiving[tile.Track], &feed{Config: p.Config, ctx: p.ctx, keyless: p.keyless, first: 1})
		}
	}
	p.cued, p.receiving = append(p.cued, next), next.feeds
}

func (p *pictures) add(f *client.Frame, at time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if to := p.receiving[f.Track]; to != nil {
		p.arrived = append(p.arrived, arrival{to, videoFrame{
			track: f.Track, codec: f.Codec, at: at, key: f.Keyframe, data: slices.Clone(f.Data), temporal: f.Temporal, layerSync: f.LayerSync,
		}})
	}
}

// take moves what has come since the last call to the caller of at.
func (p *pictures) take() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, each := range p.arrived {
		each.to.add(each.frame)
	}
	p.cues, p.arrived, p.cued = append(p.cues, p.cued...), nil, nil
}

// holds reports whether the next cue's time has come. It waits a little for the first frames of its new tracks, or their cards would flash up.
func (p *pictures) holds(next *cue, at time.Time) bool {
	awaited := func(t layout.Tile) bool {
		f := next.feeds[t.Track]
		return f != nil && f != p.cues[0].feeds[t.Track] && (len(f.frames) == 0 || f.frames[0].at.After(at))
	}
	return !next.at.After(at) && (at.Sub(next.at) > cueTimeout || !slices.ContainsFunc(next.scene, awaited))
}

// advance brings the cues and their feeds to a time.
func (p *pictures) advance(at time.Time) {
	for ; len(p.cues) > 1 && p.holds(p.cues[1], at); p.cues = slices.Delete(p.cues, 0, 1) {
		for track, f := range p.cues[0].feeds {
			if f != p.cues[1].feeds[track] {
				f.stop()
			}
		}
	}
	for _, f := range p.cues[0].feeds {
		f.advance(at)
	}
}

// at returns the picture that is nearest to a time. Times must rise, and the picture is valid until the next call.
func (p *pictures) at(at time.Time) []byte {
	at = at.Add(time.Second / frameRate / 2)
	p.take()
	p.advance(at)
	now := p.cues[0]
	for _, tile := range now.scene { // New decoders start side by side.
		if f := now.feeds[tile.Track]; f != nil {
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
		if f := now.feeds[tile.Track]; f != nil {
			picture = f.picture(tile.Size(), at)
		}
		if fresh || picture != p.shown[i] {
			p.shown[i] = picture
			p.canvas.drawTile(tile, picture, now.names[i]())
		}
	}
	return p.data
}
