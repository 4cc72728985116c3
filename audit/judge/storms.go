package judge

import (
	"slices"

	"github.com/lanternwork/lantern/audit/record"
)

// A storm may take away the quorum, every worker, or a client's every gateway. While its faults are
// enough for that, the judge cannot tell if they have, so what needs those is due only afterwards.
// All else holds as ever.

// stormIn returns the last storm that was felt in a span. It is felt until the store has had its time to return.
func (v *Verdict) stormIn(during span) (felt span, found bool) {
	for _, s := range v.storms {
		s.To += recoveryLimit
		if s.Overlaps(during) {
			felt, found = s, true
		}
	}
	return felt, found
}

// twoAtOnce returns when two nodes of one role felt faults together.
func (v *Verdict) twoAtOnce(felt func(record.Fault) span) []span {
	var found []span
	for i, a := range v.faults {
		for _, b := range v.faults[:i] {
			if both := common(felt(a), felt(b)); a.Role == b.Role && a.Node != b.Node && both.Length() > 0 {
				found = append(found, both)
			}
		}
	}
	return union(found)
}

func feltFor(f record.Fault) span { return span{From: f.From, To: f.To + recoveryLimit} }

// findDireTimes lists when faults struck two nodes of a role, or hindered a worker or gateway, which may then keep its people.
func (v *Verdict) findDireTimes() {
	dire := v.twoAtOnce(feltFor)
	for _, f := range v.faults {
		if f.Action == record.Hinder && f.Role != record.Store {
			dire = append(dire, feltFor(f))
		}
	}
	v.dire = union(dire)
}

// weathered reports whether a wait was in a dire time of a storm, and ended soon enough after that.
func (v *Verdict) weathered(wait span) bool {
	_, stormy := v.stormIn(wait)
	return stormy && slices.ContainsFunc(v.dire, func(dire span) bool { return dire.Overlaps(wait) && wait.To <= dire.To+recoveryLimit })
}

// heldUpUntil returns the last moment at which a storm can have set a recovery back: a fault's start or
// end, a dire time, or a hindrance in the store. Without a storm it is 0.
func (v *Verdict) heldUpUntil(recovery span) (until moment) {
	storm, stormy := v.stormIn(recovery)
	if !stormy {
		return 0
	}
	for _, f := range v.faults {
		switch {
		case !feltFor(f).Overlaps(recovery):
		case f.Action == record.Hinder:
			until = max(until, feltFor(f).To)
		case f.To < recovery.To:
			until = max(until, f.To)
		default:
			until = max(until, f.From)
		}
	}
	for _, dire := range v.dire {
		if dire.Overlaps(recovery) {
			until = max(until, dire.To)
		}
	}
	return min(until, storm.To)
}
