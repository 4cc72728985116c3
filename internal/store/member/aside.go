package member

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/lanternwork/lantern/internal/disk"
)

// Nodes cannot always tell which of two branches is the present one, and go on from that of most disks. A log of the other
// may hold the only record of acknowledged changes. So its node joins with a new copy, and moves the old one to a folder
// that is a data directory of its own. Only an operator deletes that.

const asidePrefix = "aside-"

// leadsTo reports whether the store that has a past is known to have everything that was committed in this log.
func (s stored) leadsTo(past comparisons) bool {
	known := past.lineages()
	if s.log == nil { // Of a damaged log only the stamp can be read.
		return !s.Damaged || len(s.past) == 0 || slices.Contains(known, s.past.last().Term)
	}
	if lineage := s.lineage(); lineage != 0 && !slices.Contains(known, lineage) {
		return false
	}
	next := slices.IndexFunc(past, func(c comparison) bool { return c.Term > s.Term })
	if next < 0 {
		return true // Within one lineage, Raft replaces only what never committed.
	}
	// The next comparison kept a log, which must be one that would have beaten this in an election.
	kept, earlier := past[next].After, past[next].Earlier
	forkIsKnown := !slices.ContainsFunc(earlier, func(name uint64) bool { return s.Term < name && name <= kept.Term })
	return forkIsKnown && cmp.Or(cmp.Compare(s.Term, kept.Term), cmp.Compare(s.Index, kept.Index)) <= 0 //mutant:aside-tail
}

func (d *dataDir) asideFor(replica string) string {
	return filepath.Join(d.path, asidePrefix+strings.TrimPrefix(replica, replicaPrefix))
}

// keepAside has the log that counts moved to a folder once another has replaced it. Until then it stays where it is.
func (d *dataDir) keepAside() (folder string, err error) {
	s, err := d.readStamp()
	if err != nil {
		return "", err
	}
	defer d.restoreOwner()
	folder = d.asideFor(s.Replica)
	if err := os.MkdirAll(folder, 0o700); err != nil {
		return "", err
	}
	for _, name := range []string{diskIDFile, stampFile} {
		text, err := os.ReadFile(filepath.Join(d.path, name))
		if err != nil {
			return "", err
		}
		if err := disk.Replace(filepath.Join(folder, name), text); err != nil {
			return "", err
		}
	}
	return folder, disk.SyncDir(d.path)
}

func (d *dataDir) hasAsideFor(replica string) bool {
	_, err := os.Stat(d.asideFor(replica))
	return !errors.Is(err, fs.ErrNotExist)
}

// keepsAside reports whether some log is yet to be moved aside.
func (d *dataDir) keepsAside() bool { return slices.ContainsFunc(d.replicas(), d.hasAsideFor) }

// moveAside leaves the log where it is if it fails, and the next sweep tries again.
func (d *dataDir) moveAside(replica string) {
	_ = os.Rename(filepath.Join(d.path, replica), filepath.Join(d.asideFor(replica), replica))
}

func (d *dataDir) countAside() int {
	folders, _ := fs.Glob(os.DirFS(d.path), asidePrefix+"*") // The pattern is valid.
	return len(folders)
}
