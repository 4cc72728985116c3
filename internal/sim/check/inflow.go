package check

import (
	"slices"
	"time"
)

const (
	// window is how many of a track's newest frames may still be counted as delivered.
	window = 64
	// settleBatch is how many frames beyond that are counted together, since their records lie side by side in memory.
	settleBatch = 16
	// memory is how many may still be completed, for the sake of those that depend on them. A
	// publisher that catches up after a stall sends seconds of frames at once, and repairs them
	// afterwards. Its viewers then need no keyframe, so this must outlast what a client keeps.
	memory = 256
)

// inflow follows the frames of one track on their way to one slot.
type inflow struct {
	slot    int
	track   uint32
	newest  uint32 // The newest usable frame.
	decoded uint32 // The newest frame that could be decoded, however old it was.
	settled uint32 // Frames up to here are counted and forgotten.
	cadence Cadence
	rates   []int // Of the source's layers.
	screen  *screen
	// allowed is when the track last had a reason to come: Never while it has one.
	allowed  time.Duration
	due      []Span
	watch    watch // Of audio only.
	playhead playhead
	layers   [4]*[memory]assembly
	// far has the packets that do not fit an assembly's bits.
	far map[farPacket]struct{}
	// overtaken has those that came only when a newer frame had their assembly.
	overtaken map[farPacket]struct{}
	// previous is the one that the same track last had in this slot, while its stragglers may come.
	previous *inflow

	started bool // A frame has come in this span of due.
	usual   int  // How many packets a delta frame last had.
}

// assembly is what has come of one frame of one layer.
type assembly struct {
	number         uint32
	missing        int32 // Bytes.
	packets, total uint16
	parts          uint64 // Bit n stands for a packet that starts in the n-th leastPacket bytes.
	state          state
	// In earlier, bit n says that something came of the frame that had this place n+1 turns of the ring ago.
	earlier uint8
}

// turnsKept is how many bits earlier has. They cover keptForStragglers.
const turnsKept = 8

type state uint8

const (
	standalone state = 1 << iota
	// decodable frames are complete, and so is every frame that they depend on.
	decodable
	usable
	// audible frames of audio came before the jitter buffer wanted them.
	audible
)

type farPacket struct {
	number      uint32
	layer, part int
}

func newInflow(slot int, s *Source, now time.Duration) *inflow {
	next := s.cadence.Next(now)
	return &inflow{slot: slot, track: s.track, cadence: s.cadence, rates: s.rates, screen: s.screen, settled: next - min(next, window), usual: 1}
}

// rate is a layer's nominal bitrate.
func (in *inflow) rate(layer int) int { return in.rates[min(layer, len(in.rates)-1)] }

func (in *inflow) usableAge() time.Duration {
	if in.screen != nil {
		return screenAge
	}
	return usableAge
}

func (in *inflow) setDue(due bool, now time.Duration) {
	last := len(in.due) - 1
	switch open := last >= 0 && in.due[last].To == Never; {
	case due && !open:
		in.due = append(in.due, Span{now, Never})
	case !due && open:
		in.due[last].To = now
	}
}

func (in *inflow) dueAt(t time.Duration) bool {
	return slices.ContainsFunc(in.due, func(s Span) bool { return s.Contains(t) })
}

// take notes a packet, and reports whether it is known to be new. If so it returns its frame, unless a newer one has taken its place.
func (in *inflow) take(f *Frame, offset, size int) (_ *assembly, fresh bool) {
	if in.layers[f.Layer] == nil {
		in.layers[f.Layer] = new([memory]assembly)
	}
	a := &in.layers[f.Layer][f.Number%memory]
	if a.number > f.Number {
		return nil, in.takeOvertaken(a, farPacket{f.Number, f.Layer, offset / leastPacket})
	}
	if a.number != f.Number {
		earlier := a.earlier << 1
		if a.total > 0 {
			earlier |= 1
		}
		earlier <<= max((f.Number-a.number)/memory, 1) - 1
		*a = assembly{number: f.Number, missing: int32(f.Size), total: uint16((f.Size + size/2) / size), earlier: earlier}
		if f.Key || !f.Video {
			a.state = standalone
		}
	}
	if !in.mark(a, f.Layer, offset/leastPacket) {
		return nil, false
	}
	return a, true
}

// takeOvertaken notes a packet whose place a newer frame has. It is known to be new only if nothing of its frame had come before that.
// Somebody who turns from a jammed path to another gets such packets, when the jam ends.
func (in *inflow) takeOvertaken(newer *assembly, packet farPacket) (fresh bool) {
	turns := (newer.number - packet.number) / memory
	if _, again := in.overtaken[packet]; again || turns > turnsKept || newer.earlier&(1<<(turns-1)) != 0 {
		return false
	}
	put(&in.overtaken, packet, struct{}{})
	return true
}

// add takes a packet. It reports whether the packet is new and counts, and whether it
// made a frame usable that is newer than any before.
func (in *inflow) add(v *viewer, f *Frame, offset, size int, now time.Duration) (distinct, progress bool) {
	a, _ := in.take(f, offset, size)
	if a == nil {
		return false, false
	}
	ring := in.layers[f.Layer]
	a.packets++
	a.missing -= int32(size)
	// The frame may be the one that later frames were waiting for.
	for number := f.Number; ; number++ {
		a, before := &ring[number%memory], &ring[(number-1)%memory]
		supported := a.state&standalone != 0 || before.number == number-1 && before.state&decodable != 0
		if a.number != number || a.missing > 0 || a.state&decodable != 0 || !supported {
			return f.Number > in.settled, progress
		}
		a.state |= decodable
		if v.play(in, number, now) {
			a.state |= audible
		}
		if now-in.cadence.At(number) <= in.usableAge() {
			a.state |= usable
			if number > in.newest {
				in.newest, progress = number, true
			}
		}
	}
}

// mark notes a part of a frame, and reports whether it is new.
func (in *inflow) mark(a *assembly, layer, part int) bool {
	if part < 64 {
		fresh := a.parts&(1<<part) == 0
		a.parts |= 1 << part
		return fresh
	}
	if in.far == nil {
		in.far = map[farPacket]struct{}{}
	}
	before := len(in.far)
	in.far[farPacket{a.number, layer, part}] = struct{}{}
	return len(in.far) > before
}

// settle counts the frames up to a number, of which nothing more is expected.
func (in *inflow) settle(p *Participant, through uint32) {
	split := false
	for in.settled < through {
		in.settled++
		best := in.best(in.settled)
		split = split || best.total > 1
		captured := in.cadence.At(in.settled)
		for len(in.due) > 0 && in.due[0].To < captured {
			in.due, in.started = in.due[1:], false
		}
		// A frame that could still have been on its way when the stream ended is not owed.
		if len(in.due) > 0 && in.due[0].From <= captured && (best.state&usable != 0 || captured+in.usableAge() <= in.due[0].To) {
			in.count(p, best, captured)
		}
	}
	if split {
		in.dropFar()
	}
}

func (in *inflow) dropFar() {
	for packet := range in.far {
		if packet.number <= in.settled {
			delete(in.far, packet)
		}
	}
	if len(in.far) == 0 {
		in.far = nil // A map keeps its size, and is slow to search even when it is empty.
	}
}

// best is the layer of a frame that came furthest. The worker may send any.
func (in *inflow) best(number uint32) (best assembly) {
	rank := func(a assembly) int { return int(a.state&^standalone)<<8 + 255*int(a.packets)/int(a.total) }
	for _, ring := range in.layers {
		if ring != nil {
			if a := ring[number%memory]; a.number == number && (best.total == 0 || rank(a) > rank(best)) {
				best = a
			}
		}
	}
	return best
}

func (in *inflow) count(p *Participant, a assembly, captured time.Duration) {
	total, got := int(max(a.total, a.packets)), int(a.packets)
	switch {
	case got == 0:
		total = in.usual
	case a.missing <= 0:
		total = got
	}
	if got > 0 && a.state&standalone == 0 {
		in.usual = total
	}
	in.started = in.started || got > 0
	if got < total && in.started {
		p.losses = append(p.losses, loss{captured, total - got})
	}
	if in.slot == audioSlot && a.state&audible == 0 {
		p.loseSpeech(captured, in.cadence.Period)
	}
	if p.room.run.Measured().Contains(captured) {
		p.counts[packetsDue] += uint64(total)
		p.counts[packetsDelivered] += uint64(got)
		frame := func(due, got counter) {
			p.counts[due]++
			if a.state&usable != 0 {
				p.counts[got]++
			}
		}
		frame(framesDue, framesUsable)
		switch in.slot {
		case audioSlot:
			frame(audioDue, audioUsable)
		case 0:
			frame(firstTileDue, firstTileUsable)
		}
	}
}
