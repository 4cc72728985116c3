package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
	"time"
)

// This file tells the machines' delays from lantern's. Its evidence comes from controls that no server can slow:
// see package standstill. It excuses no breach of safety, and the report keeps the counts without it.
const (
	// stoppedFor is how much of the verdictLag before a verdict a worker's core must have lost to have caused it.
	// The quickest verdict takes 70 ms of silence, of which a heartbeat's interval and the control's nap may hide 20.
	stoppedFor, verdictLag = 50 * time.Millisecond, 500 * time.Millisecond
	// NoisyShare is how much of the people's time may be discounted. A run says nothing of limits on time if more was,
	// or if over excusedDrains of those who were drained kept their limit only by that.
	NoisyShare, excusedDrains = 0.02, 0.1
	// After a stop of longStop a worker drops what it has queued. For afterStop, more than that stop's own time may be its doing.
	longStop, afterStop = 300 * time.Millisecond, time.Second
)

// Lateness is what the controls measured, as it concerns the people of one host.
type Lateness struct {
	// Clients are the cores of their generators.
	Clients Cores
	// Workers are by name.
	Workers map[string]WorkerLateness
	// Everywhere has the times in which every core of every host stood still. No worker fell silent to the others then.
	Everywhere []Span
}

// WorkerLateness has a worker's cores, and the silences and delays of the path between it and the people.
type WorkerLateness struct {
	Cores  Cores
	Path   []Span
	Delays Delays
	// SameAs, if set, names a worker that has all of these for it. Host 0 would otherwise send them for each worker of a host.
	SameAs string
}

// Cores has the standstills of each core that a process may run on.
type Cores [][]Span

// worst returns those of the core that lost most of a span, cut to it. A thread is on
// one core at a time, and the stops of many together could cover any gap.
func (cores Cores) worst(s Span) (worst []Span) {
	var most time.Duration
	for _, stops := range cores {
		if lost := s.overlap(around(stops, s)...); lost > most {
			worst, most = stops, lost
		}
	}
	return cut(around(worst, s), s)
}

// around returns those of a control's spans, which are in order, that may touch another.
func around(spans []Span, s Span) []Span {
	spans = spans[sort.Search(len(spans), func(i int) bool { return spans[i].To >= s.From }):]
	return spans[:sort.Search(len(spans), func(i int) bool { return spans[i].From > s.To })]
}

// cut returns the parts of some spans that lie within another.
func cut(spans []Span, to Span) (parts []Span) {
	for _, s := range spans {
		if part := s.within(to); part.length() > 0 {
			parts = append(parts, part)
		}
	}
	return parts
}

func (l Lateness) shifted(start time.Duration) Lateness {
	shiftAll := func(cores Cores) (moved Cores) {
		for _, stops := range cores {
			moved = append(moved, shift(stops, start))
		}
		return moved
	}
	moved := Lateness{Clients: shiftAll(l.Clients), Everywhere: shift(l.Everywhere, start)}
	for name, w := range l.Workers {
		if w.SameAs != "" {
			w = l.Workers[w.SameAs]
		}
		put(&moved.Workers, name, WorkerLateness{Cores: shiftAll(w.Cores), Path: shift(w.Path, start), Delays: w.Delays.shifted(start)})
	}
	return moved
}

// late returns the parts of a span in which the machines held the room's people up: by a
// core of their generator, or by the path to the room's worker at that time, or by its core.
func (t *trial) late(s Span) []Span {
	late := t.timeline.Late.Clients.worst(s)
	for i, epochSpan := range t.room.epochSpans {
		held := Span{epochSpan.since(), Never}
		if i+1 < len(t.room.epochSpans) {
			held.To = t.room.epochSpans[i+1].known()
		}
		if worker, during := t.timeline.Late.Workers[epochSpan.worker], held.within(s); during.length() > 0 {
			late = slices.Concat(late, worker.Cores.worst(during), cut(around(worker.Path, during), during))
		}
	}
	return union(late)
}

// discount returns how much of a span was the machines', or lies in some other spans.
func (t *trial) discount(s Span, others ...Span) time.Duration {
	return s.overlap(union(slices.Concat(t.late(s), others))...)
}

// owed is the part of a gap that lantern answers for.
func (t *trial) owed(g gap, excused ...Span) time.Duration {
	if g.length < exactGap && len(excused) == 0 {
		return g.length // It stands for several short ones, and their times are not known.
	}
	// A silence fills a queue, so the two may have measured the same time.
	return g.length - max(t.discount(g.Span, excused...), t.queued(g))
}

// anywhere returns the times in a span at which any control of these people or of any worker was late.
func (l Lateness) anywhere(s Span) []Span {
	var all []Span
	for _, stops := range l.Clients {
		all = append(all, around(stops, s)...)
	}
	for _, w := range l.Workers {
		for _, stops := range append(Cores{w.Path}, w.Cores...) {
			all = append(all, around(stops, s)...)
		}
	}
	return all
}

// surelyOwed is the part of a gap that no reading of the controls can put down to the machines. It decides a noisy run.
func (t *trial) surelyOwed(g gap, excused ...Span) time.Duration {
	if g.length < noticeableGap {
		return 0
	}
	stops := t.timeline.Late.anywhere(Span{g.From - afterStop, g.To})
	long := slices.ContainsFunc(stops, func(s Span) bool { return s.length() >= longStop })
	if long || g.paused && len(stops) > 0 {
		return 0
	}
	return g.length - g.overlap(union(slices.Concat(stops, excused, cut(t.stalls, g.Span)))...) - t.queued(g)
}

// countSure adds the violations other than gaps near which no control was late.
func (s *Summary) countSure(late Lateness, start time.Duration) {
	examples := s.Findings.Examples
	others := slices.Concat(examples[RefusedWithQuorum], examples[RequestUnanswered], examples[CallDropped], examples[NeverRecovered])
	for _, v := range slices.AppendSeq(others, maps.Values(s.Misjudged)) {
		at := start + time.Duration(v.AtMs*float64(time.Millisecond))
		if len(late.anywhere(Span{at - aftermath, at + afterStop})) == 0 {
			s.Sure++
		}
	}
}

// stoppedBefore returns the stop of a worker's core that may explain a verdict on it, if there is one.
func (t *trial) stoppedBefore(worker string, verdict time.Duration) (stop Span, found bool) {
	late := t.timeline.Late
	for _, stops := range late.Workers[worker].Cores {
		for _, s := range cut(stops, Span{verdict - verdictLag, verdict}) {
			if s.length()-s.overlap(late.Everywhere...) >= stoppedFor {
				return s, true
			}
		}
	}
	return Span{}, false
}

// countNoise adds a participant's time with media, and the part of it that was taken off her gaps.
func (t *trial) countNoise(p *Participant) {
	present := Span{max(p.session.From, t.room.woke), p.session.To}.within(Span{t.measured.From, t.stop})
	if present.length() <= 0 {
		return
	}
	var discounted []Span
	for _, g := range p.gaps.all {
		if g.length >= exactGap {
			discounted = append(discounted, t.late(g.Span)...)
			discounted = append(discounted, Span{g.To - t.queued(g), g.To})
		}
	}
	t.summary.MediaTime += present.length()
	t.summary.Discounted += present.overlap(union(discounted)...)
}

// weighNoise decides whether the machines left anything to judge limits on time by. A violation that is sure fails even a noisy run.
func (r *Report) weighNoise(timeline Timeline, sure bool) {
	var drained int
	for i, f := range timeline.Faults {
		if f.Do.Planned() {
			drained += r.Faults[i].Affected
		}
	}
	excused := r.RawViolations[SlowDrain] - r.Violations[SlowDrain]
	switch {
	case r.DiscountedRatio > NoisyShare:
		r.Noise = fmt.Sprintf("the controls show that the machines took %.1f%% of the people's time", 100*r.DiscountedRatio)
	case float64(excused) > excusedDrains*float64(drained):
		r.Noise = fmt.Sprintf("the controls show that the machines held up %d of the %d people who were drained", excused, drained)
	default:
		return
	}
	if !sure {
		r.leaveUnjudged()
	}
}

// failedHealthy has an example for each worker that was declared failed with no fault to justify that.
func (s *Summary) failedHealthy() map[string]Violation {
	failed := map[string]Violation{}
	maps.Copy(failed, s.FailedInAStop)
	maps.Copy(failed, s.Misjudged)
	return failed
}

// weighStops makes a run void if verdicts on workers whose cores had just stood still, and stalls of the generator,
// may account for every violation. Such a run never passes, since those workers may have been healthy.
func (r *Report) weighStops(s *Summary, broken int) {
	workers := len(s.failedHealthy()) - len(s.Misjudged)
	if doubtful := workers + s.InAStop; doubtful > 0 && broken == doubtful+s.Stalled {
		r.Noise = cmp.Or(r.Noise, fmt.Sprintf("%d workers were declared failed just as one of their cores stood still", len(s.FailedInAStop)))
		r.leaveUnjudged()
	}
}

// leaveUnjudged gives up all the limits on time that somebody missed.
func (r *Report) leaveUnjudged() {
	r.Unjudged = nil
	for _, kind := range Kinds {
		if !kind.safety() && r.RawViolations[kind]+r.Violations[kind] > 0 {
			r.Unjudged = append(r.Unjudged, kind)
		}
	}
}

// surelyBroken reports whether some limit on time was missed whatever the machines did.
func (s *Summary) surelyBroken(all *GroupSummary, timeline Timeline) bool {
	for i, f := range timeline.Faults {
		if f.failure() && all.fault(i).Histograms[surelyOwedGap].quantile(0.99) > recoveryLimit {
			return true
		}
	}
	return s.Sure > 0
}
