package member

import (
	"math"
	"slices"

	"github.com/lanternwork/lantern/internal/memory"
)

// Space is what a leader knows of the voters' disks and memory, in bytes. It is a second or two old.
type Space struct {
	// Least is the free space of the fullest disk, and Quorum the most that a quorum of them have each.
	// They are as large as can be while too few voters have told theirs.
	Least, Quorum int64
	// Log is the size of this node's.
	Log int64
	// Memory is the lowest limit of any voter.
	Memory int64
}

// Space never waits for the disk.
func (m *Member) Space() Space {
	self, seen := m.status(), m.seen.Load()
	space := Space{Least: math.MaxInt64, Quorum: math.MaxInt64, Log: self.LogSize, Memory: memory.Limit()}
	if seen == nil {
		return space
	}
	var free []int64
	for _, s := range *seen {
		if s.Free != nil && s.canVote(self.Cluster, self.Members) {
			free = append(free, *s.Free)
			if s.Memory != 0 {
				space.Memory = min(space.Memory, s.Memory)
			}
		}
	}
	slices.Sort(free)
	if spare := len(free) - majority(self.Members.Voters()); spare >= 0 {
		space.Least, space.Quorum = free[0], free[spare]
	}
	return space
}

func (m *Member) measureDisk(r *run) {
	size := r.Status().File.Size()
	sizeMetric(float64(size))
	if free, err := m.data.free(); err == nil {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.self.Free, m.self.LogSize, m.self.Memory = &free, size, memory.Limit()
	}
}
