package member

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/store/replication"
	"github.com/lanternwork/lantern/internal/storeid"
)

// EraAfter returns a new era. The clock outranks eras that no disk remembers.
func EraAfter(era uint32, now time.Time) uint32 {
	return max(era+1, room.EraAt(now))
}

// ruling is an operator's word that a store is to be founded, or that some nodes are gone for good.
type ruling struct {
	// Found is the id of the store to found, if no node has data.
	Found  storeid.ID `json:",omitzero"`
	Gone   []string
	NewEra bool
	// A ruling lapses unless it is repeated, so that it cannot decide a later outage.
	expires time.Time
}

// verdict is the outcome of comparing logs. Every node that has the same view
// reaches the same one.
type verdict struct {
	// source has the most complete log, and leader starts the new cluster from that.
	// They differ only if the source cannot write.
	source  status
	leader  string
	lineage lineage
	// term is above any that had a leader, so that new entries outrank all old ones.
	term uint64
	// members has an ID of zero for a vote that is kept for an absent node.
	members replication.Members
}

// founds reports whether there is no log to go on from.
func (v verdict) founds() bool { return v.source.Name == "" }

// mayRepeatAnEra reports whether a founding must wait for the next second. An earlier
// store, of which no disk is left, may have been founded just before this node began to wait.
func (v verdict) mayRepeatAnEra(began time.Time) bool {
	return v.founds() && v.lineage.Era <= EraAfter(0, began) && time.Since(began) < time.Second
}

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
	var best, bestWriter status
	var result verdict
	for _, name := range names {
		s, present := v[name]
		if !present {
			continue
		}
		result.members = append(result.members, replication.Member{ID: s.ID, Name: name, Voter: true})
		result.term = max(result.term, s.Disk.Vote+1)
		result.lineage.Era = max(result.lineage.Era, s.Disk.Era)
		if s.Disk.Index > 0 && s.Disk.compare(best.Disk) > 0 {
			best = s
		}
		if !s.Unwritable && (bestWriter.Name == "" || s.Disk.compare(bestWriter.Disk) > 0) {
			bestWriter = s
		}
	}
	if bestWriter.Name == "" {
		return verdict{}, errors.New("no node can write to its disk")
	}
	result.source, result.leader, result.lineage.Store = best, best.Name, best.Disk.Store
	if best.Unwritable {
		result.leader = bestWriter.Name
	}
	nextEra := EraAfter(result.lineage.Era, now)

	if best.Name == "" {
		result.leader, result.lineage = bestWriter.Name, lineage{Store: uint64(rule.Found), Era: nextEra}
		return result, checkFounding(v, names, rule)
	}

	kept, unaccounted := 0, 0
	for _, name := range best.Disk.Holders {
		s, present := v[name]
		if present && s.Disk.Index > 0 && s.Disk.Era == best.Disk.Era {
			kept++
		}
		if !present && !slices.Contains(rule.Gone, name) {
			unaccounted++
		}
	}
	quorum := majority(len(best.Disk.Holders))
	if unaccounted >= quorum {
		return verdict{}, fmt.Errorf("the data is from a store of %s, and --peers leaves out most of it; "+
			"if those nodes are gone for good, run `lantern recover` with them added to its --peers, and in --gone", strings.Join(best.Disk.Holders, ", "))
	}
	if len(best.Disk.Holders)-kept >= quorum || rule.NewEra || best.Disk.Era < result.lineage.Era {
		result.lineage.Era = nextEra
	}
	// Absent nodes keep their votes, so that a write still needs a majority of all.
	if len(v) >= majority(len(names)) {
		for _, name := range names {
			if _, present := v[name]; !present {
				result.members = append(result.members, replication.Member{Name: name, Voter: true})
			}
		}
	}
	return result, nil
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
		return present || slices.Contains(rule.Gone, name)
	})
}

// checkFounding says why nodes that have no log may not found a store, or is nil. They cannot tell a first
// start from the loss of their disks, or know that their store does not run elsewhere, so only an operator decides.
func checkFounding(v view, names []string, rule ruling) error {
	if s, ok := v.find(func(s status) bool { return s.Disk.Damaged }); ok {
		return fmt.Errorf("no node has a readable log, and %s has a damaged one; empty --data on every node, and run `lantern init`", s.Name)
	}
	if rule.Found == 0 || rule.Found.Conflicts(v.store()) || len(v) != len(names) {
		return errors.New("no node has data; to make a new store, start every node and run `lantern init`")
	}
	return nil
}
