package check

import (
	"cmp"
	"slices"
	"time"
)

// A list of the last people has lastKept of them. It takes only lastOfARoom from one room, or a large room would fill it.
const lastKept, lastOfARoom = 12, 2

// Wait names the step that took most of a gap.
type Wait string

// The steps of a move, in order. A person who has a checked pair with the new owner waits for its
// nomination. Any other waits for the route to come by signalling, and then for the answer to her own check.
const (
	ForClaim      Wait = "claim"
	ForNomination Wait = "nomination"
	ForSignalling Wait = "signalling"
	ForICE        Wait = "ice"
	ForPacket     Wait = "packet"
	ForKeyframe   Wait = "keyframe"
	ForFrame      Wait = "frame"
	ForUnpausing  Wait = "paused_tile"
)

// Person is one participant's longest gap, and what it takes to trace it.
type Person struct {
	Identity string `json:"identity"`
	Room     string `json:"room"`
	RoomSize int    `json:"room_size"`
	// Gateway is hers as the gap began, and Host the index of the host that played her.
	Gateway string `json:"gateway"`
	Host    int    `json:"host"`
	// Dials counts the connections to gateways that she began during the gap.
	Dials int `json:"dials"`

	// AtMs is when the gap began. DiscountedMs is the part of it that the controls put down to the machines.
	AtMs         float64 `json:"at_ms"`
	GapMs        float64 `json:"gap_ms"`
	DiscountedMs float64 `json:"discounted_ms"`
	Stream       Stream  `json:"stream"`
	WaitedFor    Wait    `json:"waited_for"`

	// Worker had the room before the gap. Move is nil if the room stayed there.
	Worker string `json:"worker"`
	Move   *Move  `json:"move,omitempty"`
}

// Move is how a person met her room's new owner.
type Move struct {
	Worker string `json:"worker"`
	// Cause is the claim's, or empty if that was not read back.
	Cause string `json:"cause,omitempty"`
	// Paired says that the new owner had a checked pair with her before its claim.
	Paired bool `json:"paired"`
	// Phases has those that she reached, from the start of her gap, by their names in Phases.
	Phases map[string]float64 `json:"phases_ms"`
}

// Tail says who was last after a fault, in all groups together.
type Tail struct {
	Last           []*Person `json:"last,omitempty"`
	LastBystanders []*Person `json:"last_bystanders,omitempty"`
	// WaitedFor divides the affected people's gaps by the step that took most of each.
	WaitedFor map[Wait]Distribution `json:"waited_for,omitempty"`
}

// TailSummary is what a Tail is made from.
type TailSummary struct {
	Last, LastBystanders lastPeople
	WaitedFor            map[Wait]*Histogram
}

func (s *TailSummary) merge(other *TailSummary) {
	s.Last.add(other.Last...)
	s.LastBystanders.add(other.LastBystanders...)
	for wait, gaps := range other.WaitedFor {
		entry(&s.WaitedFor, wait).Merge(*gaps)
	}
}

func (s *TailSummary) report() Tail {
	tail := Tail{Last: s.Last, LastBystanders: s.LastBystanders}
	for wait, gaps := range s.WaitedFor {
		put(&tail.WaitedFor, wait, gaps.Distribution())
	}
	return tail
}

// lastPeople are those with the longest gaps, the longest first.
type lastPeople []*Person

func (l *lastPeople) add(more ...*Person) {
	all := append(*l, more...)
	slices.SortStableFunc(all, func(a, b *Person) int { return cmp.Or(cmp.Compare(b.GapMs, a.GapMs), cmp.Compare(a.Room, b.Room)) })
	ofRoom := map[string]int{}
	all = slices.DeleteFunc(all, func(p *Person) bool {
		ofRoom[p.Room]++
		return ofRoom[p.Room] > lastOfARoom
	})
	*l = all[:min(len(all), lastKept)]
}

// slowest describes the longest of a participant's gaps. There must be one.
func (t *trial) slowest(p *Participant, gaps []gap) *Person {
	g := slices.MaxFunc(gaps, func(a, b gap) int { return cmp.Compare(a.length, b.length) })
	person := &Person{
		Identity: p.identity, Room: t.room.plan.Name, RoomSize: t.room.plan.Size, Gateway: p.gatewayAt(g.From),
		AtMs: millis(g.From - t.measured.From), GapMs: millis(g.length), DiscountedMs: millis(g.length - t.owed(g)),
		Stream: g.stream(), WaitedFor: g.endedBy(),
	}
	for _, began := range p.dials {
		if g.Contains(began) {
			person.Dials++
		}
	}
	// A drained worker relays for a while, so a gap may begin after its move.
	before, move := t.room.epochSpans.across(Span{g.From - aroundMove.To, g.To})
	person.Worker = before.worker
	if move == nil {
		return person
	}
	steps := p.since(move.epoch)
	person.Move = &Move{Worker: move.worker, Cause: move.causeName(), Paired: steps.pair.heldAt(move.since())}
	reached := map[string]time.Duration{
		"claim": move.claimed, "notice": steps.noticed, "ice_answer": steps.answered, "first_packet": steps.heard, "first_frame": steps.shown,
	}
	for phase, at := range reached {
		if at != Never {
			put(&person.Move.Phases, phase, millis(at-g.From))
		}
	}
	person.WaitedFor = longestStep(g, move.since(), steps, person.Move.Paired)
	return person
}

// longestStep returns the step of a move that took most of a gap.
func longestStep(g gap, claimed time.Duration, steps handoff, paired bool) Wait {
	type step struct {
		wait Wait
		end  time.Duration
	}
	path := []step{{ForSignalling, min(steps.noticed, steps.answered)}, {ForICE, steps.answered}}
	if paired {
		path = []step{{ForNomination, steps.answered}}
	}
	longest, most, from := g.endedBy(), time.Duration(0), g.From
	for _, s := range slices.Concat([]step{{ForClaim, claimed}}, path, []step{{g.endedBy(), g.To}}) {
		if took := g.overlap(Span{from, s.end}); took > most {
			longest, most = s.wait, took
		}
		from = max(from, s.end)
	}
	return longest
}

// endedBy says what a gap waited for once the path to the owner was there.
func (g gap) endedBy() Wait {
	switch {
	case g.stream() == NoMedia:
		return ForPacket
	case g.paused:
		return ForUnpausing
	case g.byKeyframe && !g.audio():
		return ForKeyframe
	}
	return ForFrame
}
