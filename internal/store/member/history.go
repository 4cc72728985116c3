package member

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lanternwork/lantern/internal/room/epochs"
	"github.com/lanternwork/lantern/internal/store/logfile"
)

// A cluster loses nothing that it has committed, so a log can go back only at a comparison.
// Each therefore begins a history, which is named by its first term. After a restore, two histories
// begin from the same log, and disks from either branch may meet. testdata/branches.pml is a model of that.

// nameHistory returns a first term that is no lower than least. It is partly random, so that two branches
// share no term, and a position still names one entry. It follows the clock, so that the later branch outranks the other.
func nameHistory(least uint64, now time.Time, random uint32) uint64 {
	if clock := uint64(epochs.Elapsed(now)); clock > least { //mutant:history-follows-clock
		return clock + uint64(random)%uint64(time.Millisecond)
	}
	return max(least, logfile.FirstTerm) + uint64(random)
}

// begin returns the origin of a verdict's cluster, which goes on from a log with a past and an end.
func (v verdict) begin(past comparisons, end logfile.Position, now time.Time, random uint32) origin {
	term := nameHistory(v.term, now, random)
	past = past.with(comparison{After: end, Term: term, NewEra: v.lineage.Era != v.source.Disk.Era, Founding: v.founding})
	return origin{lineage: v.lineage, Cluster: newID(), Term: term, Past: past}
}

// history returns the one in which a log's last entry was written, or 0 if the node does not say.
func (e evidence) history() uint64 {
	for _, name := range slices.Backward(e.Histories) {
		if name <= e.Term {
			return name
		}
	}
	return 0
}

// hasBeenIn takes the history of a log that is no older than this one. A node of the previous release tells only its last term.
func (e evidence) hasBeenIn(history uint64) bool {
	return slices.Contains(e.Histories, history) || len(e.Histories) == 0 && e.Term >= history
}

// checkBranch says why the best log may be from a branch that a restore abandoned, or is nil. Clocks can be wrong, so
// its rank does not settle that. Either most disks have been in its history, or it has been in that of every other log.
func checkBranch(present []status, best status) error {
	if len(best.Disk.Histories) == 0 {
		return nil // The previous release gives no proof.
	}
	history, witnesses := best.Disk.history(), 0
	var rivals []string
	for _, s := range present {
		theirs := s.Disk.history()
		switch {
		case s.Disk.Era == best.Disk.Era && s.Disk.hasBeenIn(history):
			witnesses++
		case s.Disk.Index == 0, best.Disk.hasBeenIn(theirs):
		case s.Disk.Era < best.Disk.Era: //mutant:rival-era
			rivals = append(rivals, s.Name)
		case s.Disk.Era == best.Disk.Era && history != 0 && theirs != 0: //mutant:rival-branch
			rivals = append(rivals, s.Name)
		}
	}
	if len(rivals) == 0 || witnesses >= majority(max(len(best.Disk.Holders), len(present))) {
		return nil
	}
	return fmt.Errorf("the log of %s does not follow from that of %s, as happens when disks from before and after a restore meet; "+
		"stop the nodes whose disks are out of date, move their --data aside, and start them again", best.Name, strings.Join(rivals, ", "))
}

// comparison says that the history named Term goes on after a position.
type comparison struct {
	After logfile.Position
	Term  uint64
	// NewEra means that it began an era.
	NewEra bool `json:",omitempty"`
	// Earlier names the latest histories that the log had been in before that era. The previous release drops it.
	Earlier []uint64 `json:",omitempty"`
	// Founding is kept here until the first batch has committed it.
	Founding
}

// comparisons are the latest behind a log, in order. They keep the one that began the era, whose first batch may still be owed.
type comparisons []comparison

// maxComparisons bounds a stamp. A disk from further back passes for one of another branch.
const maxComparisons = 64

func (all comparisons) with(last comparison) comparisons {
	last.Founding = cmp.Or(last.Founding, all.last().Founding)
	if last.NewEra {
		earlier := all.histories()
		last.Earlier = earlier[max(0, len(earlier)-maxComparisons):]
		return comparisons{last}
	}
	all = append(slices.Clone(all), last)
	return slices.Delete(all, 1, 1+max(0, len(all)-maxComparisons))
}

func (all comparisons) histories() (names []uint64) {
	for _, c := range all {
		names = append(append(names, c.Earlier...), c.Term)
	}
	return names
}

func (all comparisons) last() comparison {
	if len(all) == 0 {
		return comparison{}
	}
	return all[len(all)-1]
}

// sum leaves out NewEra, Earlier and Founding, so that the previous release accepts the stamp.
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

// FoundedFor returns what the operator said of the store when founding it.
func (m *Member) FoundedFor() Founding { return m.running().origin.Past.last().Founding }

// EraOfFence returns the era for a batch that follows one of an era and a revision. The log's era can be ahead of
// the stamps', since it must be above every generation. So a comparison's new era may be no higher than the log's.
func (m *Member) EraOfFence(era uint32, revision uint64) uint32 {
	from := m.running().origin
	if slices.ContainsFunc(from.Past, func(c comparison) bool { return c.NewEra && revision <= c.After.Index }) {
		era++
	}
	return max(from.Era, era)
}
