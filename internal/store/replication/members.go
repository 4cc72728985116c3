package replication

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/store/logfile"
)

// Member is one run of a node, as Raft sees it. A name has two while one run replaces another.
type Member struct {
	ID      uint64
	Name    string
	Address string
	Voter   bool
	// Turn is higher than that of any earlier member that the name still has.
	Turn int
	// Disk is the id of its data directory, or 0 if a release without those has written the list.
	Disk uint64 `json:",omitempty"`
}

// Members is a cluster. It is replaced, and never changed in place.
type Members []Member

// Find returns the zero Member for an ID that is no member's.
func (s Members) Find(id uint64) Member {
	if i := slices.IndexFunc(s, func(m Member) bool { return m.ID == id }); i >= 0 {
		return s[i]
	}
	return Member{}
}

// Has reports whether an ID is a member's.
func (s Members) Has(id uint64) bool { return s.Find(id).ID != 0 }

// Votes reports whether an ID is a voter's.
func (s Members) Votes(id uint64) bool { return s.Find(id).Voter }

// Voters counts them.
func (s Members) Voters() int { return len(s.confState().GetVoters()) }

// Addresses returns where each voter is dialled, by name.
func (s Members) Addresses() map[string]string {
	named := map[string]string{}
	for _, m := range s {
		if m.Voter {
			named[m.Name] = m.Address
		}
	}
	return named
}

func (s Members) confState() *raftpb.ConfState {
	state := &raftpb.ConfState{}
	for _, m := range s {
		if m.Voter {
			state.Voters = append(state.Voters, m.ID)
		} else {
			state.Learners = append(state.Learners, m.ID)
		}
	}
	return state
}

// Change is one step in replacing a member.
type Change int

// The changes.
const (
	NoChange Change = iota
	AddLearner
	Promote
	Remove
)

// With returns the members after a change.
func (s Members) With(change Change, m Member) Members {
	if change == Promote {
		disk := m.Disk
		m = s.Find(m.ID)
		m.Voter, m.Disk = true, cmp.Or(disk, m.Disk)
	}
	s = slices.DeleteFunc(slices.Clone(s), func(other Member) bool { return other.ID == m.ID })
	if change != Remove {
		s = append(s, m)
	}
	return s
}

// confChange carries the whole list that results, so applying it needs no earlier one.
func (s Members) confChange(change Change, m Member) *raftpb.ConfChange {
	kind := map[Change]raftpb.ConfChangeType{
		AddLearner: raftpb.ConfChangeAddLearnerNode, Promote: raftpb.ConfChangeAddNode, Remove: raftpb.ConfChangeRemoveNode,
	}[change]
	list, _ := json.Marshal(s.With(change, m)) // It has only numbers and strings.
	return &raftpb.ConfChange{Type: &kind, NodeId: &m.ID, Context: list}
}

// Checkpoint is what a committed prefix of the log comes to. With the log, it is all that a Node needs to start.
type Checkpoint struct {
	// Applied is the index at which the prefix ends.
	Applied uint64
	// Trimmed is the index through which no room needs the log.
	Trimmed uint64
	Members Members
}

// Apply moves past the next committed entry, and returns the change of members in it, if any.
func (c *Checkpoint) Apply(entry *raftpb.Entry) (*raftpb.ConfChange, error) {
	if entry.GetType() == raftpb.EntryNormal {
		c.Applied, c.Trimmed = entry.GetIndex(), max(c.Trimmed, logfile.TrimmedBy(entry))
		return nil, nil
	}
	var change raftpb.ConfChange
	var members Members
	if proto.Unmarshal(entry.GetData(), &change) != nil || json.Unmarshal(change.GetContext(), &members) != nil {
		return nil, fmt.Errorf("%w: entry %d is no list of members", logfile.ErrDamaged, entry.GetIndex())
	}
	c.Applied, c.Members = entry.GetIndex(), members
	return &change, nil
}
