package feedback

import (
	"cmp"
	"slices"
	"time"
)

const (
	// reorderGrace is how long a hole may be mere reordering. A stream that has kept its order for orderSpan gets none.
	reorderGrace, orderSpan = 5 * time.Millisecond, 2 * time.Second
	// retryStep is added once more to each wait for a repair, so that a round trip that is
	// unknown or wrong costs a dozen requests and not hundreds.
	retryStep = 10 * time.Millisecond
	// timeout matches the history that senders keep.
	timeout = time.Second
	// maxDue keeps a NACK within one datagram however scattered the losses are.
	maxDue = 250
)

// Losses tracks the holes in one stream, and decides when to ask for them.
type Losses struct {
	holes []hole // by index; at most maxGap
	next  uint64 // one past the highest index known, or 0 before the first
	// orderedSince is when the stream began, or a packet was last overtaken.
	orderedSince time.Duration
}

type hole struct {
	index uint64
	// It is first asked for at due, and was last at asked.
	since, due, asked time.Duration
	requests          int
}

// Observe notes any arrival, repaired ones too. A jump of over 1,000 forgets all holes.
func (l *Losses) Observe(index uint64, now time.Duration) {
	switch {
	case index < l.next:
		if i, found := l.find(index); found {
			if now-l.holes[i].since < 2*reorderGrace {
				l.orderedSince = now
			}
			l.holes = slices.Delete(l.holes, i, i+1)
		}
		return
	case l.next == 0 || index-l.next > maxGap:
		l.holes, l.orderedSince = l.holes[:0], now
	case index > l.next:
		l.add(l.next, index, now, now+l.Grace(now))
	}
	l.next = index + 1
}

// Grace returns how long a hole that has just opened is not asked for.
func (l *Losses) Grace(now time.Duration) time.Duration {
	if now-l.orderedSince >= orderSpan {
		return 0
	}
	return reorderGrace
}

// Expect marks [from, to) as missing and due at once. Only the last 1,000 count.
func (l *Losses) Expect(from, to uint64, now time.Duration) {
	if from >= to {
		return
	}
	l.add(max(from, to-min(to, maxGap)), to, now, now)
	l.next = max(l.next, to)
}

func (l *Losses) add(from, to uint64, now, due time.Duration) {
	for index := from; index < to; index++ {
		if i, found := l.find(index); !found {
			l.holes = slices.Insert(l.holes, i, hole{index: index, since: now, due: due})
		}
	}
	l.holes = slices.Delete(l.holes, 0, max(0, len(l.holes)-maxGap))
}

func (l *Losses) find(index uint64) (int, bool) {
	return slices.BinarySearchFunc(l.holes, index, func(h hole, index uint64) int { return cmp.Compare(h.index, index) })
}

// Missing returns the number of holes that are neither filled nor given up.
func (l *Losses) Missing() int { return len(l.holes) }

// Runs returns in how many separate runs the holes lie.
func (l *Losses) Runs() (runs int) {
	for i, h := range l.holes {
		if i == 0 || h.index != l.holes[i-1].index+1 {
			runs++
		}
	}
	return runs
}

// GiveUp forgets all holes, and returns the index of the last, or 0 if there was none.
func (l *Losses) GiveUp() (last uint64) {
	if n := len(l.holes); n > 0 {
		last, l.holes = l.holes[n-1].index, l.holes[:0]
	}
	return last
}

// Due appends the sequence numbers to ask for now, at most 250 of them and in order, and gives up
// on holes that are a second old.
func (l *Losses) Due(now, rtt time.Duration, into []uint16) []uint16 {
	kept, limit := l.holes[:0], len(into)+maxDue
	for _, h := range l.holes {
		if now-h.since >= timeout {
			continue
		}
		due := h.due
		if h.requests > 0 {
			due = h.asked + rtt + time.Duration(h.requests)*retryStep
		}
		if now >= due && len(into) < limit {
			h.asked, h.requests = now, h.requests+1
			into = append(into, uint16(h.index))
		}
		kept = append(kept, h)
	}
	l.holes = kept
	return into
}
