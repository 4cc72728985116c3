package judge

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/lanternwork/lantern/audit/record"
)

// These are a nomination's attributes, from RFC 8445 and docs/protocol.md.
const useCandidate, nominationValue, nominationEpoch = 0x0025, 0xc001, 0xc0e6

// checkNominations wants each nomination to follow a claim in the log, and to rank below all of later epochs.
func (t *trial) checkNominations(s *session) {
	// The values start afresh with each transport.
	type ranked struct {
		epoch uint64
		value uint32
	}
	byTransport := map[string][]ranked{}
	for e := range s.Tape.All() {
		if e.Kind != record.DatagramIn || record.STUNAttribute(e.Data, useCandidate) == nil {
			continue
		}
		value, epoch := record.STUNAttribute(e.Data, nominationValue), record.STUNAttribute(e.Data, nominationEpoch)
		if len(value) != 4 || len(epoch) != 8 || s.room.epochSpan(be.Uint64(epoch)) == nil {
			t.fail(Standbys, e.At, "%v was nominated with %x for epoch %x, which the log does not have", s, value, epoch)
			continue
		}
		t.count("nominations", 1)
		transport, now := transportOf(e.Data), ranked{be.Uint64(epoch), be.Uint32(value)}
		for _, other := range byTransport[transport] {
			if other.epoch != now.epoch && cmp.Compare(other.epoch, now.epoch) != cmp.Compare(other.value, now.value) {
				t.fail(Standbys, e.At, "%v was nominated with %+v and with %+v", s, other, now)
			}
		}
		byTransport[transport] = slices.Compact(append(byTransport[transport], now))
	}
}

// transportOf returns the part of the worker's ufrag in a check that all owners share.
func transportOf(check []byte) string {
	const username, idDigits = 0x0006, 21
	_, ufrag, _ := bytes.Cut(record.STUNAttribute(check, username), []byte(":"))
	return string(ufrag[:min(len(ufrag), idDigits)])
}

// withoutGateways returns when the first gateway came back, if some actions held all of them down throughout a span.
func (v *Verdict) withoutGateways(during span, actions ...record.Action) (back moment, lost bool) {
	const gateways = 3
	down, back := 0, never
	for _, g := range v.faults {
		if g.Role == record.Gateway && slices.Contains(actions, g.Action) && g.Struck <= during.From && during.To < g.To {
			down, back = down+1, min(back, g.To)
		}
	}
	return back, down >= gateways
}

// signallingBack returns when the first gateway came back, if all were dead at a crash and a gap needed one to end. Otherwise it returns 0.
func (v *Verdict) signallingBack(g gap, crash moment) moment {
	needsSignalling := !g.paired || crash-g.keyed < standbyTime
	if back, lost := v.withoutGateways(span{From: crash, To: crash}, record.Kill); lost && needsSignalling {
		return back
	}
	return 0
}

// awaitedGateways reports a wait for an answer or a new stream in which every gateway was killed, and that ended soon enough after their return.
func (v *Verdict) awaitedGateways(wait span) bool {
	const longestBackoff = 2 * time.Second
	return slices.ContainsFunc(v.faults, func(f record.Fault) bool {
		back, lost := v.withoutGateways(span{From: f.Struck, To: f.Struck}, record.Kill)
		redialled := back + longestBackoff
		return lost && wait.Overlaps(span{From: f.From, To: redialled}) && wait.To <= redialled+recoveryLimit
	})
}

// checkTakeoversWithoutGateways looks at the workers that failed while every gateway was down for another second. Three
// quarters of the streams between people who use standbys must be back by then. Some people have only just joined.
func (t *trial) checkTakeoversWithoutGateways() {
	for i, f := range t.faults {
		woke, lost := t.withoutGateways(span{From: f.From, To: f.From + time.Second}, record.Pause, record.Kill)
		if _, stormy := t.stormIn(f.Span); f.Role != record.Worker || !lost || stormy {
			continue
		}
		back := 0
		for _, length := range t.pairedGaps[i] {
			if length < time.Second {
				back++
			}
		}
		t.count("streams that came back with no gateway", back)
		if 4*back < 3*len(t.pairedGaps[i]) {
			t.late(Recovery, span{From: f.From, To: woke}, time.Second-failureTimeout, "only %d of %d streams came back before the gateways woke", back, len(t.pairedGaps[i]))
		}
	}
}

// paired reports that somebody uses standbys, and had keys all through a gap. New keys need signalling.
func (s *session) paired(during span) bool {
	return !s.IgnoresStandbys && !slices.ContainsFunc(s.keyless, during.Overlaps)
}
