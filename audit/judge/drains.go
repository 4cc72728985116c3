package judge

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/lanternwork/lantern/audit/record"
)

// relayTime is how long after a drain's cut its clients may still be moving.
const relayTime = time.Second

// checkDrainedFrames wants every frame that was captured around a drain. A worker numbers its
// own packets, so their indexes would go on by one even if it had lost some on the way in.
func (r *receiver) checkDrainedFrames() {
	for from, stamps := range r.handed {
		if r.s.Straggles || r.sessions[from.person].Straggles {
			continue
		}
		slices.SortStableFunc(stamps, func(a, b record.Stamp) int { return cmp.Compare(a.Captured, b.Captured) })
		for i := 1; i < len(stamps); i++ {
			before, after := stamps[i-1], stamps[i]
			between := span{From: before.Captured, To: after.Captured}
			if before.Layer != after.Layer || !r.s.room.drainedIn(between) {
				continue
			}
			r.tally["frames around a drain"]++
			if after.Number > before.Number+1 && r.steady(from, between) {
				text := fmt.Sprintf("%v lost frames %d to %d of %+v in a drain", r.s, before.Number+1, after.Number-1, from)
				// A worker that stalls for the failure timeout drops its queue by design.
				r.missed(Seamless, span{From: between.From - failureTimeout, To: between.To}, failureTimeout/2, 0, text)
			}
		}
	}
}

func (r *room) drainedIn(during span) bool {
	return slices.ContainsFunc(r.epochSpans, func(t epochSpan) bool {
		return t.cause == "drained" && during.Overlaps(span{From: t.From - drainLimit, To: t.From + relayTime})
	})
}

// steady reports whether a source was sent and wanted throughout a span, with no owner failing.
func (r *receiver) steady(from source, during span) bool {
	settling := span{From: during.From - switchTime, To: during.To}
	for _, request := range r.s.requests {
		asked := request.change.GetSubscribe()
		if from.video && asked != nil && asked.Slot == from.slot && settling.Overlaps(span{From: request.sent(), To: request.answered}) {
			return false
		}
	}
	captured := slices.ContainsFunc(r.sessions[from.person].captures[from.device()], func(c span) bool { return common(c, during) == during })
	return captured && len(r.injections(r.s.room, during, 0, math.MaxUint64)) == 0
}
