package check

import (
	"fmt"
	"slices"
	"time"
)

// played is what a participant's application has been handed, in whole frames.
type played struct {
	pictures []picture // The last of each tile.
	// rewinds are wrong unless their epoch began with a drain, in which a change of layer or a repair may be under way.
	rewinds []rewind
}

type picture struct {
	track, number uint32
	layer         int
}

type rewind struct {
	epoch uint64
	at    time.Duration
	what  string
}

// playhead is how far one track has been played on a tile, or as sound.
type playhead struct {
	epoch uint64
	// newest is the highest frame number, and earlier the highest before this epoch.
	newest, earlier uint32
	// recent has bit n set if the frame n before the newest was played.
	recent uint64
}

// Plays judges a frame as the client library hands it to a decoder. The payload need only be the frame's first MinFrame bytes.
func (p *Participant) Plays(handed Packet, now time.Duration) {
	frame, _, intact := identify(handed.Payload[:min(len(handed.Payload), MinFrame)], now)
	p.mu.Lock()
	defer p.mu.Unlock()
	if !handed.Video {
		handed.Slot = audioSlot
	}
	if p.over || !intact {
		return // Receives has judged its packets.
	}
	name := func() string {
		return fmt.Sprintf("%s in epoch %s played frame %d", streamName(handed.Slot, handed.Track), epochName(handed.Epoch), frame.Number)
	}
	if handed.Video {
		if p.pictures == nil {
			p.pictures = make([]picture, len(p.tiles))
		}
		last := &p.pictures[handed.Slot]
		if !frame.Key && *last != (picture{frame.Track, frame.Number - 1, frame.Layer}) {
			p.found(WrongMedia, now, "%s of layer %d, after frame %d of layer %d of track %d", name(), frame.Layer, last.number, last.layer, last.track)
		}
		*last = picture{frame.Track, frame.Number, frame.Layer}
	}
	in := p.inflow(handed.Slot, handed.Track)
	if in == nil {
		return
	}
	if again := in.playhead.play(handed.Epoch, frame.Number); again && !handed.Video {
		p.found(WrongMedia, now, "%s a second time", name())
	} else if earlier := in.playhead.earlier; frame.Number <= earlier {
		p.rewinds = append(p.rewinds, rewind{handed.Epoch, now, fmt.Sprintf("%s, after frame %d in an earlier epoch", name(), earlier)})
	}
}

// play notes a frame, and reports whether it is known to have been played before.
func (h *playhead) play(epoch uint64, number uint32) (again bool) {
	if epoch != h.epoch {
		h.epoch, h.earlier = epoch, h.newest
	}
	if number > h.newest {
		h.newest, h.recent = number, h.recent<<(number-h.newest)
	}
	bit := uint64(1) << (h.newest - number)
	again = h.recent&bit != 0
	h.recent |= bit
	return again
}

// judgeRewinds needs the room's lock.
func (p *Participant) judgeRewinds() {
	for _, r := range p.rewinds {
		if !slices.ContainsFunc(p.room.epochSpans, func(t *epochSpan) bool { return t.epoch == r.epoch && t.seamless }) {
			p.found(WrongMedia, r.at, "%s", r.what)
		}
	}
}
