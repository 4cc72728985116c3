package member

import (
	"fmt"
	"slices"

	"github.com/lanternwork/lantern/internal/store/logfile"
)

// A cluster loses nothing that it has committed, so a log can go back only at a comparison.
// Each therefore begins a history, which is named by its first term. That is random, so
// two histories that begin from the same log have different names.

// rememberedBranches is how many comparisons a log remembers.
const rememberedBranches = 64

// branch is one comparison: the history named Term goes on after a position.
type branch struct {
	After logfile.Position
	Term  uint64
}

// ancestry lists the comparisons behind a log, oldest first. It outlasts trimming.
type ancestry []branch

// with leaves out any history that has no entry in the log.
func (a ancestry) with(b branch) ancestry {
	a = slices.DeleteFunc(slices.Clone(a), func(old branch) bool { return old.After.Index >= b.After.Index || old.Term > b.After.Term })
	return append(a[max(0, len(a)+1-rememberedBranches):], b)
}

func (a ancestry) sum() string {
	if len(a) == 0 {
		return ""
	}
	return checksum(fmt.Append(nil, a))
}

// History names the store, and the history of it that the node is in.
func (m *Member) History() (store, history uint64) {
	from := m.running().origin
	return from.Store, from.Term
}

// Term is at most the Raft term of any entry that this node goes on to propose.
func (m *Member) Term() uint64 { return m.Raft().Status().File.Vote().Term }

// Kept returns the last revision of the log that the nodes kept when they last compared theirs, or 0 if that is not known.
func (m *Member) Kept() uint64 {
	past := m.running().origin.Past
	if len(past) == 0 {
		return 0
	}
	return past[len(past)-1].After.Index
}

// EraOfFence returns the era for a batch that follows one of an era and a revision. A witness may have begun
// that, which no stamp shows. If the clock has gone back since, the comparison's own new era is no higher.
func (m *Member) EraOfFence(era uint32, revision uint64) uint32 {
	from := m.running().origin
	if from.NewEra && revision <= m.Kept() {
		era++
	}
	return max(from.Era, era)
}
