package sim

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/lanternwork/lantern/internal/sim/scenario"
)

// candidate is a live process that a fault could hit.
type candidate struct {
	name  string
	host  int
	shard int
	// These mark the targets Zone, Cell and LeadersZone.
	inLastZone, inFirstCell, inLeadersZone bool
	// leads is set for a store node that leads its shard.
	leads bool
	// participants and largestRoom count people: a store node's are its shard's.
	participants, largestRoom int
	// inherited counts the rooms that a worker took from the last one hit.
	inherited int
}

// choose picks a target among the live processes of its role. size is how many
// a minority or majority is reckoned from. If the choice depends on something
// that has yet to happen, an election or a takeover, it is the best so far and
// not settled.
func choose(target scenario.Target, live []candidate, size int, random *rand.Rand) (names []string, settled bool) {
	// Whatever the sorts below leave tied follows from the seed.
	random.Shuffle(len(live), func(i, j int) { live[i], live[j] = live[j], live[i] })
	which := target.Which
	quorate := which == scenario.Minority || which == scenario.Majority
	keep := func(wanted func(candidate) bool) {
		live = slices.DeleteFunc(live, func(c candidate) bool { return !wanted(c) })
	}
	most := func(value func(candidate) int) {
		slices.SortStableFunc(live, func(a, b candidate) int { return cmp.Compare(value(b), value(a)) })
	}
	leads := func(c candidate) bool { return c.leads }

	settled = true
	if target.IsStore() && (quorate || which == scenario.Leader) {
		keep(func(c candidate) bool { return c.shard == 0 })
	}
	if needsLeader(target) && which != scenario.LeadersZone {
		settled = slices.ContainsFunc(live, leads)
		if !quorate {
			keep(leads)
		}
	}
	count := 1
	switch which {
	case scenario.All:
		count = len(live)
	case scenario.Some:
		count = target.Count
	case scenario.Busiest:
		most(func(c candidate) int { return c.participants })
	case scenario.LargestRoom:
		most(func(c candidate) int { return c.largestRoom })
	case scenario.Successor:
		keep(func(c candidate) bool { return c.inherited > 0 })
		most(func(c candidate) int { return c.inherited })
		settled = len(live) > 0
	case scenario.Minority:
		most(func(c candidate) int { return -rank(c.leads) })
		count = (size - 1) / 2
	case scenario.Majority:
		most(func(c candidate) int { return rank(c.leads) })
		count = size/2 + 1
	case scenario.Zone:
		keep(func(c candidate) bool { return c.inLastZone })
		count = len(live)
	case scenario.LeadersZone:
		keep(func(c candidate) bool { return c.inLeadersZone })
		count, settled = len(live), len(live) > 0
	case scenario.Cell:
		keep(func(c candidate) bool { return c.inFirstCell })
		count = len(live)
	case scenario.Host:
		people := map[int]int{}
		for _, c := range live {
			people[c.host] += c.participants
		}
		most(func(c candidate) int { return people[c.host] })
		if len(live) > 0 {
			busiest := live[0].host
			keep(func(c candidate) bool { return c.host == busiest })
		}
		count = len(live)
	default:
	}
	for _, c := range live[:min(count, len(live))] {
		names = append(names, c.name)
	}
	slices.SortFunc(names, func(a, b string) int { return cmp.Or(cmp.Compare(len(a), len(b)), cmp.Compare(a, b)) })
	return names, settled
}

func needsLeader(target scenario.Target) bool {
	blind := []scenario.Which{scenario.Any, scenario.All, scenario.Some, scenario.Host, scenario.Zone, scenario.Cell}
	ranksNodes := target.Role == scenario.Store && !slices.Contains(blind, target.Which)
	return target.Role == scenario.Placer || ranksNodes || target.Which == scenario.LeadersZone
}

func rank(first bool) int {
	if first {
		return 1
	}
	return 0
}
