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
// Each therefore begins a lineage, which is named by its first term. After a restore, two lineages
// begin from the same log, and disks from either branch may meet. testdata/branches.pml is a model of that.

// nameLineage returns a first term that is no lower than least. It is partly random, so that two branches
// share no term, and a position still names one entry. It follows the clock, so that the later branch outranks the other.
func nameLineage(least uint64, now time.Time, random uint32) uint64 {
	if clock := uint64(epochs.Elapsed(now)); clock > least { //mutant:history-follows-clock
		return clock + uint64(random)%uint64(time.Millisecond)
	}
	return max(least, logfile.FirstTerm) + uint64(random)
}

// begin returns the origin of a verdict's cluster, which goes on from a log with a past and an end.
func (v verdict) begin(past comparisons, end logfile.Position, now time.Time, random uint32) origin {
	term := nameLineage(v.term, now, random)
	past = past.with(comparison{After: end, Term: term, NewEra: v.storeEra.Era != v.source.Disk.Era, Founding: v.founding})
	return origin{storeEra: v.storeEra, Cluster: newID(), Term: term, Past: past}
}

// lineage returns the one in which a log's last entry was written, or 0 if the node does not say.
func (e evidence) lineage() uint64 {
	for _, name := range slices.Backward(e.Lineages) {
		if name <= e.Term {
			return name
		}
	}
	return 0
}

// hasBeenIn takes the lineage of a log that is no older than this one. A stamp of an early release names none, and so shows only its last term.
func (e evidence) hasBeenIn(lineage uint64) bool {
	return slices.Contains(e.Lineages, lineage) || len(e.Lineages) == 0 && e.Term >= lineage
}

// checkBranch says why the best log may be from a branch that a restore abandoned, or is nil. Clocks can be wrong, so
// its rank does not settle that. Either most disks have been in its lineage, or it has been in that of every other log.
func checkBranch(present []status, best status) error {
	if len(best.Disk.Lineages) == 0 {
		return nil // The stamp of an early release gives no proof.
	}
	lineage, witnesses := best.Disk.lineage(), 0
	var rivals []string
	for _, s := range present {
		theirs := s.Disk.lineage()
		switch {
		case s.Disk.Era == best.Disk.Era && s.Disk.hasBeenIn(lineage):
			witnesses++
		case s.Disk.Index == 0, best.Disk.hasBeenIn(theirs):
		case s.Disk.Era < best.Disk.Era: //mutant:rival-era
			rivals = append(rivals, s.Name)
		case s.Disk.Era == best.Disk.Era && lineage != 0 && theirs != 0: //mutant:rival-branch
			rivals = append(rivals, s.Name)
		}
	}
	if len(rivals) == 0 || witnesses >= majority(max(len(best.Disk.Holders), len(present))) {
		return nil
	}
	return fmt.Errorf("the log of %s does not follow from that of %s, as happens when disks from before and after a restore meet; "+
		"stop the nodes whose disks are out of date, move their --data aside, and start them again", best.Name, strings.Join(rivals, ", "))
}

// comparison says that the lineage named Term goes on after a position.
type comparison struct {
	After logfile.Position
	Term  uint64
	// NewEra means that it began an era.
	NewEra bool `json:",omitempty"`
	// Earlier names the latest lineages that the log had been in before that era. An early release's stamp lacks it.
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
		earlier := all.lineages()
		last.Earlier = earlier[max(0, len(earlier)-maxComparisons):]
		return comparisons{last}
	}
	all = append(slices.Clone(all), last)
	return slices.Delete(all, 1, 1+max(0, len(all)-maxComparisons))
}

func (all comparisons) lineages() (names []uint64) {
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

// after returns the first that followed a lineage, or else the last.
func (all comparisons) after(lineage uint64) comparison {
	if i := slices.IndexFunc(all, func(c comparison) bool { return c.Term > lineage }); i >= 0 {
		return all[i]
	}
	return all.last()
}

// sum leaves out NewEra, Earlier and Founding, as the stamps of all releases do.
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

// Lineage names the store, and the lineage of it that the node is in.
func (m *Member) Lineage() (store, lineage uint64) {
	from := m.running().origin
	return from.Store, from.Term
}

// Kept returns the last revision of the log that the nodes kept when they last compared theirs, or 0 if that is not known.
func (m *Member) Kept() uint64 { return m.running().origin.Past.last().After.Index }

// KeptOf returns the last revision of a lineage that the log has: that of the comparison which followed it, or else Kept.
func (m *Member) KeptOf(lineage uint64) uint64 {
	return m.running().origin.Past.after(lineage).After.Index
}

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
