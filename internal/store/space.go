package store

import (
	"log/slog"
	"math"

	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/internal/store/lead"
	"github.com/lanternwork/lantern/internal/store/member"
)

// Every node has every room, on its disk and in its memory. As either runs short, the shard refuses heavy
// senders, then new meetings, and at last all that calls in progress can do without. Nothing that has committed
// is dropped for it: the rooms shrink by themselves, as their history ages.

// The log is trimmed only by commits, so disks that it has filled stay full. A
// leader therefore trims early where space is short, which takes a copy of the oldest rooms.
const (
	// segmentSlack is what a trimmed log takes besides its rooms, as it is made of whole segments.
	segmentSlack = 64 << 20
	// spaceMargin is for what is written until an early trim takes effect.
	spaceMargin = 256 << 20
)

const (
	// baseMemory is what a node needs without rooms, most of it for the newest batches.
	baseMemory = 96 << 20
	// maxSaved bounds saved rooms whatever the memory, since all of them are copied forward every two minutes.
	maxSaved = 512 << 20
)

// footprint is the bytes that the rooms take: in a copy on disk, in memory, and of both those for saved rooms and for tombstones.
type footprint struct{ disk, memory, saved, tombstones int64 }

func footprintOf(table *roomlog.Table) footprint {
	return footprint{int64(table.Size()), int64(table.Memory()), int64(table.SavedSize()), int64(table.TombstoneSize())}
}

// memoryBudget returns how much of a node's memory the rooms may take. The rest is for the collector, and for writes on their way.
func memoryBudget(limit int64) int64 { return max(limit-baseMemory, limit/4) / 2 }

// savedBudget leaves most of the rooms' memory to meetings.
func savedBudget(limit int64) int64 { return min(memoryBudget(limit)/4, maxSaved) }

// planSpace compares the disks' free space with a copy of the rooms, so a figure for it that is
// some seconds old does no harm: what the rooms have gained since counts against them at once.
func planSpace(s member.Space, u footprint) lead.Space {
	plan := lead.Space{SavedFull: u.saved >= savedBudget(s.Memory), TombstonesFull: u.tombstones >= savedBudget(s.Memory)/2, Spare: math.MaxInt64}
	if s.Least < 2*u.disk+spaceMargin {
		plan.Log, plan.Spare = s.Log-segmentSlack, max(s.Quorum-segmentSlack, s.Quorum/8)
	}
	budget := memoryBudget(s.Memory)
	disks := levelOf(s.Quorum < u.disk+u.disk/2+segmentSlack, s.Quorum < u.disk+u.disk/4+segmentSlack, s.Quorum < min(2*u.disk, u.disk+segmentSlack/2))
	memory := levelOf(u.memory > budget/5*3, u.memory > budget/5*4, u.memory > budget)
	if memory == full {
		plan.Spare = min(plan.Spare, budget/2)
	}
	worst := max(disks, memory)
	plan.Refuses, plan.Sheds = worst >= nearlyFull, worst == full
	switch worst {
	case roomy:
	case disks:
		plan.Resource = "disk space"
	default:
		plan.Resource = "memory"
	}
	return plan
}

// level is how short a shard is of space.
type level int

const (
	roomy level = iota
	// short refuses heavy senders, nearlyFull new meetings too, and full all that calls in progress can do without.
	short
	nearlyFull
	full
)

func levelOf(isShort, isNearlyFull, isFull bool) level {
	switch {
	case isFull:
		return full
	case isNearlyFull:
		return nearlyFull
	case isShort:
		return short
	}
	return roomy
}

func levelOfPlan(plan lead.Space) level {
	return levelOf(plan.Resource != "", plan.Refuses, plan.Sheds)
}

var levelMessages = map[level]string{
	short:      "the store is short of space, so heavy senders are refused",
	nearlyFull: "the store is nearly full, so new rooms and heavy senders are refused",
	full:       "the store is all but full, so it takes only what calls in progress need",
}

func (l *leader) tendSpace() {
	space, used := l.member.Space(), footprintOf(l.table)
	plan, before := planSpace(space, used), l.space
	l.space = plan
	l.term.SetSpace(plan)
	recordSpace(plan, used, space.Memory)

	report := func(message string) {
		slog.Error(message, "short_of", plan.Resource, "free_disk_mb", space.Quorum>>20, "memory_limit_mb", space.Memory>>20,
			"rooms_mb", used.memory>>20, "saved_rooms_mb", used.saved>>20)
	}
	switch now := levelOfPlan(plan); {
	case now == levelOfPlan(before):
	case now == roomy:
		slog.Info("the store has space again")
	default:
		report(levelMessages[now])
	}
	if plan.SavedFull && !before.SavedFull {
		report("saved rooms take all the space that they may, so no more are saved")
	}
	if plan.TombstonesFull && !before.TombstonesFull {
		report("too many rooms have been deleted for each to be remembered, so a restore will need --missing")
	}
}
