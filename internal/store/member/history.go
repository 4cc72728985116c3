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

// includes reports whether the log has, or will have, an entry that was committed in a term.
// A comparison that it does not remember makes it only more lenient.
func (a ancestry) includes(commit logfile.Position) bool {
	var least uint64
	for _, b := range a {
		if commit.Index <= b.After.Index {
			return least <= commit.Term && commit.Term <= b.After.Term
		}
		least = b.Term
	}
	return least <= commit.Term
}

// History names the store, and the history of it that the node is in.
func (m *Member) History() (store, history uint64) {
	from := m.running().origin
	return from.Store, from.Term
}

// Term is at most the Raft term of any entry that this node goes on to propose.
func (m *Member) Term() uint64 { return m.Raft().Status().File.Vote().Term }

// Includes reports whether the log has a commit of an earlier history, by its Term and revision.
func (m *Member) Includes(term, revision uint64) bool {
	from := m.running().origin
	return term < from.Term && from.Past.includes(logfile.Position{Term: term, Index: revision})
}

// Kept reports whether a revision is of the log that the nodes kept when they last compared theirs.
func (m *Member) Kept(revision uint64) bool {
	past := m.running().origin.Past
	return len(past) > 0 && revision <= past[len(past)-1].After.Index
}

// EraOfFence returns the era for a batch that follows one of an era and a revision. A witness may have begun
// that, which no stamp shows. If the clock has gone back since, the comparison's own new era is no higher.
func (m *Member) EraOfFence(era uint32, revision uint64) uint32 {
	from := m.running().origin
	if from.NewEra && m.Kept(revision) {
		era++
	}
	return max(from.Era, era)
}

// NoteEra says that a witness knew of a commit which the log lacks, and that this node has begun an era.
func (m *Member) NoteEra() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.self.BeganEra = true
}
