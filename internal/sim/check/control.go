package check

import (
	"fmt"
	"slices"
	"time"
)

// A path that loses packets, or has a narrow link, causes long gaps by itself, so no fixed limit can tell whether
// a drain or another worker's fault added to them. This file compares those gaps with a control instead:
// the gaps of the same people while no fault was watched.
const (
	// leastCalm is the shortest time without a fault that serves as a control.
	leastCalm = time.Second
	// toleratedShare of the people may pass the limit, since that is set by the control's 99th percentile.
	toleratedShare = 0.01
	// leastWitnesses is how many people, and how many tracks, must pass it. One bad moment
	// on one link stops all of a viewer's tiles, or one track for all of its viewers.
	leastWitnesses = 3
)

// Comparison has the gaps of the people in one group for whom a fault promises no gap.
type Comparison struct {
	// People has each one's longest gap while the fault was watched, and Tracks each track's longest for any of them.
	People, Tracks Histogram
	// Control has each one's longest gap in each stretch of the same length without a fault.
	Control Histogram
}

func (c *Comparison) merge(other Comparison) {
	c.People.Merge(other.People)
	c.Tracks.Merge(other.Tracks)
	c.Control.Merge(other.Control)
}

// limit is the shortest gap that the path does not explain.
func (c *Comparison) limit() time.Duration { return c.Control.quantile(0.99) + noticeableGap }

// excess returns how many people had a gap at the limit or over it, unless chance can explain them.
func (c *Comparison) excess() uint64 {
	people, tracks := c.People.atLeast(c.limit()), c.Tracks.atLeast(c.limit())
	if people < leastWitnesses || float64(people) <= toleratedShare*float64(c.People.count()) || tracks < min(leastWitnesses, c.Tracks.count()) {
		return 0
	}
	return people
}

// judge adds a finding for each of the people in excess, and one example for all of them.
func (c *Comparison) judge(kind Kind, f Fault, group string, findings *Findings) {
	if people := c.excess(); people > 0 {
		findings.add(kind, f.At, fmt.Sprintf("group %s", group),
			"%d of %d people had a gap of %.0f ms or more after %s %v, and the longest was %.0f ms; with no fault their p99 was %.0f ms",
			people, c.People.count(), millis(c.limit()), f.Do, f.Hit, millis(c.People.Max), millis(c.Control.quantile(0.99)))
		findings.count(kind, int(people)-1)
	}
}

// compare adds the room's people to a fault's comparison, unless that fault was a failure of their own worker.
func (t *trial) compare(fault int) {
	f, s := t.timeline.Faults[fault], t.group.fault(fault)
	comparison := &s.Bystanders
	if len(t.injections[fault]) > 0 {
		comparison = &s.Drained
	}
	steady := t.steadyAround(f.At)
	if window := t.window(f); f.failure() && len(t.injections[fault]) > 0 || !steady.Contains(f.At) || window.length() < leastCalm {
		return
	}
	window := t.window(f).within(steady)
	byTrack := map[uint32]time.Duration{}
	for _, p := range t.room.everybody {
		p.mu.Lock()
		// A gap that a failure of the room's own worker explains belongs to that failure, and a first picture has its own check.
		gaps := only(slices.Concat(p.gaps.all, p.withheld), func(g gap) bool { return !g.firstPicture && !touches(g.Span, t.failed) })
		controls, during := t.controls(p, steady, window.length()), within(gaps, window)
		exempt := p.exempt
		p.mu.Unlock()
		controls = slices.DeleteFunc(controls, func(s Span) bool { return len(within(gaps, s)) == 0 })
		if exempt || len(controls) == 0 {
			continue
		}
		length := func(g gap) time.Duration { return t.owed(g) }
		for _, control := range controls {
			// A gap that reaches into a fault's window is that fault's, and must not raise its limit.
			longest(&comparison.Control, only(within(gaps, control), func(g gap) bool { return !touches(g.Span, t.watched) }), length)
		}
		longest(&comparison.People, during, length)
		for _, g := range only(during, func(g gap) bool { return !g.audio() }) {
			byTrack[g.track] = max(byTrack[g.track], length(g))
		}
	}
	for _, length := range byTrack {
		comparison.Tracks.Add(length)
	}
}

// steadyAround returns the part of the run around a moment in which the group's links keep their rates.
// It begins only once the last change has had time to settle, so it need not contain that moment.
func (t *trial) steadyAround(at time.Duration) Span {
	steady := Span{t.measured.From, t.stop}
	for _, change := range t.room.group().Network.Changes() {
		if changed := t.measured.From + change.At; changed <= at {
			steady.From = max(steady.From, changed+aftermath)
		} else {
			steady.To = min(steady.To, changed)
		}
	}
	return steady
}

// controls cuts the time in which a participant had media, and no fault was watched, into stretches of up to a length.
func (t *trial) controls(p *Participant, steady Span, length time.Duration) (stretches []Span) {
	present := steady.within(Span{max(p.served, t.room.woke), p.session.To})
	from := present.From
	for _, watched := range slices.Concat(t.watched, []Span{{Never, Never}}) {
		for calm := (Span{from, watched.From}).within(present); calm.length() >= leastCalm; calm.From += length {
			stretches = append(stretches, calm.within(Span{calm.From, calm.From + length}))
		}
		from = max(from, watched.To)
	}
	return stretches
}
