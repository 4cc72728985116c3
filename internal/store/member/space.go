package member

import "slices"

// Space is what a leader knows of the voters' disks, in bytes. It is a second or two old.
type Space struct {
	// Least is the free space of the fullest, and Quorum the most that a quorum of them have each.
	Least, Quorum int64
	// Log is the size of this node's.
	Log int64
}

// Space reports false if too few voters have told theirs. It never waits for the disk.
func (m *Member) Space() (Space, bool) {
	self, seen := m.status(), m.seen.Load()
	if seen == nil {
		return Space{}, false
	}
	var free []int64
	for _, s := range *seen {
		if s.Free != nil && s.canVote(self.Cluster, self.Members) {
			free = append(free, *s.Free)
		}
	}
	slices.Sort(free)
	spare := len(free) - majority(self.Members.Voters())
	if spare < 0 {
		return Space{}, false
	}
	return Space{Least: free[0], Quorum: free[spare], Log: self.LogSize}, true
}

func (m *Member) measureDisk(r *run) {
	size := r.Status().File.Size()
	sizeMetric(float64(size))
	if free, err := m.data.free(); err == nil {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.self.Free, m.self.LogSize = &free, size
	}
}
