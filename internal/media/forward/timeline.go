package forward

import (
	"time"

	"github.com/lanternwork/lantern/internal/media/codec"
)

// soundMemory is how many audio frames a late one is placed among.
const soundMemory = 32

// timeline repairs a layer's timestamps and VP8 picture ids as its packets arrive.
// A publisher's may go back, stand still or leap. Afterwards they rise with the
// index from frame to frame, which is what slots rely on. Those of a publisher
// that behaves are not changed.
type timeline struct {
	// index is that of the newest packet with a payload, or 0 before the first.
	index uint64
	// ended says that the newest frame is complete, and numbered that some frame had a picture id.
	ended, numbered bool
	// newest is the newest frame, and at its arrival.
	newest frameID
	at     time.Duration
	// shift is added to what the publisher sends. It was earlier before the last repair.
	shift, earlier frameID
	// duration is that of an audio packet, in ticks, or 0 if it is not known yet.
	duration uint16
	// sounds are the newest audio frames by index, since audio has no cache.
	sounds *[soundMemory]sound
	// forgotten is the newest packet that has left those or the cache. One from before it comes too late.
	forgotten neighbour
}

// frameID is what all packets of a frame have in common.
type frameID struct {
	timestamp uint32
	picture   uint16
	temporal  uint8
}

type sound struct {
	index     uint64
	timestamp uint32
}

// order repairs p, and reports whether it has a place in the layer.
func (l *layer) order(p *Packet, now time.Duration) bool {
	t, audio := &l.timeline, l.track.audio()
	switch {
	case t.index == 0 && p.Index < l.next: // The run came from an owner that kept no timeline.
		return true
	case t.index == 0:
		t.at = now
		t.follow(p, p.frame())
	case p.Index > t.index && len(p.Payload) == 0:
		p.Timestamp = t.newest.timestamp
	case p.Index > t.index:
		t.extend(p, l.track.rate, 1+p.Index-min(p.Index, l.next), now)
	case p.Index < t.forgotten.index:
		return false
	default:
		t.insert(p, l.neighbour(p.Index, -1), l.neighbour(p.Index, 1))
	}
	if audio && len(p.Payload) > 0 {
		t.remember(p.Index, p.Timestamp)
		p.duration = t.duration
	}
	return true
}

func (t *timeline) remember(index uint64, timestamp uint32) {
	if t.sounds == nil {
		t.sounds = new([soundMemory]sound)
	}
	s := &t.sounds[index%soundMemory]
	// A frame comes twice if it was recovered from redundancy.
	if s.index != index {
		t.forget(s.neighbour())
	}
	*s = sound{index, timestamp}
}

// forget takes a packet that is no longer kept.
func (t *timeline) forget(n neighbour) {
	if n.index > t.forgotten.index {
		t.forgotten = n
	}
}

// extend takes the newest packet. indexes counts it and those missing just before it.
func (t *timeline) extend(p *Packet, rate clockRate, indexes uint64, now time.Duration) {
	id := frameID{p.Timestamp + t.shift.timestamp, (p.info.Picture + t.shift.picture) & codec.PictureMask, p.info.Temporal}
	ticks := int32(id.timestamp - t.newest.timestamp)
	if ticks == 0 && rate == videoRate && !t.ended && (!p.info.Start || p.info.Spatial > 0) {
		id.temporal = t.newest.temporal
		if t.numbered {
			id.picture = t.newest.picture
		}
		t.follow(p, id)
		return
	}
	shift, elapsed := t.shift, now-t.at
	// Frames closer than squeeze would be stamped alike by a slot that catches up. Most
	// come within a second, which spares them the division.
	tooClose := ticks <= 0 || ticks < squeeze && rate == videoRate
	leaps := int64(ticks) > int64(rate)*1000 && rate.between(t.newest.timestamp, id.timestamp) > elapsed+maxSkew
	if tooClose || leaps {
		id.timestamp = t.newest.timestamp + rate.ticks(guessInterval(p, rate, indexes, elapsed))
		shift.timestamp = id.timestamp - p.Timestamp
	}
	step := (id.picture - t.newest.picture) & codec.PictureMask
	implausible := step == 0 || uint64(step) > p.Index-t.index
	if t.numbered && p.info.Numbered() && implausible {
		// A 7-bit id that wrapped is right in its low bits.
		step &= 0x7f
		if step == 0 || uint64(step) > p.Index-t.index {
			step = 1
		}
		id.picture = (t.newest.picture + step) & codec.PictureMask
		shift.picture = id.picture - p.info.Picture
	}
	if shift != t.shift {
		t.shift, t.earlier = shift, t.shift
	}
	if ticks := id.timestamp - t.newest.timestamp; rate == audioRate && indexes == 1 &&
		ticks >= audioRate.ticks(codec.MinOpusDuration) && ticks <= audioRate.ticks(codec.MaxOpusDuration) {
		t.duration = uint16(ticks)
	}
	t.at = now
	t.follow(p, id)
}

// guessInterval returns how long after the newest frame one was captured whose timestamp is of no use.
func guessInterval(p *Packet, rate clockRate, indexes uint64, elapsed time.Duration) time.Duration {
	// An audio packet that is later than this follows a pause, and was not only delayed.
	const pause = 200 * time.Millisecond
	if played := time.Duration(indexes) * codec.OpusDuration(p.Payload); rate == audioRate && (elapsed-played).Abs() < pause {
		return played
	}
	return min(max(elapsed, time.Millisecond), time.Hour)
}

// follow makes p part of the newest frame.
func (t *timeline) follow(p *Packet, id frameID) {
	p.set(id)
	t.index, t.newest.timestamp, t.newest.temporal, t.ended = p.Index, id.timestamp, p.info.Temporal, p.endsFrame()
	if p.info.Numbered() {
		t.newest.picture, t.numbered = id.picture, true
	}
}

// neighbour is a packet with a payload, as a bound for a late one. Its index is 0 if there is none.
type neighbour struct {
	index uint64
	frameID
	ends bool
}

func (s sound) neighbour() neighbour {
	return neighbour{s.index, frameID{timestamp: s.timestamp}, true}
}

func (p *Packet) neighbour() neighbour { return neighbour{p.Index, p.frame(), p.endsFrame()} }

// neighbour returns the nearest one on one side of an index.
func (l *layer) neighbour(index uint64, direction int) neighbour {
	t := &l.timeline
	for range maxCache {
		index += uint64(direction)
		if index >= l.next || index <= t.forgotten.index {
			break
		}
		if t.sounds != nil && t.sounds[index%soundMemory].index == index {
			return t.sounds[index%soundMemory].neighbour()
		}
		if p := l.at(index); p != nil && len(p.Payload) > 0 {
			return p.neighbour()
		}
	}
	if direction < 0 {
		return t.forgotten
	}
	return neighbour{l.next, t.newest, t.ended}
}

// insert fits a late packet between its neighbours.
func (t *timeline) insert(p *Packet, before, after neighbour) {
	if before.index == 0 {
		const lookBack = 1 << 20 // ticks, which is longer than any packet is kept
		before = neighbour{0, frameID{timestamp: after.timestamp - lookBack, picture: after.picture - maxCache}, true}
	}
	span := after.timestamp - before.timestamp
	fits := func(timestamp uint32) bool {
		since := timestamp - before.timestamp
		extendsEndedFrame, endsNextFrame := since == 0 && before.ends && p.info.Spatial == 0, since == span && p.endsFrame()
		return since <= span && !extendsEndedFrame && !endsNextFrame
	}
	shift, id := t.shift, after.frameID
	if !fits(p.Timestamp + shift.timestamp) {
		shift = t.earlier
	}
	pictures, step := (after.picture-before.picture)&codec.PictureMask, (p.info.Picture+shift.picture-before.picture)&codec.PictureMask
	// A frame whose own timestamp is of no use gets its share of the span, which leaves room for all the others that are missing.
	share := func(part, whole uint64) uint32 {
		return before.timestamp + uint32(max(uint64(span)*part/whole, min(uint64(span)/2, 1)))
	}
	switch {
	case fits(p.Timestamp + shift.timestamp):
		id.timestamp = p.Timestamp + shift.timestamp
	case p.info.Numbered() && before.index != 0 && step > 0 && step < pictures && span > 1:
		id.timestamp = share(uint64(step), uint64(pictures))
	case !before.ends:
		id.timestamp = before.timestamp
	case p.endsFrame() && before.index != 0:
		id.timestamp = share(p.Index-before.index, after.index-before.index)
	}
	switch {
	case id.timestamp == after.timestamp:
	case id.timestamp == before.timestamp || p.info.Numbered() && pictures < 2:
		id = before.frameID
	case step > 0 && step < pictures:
		id.picture, id.temporal = before.picture+step, p.info.Temporal
	default:
		id.picture, id.temporal = before.picture+pictures/2, p.info.Temporal
	}
	p.set(id)
}

// endsFrame reports that the next packet with a payload begins another frame.
func (p *Packet) endsFrame() bool { return p.Marker && p.info.MayEndFrame() }

func (p *Packet) frame() frameID { return frameID{p.Timestamp, p.info.Picture, p.info.Temporal} }

func (p *Packet) set(id frameID) {
	p.Timestamp = id.timestamp
	if id != p.frame() {
		p.info.Relabel(p.Payload, id.picture, id.temporal)
	}
}
