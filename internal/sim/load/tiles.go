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
	video   *capture
	layer   int
	choices int // How many were made. Only the newest is worth repeating.
}

func (r *room) videoOn(c *capture) {
	c.start(0)
	r.videos = append(r.videos, c)
	for _, p := range r.people {
		p.fillTiles()
	}
}

func (r *room) videoOff(c *capture) {
	if !slices.Contains(r.videos, c) {
		return
	}
	c.stop()
	r.videos = slice.Without(r.videos, c)
	for _, p := range r.people {
		if slot := p.slotOf(c); slot >= 0 {
			p.tiles[slot].video = nil
			p.tiles[slot].choices++
			p.fillTiles()
		}
	}
}

func (p *person) slotOf(c *capture) int {
	return slices.IndexFunc(p.tiles, func(t tile) bool { return t.video == c })
}

// forScreen reports whether a slot is for a screen, and not for a camera.
func (p *person) forScreen(slot int) bool { return slot >= p.room.group.Tiles }

// unwatched picks a video that the person could put on a slot, if there is one.
func (p *person) unwatched(slot int) *capture {
	return pick(p.room.videos, p.random, func(c *capture) bool { return c.screen() == p.forScreen(slot) && c.p != p && p.slotOf(c) < 0 })
}

// slotsAtJoin is the most video slots that a join may ask for.
const slotsAtJoin = 32

// takeSlots fills the tiles that the join brought, and the rest once the room has added their slots.
func (p *person) takeSlots() {
	p.slots = len(p.tiles)
	if p.client != nil {
		p.slots = min(p.slots, slotsAtJoin)
	}
	p.fillTiles()
	if p.slots == len(p.tiles) {
		return
	}
	grow := func() *client.Request { return p.client.GrowSlots(len(p.tiles), 0) }
	p.changeThen(check.Attempt{Due: p.room.g.now()}, grow, func() bool { return !p.leaving }, func() {
		p.slots = len(p.tiles)
		p.fillTiles()
	})
}

func (p *person) fillTiles() {
	for slot := range p.slots {
		if !p.joined || p.leaving || p.tiles[slot].video != nil {
			continue
		}
		if video := p.unwatched(slot); video != nil {
			p.watch(slot, video, p.random.IntN(p.layers(slot)), p.room.g.now())
		}
	}
}

// layers is how many a slot may choose from: only one tile is large enough for HD.
func (p *person) layers(slot int) int {
	switch {
	case p.forScreen(slot):
		return 1
	case p.room.group.Media.Kind == scenario.HD && slot > 0:
		return len(p.room.sizes) - 1
	}
	return len(p.room.sizes)
}

// anyTile picks a slot that shows a camera, or returns -1.
func (p *person) anyTile() int {
	t := pick(p.tiles, p.random, func(t tile) bool { return t.video != nil && !t.video.screen() })
	if t.video == nil {
		return -1
	}
	return p.slotOf(t.video)
}

func (p *person) switchLayer(due time.Duration) {
	if slot := p.anyTile(); slot >= 0 {
		t, layers := p.tiles[slot], p.layers(slot)
		p.watch(slot, t.video, (t.layer+1+p.random.IntN(max(1, layers-1)))%layers, due)
	}
}

func (p *person) resubscribe(due time.Duration) {
	slot := p.anyTile()
	if camera := p.unwatched(slot); slot >= 0 && camera != nil {
		p.watch(slot, camera, p.tiles[slot].layer, due)
	}
}

func (p *person) watch(slot int, video *capture, layer int, due time.Duration) {
	t := &p.tiles[slot]
	old := *t
	*t = tile{video, layer, t.choices + 1}
	if p.caller != nil {
		p.caller.watch(slot, old, *t)
		return
	}
	choice := t.choices
	subscription := &signalpb.Subscription{Slot: uint32(slot), Track: video.id, Layer: uint32(layer)}
	p.change(check.Attempt{Due: due, Subscription: subscription},
		func() *client.Request { return p.client.Subscribe(slot, video.id, layer) },
		func() bool { return t.choices == choice && !p.leaving })
}
