package member

import (
	"cmp"
	"slices"
	"time"
)

type phase string

const (
	// A waiting node runs no etcd, and its log cannot change while it keeps its ID.
	waiting phase = "waiting"
	// A busy node is reading its disk, copying a database or starting etcd.
	busy    phase = "busy"
	running phase = "running"
)

// status is what a node tells its peers. It travels as JSON between versions.
type status struct {
	Name  string
	Phase phase
	// ID is drawn for each attempt to join, and at most one etcd ever runs under it, unless a receipt lets that one go on.
	ID    uint64
	Peers []string
	Found bool
	// Disk is what the node has. Its position is read only for a node that waits.
	Disk evidence

	// The rest is set while the node is running.
	Cluster uint64
	Leading bool
	// Follows is the ID of the node that this one takes for the leader, or 0.
	Follows uint64
	// Loading means that it could not serve yet, were it to lead.
	Loading bool
	// Damaged means that it has found its copy to be so, and will replace it.
	Damaged bool
	// Receipts are those that it keeps for peers.
	Receipts []receipt
	// TellsReach means that its build can say which nodes it reaches.
	TellsReach bool
	Applied    uint64
	Seats      raftMembers
	// StaleTrust means that the authorities changed since etcd, which reads them once, started.
	StaleTrust bool
	// DiskDelay is how long the disk has typically kept a write waiting lately, or 0 if that is not known.
	DiskDelay time.Duration
}

// heirLag is how many entries an heir may be behind. Nothing commits while it catches up.
const heirLag = 200

// mayLeaveTo reports whether a leader could hand over to a node.
func (s status) mayLeaveTo(heir status) bool {
	return heir.ID != s.ID && heir.Phase == running && s.Seats.votes(heir.ID) &&
		!heir.Loading && !heir.Damaged && heir.Applied+heirLag >= s.Applied
}

// view holds the nodes that answered a survey, by name.
type view map[string]status

// find returns any node that matches.
func (v view) find(match func(status) bool) (status, bool) {
	for _, s := range v {
		if match(s) {
			return s, true
		}
	}
	return status{}, false
}

// lineage says which store a database belongs to.
type lineage struct {
	// Store is drawn when a store is founded, and never changes. Zero means no data.
	Store uint64
	Era   uint32
}

// evidence is what a disk holds.
type evidence struct {
	lineage
	// Holders are the nodes over which this log's quorums were counted.
	Holders []string
	// Term and Index are those of the last entry, committed or not. Both are zero
	// if the log is missing or unreadable.
	Term, Index uint64
	// Vote is the highest term that the node has heard of.
	Vote uint64
	// Damaged means that there is data, and that it cannot be read.
	Damaged bool
}

// compare orders logs as a Raft election does, within an era.
func (e evidence) compare(other evidence) int {
	return cmp.Or(cmp.Compare(e.Era, other.Era), cmp.Compare(e.Term, other.Term), cmp.Compare(e.Index, other.Index))
}

// raftMember is one member as etcd sees it. A name has two while one run replaces another.
type raftMember struct {
	ID      uint64
	Name    string
	Address string
	Voter   bool
	// Turn is higher than that of any earlier seat that the name still has.
	Turn int
}

type raftMembers []raftMember

func (s raftMembers) has(id uint64) bool {
	return slices.ContainsFunc(s, func(x raftMember) bool { return x.ID == id })
}

func (s raftMembers) votes(id uint64) bool {
	return slices.ContainsFunc(s, func(x raftMember) bool { return x.ID == id && x.Voter })
}

// addresses returns where Raft dials each voter.
func (s raftMembers) addresses() map[string]string {
	named := map[string]string{}
	for _, x := range s {
		if x.Voter {
			named[x.Name] = x.Address
		}
	}
	return named
}

func (s raftMembers) voters() int {
	n := 0
	for _, x := range s {
		if x.Voter {
			n++
		}
	}
	return n
}

func majority(n int) int { return n/2 + 1 }

func (m *Member) status() status {
	m.mu.Lock()
	s, r := m.self, m.run
	if time.Since(m.probed) > probeLasts {
		s.DiskDelay = 0
	}
	m.mu.Unlock()
	if r == nil {
		return s
	}
	s.Cluster = uint64(r.etcd.Cluster().ID())
	s.Follows = r.etcd.Lead()
	s.Leading = s.Follows == s.ID
	// Read before the seats, so that they are at least this recent.
	s.Applied = max(r.etcd.AppliedIndex(), r.base)
	s.Seats = r.readMembers()
	s.Receipts, s.TellsReach = r.listReceipts(s.Seats), true
	s.StaleTrust = !r.trusted.Equal(m.cfg.Credentials.Trusted())
	return s
}

func (m *Member) setPhase(p phase) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.self.Phase = p
}

func (m *Member) running() *run {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.run
}
