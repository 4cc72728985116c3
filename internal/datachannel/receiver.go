package datachannel

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

const (
	// window is how many bytes a client may send that have yet to be read. A chunk counts as at least minCost.
	window, minCost = 256 << 10, 64
	// maxAhead is in TSNs, and maxGaps is how many gaps one SACK reports.
	maxAhead, maxGaps = 1 << 10, 128
	// A SACK waits for the reader for up to maxHold, which is the most that RFC 9260 section 6.2 advises, or for ackEvery chunks.
	maxHold, ackEvery = 150 * time.Millisecond, 8
)

func cost(c *chunk) int { return max(len(c.Data), minCost) }

// receiver puts chunks in order, and makes messages of them. It goes by TSNs alone: without
// interleaving, a message's fragments are consecutive, and a stream's messages are in that order too.
type receiver struct {
	// received is the last TSN with no gap before it. early has later chunks, and partial the start of a message.
	received uint32
	early    map[uint32]*chunk
	partial  *chunk
	// whole has the messages that have yet to be read.
	whole []*chunk
	// bytes is the cost of all of those.
	bytes int

	// seeking says that received is only a lower bound, since a predecessor may have acknowledged more.
	seeking bool

	// unacked counts the chunks since the last SACK, of which the first came at since. urgent says that one is due even with none.
	unacked    int
	since      time.Time
	urgent     bool
	advertised int
	// fragments says that some of those chunks were parts of a larger message, whose start no successor could have again.
	fragments bool
}

// has reports whether a chunk has come before.
func (r *receiver) has(tsn uint32) bool { return !after(tsn, r.received) || r.early[tsn] != nil }

// fits reports whether there is space for a chunk. A client counts small ones for less, so it may overrun the window.
func (r *receiver) fits(tsn uint32) bool {
	unblocks := tsn == r.received+1 && len(r.whole) == 0
	return unblocks || r.bytes < 2*window && len(r.early) < maxAhead && (r.seeking || tsn-r.received <= maxAhead)
}

func (r *receiver) add(now time.Time, c *chunk) {
	if r.unacked == 0 {
		r.since = now
	}
	r.unacked++
	r.fragments = r.fragments || c.Flags&flagsWhole != flagsWhole
	r.early[c.Tsn], r.bytes = c, r.bytes+cost(c)
	r.advance()
}

func (r *receiver) advance() {
	for r.early[r.received+1] != nil {
		r.seeking = false
		r.received++
		r.assemble(r.received)
	}
}

// assemble takes the next chunk from early. One with no data has been read already.
func (r *receiver) assemble(tsn uint32) {
	c := r.early[tsn]
	delete(r.early, tsn)
	r.bytes -= cost(c)
	if p := r.partial; p != nil {
		r.partial, r.bytes = nil, r.bytes-cost(p)
		if c.Flags&flagBegin == 0 && c.Tsn == p.Tsn+1 {
			c.Flags, c.Data = c.Flags|flagBegin, append(p.Data, c.Data...)
		}
	}
	if c.Flags&flagBegin != 0 && len(c.Data) > 0 {
		r.keep(c)
	}
}

// keep takes a message, or its start, which has the TSN of its last fragment.
func (r *receiver) keep(c *chunk) {
	r.bytes += cost(c)
	if c.Flags&flagEnd == 0 {
		r.partial = c
	} else {
		r.whole = append(r.whole, c)
	}
}

func (r *receiver) earlyTSNs() []uint32 {
	return slices.SortedFunc(maps.Keys(r.early), func(a, b uint32) int { return cmp.Compare(a-r.received, b-r.received) })
}

// isOldestOpen takes a chunk that has come again. A client that hears nothing repeats its oldest open chunk, but pion also probes with its newest.
func (r *receiver) isOldestOpen(tsn uint32) bool {
	tsns := r.earlyTSNs()
	reliable := func(later uint32) bool { return r.early[later].Data != nil }
	return len(tsns) > 0 && tsn == tsns[0] && slices.ContainsFunc(tsns[1:], reliable)
}

// skipThrough takes the word that nothing more will come up to a TSN.
func (r *receiver) skipThrough(last uint32) {
	r.urgent = true
	if after(r.received, last) {
		return
	}
	for _, tsn := range r.earlyTSNs() {
		if !after(tsn, last) {
			r.assemble(tsn)
		}
	}
	r.received, r.seeking = last, false
	r.advance()
}

// skipGap gives up on what lies before the first early chunk.
func (r *receiver) skipGap() { r.skipThrough(r.earlyTSNs()[0] - 1) }

func (r *receiver) pop() {
	r.bytes -= cost(r.whole[0])
	r.whole[0], r.whole = nil, r.whole[1:]
	r.urgent = r.urgent || r.free() >= r.advertised+window/4
}

func (r *receiver) free() int { return max(window-r.bytes, 0) }

func (r *receiver) deadline() time.Time {
	if r.unacked == 0 || r.seeking {
		return time.Time{}
	}
	return r.since.Add(maxHold)
}

// acknowledge sends a SACK if one is due. Safe says that all messages that were read would outlast this process.
func (r *receiver) acknowledge(now time.Time, safe bool, out *packer) {
	waited := r.unacked >= ackEvery || !now.Before(r.deadline())
	due := r.urgent
	if r.unacked > 0 {
		due = waited || safe && len(r.whole) == 0
	}
	if due {
		r.sack(out)
	}
}

// keepPace acknowledges every second chunk of a large message at once. Chromium sends at most four packets for each SACK.
func (r *receiver) keepPace(out *packer) {
	if r.fragments && r.unacked >= 2 {
		r.sack(out)
		out.flush()
	}
}

func (r *receiver) sack(out *packer) {
	if r.seeking {
		return
	}
	var gaps []uint32
	for _, tsn := range r.earlyTSNs() {
		offset, last := tsn-r.received, len(gaps)-1
		if last >= 0 && gaps[last]&0xffff+1 == offset {
			gaps[last]++
		} else if len(gaps) < maxGaps && offset <= maxAhead {
			gaps = append(gaps, offset<<16|offset)
		}
	}
	r.unacked, r.urgent, r.fragments, r.advertised = 0, false, false, r.free()
	out.add(typeSack, 0, words(r.received, uint32(r.advertised), uint32(len(gaps))<<16), words(gaps...))
}
