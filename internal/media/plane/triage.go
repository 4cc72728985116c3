package plane

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lanternwork/lantern/internal/media/forward"
)

const (
	// A step is shed once a partition has been behind for shedAfter, which outlasts a takeover, and another
	// every shedAgain while that goes on. If it does harm, the first comes after harmAfter, and then one in each window.
	shedAfter, shedAgain, harmAfter = 1500 * time.Millisecond, 750 * time.Millisecond, 500 * time.Millisecond
	// Video that has waited for lateVideo will soon be of no use.
	lateVideo = 150 * time.Millisecond
	// The loops are full when they work for fullShare of their time. Steps are taken back as far as fit in restoreShare.
	fullShare, restoreShare = 0.9, 0.85

	// An offender takes offenderShare of a loop's worth of datagrams, and offenderRatio times as many for each person as the others.
	offenderShare, offenderRatio = 0.1, 3
	// A room is a newcomer for this long after its meeting began.
	newcomerAge = 15 * time.Second
	// One partition in lastResortShare loses its main tiles at a time.
	lastResortShare = 8
)

// reason is why a partition sheds. Those before it in this list go first.
type reason string

const (
	overCap  reason = "cap"
	backlog  reason = "backlog"
	offender reason = "offender"
	newcomer reason = "newcomer"
	everyone reason = "loop"
	// fullLink is not the triage's doing. See impairment.
	fullLink reason = "link"
)

var reasons = []reason{overCap, backlog, offender, newcomer, everyone, fullLink}

// Prometheus sees no increase in a series that begins with its first event.
func init() {
	for _, why := range reasons {
		sheds.WithLabelValues(string(why))
	}
}

// triage decides who sheds when all loops are full and behind: an offender, down to its audio; then
// meetings that have just begun, down to their main tiles; then every room alike; and last of all main tiles.
// It gives video back in the opposite order, as soon as the loops have time for it.
type triage struct {
	// shedding says that some room does for want of time, and strained that one may soon have to.
	// dropping says that the loops are full and lose input. Any goroutine may read them.
	shedding, strained, dropping atomic.Bool
	// lag is the last window's, and droppingSince when the loops began to be full and lose input, or 0.
	lag, droppingSince time.Duration
	// shed is when anybody last did, and singled when a culprit did.
	shed, singled time.Duration
}

func (t *triage) observe(partitions []*partition, w window) {
	var behind, lag time.Duration
	for _, part := range partitions {
		b := part.burden
		b.note(part.gauge.read())
		if len(b.taken) > 0 {
			b.blamedUntil = w.end + newcomerAge
		}
		behind, lag = max(behind, b.behind), max(lag, b.lag)
		part.enforceCap(w.end)
	}
	full := w.cores >= fullShare*w.loops
	if w.dropped && full {
		t.droppingSince = cmp.Or(t.droppingSince, w.end-loadWindow/2)
		behind = max(behind, w.end-t.droppingSince)
	} else {
		t.droppingSince = 0
	}
	t.dropping.Store(t.droppingSince != 0)
	timeout, spacing := shedAfter, shedAgain
	if (w.dropped || lag > lateVideo) && !w.settling {
		timeout, spacing = harmAfter, 0
	}
	switch catchingUp := !w.dropped && lag < t.lag; {
	case behind == 0:
		restore(partitions, w)
	case behind < timeout || w.end-t.shed < spacing || catchingUp:
	case full:
		t.relieveLoops(partitions, w)
	default:
		t.relieveLaggards(partitions, timeout, w)
	}
	t.lag = lag
	t.strained.Store(behind > 0)
	t.shedding.Store(slices.ContainsFunc(partitions, func(part *partition) bool {
		return slices.ContainsFunc(part.burden.taken, func(s step) bool { return s.why != overCap && s.why != backlog })
	}))
}

func (t *triage) shedAll(partitions []*partition, why reason, now time.Duration) {
	for _, part := range partitions {
		part.shedStep(why, now)
		t.shed = now
		if why != everyone {
			t.singled = now
		}
	}
}

// relieveLaggards sheds the partitions that are behind while loops are free. A heavy one is too much for the one core that it can use.
// A light one has only waited for its turn, so it is not blamed. It sheds in step with the others, and gets its video back together with them.
func (t *triage) relieveLaggards(partitions []*partition, timeout time.Duration, w window) {
	var light []*partition
	for _, part := range partitions {
		switch b := part.burden; {
		case !part.canShed() || b.behind < timeout:
		case b.rate*w.packetCost >= offenderShare:
			t.shedAll([]*partition{part}, backlog, w.end)
		default:
			light = append(light, part)
		}
	}
	t.shedAll(nextInLine(mildest(light)), everyone, w.end)
}

// mildest returns the partitions whose next step is the earliest of all.
func mildest(partitions []*partition) []*partition {
	step := forward.MaxShed
	for _, part := range partitions {
		step = min(step, part.burden.next)
	}
	return matching(partitions, func(part *partition) bool { return part.burden.next == step })
}

// nextInLine returns those that take a step which some partitions all have next. If only main tiles are left,
// the rooms that came last give theirs up, a few at a time.
func nextInLine(partitions []*partition) []*partition {
	if len(partitions) == 0 || partitions[0].burden.next < forward.MaxShed {
		return partitions
	}
	return partitions[len(partitions)-(len(partitions)+lastResortShare-1)/lastResortShare:]
}

// relieveLoops has those who are next in line shed a step.
func (t *triage) relieveLoops(partitions []*partition, w window) {
	all, now := sumUsage(partitions, w), w.end
	var restored, offenders, newcomers, others []*partition
	for _, part := range partitions {
		switch b := part.burden; {
		case !part.canShed():
		case all.offends(b) || b.was(offender, now):
			offenders = append(offenders, part)
		case part.isNew(now) && all.settled > 0 && b.next <= forward.ShedSmall:
			newcomers = append(newcomers, part)
		default:
			others = append(others, part)
		}
	}
	others = mildest(others)
	restored = matching(others, func(part *partition) bool { return part.burden.onProbation(now) })
	switch {
	case len(offenders) > 0:
		t.shedAll(offenders, offender, now)
	case len(newcomers) > 0:
		t.shedAll(newcomers, newcomer, now)
	case now-t.singled < shedAfter:
		// What the culprits have shed gets time to work before anybody else pays.
	case len(restored) > 0:
		t.shedAll(restored, everyone, now)
	default:
		t.shedAll(nextInLine(others), everyone, now)
	}
}

// restore takes back as many steps as the loops have time for, the gravest first.
func restore(partitions []*partition, w window) {
	spare := restoreShare*w.loops - w.cores
	for _, part := range partitions {
		spare -= part.promised(w.end) * w.packetCost
	}
	for fitted := true; fitted; {
		waiting := matching(partitions, func(part *partition) bool { return part.mayRestore(w) })
		if len(waiting) == 0 {
			return
		}
		first := slices.MaxFunc(waiting, func(a, b *partition) int { return cmp.Compare(a.claim(), b.claim()) }).claim()
		for _, part := range matching(waiting, func(part *partition) bool { return part.claim() == first }) {
			if cost := part.burden.saving(w.end) * w.packetCost; cost < spare {
				spare -= cost
				part.restoreStep(w.end)
			} else {
				fitted = false
			}
		}
	}
}

// mayRestore reports whether the partition has a step to take back that fits its cap, and one core.
func (part *partition) mayRestore(w window) bool {
	b := part.burden
	if len(b.taken) == 0 {
		return false
	}
	rate := b.rate + part.promised(w.end) + b.saving(w.end)
	return rate <= part.maxRate() && rate*w.packetCost <= restoreShare
}

// claim ranks the partitions that wait for a step back. The highest goes first.
func (part *partition) claim() int {
	return slices.Index(reasons, part.burden.last().why)*(forward.MaxShed+1) + int(part.steps.Load())
}

func (part *partition) isNew(now time.Duration) bool {
	return !part.inherited && now-part.arrived < newcomerAge || part.burden.was(newcomer, now)
}

func matching(partitions []*partition, matches func(*partition) bool) (found []*partition) {
	for _, part := range partitions {
		if matches(part) {
			found = append(found, part)
		}
	}
	return found
}

// usage adds up the partitions that have traffic. settled counts those that are no newcomers.
type usage struct {
	rate, people, loops float64
	settled             int
}

func sumUsage(partitions []*partition, w window) usage {
	u := usage{loops: w.loops}
	for _, part := range partitions {
		if b := part.burden; !b.quiet {
			u.rate, u.people = u.rate+b.rate, u.people+float64(b.people)
			if !part.isNew(w.end) {
				u.settled++
			}
		}
	}
	return u
}

func (u usage) offends(b *burden) bool {
	people := float64(b.people)
	return b.rate > offenderShare*u.rate/u.loops && b.rate*(u.people-people) > offenderRatio*(u.rate-b.rate)*people
}
