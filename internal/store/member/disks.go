package member

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/lanternwork/lantern/internal/disk"
	"github.com/lanternwork/lantern/internal/store/logfile"
	"github.com/lanternwork/lantern/internal/store/replication"
)

// A name does not say which disk a node has. Machines that were replaced one by one still have their names, and
// a log each, so together they could pass for the store while it runs elsewhere. So each data directory has an id,
// Raft's list of members has those, and a log can go on only with most of the disks in its own latest list.
//
// That is enough, since most of a list's disks have the change that follows it. A replacement takes two changes, out
// and in, so that the majorities of consecutive lists overlap. testdata/disks.pml is a model of this.

const (
	diskIDFile = "disk-id"
	// noDisk stands for a name whose vote is passing from one disk to another. No disk has this id, since all are odd.
	noDisk = 2
)

// identify returns the directory's id, which it draws if there is none. It returns 0 if it can neither read nor write one.
func (d *dataDir) identify() uint64 {
	path := filepath.Join(d.path, diskIDFile)
	text, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !isDamage(err) {
		return 0
	}
	if id, err := strconv.ParseUint(strings.TrimSpace(string(text)), 16, 64); err == nil && id%2 == 1 {
		return id
	}
	id := newID()
	defer d.restoreOwner()
	if disk.Replace(path, fmt.Appendf(nil, "%016x\n", id)) != nil {
		return 0
	}
	return id
}

// holding says over what a log's quorums are counted.
type holding struct {
	// Holders are the nodes' names.
	Holders []string
	// Disks has the id of each one's disk. It lacks those that last joined under a release without ids.
	Disks map[string]uint64 `json:",omitempty"`
}

func (h holding) equal(other holding) bool {
	return slices.Equal(h.Holders, other.Holders) && maps.Equal(h.Disks, other.Disks)
}

// under returns the holding once the log has come to these members.
func (h holding) under(members replication.Members, peers []string) holding {
	next := holding{Holders: holders(h.Holders, members, peers), Disks: map[string]uint64{}}
	for _, name := range next.Holders {
		if id := diskOf(name, members, h.Disks[name]); id != 0 {
			next.Disks[name] = id
		}
	}
	return next
}

// diskOf returns the disk that has a name's vote. A node that restarts has no vote for a moment, and its disk still counts then.
func diskOf(name string, members replication.Members, earlier uint64) uint64 {
	var voters, learners []uint64
	for _, s := range members {
		switch {
		case s.Name != name:
		case s.Voter:
			voters = append(voters, s.Disk)
		default:
			learners = append(learners, s.Disk)
		}
	}
	claims := voters
	if len(voters) == 0 {
		claims = append([]uint64{earlier}, learners...)
	}
	if claims[0] != 0 && slices.ContainsFunc(claims, func(id uint64) bool { return id != 0 && id != claims[0] }) {
		return noDisk
	}
	return claims[0]
}

// through adds the changes of members that a log has after an index. As in Raft, they count whether or not they are known to be committed.
func (h holding) through(log *logfile.File, after uint64, peers []string) (holding, error) {
	for _, entry := range log.MemberChanges() {
		if entry.GetIndex() > after {
			var at replication.Checkpoint
			if _, err := at.Apply(entry); err != nil {
				return h, err
			}
			h = h.under(at.Members, peers)
		}
	}
	return h, nil
}

// countsOn reports whether a node has one of the disks that this log counts on, and a readable log of the same era.
func (e evidence) countsOn(s status) bool {
	recorded := e.Disks[s.Name]
	return slices.Contains(e.Holders, s.Name) && s.Disk.Index > 0 && s.Disk.Era == e.Era &&
		(recorded == s.DiskID || recorded == 0 || s.DiskID == 0)
}

// recordDisks runs on the leader. It logs the disk of a voter whose id the list lacks, as when it could not write one until after it had joined.
func (m *Member) recordDisks(ctx context.Context, v view) {
	unrecorded := func(current replication.Members) (replication.Change, replication.Member) {
		for _, s := range current {
			if peer := v[s.Name]; s.Voter && s.Disk == 0 && peer.ID == s.ID && peer.DiskID != 0 {
				return replication.Promote, replication.Member{ID: s.ID, Disk: peer.DiskID}
			}
		}
		return replication.NoChange, replication.Member{}
	}
	if change, _ := unrecorded(v[m.cfg.Name].Members); change != replication.NoChange {
		ctx, cancel := context.WithTimeout(ctx, reconfigureTimeout)
		defer cancel()
		_ = m.Raft().Reconfigure(ctx, unrecorded) // The next look tries again.
	}
}
