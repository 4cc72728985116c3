package datachannel

import (
	"slices"
	"time"
)

const (
	// maxGaps is how many gaps one SACK reports.
	maxGaps = 128
	// A SACK that would pass over a chunk which is not safe waits for that for up to maxHold, as RFC 9260 section 6.2 allows.
	maxHold = 150 * time.Millisecond
)

// acknowledger says when a SACK is due.
type acknowledger struct {
	// fresh says that some safe chunk has yet to be reported, and urgent that a SACK is due in any case.
	fresh, urgent bool
	// unpaced counts the chunks of large messages that have come, or become safe, since the last SACK.
	unpaced    int
	advertised int
}

// firstUnsafe returns the first chunk that may not be acknowledged, or nil.
func (r *receiver) firstUnsafe() *arrival {
	for _, list := range [][]*arrival{r.held, r.early} {
		if i := slices.IndexFunc(list, func(c *arrival) bool { return !c.safe }); i >= 0 {
			return list[i]
		}
	}
	return nil
}

// acknowledge sends a SACK if one is due. It returns when one will be, or zero.
func (r *receiver) acknowledge(now time.Time, out *packer) time.Time {
	if !r.acks.fresh && !r.acks.urgent {
		return time.Time{}
	}
	if c := r.firstUnsafe(); c != nil && !r.acks.urgent && now.Before(c.at.Add(maxHold)) {
		return c.at.Add(maxHold)
	}
	r.sack(out)
	return time.Time{}
}

// keepPace sends a SACK for every second chunk of a large message, even one that acknowledges nothing new.
// Chromium sends at most four packets for each SACK, and its congestion window grows by one.
func (r *receiver) keepPace(out *packer) {
	if r.acks.unpaced >= 2 {
		r.sack(out)
		out.flush()
	}
}

// secure lets a chunk be acknowledged. One beyond a gap gets its own SACK, since a client repeats a chunk once three have passed it over.
func (r *receiver) secure(c *arrival, out *packer) {
	if c.safe {
		return
	}
	c.safe, r.acks.urgent = true, true
	if after(c.Tsn, r.received) {
		r.acks.unpaced += 2
	} else if c.Flags&flagsWhole != flagsWhole {
		r.acks.unpaced++
	}
	r.keepPace(out)
}

// sack reports all that has come and is safe.
func (r *receiver) sack(out *packer) {
	through, gaps := r.received, []uint32(nil)
	report := func(first, last uint32) {
		from, to, n := first-through, last-through, len(gaps)
		switch {
		case after(first, last) || to > 0xffff:
		case n > 0 && gaps[n-1]&0xffff+1 == from:
			gaps[n-1] = gaps[n-1]&^0xffff | to
		case n < maxGaps:
			gaps = append(gaps, from<<16|to)
		}
	}
	var unsafe *arrival
	beyond, _ := slices.BinarySearchFunc(r.early, r.received+1, compareTSN)
	for _, c := range append(slices.Clip(r.held), r.early[:beyond]...) {
		switch {
		case c.safe:
			continue
		case unsafe == nil:
			through = c.Tsn - 1
		default:
			report(unsafe.Tsn+1, c.Tsn-1)
		}
		unsafe = c
	}
	if unsafe != nil {
		report(unsafe.Tsn+1, r.received)
	}
	for _, c := range r.early[beyond:] {
		if c.safe {
			report(c.Tsn, c.Tsn)
		}
	}
	r.acks, r.told, r.hasTold = acknowledger{advertised: r.free()}, through, true
	out.add(typeSack, 0, words(through, uint32(r.acks.advertised), uint32(len(gaps))<<16), words(gaps...))
}
