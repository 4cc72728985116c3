package check

import "time"

// Phases each run from the fault, for every participant whose room it moved.
type Phases struct {
	// Claim is when the store gave the room a new owner.
	Claim Distribution `json:"claim"`
	// Notice is when the client heard of it.
	Notice Distribution `json:"notice"`
	// Answer is the new owner's first STUN answer.
	Answer Distribution `json:"ice_answer"`
	// Packet is the new owner's first authentic SRTP or SRTCP, in rooms that began without media.
	Packet Distribution `json:"first_packet"`
	// Frame is the first usable frame from the new owner, for those to whom any was due.
	Frame Distribution `json:"first_frame"`
}

// PhaseSummary is what Phases are made from.
type PhaseSummary struct {
	Claim, Notice, Answer, Packet, Frame Histogram
}

// add counts the steps that one participant took after a fault.
func (s *PhaseSummary) add(fault, claimed time.Duration, steps handoff) {
	reached := map[*Histogram]time.Duration{
		&s.Claim: claimed, &s.Notice: steps.noticed, &s.Answer: steps.answered, &s.Packet: steps.heard, &s.Frame: steps.shown,
	}
	for h, at := range reached {
		if at != Never {
			h.Add(at - fault)
		}
	}
}

// awaitedMedia reports whether some stream was due to a participant in a span, but for a second at most.
func (p *Participant) awaitedMedia(s Span) bool {
	var waits []Span
	for _, g := range within(p.gaps.all, s) {
		waits = append(waits, g.Span)
	}
	return s.length()-s.overlap(union(waits)...) <= time.Second
}

func (s *PhaseSummary) merge(other *PhaseSummary) {
	s.Claim.Merge(other.Claim)
	s.Notice.Merge(other.Notice)
	s.Answer.Merge(other.Answer)
	s.Packet.Merge(other.Packet)
	s.Frame.Merge(other.Frame)
}

func (s *PhaseSummary) report() Phases {
	return Phases{
		Claim: s.Claim.Distribution(), Notice: s.Notice.Distribution(), Answer: s.Answer.Distribution(),
		Packet: s.Packet.Distribution(), Frame: s.Frame.Distribution(),
	}
}

// reportPhases returns everybody's phases, and those of each successor's people.
func reportPhases(successors map[string]*PhaseSummary) (everybody Phases, each map[string]Phases) {
	var all PhaseSummary
	for worker, s := range successors {
		all.merge(s)
		put(&each, worker, s.report())
	}
	return all.report(), each
}
