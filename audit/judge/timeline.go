package judge

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternwork/lantern/audit/record"
)

const (
	// recoveryLimit is P6's, for a crash. The store gets as long to get over the loss of a minority, or to return.
	recoveryLimit = 2 * time.Second
	// failureTimeout is how long a worker may be silent.
	failureTimeout = 300 * time.Millisecond
)

// outage is a time in which the audit certainly kept two of the three store nodes down.
type outage struct {
	span
	// served is when a change was first acknowledged again.
	served moment
}

// takesDown reports whether a store node was certainly out of service. One that is told to stop first hands over.
func takesDown(f record.Fault) bool {
	return f.Role == record.Store && f.Action != record.Hinder && f.Action != record.Drain
}

func (t *trial) findOutages() {
	var down []span
	for i, a := range t.faults {
		for _, b := range t.faults[:i] {
			both := common(span{From: a.Struck, To: a.To}, span{From: b.Struck, To: b.To})
			if takesDown(a) && takesDown(b) && a.Node != b.Node && both.Length() > 0 {
				down = append(down, both)
			}
		}
	}
	for _, d := range union(down) {
		o := t.outageOf(d)
		if back := (span{From: d.To, To: o.served}); back.Length() > recoveryLimit {
			t.late(Available, back, back.Length()-recoveryLimit, "the store took %v to commit again", ms(back.Length()))
		}
		t.outages = append(t.outages, o)
	}
}

// outageOf finds when the store first answered after a time without a quorum.
func (t *trial) outageOf(down span) outage {
	o := outage{down, t.End}
	for _, s := range t.sessions {
		for _, r := range s.requests {
			if r.event != nil && r.sent() > down.From && r.answered > down.To {
				o.served = min(o.served, r.answered)
			}
		}
	}
	return o
}

// mayRefuse reports whether the store was down, or getting over an injection, at some time in a span.
func (t *trial) mayRefuse(during span) bool {
	after := func(at moment) bool { return during.Overlaps(span{From: at, To: at + recoveryLimit}) }
	return slices.ContainsFunc(t.outages, func(o outage) bool { return during.Overlaps(o.span) || after(o.To) || after(o.served) }) ||
		slices.ContainsFunc(t.faults, func(f record.Fault) bool { return f.Role == record.Store && (after(f.From) || after(f.To)) })
}

// epochSpan is one epoch of a room. It runs from when a client first heard of it to when one heard of a later one.
type epochSpan struct {
	span
	epoch         uint64
	worker, cause string
	// claimed is when the log gave it the room.
	claimed moment
	// faults are those that hit its worker meanwhile, as indexes into Verdict.faults.
	faults []int
}

func (r *room) epochSpan(epoch uint64) *epochSpan { return r.epochSpanFrom(epoch, 0) }

// epochSpanFrom returns the span that is some claims after an epoch's, or before it, or nil if the log has none.
func (r *room) epochSpanFrom(epoch uint64, claims int) *epochSpan {
	i, found := slices.BinarySearchFunc(r.epochSpans, epoch, func(e epochSpan, epoch uint64) int { return cmp.Compare(e.epoch, epoch) })
	i += claims
	if !found || i < 0 || i >= len(r.epochSpans) {
		return nil
	}
	return &r.epochSpans[i]
}

// epochSpanOfPacket finds an epoch by its low half, which is all that a packet carries.
func (r *room) epochSpanOfPacket(low uint32) *epochSpan {
	i, found := slices.BinarySearchFunc(r.epochSpans, low, func(e epochSpan, low uint32) int { return cmp.Compare(uint32(e.epoch), low) })
	if !found {
		return nil
	}
	return &r.epochSpans[i]
}

// follows reports whether a claim's epoch may come after a room's last. Each claim adds one, unless most of the store's
// nodes have restarted. Then the low half may leap at the next claim, and the upper half at the next that is no drain.
func (t *trial) follows(r *room, claim epochSpan) bool {
	restartedSince := func(earlier epochSpan) bool {
		return slices.ContainsFunc(t.twoAtOnce(t.restarting), func(doubt span) bool {
			return doubt.From < claim.claimed && earlier.claimed < t.servedAfter(doubt.To)
		})
	}
	last, lastCrash := r.epochSpans[len(r.epochSpans)-1], r.epochSpans[0]
	for _, e := range r.epochSpans {
		if e.cause != "drained" {
			lastCrash = e
		}
	}
	low, lastLow, upper, lastUpper := uint32(claim.epoch), uint32(last.epoch), claim.epoch>>32, last.epoch>>32
	return (low == lastLow+1 || low > lastLow && restartedSince(last)) &&
		(upper == lastUpper || upper > lastUpper && claim.cause != "drained" && restartedSince(lastCrash))
}

// checkEpochSpans holds the log to one owner at a time, and each takeover to a fault.
func (t *trial) checkEpochSpans(r *room) {
	var epoch uint64
	for position := uint64(1); position <= r.last; position++ {
		e := r.log[position]
		switch claim := e.GetClaim(); {
		case e == nil:
		case claim != nil:
			next := epochSpan{span: span{From: never}, epoch: e.Epoch, worker: claim.Worker, cause: claim.Cause, claimed: claim.Time.AsTime().Sub(t.Began)}
			if epoch != 0 && !t.follows(r, next) {
				t.fail(Epochs, r.seenAt(position), "%s went from epoch %d to %d", r.name, epoch, e.Epoch)
			}
			epoch, r.epochSpans = e.Epoch, append(r.epochSpans, next)
			t.count("claims: "+claim.Cause, 1)
		case e.Epoch != epoch:
			t.fail(Epochs, r.seenAt(position), "position %d of %s was written in epoch %d, under the claim of %d", position, r.name, e.Epoch, epoch)
		}
	}
	for _, s := range r.sessions {
		for _, m := range s.messages {
			if a := m.in.GetAttached(); a == nil {
				continue
			} else if epochSpan := r.epochSpan(m.in.Epoch); epochSpan != nil && epochSpan.worker == a.Worker {
				epochSpan.From = min(epochSpan.From, m.at)
			} else {
				t.fail(Epochs, m.at, "%s served %v in epoch %d, which the log does not give it", a.Worker, s, m.in.Epoch)
			}
		}
	}
	next := t.End
	for i := range slices.Backward(r.epochSpans) {
		epochSpan := &r.epochSpans[i]
		epochSpan.To = next
		held := epochSpan.span
		if epochSpan.From > next { // No client heard of it, so its worker may have been dead already.
			epochSpan.From, held.From = next, next-recoveryLimit
		}
		if epochSpan.cause == "drained" { // A successor that stalls after its claim is heard of only once it wakes.
			held.From = min(held.From, epochSpan.claimed)
		}
		if _, stormy := t.stormIn(span{From: epochSpan.claimed, To: epochSpan.claimed}); stormy { // News may have had no way to come.
			held.From = min(held.From, epochSpan.claimed-failureTimeout)
		}
		next = epochSpan.From
		for j, f := range t.faults {
			if f.Node == epochSpan.worker && f.Overlaps(held) {
				epochSpan.faults = append(epochSpan.faults, j)
			}
		}
	}
	for i := 1; i < len(r.epochSpans); i++ {
		t.checkTakeover(r, i)
	}
}

// checkTakeover wants a failure behind every claim that is not a planned move.
func (t *trial) checkTakeover(r *room, i int) {
	old, claim := r.epochSpans[i-1], r.epochSpans[i]
	suspects := old.faults
	if claim.cause == "released" && i > 1 && old.cause == "drained" { // The handoff state may have died with the owner before.
		suspects = slices.Concat(suspects, r.epochSpans[i-2].faults)
	}
	// The store sends no claim of an earlier history to its worker, and claims the room again. That takes nothing from anybody.
	if claim.cause == "released" && old.Length() == 0 && uint32(claim.epoch) != uint32(old.epoch)+1 {
		return
	}
	explains := func(j int) bool { return t.explains(t.faults[j], claim) }
	if claim.cause != "drained" && !slices.ContainsFunc(suspects, explains) {
		before := span{From: claim.From - time.Second, To: claim.From}
		t.missed(Bystander, before, failureTimeout/2, 0, r.name+" was taken from the healthy "+old.worker+" as "+claim.cause)
	}
}

// explains reports whether a worker's fault was a failure, and recent enough to have led to a claim.
func (t *trial) explains(f record.Fault, claim epochSpan) bool {
	return f.Action != record.Drain && claim.From < t.servedAfter(f.To)+recoveryLimit
}

// servedAfter moves a moment in an outage or a storm to the end of it.
func (t *trial) servedAfter(at moment) moment {
	if storm, found := t.stormIn(span{From: at, To: at}); found {
		at = storm.To
	}
	for _, o := range t.outages {
		if o.From <= at && at < o.served {
			return o.served
		}
	}
	return at
}
