package check

import (
	"fmt"
	"slices"
	"time"
)

// Kind names a way to break a promise.
type Kind string

// The kinds of violation.
const (
	LostAckedChange      Kind = "lost_acked_change"
	RefusedChangeApplied Kind = "refused_change_applied"
	AckedWithoutQuorum   Kind = "acked_without_quorum"
	RefusedWithQuorum    Kind = "refused_with_quorum"
	RequestUnanswered    Kind = "request_unanswered"
	OrderGap             Kind = "order_gap"
	OrderFork            Kind = "order_fork"
	StaleEpochDelivered  Kind = "stale_epoch_delivered"
	IndexReused          Kind = "index_reused"
	SequenceRegressed    Kind = "sequence_regressed"
	WrongMedia           Kind = "wrong_media"
	LateMedia            Kind = "late_media"
	CallDropped          Kind = "call_dropped"
	NeverRecovered       Kind = "never_recovered"
	SlowRecovery         Kind = "slow_recovery"
	SlowDrain            Kind = "slow_drain"
	BystanderHit         Kind = "bystander_hit"
	NeedlessMove         Kind = "needless_move"
	UnexplainedGap       Kind = "unexplained_gap"
	SlowFirstPicture     Kind = "slow_first_picture"
)

// Kinds lists them all.
var Kinds = []Kind{
	LostAckedChange, RefusedChangeApplied, AckedWithoutQuorum, RefusedWithQuorum, RequestUnanswered,
	OrderGap, OrderFork, StaleEpochDelivered, IndexReused, SequenceRegressed, WrongMedia,
	LateMedia, CallDropped, NeverRecovered, SlowRecovery, SlowDrain, BystanderHit, NeedlessMove, UnexplainedGap, SlowFirstPicture,
}

// safety reports whether the kind is one that no slowness can cause.
func (k Kind) safety() bool {
	return slices.Contains([]Kind{
		LostAckedChange, RefusedChangeApplied, AckedWithoutQuorum, OrderGap, OrderFork,
		StaleEpochDelivered, IndexReused, SequenceRegressed, WrongMedia,
	}, k)
}

// Violation is one broken promise, with what it takes to look into it.
type Violation struct {
	Kind Kind `json:"kind"`
	// AtMs counts from the start of measured time, and is negative in the warm-up.
	AtMs float64 `json:"at_ms"`
	// Who is a participant, a room or a process.
	Who  string `json:"who"`
	What string `json:"what"`
}

func (v Violation) String() string {
	return fmt.Sprintf("%s at %.0f ms: %s: %s", v.Kind, v.AtMs, v.Who, v.What)
}

// examplesKept bounds the examples of each kind.
const examplesKept = 10

// Findings counts violations, and keeps a few of each kind.
type Findings struct {
	Counts   map[Kind]int
	Examples map[Kind][]Violation
}

func (f *Findings) add(kind Kind, at time.Duration, who, format string, args ...any) {
	f.count(kind, 1)
	if len(f.Examples[kind]) < examplesKept {
		f.Examples[kind] = append(f.Examples[kind], Violation{kind, millis(at), who, fmt.Sprintf(format, args...)})
	}
}

func (f *Findings) count(kind Kind, n int) {
	if f.Counts == nil {
		f.Counts = map[Kind]int{}
	}
	if f.Examples == nil {
		f.Examples = map[Kind][]Violation{}
	}
	f.Counts[kind] += n
}

// merge adds findings whose clock read start when ours read 0. It keeps the
// earliest examples, since later ones are often their consequences.
func (f *Findings) merge(other Findings, start time.Duration) {
	for kind, n := range other.Counts {
		f.count(kind, n)
		kept := f.Examples[kind]
		for _, v := range other.Examples[kind] {
			v.AtMs = millis(time.Duration(v.AtMs*float64(time.Millisecond)) - start)
			kept = append(kept, v)
		}
		slices.SortStableFunc(kept, func(a, b Violation) int { return int(a.AtMs - b.AtMs) })
		f.Examples[kind] = kept[:min(len(kept), examplesKept)]
	}
}
