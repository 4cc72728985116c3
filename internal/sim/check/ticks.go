package check

import "time"

const (
	tickLength = 100 * time.Millisecond
	// The service has settled once, for calmFor, 99% of the acknowledgements come within promptAck.
	calmFor   = 2 * time.Second
	promptAck = 100 * time.Millisecond
)

// Tick is how the service did in a tenth of a second.
type Tick struct {
	// Acked counts the changes that were acknowledged in it. Prompt and Slow count those that
	// were due in it, by how long they waited.
	Acked, Prompt, Slow int
	// Refused counts requests of any kind, and Detached the people who were between connections.
	Refused, Detached int
}

func (t *Tick) add(other Tick) {
	t.Acked += other.Acked
	t.Prompt += other.Prompt
	t.Slow += other.Slow
	t.Refused += other.Refused
	t.Detached += other.Detached
}

func (g *GroupSummary) tick(i int) *Tick {
	if short := i + 1 - len(g.Ticks); short > 0 {
		g.Ticks = append(g.Ticks, make([]Tick, short)...)
	}
	return &g.Ticks[i]
}

// count adds to the tick of a moment, if that is in measured time.
func (t *trial) count(at time.Duration, what Tick) {
	if t.measured.Contains(at) {
		t.group.tick(int((at - t.measured.From) / tickLength)).add(what)
	}
}

// sum adds up the ticks from one moment of measured time to another.
func (g *GroupSummary) sum(from, to time.Duration) (sum Tick) {
	for i := int(from / tickLength); i < min(int(to/tickLength), len(g.Ticks)); i++ {
		sum.add(g.Ticks[i])
	}
	return sum
}

// goodput compares the rate of acknowledgements during a fault with that before it. It is nil if there is none to compare.
func (g *GroupSummary) goodput(f Fault, duration time.Duration) *float64 {
	at, until := f.At.Truncate(tickLength), min(f.Until, duration).Truncate(tickLength)
	from := max(at-Baseline, 0)
	before := g.sum(from, at).Acked
	if before == 0 || until <= at {
		return nil
	}
	return new(perSecond(uint64(g.sum(at, until).Acked), until-at) / perSecond(uint64(before), at-from))
}

// settling is the time from a fault's end to the first calm, or else to the end of measured time.
// A fault whose target never returns ends as it begins.
func (g *GroupSummary) settling(f Fault, duration time.Duration) time.Duration {
	end := f.Until
	if end >= Never {
		end = f.At
	}
	for from := end.Truncate(tickLength); from+calmFor <= duration; from += tickLength {
		if s := g.sum(from, from+calmFor); s.Refused == 0 && s.Detached == 0 && 100*s.Slow <= s.Prompt+s.Slow {
			return max(from-end, 0)
		}
	}
	return max(duration-end, 0)
}
