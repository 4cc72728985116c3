package check

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/lanternwork/lantern/internal/sim/scenario"
	"github.com/lanternwork/lantern/proto/logpb"
)

// epochSpan is one epoch of a room.
type epochSpan struct {
	epoch  uint64
	worker string
	// noticed is when a client first heard of it, and claimed is the log's
	// time. Either may be Never.
	noticed, claimed time.Duration
	cause            logpb.Claim_Cause // Unspecified if the claim was trimmed unread.
	seamless         bool
}

// since is when the epoch span began.
func (t *epochSpan) since() time.Duration { return min(t.noticed, t.claimed) }

// known is when the clients turned to it.
func (t *epochSpan) known() time.Duration {
	if t.noticed == Never {
		return t.claimed
	}
	return t.noticed
}

// causeName is empty if the claim was not read.
func (t *epochSpan) causeName() string {
	if t.cause == logpb.Claim_CAUSE_UNSPECIFIED {
		return ""
	}
	return strings.ToLower(strings.TrimPrefix(t.cause.String(), "CAUSE_"))
}

// epochSpans are in order of epoch.
type epochSpans []*epochSpan

func (ts *epochSpans) learn(epoch uint64, worker string, noticed time.Duration) *epochSpan {
	i, ok := slices.BinarySearchFunc(*ts, epoch, func(t *epochSpan, epoch uint64) int { return cmp.Compare(t.epoch, epoch) })
	if !ok {
		*ts = slices.Insert(*ts, i, &epochSpan{epoch: epoch, worker: worker, noticed: Never, claimed: Never})
	}
	t := (*ts)[i]
	t.noticed = min(t.noticed, noticed)
	return t
}

func (ts epochSpans) newest() *epochSpan {
	if len(ts) == 0 {
		return &epochSpan{}
	}
	return ts[len(ts)-1]
}

// across returns the epoch span in force as a span began, or else the first, and the last that began during it, or nil.
func (ts epochSpans) across(s Span) (before, last *epochSpan) {
	before = &epochSpan{}
	for i, t := range ts {
		if i == 0 || t.since() < s.From {
			before = t
		} else if t.since() <= s.To {
			last = t
		}
	}
	return before, last
}

// injection is a fault's hit on a room's owner.
type injection struct {
	// Span is while the room was on the worker, from the fault on.
	Span
	// next is the epoch span that the fault led to; nil if the room stayed.
	next *epochSpan
}

// verdictDelay is how long after a fault has ended a move may still be its doing.
const verdictDelay = 2 * time.Second

// injections returns a fault's hits on the room. An upgrade may deal several.
func (ts epochSpans) injections(f Fault, room string) (injections []injection) {
	if !f.hits(scenario.Worker) || f.Do == scenario.Add || f.Partial && !slices.Contains(f.Rooms, room) {
		return nil
	}
	reach := Span{f.At, f.Until}
	if f.Do == scenario.Kill {
		// A dead worker is given rooms only until it is missed; later ones are its replacement's.
		reach.To = min(f.Until, f.At+time.Second)
	}
	for i, t := range ts {
		held := Span{t.since(), Never}
		var next *epochSpan
		if i+1 < len(ts) {
			next, held.To = ts[i+1], ts[i+1].known()
		}
		if !slices.Contains(f.Hit, t.worker) || !held.touches(reach) {
			continue
		}
		if next != nil && f.Do != scenario.Kill && next.since() > f.Until+verdictDelay {
			next, held.To = nil, f.Until
		}
		injections = append(injections, injection{Span{max(f.At, held.From), held.To}, next})
	}
	return injections
}

// condemned reports whether the i-th epoch span began because the owner before it
// was declared failed. Without the claim, a move that brought no handoff state shows it.
func (ts epochSpans) condemned(i int) bool {
	t, before := ts[i], ts[i-1]
	if t.cause != logpb.Claim_CAUSE_UNSPECIFIED {
		return t.cause == logpb.Claim_CAUSE_FAILED
	}
	// A handoff state that never comes is followed at once by a second claim for the same worker.
	reclaimed := i+1 < len(ts) && ts[i+1].worker == t.worker
	return !t.seamless && !reclaimed && t.worker != before.worker
}
