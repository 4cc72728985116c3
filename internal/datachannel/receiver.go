package datachannel

import (
	"errors"
	"slices"
	"time"
)

const (
	// window is how many bytes a client may send that have yet to be read. A chunk counts as at least minCost.
	window, minCost = 256 << 10, 64
	// maxEarly is in chunks, and maxHeld in bytes.
	maxEarly, maxHeld = 1 << 10, 4 << 20
	// A predecessor may have acknowledged lossy chunks beyond a gap. So a gap that only lossy chunks
	// follow is taken for those, once the client has been told of it lossyReports times and for lossyGapWait.
	lossyReports, lossyGapWait = 128, 5 * time.Second
	// oldestRepeats is more than a tail probe and one timeout. Every timeout repeats the client's oldest open chunk.
	oldestRepeats = 3
	// hopelessRepeats is as many as take a client two minutes.
	hopelessRepeats = 7
	// stuckWait is twice the longest that a client waits to repeat a chunk.
	stuckWait = 2 * time.Minute
)

var errLost = errors.New("a crash has lost a packet that the client cannot send again")

func cost(c *chunk) int { return max(len(c.Data), minCost) }

// arrival is a chunk that has come. A whole lossy message is read at once, and leaves one with no data.
type arrival struct {
	*chunk
	at time.Time
	// reliable says that it belongs to a message which waits to be read, and safe that it may be acknowledged.
	reliable, safe bool
	repeats        int
}

func compareTSN(a *arrival, tsn uint32) int { return int(int32(a.Tsn - tsn)) }

// receiver puts chunks in order, and makes messages of them. Without interleaving, a
// message's fragments have consecutive TSNs, and a stream's messages are in that order too.
type receiver struct {
	// received is the last TSN with no gap before it, and early has the later chunks, in order.
	received uint32
	early    []*arrival
	// partial is the start of a message, and whole has those that have yet to be read. Each has the TSN of its last fragment.
	partial *chunk
	whole   []*chunk
	// bytes is the cost of early, partial and whole.
	bytes int
	// next is the stream and SSN of the next reliable message.
	next uint32

	// held has the reliable chunks after settled and through received, and heldBytes is their cost.
	settled   Mark
	held      []*arrival
	heldBytes int

	// suspended says that a predecessor's messages may yet be settled. Until then reliable chunks stay in early, wherever they belong.
	suspended bool
	// inherited says that a process has crashed on the way, and seeking that it may have acknowledged more than received.
	inherited, seeking bool
	// placed says that it is known how far the last of those had acknowledged.
	placed bool
	// told is the cumulative TSN of the last SACK, if hasTold is set.
	told    uint32
	hasTold bool
	// firstLossy is the first end of such a message to come here. None is ever repeated, so a predecessor has seen nothing after it.
	firstLossy *arrival
	// gapSince is when the reader began to wait for the first gap, or zero.
	gapSince time.Time
	acks     acknowledger
}

// find returns the chunk with a TSN, if that is held or early.
func (r *receiver) find(tsn uint32) *arrival {
	for _, list := range [][]*arrival{r.held, r.early} {
		if i, found := slices.BinarySearchFunc(list, tsn, compareTSN); found {
			return list[i]
		}
	}
	return nil
}

// has reports whether a chunk has come before.
func (r *receiver) has(tsn uint32) bool { return !after(tsn, r.received) || r.find(tsn) != nil }

// fits reports whether there is space for a chunk. A client counts small ones for less, so it may overrun the window.
func (r *receiver) fits(c *arrival) bool {
	unblocks := (c.Tsn == r.received+1 || r.isNext(c)) && len(r.whole) == 0 && !r.suspended
	return r.heldBytes < maxHeld && (unblocks || r.bytes < 2*window && len(r.early) < maxEarly)
}

// isNext reports that a chunk begins the next reliable message, so that a gap before it can hold only lossy ones.
// Only after a crash may such a gap stay open.
func (r *receiver) isNext(c *arrival) bool {
	return r.inherited && c.reliable && c.Flags&flagBegin != 0 && c.Stream<<16|c.Ssn == r.next
}

func (r *receiver) insert(c *arrival) {
	i, _ := slices.BinarySearchFunc(r.early, c.Tsn, compareTSN)
	r.early, r.bytes = slices.Insert(r.early, i, c), r.bytes+cost(c.chunk)
}

func (r *receiver) takeEarly() *arrival {
	c := r.early[0]
	r.early[0], r.early, r.bytes = nil, r.early[1:], r.bytes-cost(c.chunk)
	return c
}

// firstReliable returns the first such chunk in early, or nil.
func (r *receiver) firstReliable() *arrival {
	if i := slices.IndexFunc(r.early, func(c *arrival) bool { return c.reliable }); i >= 0 {
		return r.early[i]
	}
	return nil
}

// skipThrough takes the word that nothing more will come up to a TSN.
func (r *receiver) skipThrough(last uint32) {
	if after(last, r.received) {
		r.received, r.gapSince = last, time.Time{}
	}
}

// step returns the next chunk that no gap holds up, or nil.
func (r *receiver) step() *arrival {
	if len(r.early) == 0 || r.suspended && r.early[0].reliable {
		return nil
	}
	if after(r.early[0].Tsn, r.received+1) {
		first := r.firstReliable()
		if first == nil || !r.isNext(first) || r.suspended {
			return nil
		}
		r.skipThrough(first.Tsn - 1)
	}
	c := r.takeEarly()
	r.skipThrough(c.Tsn)
	if c.reliable {
		r.held, r.heldBytes = append(r.held, c), r.heldBytes+cost(c.chunk)
	}
	return c
}

// release undoes the holding of what step has just returned.
func (r *receiver) release(c *arrival) {
	r.held, r.heldBytes = r.held[:len(r.held)-1], r.heldBytes-cost(c.chunk)
	c.reliable, r.acks.fresh = false, true
}

// assemble takes what step has returned. It returns the message that this begins or continues, or nil.
func (r *receiver) assemble(c *arrival) (*chunk, error) {
	m := r.partial
	if m != nil {
		r.partial, r.bytes = nil, r.bytes-cost(m)
	}
	switch {
	case len(c.Data) == 0:
		return nil, nil
	case c.Flags&flagBegin != 0:
		m = &chunk{Stream: c.Stream, Ssn: c.Ssn, Protocol: c.Protocol, Data: slices.Clip(c.Data)}
	case m != nil && c.Tsn == m.Tsn+1:
		m.Data = append(m.Data, c.Data...)
	default:
		return nil, nil
	}
	m.Tsn, m.Flags = c.Tsn, c.Flags
	if ordered := c.Flags&flagUnordered == 0; r.inherited && c.reliable && ordered && c.Stream == r.next>>16 && c.Ssn != r.next&0xffff {
		return nil, errLost
	}
	if c.Flags&flagEnd == 0 {
		r.partial, r.bytes = m, r.bytes+cost(m)
	}
	return m, nil
}

// offer has a whole message wait to be read.
func (r *receiver) offer(m *chunk) {
	r.whole, r.bytes, r.next = append(r.whole, m), r.bytes+cost(m), following(m)
}

// following returns the stream and SSN of the message after one.
func following(m *chunk) uint32 { return m.Stream<<16 | (m.Ssn+1)&0xffff }

func (r *receiver) pop() Mark {
	m := r.whole[0]
	r.whole[0], r.whole, r.bytes = nil, r.whole[1:], r.bytes-cost(m)
	r.acks.urgent = r.acks.urgent || r.free() >= r.acks.advertised+window/4
	return markAt(m.Tsn, following(m))
}

func (r *receiver) free() int { return max(window-r.bytes, 0) }

// waitsAtGap reports that nothing but a gap holds the reader up, and that a crash may have left this open for good.
func (r *receiver) waitsAtGap() bool {
	return r.inherited && !r.suspended && len(r.early) > 0 && len(r.whole) == 0
}

// gapMayBeLossy reports that a predecessor may have acknowledged all of the first gap as lossy.
func (r *receiver) gapMayBeLossy() bool {
	withinReliable := r.partial != nil && r.partial.Stream == r.next>>16
	return !withinReliable && (r.firstLossy == nil || after(r.firstLossy.Tsn, r.received))
}

// takeRepeat gives up the gaps before a chunk that the client keeps repeating, and whose SSN cannot place it.
// A predecessor has acknowledged those, so the client drops this one's SACKs as old, and may be unable to send anything else.
// A receiver that has been placed knows better, and so gives up nothing that may be reliable.
func (r *receiver) takeRepeat(tsn uint32) error {
	c := r.find(tsn)
	if c == nil || !r.waitsAtGap() || !r.gapMayBeLossy() {
		return nil
	}
	if first := r.firstReliable(); first != nil && !after(first.Tsn, tsn) {
		return nil
	}
	c.repeats++
	switch {
	case !r.placed && c.repeats >= oldestRepeats:
		r.skipThrough(tsn - 1)
	case c.repeats >= hopelessRepeats:
		return errLost
	}
	return nil
}

// watchGap deals with a gap that stays open.
func (r *receiver) watchGap(now time.Time) error {
	if !r.waitsAtGap() {
		r.gapSince = time.Time{}
		return nil
	}
	lossyOnly := r.firstReliable() == nil
	switch waited := now.Sub(r.gapSince); {
	case r.gapSince.IsZero() || lossyOnly && r.seeking:
		r.gapSince = now
	case lossyOnly && r.gapMayBeLossy() && len(r.early) >= lossyReports && waited >= lossyGapWait:
		r.skipThrough(r.early[0].Tsn - 1)
	case !lossyOnly && now.Sub(r.firstReliable().at) >= stuckWait && waited >= stuckWait:
		return errLost
	}
	return nil
}
