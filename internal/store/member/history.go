package member

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/lanternwork/lantern/internal/shardlist"
	"github.com/lanternwork/lantern/internal/store/logfile"
)

// A cluster loses nothing that it has committed, so a log can go back only at a comparison.
// Each therefore begins a history, which is named by its first term. That is random, so
// two histories that begin from the same log have different names.

// comparison says that the history named Term goes on after a position.
type comparison struct {
	After logfile.Position
	Term  uint64
	// NewEra means that it began an era.
	NewEra bool `json:",omitempty"`
	// Place is the one that the store was founded for. It is kept here until the first batch has committed it.
	Place shardlist.Place `json:",omitzero"`
}

// comparisons ends with the last one behind a log. Before that it has the one that began the era, whose
// first batch may still be owed. Stamps of earlier builds have a longer list.
type comparisons []comparison

func (all comparisons) with(last comparison) comparisons {
	last.Place = cmp.Or(last.Place, all.last().Place)
	if i := slices.IndexFunc(all, func(c comparison) bool { return c.NewEra }); i >= 0 && !last.NewEra {
		return comparisons{all[i], last}
	}
	return comparisons{last}
}

func (all comparisons) last() comparison {
	if len(all) == 0 {
		return comparison{}
	}
	return all[len(all)-1]
}

// sum leaves out NewEra and Place, so that the previous release accepts the stamp.
func (all comparisons) sum() string {
	if len(all) == 0 {
		return ""
	}
	type summedFields struct {
		after logfile.Position
		term  uint64
	}
	var summed []summedFields
	for _, c := range all {
		summed = append(summed, summedFields{c.After, c.Term})
	}
	return checksum(fmt.Append(nil, summed))
}

// History names the store, and the history of it that the node is in.
func (m *Member) History() (store, history uint64) {
	from := m.running().origin
	return from.Store, from.Term
}

// Term is at most the Raft term of any entry that this node goes on to propose.
func (m *Member) Term() uint64 { return m.Raft().Status().File.Vote().Term }

// Kept returns the last revision of the log that the nodes kept when they last compared theirs, or 0 if that is not known.
func (m *Member) Kept() uint64 { return m.running().origin.Past.last().After.Index }

// FoundedFor returns the place among the cluster's shards that the operator gave the store when founding it.
func (m *Member) FoundedFor() shardlist.Place { return m.running().origin.Past.last().Place }

// EraOfFence returns the era for a batch that follows one of an era and a revision. The log's era can be ahead of
// the stamps', since it must be above every generation. So a comparison's new era may be no higher than the log's.
func (m *Member) EraOfFence(era uint32, revision uint64) uint32 {
	from := m.running().origin
	if slices.ContainsFunc(from.Past, func(c comparison) bool { return c.NewEra && revision <= c.After.Index }) {
		era++
	}
	return max(from.Era, era)
}
