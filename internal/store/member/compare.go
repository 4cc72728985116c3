package member

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/store/replication"
)

// EraAfter returns a new era. The clock outranks eras that no disk remembers.
func EraAfter(era uint32, now time.Time) uint32 {
	return max(era+1, room.EraAt(now))
}

// ruling is an operator's word that some nodes are gone for good.
type ruling struct {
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
	source status
	leader string
	// lineage has no Store if the store is to be founded.
	lineage lineage
	// term is above any that had a leader, so that new entries outrank all old ones.
	term uint64
	// members has an ID of zero for a vote that is kept for an absent node.
	members replication.Members
}

// mayRepeatAnEra reports whether a founding must wait for the next second. An earlier
// store, of which no disk is left, may have been founded just before this node began to wait.
func (v verdict) mayRepeatAnEra(began time.Time) bool {
	return v.lineage.Store == 0 && v.lineage.Era <= EraAfter(0, began) && time.Since(began) < time.Second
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
		founder, err := chooseFounder(v, names)
		result.leader, result.lineage.Era = founder, nextEra
		return result, err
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
	var first status
	for _, name := range names {
		s, present := v[name]
		switch {
		case !present:
		case s.Phase != waiting:
			return fmt.Errorf("%s is %s", name, s.Phase)
		case !slices.Equal(s.Peers, names):
			return fmt.Errorf("%s has other names in --peers: %s", name, strings.Join(s.Peers, ", "))
		case first.Disk.Store == 0:
			first = s
		case s.Disk.Store != 0 && s.Disk.Store != first.Disk.Store:
			return fmt.Errorf("%s and %s hold the data of different stores; empty the wrong one's --data", first.Name, name)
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

func chooseFounder(v view, names []string) (string, error) {
	if s, ok := v.find(func(s status) bool { return s.Disk.Damaged }); ok {
		return "", fmt.Errorf("no node has a readable log, and %s has a damaged one; empty --data on every node, and start one with --found", s.Name)
	}
	if len(v) == len(names) {
		for _, name := range names {
			if v[name].Found {
				return name, nil
			}
		}
	}
	return "", errors.New("no node has data; to make a new store, start every node, at least one of them with --found")
}
