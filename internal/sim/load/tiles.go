package load

import (
	"slices"
	"time"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/sim/check"
	"github.com/lanternwork/lantern/internal/sim/scenario"
	"github.com/lanternwork/lantern/internal/slice"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// tile is what a person wants on a video slot.
type tile struct {
	camera  *capture
	layer   int
	choices int // How many were made. Only the newest is worth repeating.
}

func (r *room) cameraOn(c *capture) {
	c.start(0)
	r.cameras = append(r.cameras, c)
	for _, p := range r.people {
		p.fillTiles()
	}
}

func (r *room) cameraOff(c *capture) {
	if !slices.Contains(r.cameras, c) {
		return
	}
	c.stop()
	r.cameras = slice.Without(r.cameras, c)
	for _, p := range r.people {
		if slot := p.slotOf(c); slot >= 0 {
			p.tiles[slot].camera = nil
			p.tiles[slot].choices++
			p.fillTiles()
		}
	}
}

func (p *person) slotOf(c *capture) int {
	return slices.IndexFunc(p.tiles, func(t tile) bool { return t.camera == c })
}

// unwatched picks a camera that the person could add, if there is one.
func (p *person) unwatched() *capture {
	return pick(p.room.cameras, p.random, func(c *capture) bool { return c.p != p && p.slotOf(c) < 0 })
}

func (p *person) fillTiles() {
	for p.joined && !p.leaving && p.slotOf(nil) >= 0 {
		slot, camera := p.slotOf(nil), p.unwatched()
		if camera == nil {
			return
		}
		p.watch(slot, camera, p.random.IntN(p.layers(slot)), p.room.g.now())
	}
}

// layers is how many a slot may choose from: only one tile is large enough for HD.
func (p *person) layers(slot int) int {
	if p.room.group.Media.Kind == scenario.HD && slot > 0 {
		return len(p.room.sizes) - 1
	}
	return len(p.room.sizes)
}

// anyTile picks a slot that shows something, or returns -1.
func (p *person) anyTile() int {
	t := pick(p.tiles, p.random, func(t tile) bool { return t.camera != nil })
	if t.camera == nil {
		return -1
	}
	return p.slotOf(t.camera)
}

func (p *person) switchLayer(due time.Duration) {
	if slot := p.anyTile(); slot >= 0 {
		t, layers := p.tiles[slot], p.layers(slot)
		p.watch(slot, t.camera, (t.layer+1+p.random.IntN(max(1, layers-1)))%layers, due)
	}
}

func (p *person) resubscribe(due time.Duration) {
	if slot, camera := p.anyTile(), p.unwatched(); slot >= 0 && camera != nil {
		p.watch(slot, camera, p.tiles[slot].layer, due)
	}
}

func (p *person) watch(slot int, camera *capture, layer int, due time.Duration) {
	t := &p.tiles[slot]
	*t = tile{camera, layer, t.choices + 1}
	choice := t.choices
	subscription := &signalpb.Subscription{Slot: uint32(slot), Track: camera.id, Layer: uint32(layer)}
	p.change(check.Attempt{Due: due, Subscription: subscription},
		func() *client.Request { return p.client.Subscribe(slot, camera.id, layer) },
		func() bool { return t.choices == choice && !p.leaving })
}
