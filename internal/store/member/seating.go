package member

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/lanternwork/lantern/internal/store/replication"
)

// A comparison keeps the log's own list of voters, and Raft then changes that one step at a time. Otherwise a quorum
// could form of which most of the old disks had never heard, and those could later run the store a second time.

// seating says who votes from the start of a cluster.
type seating struct {
	// voters are the names that have a vote. It is kept for a node that is absent, or is not seated.
	voters []string
	seated func(status) bool
}

func (p seating) mayLead(s status) bool { return p.seated(s) && !s.Unwritable }

// writers counts the seated nodes that can write.
func (p seating) writers(present []status) int {
	return len(slices.DeleteFunc(slices.Clone(present), func(s status) bool { return !p.mayLead(s) }))
}

// planSeats returns the narrowest seating that makes a quorum. Lost names the holders whose copies of the log are not present.
func planSeats(present []status, names []string, log evidence, lost []string, rule ruling) (seating, error) {
	// A damaged disk that has kept its id replaces no other.
	keepsDisk := func(s status) bool { return log.countsOn(s) || s.DiskID != 0 && log.Disks[s.Name] == s.DiskID }
	for _, plan := range []seating{{log.Holders, log.countsOn}, {log.Holders, keepsDisk}} {
		if plan.writers(present) >= majority(len(plan.voters)) {
			return plan, nil
		}
	}
	everybody := seating{names, func(status) bool { return true }}
	if len(present) < majority(len(names)) { // Votes that were kept for the others would leave no quorum.
		everybody.voters = slices.DeleteFunc(slices.Clone(names), func(name string) bool {
			return !slices.ContainsFunc(present, func(s status) bool { return s.Name == name })
		})
	}
	const tooFew = "too few of the store's disks can be written to; free some space on them"
	switch unexplained := slices.DeleteFunc(slices.Clone(lost), rule.isGone); {
	case everybody.writers(present) == 0:
		return seating{}, errors.New("no node can write to its disk")
	case len(unexplained) > 0:
		return seating{}, fmt.Errorf("%s, or if the others are gone for good, run `lantern recover --gone %s`", tooFew, strings.Join(lost, ","))
	case len(lost) == 0 && len(log.Holders) > 0:
		return seating{}, errors.New(tooFew)
	}
	return everybody, nil // No old disk can come back.
}

func (p seating) members(v view, log evidence) (members replication.Members) {
	for _, name := range p.voters {
		switch s, present := v[name]; {
		case present && p.seated(s):
			members = append(members, replication.Member{ID: s.ID, Name: name, Voter: true, Disk: s.DiskID})
		case slices.Contains(log.Holders, name):
			members = append(members, replication.Member{Name: name, Voter: true, Disk: log.Disks[name]})
		default:
			members = append(members, replication.Member{Name: name, Voter: true, Disk: noDisk})
		}
	}
	return members
}
