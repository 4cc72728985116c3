package member

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lanternwork/lantern/internal/room/epochs"
	"github.com/lanternwork/lantern/internal/store/replication"
	"github.com/lanternwork/lantern/internal/storeid"
)

// EraAfter returns a new era. The clock outranks eras that no disk remembers.
func EraAfter(era uint32, now time.Time) uint32 {
	return max(era+1, epochs.GenerationAt(now))
}

// ruling is an operator's word that a store is to be founded, or that some nodes' disks are gone for good.
type ruling struct {
	// Found is the id of the store to found, if no node has data.
	Found storeid.ID `json:",omitzero"`
	Founding
	Gone   []string
	NewEra bool
	// A ruling lapses unless it is repeated, so that it cannot decide a later outage.
	expires time.Time
}

func (r ruling) isGone(name string) bool { return slices.Contains(r.Gone, name) }

// verdict is the outcome of comparing logs. Every node that has the same view
// reaches the same one.
type verdict struct {
	// source has the most complete log, and leader starts the new cluster from that.
	// They differ only if the source cannot write, has no vote, or lacks a peer's new address.
	source   status
	leader   string
	storeEra storeEra
	// founding is zero unless the store is being founded.
	founding Founding
	// term is above any that had a leader, so that new entries outrank all old ones.
	term uint64
	// members has an ID of zero for a vote that is kept for a node which is absent, or must first catch up.
	members replication.Members
}

// founds reports whether there is no log to go on from.
func (v verdict) founds() bool { return v.source.Name == "" }

// mayRepeatAnEra reports whether a new era must wait for the next second. An era or a generation
// that no disk remembers may have begun just before this node began to wait.
func (v verdict) mayRepeatAnEra(began time.Time) bool {
	return v.storeEra.Era != v.source.Disk.Era && v.storeEra.Era <= EraAfter(0, began) && time.Since(began) < time.Second
}

// dataAtRiskError is a refusal to write off a disk. It lasts until an operator acts.
type dataAtRiskError struct{ error }

// compare decides how a store with no quorum goes on, or says why it cannot yet.
//
// An acknowledged write is on a majority of disks. If only a minority is empty,
// old or gone, then some node here has it, and so has the log that would win a
// Raft election against all the others. That is why a majority is not enough
// to compare: the one good disk may be the absent one.
func compare(v view, names []string, rule ruling, now time.Time) (verdict, error) {
	if err := checkComparable(v, names, rule); err != nil {
		return verdict{}, err
	}
	best := v.best(names, func(s status) bool { return s.Disk.Index > 0 })
	result := verdict{source: best, storeEra: storeEra{Store: best.Disk.Store}}
	for _, s := range v.named(names) {
		result.term = max(result.term, s.Disk.Vote+1)
		result.storeEra.Era = max(result.storeEra.Era, s.Disk.Era)
	}
	lost := slices.DeleteFunc(slices.Clone(best.Disk.Holders), func(name string) bool { return best.Disk.countsOn(v[name]) })
	if result.founds() {
		if err := checkFounding(v, names, rule); err != nil {
			return verdict{}, err
		}
		result.storeEra.Store, result.founding = uint64(rule.Found), rule.Founding
	} else if err := cmp.Or(checkBranch(v.named(names), best), checkLosses(v, names, best, lost, rule)); err != nil {
		return verdict{}, dataAtRiskError{err}
	}
	_, wanted := v.find(func(s status) bool { return s.WantsEra })
	mayLackWrites := len(lost) >= majority(len(best.Disk.Holders)) || best.Disk.Era < result.storeEra.Era
	if result.founds() || mayLackWrites || rule.NewEra || wanted {
		result.storeEra.Era = EraAfter(result.storeEra.Era, now)
	}

	plan, err := planSeats(v.named(names), names, best.Disk, lost, rule)
	if err != nil {
		return verdict{}, err
	}
	// A node that still has a peer's old address does not see this comparison, so the others must not wait for it to lead.
	informed := v.best(names, func(s status) bool { return plan.mayLead(s) && !v.hiddenFrom(s) })
	result.leader, result.members = cmp.Or(informed.Name, v.best(names, plan.mayLead).Name), plan.members(v, best.Disk)
	return result, nil
}

// named returns the nodes of some names that have answered, in that order.
func (v view) named(names []string) (nodes []status) {
	for _, name := range names {
		if s, present := v[name]; present {
			nodes = append(nodes, s)
		}
	}
	return nodes
}

// best returns the first node with the most complete log of those that match, or a zero status.
func (v view) best(names []string, match func(status) bool) (best status) {
	for _, s := range v.named(names) {
		if match(s) && (best.Name == "" || s.Disk.compare(best.Disk) > 0) {
			best = s
		}
	}
	return best
}

// checkLosses says why a log may not go on without some of its disks, or is nil. The nodes cannot tell whether those
// are lost, or run the store somewhere else. So it takes most of them, or an operator's word for each one that is missing.
func checkLosses(v view, names []string, best status, lost []string, rule ruling) error {
	if later, ok := v.find(func(s status) bool { return s.Disk.Era > best.Disk.Era && !rule.isGone(s.Name) }); ok {
		return fmt.Errorf("%s was in a later era than any log that can be read; to go on from that of %s, run `lantern recover --gone %[1]s`", later.Name, best.Name)
	}
	holders, unexplained := best.Disk.Holders, slices.DeleteFunc(slices.Clone(lost), rule.isGone)
	switch {
	case len(unexplained) == 0 || len(holders)-len(lost) >= majority(len(holders)):
		return nil
	case slices.ContainsFunc(unexplained, func(name string) bool { return !slices.Contains(names, name) }):
		return fmt.Errorf("the data is from a store of %s, and --peers leaves out most of it; "+
			"if those nodes are gone for good, run `lantern recover` with them added to its --peers, and in --gone", strings.Join(holders, ", "))
	}
	return fmt.Errorf("most of the store's disks are missing: %s answer, but not with the disks that the log of %s counts on; "+
		"if a volume is not mounted, stop its node and mount it; if the store has moved to other machines, stop these; "+
		"if those disks are gone for good, run `lantern recover --gone %s`",
		strings.Join(unexplained, ", "), best.Name, strings.Join(lost, ","))
}

func checkComparable(v view, names []string, rule ruling) error {
	if missing := v.missing(names, rule); len(missing) > 0 {
		return fmt.Errorf("no answer from %s; without a quorum every node is needed, unless `lantern recover` says that it is gone", strings.Join(missing, ", "))
	}
	first, _ := v.find(func(s status) bool { return s.Phase == waiting && s.store() != 0 })
	for _, name := range names {
		s, present := v[name]
		switch {
		case !present:
		case s.store().Conflicts(first.store()):
			return fmt.Errorf("%s and %s belong to different stores, %s and %s; correct --peers, or empty the wrong one's --data", first.Name, name, first.store(), s.store())
		case s.Follows != 0 && s.Disk.Era < first.Disk.Era:
			return fmt.Errorf("%s runs an earlier era than the disk of %s is in; if the store was restored since, stop that node and move its --data aside", name, first.Name)
		case s.Phase != waiting:
			return fmt.Errorf("%s is %s", name, s.Phase)
		case !slices.Equal(s.Peers, names):
			return fmt.Errorf("%s has other names in --peers: %s", name, strings.Join(s.Peers, ", "))
		case first.store() == 0:
			first = s
		}
	}
	return nil
}

// missing returns the nodes that neither answered nor were ruled gone.
func (v view) missing(names []string, rule ruling) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		_, present := v[name]
		return present || rule.isGone(name)
	})
}

// checkFounding says why nodes that have no log may not found a store, or is nil. They cannot tell a first
// start from the loss of their disks, or know that their store does not run elsewhere, so only an operator decides.
func checkFounding(v view, names []string, rule ruling) error {
	if s, ok := v.find(func(s status) bool { return s.Disk.Damaged }); ok {
		return fmt.Errorf("no node has a readable log, and %s has a damaged one; empty --data on every node, and run `lantern init` with the store's old `--id`", s.Name)
	}
	if rule.Found == 0 || rule.Found.Conflicts(v.store()) || len(v) != len(names) {
		return errors.New("no node has data; start every node and run `lantern init`, with the old `--id` if this store has lost its disks")
	}
	return nil
}
