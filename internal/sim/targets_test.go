package sim

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/lanternwork/lantern/internal/sim/scenario"
)

func TestChoose(t *testing.T) {
	workers := []candidate{
		{name: "w1", host: 1, participants: 50, largestRoom: 5},
		{name: "w2", host: 2, participants: 40, largestRoom: 30, inherited: 1},
		{name: "w10", host: 2, participants: 20, largestRoom: 9, inherited: 4},
	}
	stores := []candidate{
		{name: "s1"}, {name: "s2", leads: true, participants: 10}, {name: "s3"},
		{name: "s4", shard: 1, leads: true, participants: 20}, {name: "s5", shard: 1, participants: 20},
	}
	leaderless := slices.Delete(slices.Clone(stores), 1, 2)
	for _, c := range []struct {
		role  scenario.Role
		which scenario.Which
		live  []candidate
		// want has every choice that some seed should make; a question mark ends one that is not settled.
		want string
	}{
		{scenario.Worker, scenario.Any, workers, "w1|w10|w2"},
		{scenario.Worker, scenario.All, workers, "w1 w2 w10"},
		{scenario.Worker, scenario.Some, workers, "w1 w10|w1 w2|w2 w10"},
		{scenario.Worker, scenario.Some, workers[:1], "w1"},
		{scenario.Worker, scenario.Busiest, workers, "w1"},
		{scenario.Worker, scenario.Busiest, nil, ""},
		{scenario.Worker, scenario.LargestRoom, workers, "w2"},
		{scenario.Worker, scenario.Successor, workers, "w10"},
		{scenario.Worker, scenario.Successor, workers[:1], "?"},
		{scenario.Worker, scenario.Host, workers, "w2 w10"},
		{scenario.Store, scenario.Any, stores, "s1|s2|s3|s4|s5"},
		{scenario.Store, scenario.Leader, stores, "s2"},
		{scenario.Store, scenario.Leader, leaderless, "?"},
		{scenario.Store, scenario.Minority, stores, "s1|s3"},
		{scenario.Store, scenario.Majority, stores, "s1 s2|s2 s3"},
		{scenario.Store, scenario.Majority, leaderless, "s1 s3?"},
		{scenario.Store, scenario.Busiest, stores, "s4"},
		{scenario.Placer, scenario.Any, stores, "s2|s4"},
		{scenario.Placer, scenario.All, stores, "s2 s4"},
	} {
		target := scenario.Target{Role: c.role, Which: c.which, Count: 2}
		var choices []string
		for seed := range uint64(100) {
			names, settled := choose(target, slices.Clone(c.live), 3, rand.New(rand.NewPCG(seed, 0)))
			choices = append(choices, strings.Join(names, " ")+map[bool]string{false: "?"}[settled])
		}
		slices.Sort(choices)
		if got := strings.Join(slices.Compact(choices), "|"); got != c.want {
			t.Errorf("%s among %d: got %q, want %q", target, len(c.live), got, c.want)
		}
	}
}
