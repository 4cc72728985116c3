package store

import (
	"archive/zip"
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/disk/disktest"
	"github.com/lanternwork/lantern/internal/knownbug"
)

// firstRelease returns a fixture that the first release wrote.
func firstRelease(t *testing.T) fs.FS {
	archive := must(zip.OpenReader("testdata/format-2.zip"))
	t.Cleanup(func() { _ = archive.Close() })
	return archive
}

// unpack gives a node the fixture's data, as one of three, less the space that etcd held in reserve.
func unpack(archive fs.FS, data string) {
	check(os.RemoveAll(data))
	check(fs.WalkDir(archive, "data", func(name string, entry fs.DirEntry, err error) error {
		path := filepath.Join(data, strings.TrimPrefix(name, "data"))
		if err != nil || entry.IsDir() {
			return os.MkdirAll(path, 0o700)
		}
		contents := must(fs.ReadFile(archive, name))
		contents = contents[:min(len(bytes.TrimRight(contents, "\x00"))+64<<10, len(contents))]
		return os.WriteFile(path, bytes.Replace(contents, []byte(`"Holders":["s1"]`), []byte(`"Holders":["s1","s2","s3"]`), 1), 0o600)
	}))
}

// changeAgenda flips a bit in a batch that the write-ahead log no longer has, so that only other nodes can show it.
func changeAgenda(data string) {
	changeLoggedAgenda(data)
	quiet, dir := zap.NewNop(), must(filepath.Glob(filepath.Join(data, "*", "member", "wal")))[0]
	snapshots := must(wal.ValidSnapshotEntries(quiet, dir))
	last := snapshots[len(snapshots)-1]
	old := must(wal.OpenForRead(quiet, dir, last))
	metadata, state, entries, err := old.ReadAll()
	_ = old.Close()
	check(errors.Join(err, os.RemoveAll(dir)))
	short := must(wal.Create(quiet, dir, metadata))
	check(errors.Join(short.SaveSnapshot(last), short.Save(state, entries), short.Close()))
}

// changeLoggedAgenda flips a bit in a batch in the database, which has no checksums.
func changeLoggedAgenda(data string) {
	database := must(filepath.Glob(filepath.Join(data, "*", "member", "snap", "db")))[0]
	good := must(os.ReadFile(database))
	check(disktest.Rewrite(database, good, bytes.ReplaceAll(good, []byte("agenda"), []byte("agendc"))))
}

func TestUpgradeOutvotesADamagedCopy(t *testing.T) {
	t.Parallel()
	archive := firstRelease(t)
	s, nodes := planLocal(t, 3, time.Minute)
	for _, n := range nodes {
		unpack(archive, n.cfg.Member.Data)
	}
	changeAgenda(nodes["s1"].cfg.Member.Data) // The logs are equally long, so the first node's would win.
	for _, n := range nodes {
		n.start(t)
	}
	s.awaitVoters(3)
	s.checkFixture(archive)
}

func TestUpgradeImportsNoDamageThatMostCopiesShare(t *testing.T) {
	t.Parallel()
	upgradeWithMostCopiesDamaged(t, changeLoggedAgenda)
}

// Equal copies are then the only evidence that there is.
func TestUpgradeImportsNoSharedDamageThatIsOlderThanTheLog(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "agendc")
	upgradeWithMostCopiesDamaged(t, changeAgenda)
}

func upgradeWithMostCopiesDamaged(t *testing.T, damage func(data string)) {
	archive := firstRelease(t)
	s, nodes := planLocal(t, 3, time.Minute)
	for name, n := range nodes {
		unpack(archive, n.cfg.Member.Data)
		if name != "s3" {
			damage(n.cfg.Member.Data)
		}
	}
	for _, n := range nodes {
		n.start(t)
	}
	s.awaitVoters(3)
	s.checkFixture(archive)
}

func TestUpgradeStartsANewEraIfTwoCopiesDiffer(t *testing.T) {
	t.Parallel()
	archive := firstRelease(t)
	s, nodes := planLocal(t, 3, time.Minute)
	unpack(archive, nodes["s1"].cfg.Member.Data)
	unpack(archive, nodes["s2"].cfg.Member.Data)
	changeAgenda(nodes["s1"].cfg.Member.Data)
	for _, n := range nodes {
		n.start(t)
	}
	if log := s.read("records-only"); log.GetClaim().GetEpoch()&(1<<32-1) != 1 {
		t.Errorf("the room went on under %v", log.GetClaim())
	}
}

// All nodes are killed at ever later moments of the import and the copies, and one has a damaged batch.
func TestUpgradeSurvivesCrashes(t *testing.T) {
	t.Parallel()
	archive := firstRelease(t)
	s, c := startProcesses(t)
	m, nodes := &meeting{shard: s, cluster: c}, c.Processes(cluster.Store)
	m.kill(nodes...)
	for _, p := range nodes {
		unpack(archive, p.Disk())
	}
	changeAgenda(nodes[0].Disk())
	s = newShard(t, s.addresses, c.Credentials) // The disks are now another store's, which the first client would not follow.
	holds := func(pattern string) (count int) {
		for _, p := range nodes {
			count += len(must(filepath.Glob(filepath.Join(p.Disk(), pattern))))
		}
		return count
	}
	crashes := 0
	for after := time.Duration(0); holds("*/member") > 0; after, crashes = after*3/2+time.Millisecond, crashes+1 {
		var before []string
		for _, p := range nodes {
			before = append(before, must(filepath.Glob(filepath.Join(p.Disk(), "replica-*")))...)
			check(p.Restart(t.Context()))
		}
		m.await("a new folder", func() bool {
			return slices.ContainsFunc(nodes, func(p *cluster.Process) bool {
				return slices.ContainsFunc(must(filepath.Glob(filepath.Join(p.Disk(), "replica-*"))), func(dir string) bool { return !slices.Contains(before, dir) })
			}) || holds("*/member") == 0
		})
		time.Sleep(after)
		m.kill(nodes...)
	}
	t.Log("it took", crashes, "crashes")
	m.start(nodes...)
	s.checkFixture(archive)
}
