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

// checkTakeoversWithoutGateways looks at the workers that failed while every gateway was paused for another second. Three
// quarters of the streams between people who use standbys must be back by then. Some people have only just joined.
func (t *trial) checkTakeoversWithoutGateways() {
	const gateways = 3
	for i, f := range t.faults {
		paused, woke := 0, never
		for _, g := range t.faults {
			if g.Role == record.Gateway && g.Action == record.Pause && g.Struck <= f.From && f.From+time.Second < g.To {
				paused, woke = paused+1, min(woke, g.To)
			}
		}
		if _, stormy := t.stormIn(f.Span); f.Role != record.Worker || paused < gateways || stormy || t.followsOutage(f.From) {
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

// paired reports that somebody uses standbys, and kept her keys through a gap. New keys need signalling, and checkRekeys judges whether they were due.
func (s *session) paired(during span) bool {
	return !s.IgnoresStandbys && !slices.ContainsFunc(s.rekeyed, func(at moment) bool { return during.Overlaps(span{From: at, To: at}) })
}

// followsOutage reports a time in which a takeover needs signalling: the 10 s after a store outage of over 2 s.
// A worker may learn of the store's return a little later than the first client does.
func (t *trial) followsOutage(at moment) bool {
	const longOutage, catchUp = 2 * time.Second, 10 * time.Second
	follows := func(o outage) bool {
		long := o.served+failureTimeout-o.From > longOutage
		return o.From < at && (at < o.served || long && at < o.served+catchUp)
	}
	// A node that is told to stop while another is down takes the quorum with it too.
	for _, stopped := range t.faults {
		for _, other := range t.faults {
			bothDown := stopped.Role == record.Store && stopped.Action == record.Drain && takesDown(other) && other.Overlaps(stopped.Span)
			if bothDown && other.Node != stopped.Node && follows(t.outageOf(common(stopped.Span, other.Span))) {
				return true
			}
		}
	}
	return slices.ContainsFunc(t.outages, follows)
}
