package store

import (
	"math"
	"testing"

	"github.com/lanternwork/lantern/internal/store/member"
)

func TestRoomsAreRefusedBeforeTheyFillDisksOrMemory(t *testing.T) {
	const mib, plenty = 1 << 20, math.MaxInt64 >> 20
	for name, c := range map[string]struct {
		free, limit, rooms int64
		resource           string
		level              level
	}{
		"a shard at its peak":              {20_000, 7300, 1500, "", roomy},
		"a small one":                      {plenty, 230, 35, "", roomy},
		"a small one with a lot of chat":   {plenty, 230, 45, "memory", short},
		"one that is growing still":        {plenty, 230, 60, "memory", nearlyFull},
		"one that is over its budget":      {plenty, 230, 70, "memory", full},
		"disks that are getting short":     {1400, 7300, 1000, "disk space", short},
		"disks with space for a copy":      {1200, 7300, 1000, "disk space", nearlyFull},
		"disks with hardly space for that": {1010, 7300, 1000, "disk space", full},
		"small rooms on a short disk":      {40, 7300, 1, "disk space", nearlyFull},
		"full memory and a short disk":     {130, 230, 70, "memory", full},
	} {
		plan := planSpace(member.Space{Least: c.free * mib, Quorum: c.free * mib, Memory: c.limit * mib}, footprint{disk: c.rooms * mib, memory: c.rooms * mib})
		if plan.Resource != c.resource || levelOfPlan(plan) != c.level {
			t.Errorf("%s: %+v", name, plan)
		}
	}
}

func TestSavedRoomsCannotCrowdOutMeetings(t *testing.T) {
	for _, limit := range []int64{64 << 20, 230 << 20, 4 << 30, 64 << 30} {
		saved := savedBudget(limit)
		if plan := planSpace(member.Space{Least: math.MaxInt64, Quorum: math.MaxInt64, Memory: limit}, footprint{disk: saved, memory: saved, saved: saved}); !plan.SavedFull || levelOfPlan(plan) != roomy {
			t.Errorf("with a limit of %d MiB: %+v", limit>>20, plan)
		}
	}
}
