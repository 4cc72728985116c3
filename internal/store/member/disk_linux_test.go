package member

import (
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/disk/disktest"
	"github.com/lanternwork/lantern/internal/store/logfile"
)

func TestFullDisks(t *testing.T) {
	if !disktest.MayMount(t) {
		return
	}
	s := newStore(t, 3)
	for _, n := range s.nodes {
		disktest.Mount(t, n.cfg.Data, 96<<20)
		t.Cleanup(func() { kill(n) })
	}
	start(s.nodes...)
	s.found()
	s.await(s.nodes...)
	s.appendBatches(256, 32<<10)
	s.write(20)
	era := s.era()

	// With a quorum, a node that has no room for two copies extends its old one, or else gives that up.
	for _, damaged := range []bool{false, true} {
		n := s.followers()[0]
		if damaged {
			n.damageBatch(n.batches()[0])
		}
		kill(n)
		spare := filepath.Join(n.cfg.Data, "spare")
		must(t, os.WriteFile(spare, make([]byte, 5<<20), 0o600))
		free := disktest.Fill(t, n.cfg.Data)
		must(t, os.Remove(spare))
		start(n)
		s.checkWhole(era, s.nodes...)
		free()
	}

	// With none, every disk is evidence, so they wait for space.
	kill(s.nodes...)
	var undo []func()
	for _, n := range s.nodes {
		undo = append(undo, disktest.Fill(t, n.cfg.Data))
	}
	start(s.nodes...)
	s.checkHalted(s.nodes...)
	for _, free := range undo {
		free()
	}
	s.checkWhole(era, s.nodes...)
}

// startWithASmallDisk returns a store, and its node that has such a disk.
func startWithASmallDisk(t *testing.T) (*testStore, *testNode) {
	s := newStore(t, 3)
	n := s.nodes[0]
	disktest.Mount(t, n.cfg.Data, 96<<20)
	t.Cleanup(func() { kill(n) })
	start(s.nodes...)
	s.found()
	s.await(s.nodes...)
	return s, n
}

// A node with no room for two copies deletes its own only once a peer has verified the other.
func TestFullDiskKeepsItsCopyWhileTheOthersAreDamaged(t *testing.T) {
	if !disktest.MayMount(t) {
		return
	}
	s, n := startWithASmallDisk(t)
	s.appendBatches(20, 5000)
	want, own := n.batches(), n.logDir()
	kill(n)
	// That is too little for its log to run, and enough for a new one once the old is gone.
	slack := filepath.Join(n.cfg.Data, "slack")
	must(t, os.WriteFile(slack, make([]byte, logfile.SpareSpace()-256<<10), 0o600))
	must(t, os.WriteFile(filepath.Join(own, "9.tmp"), make([]byte, 1<<20), 0o600))
	defer disktest.Fill(t, n.cfg.Data)()
	must(t, os.Remove(slack))
	for _, other := range s.nodes[1:] {
		other.damageBatch(want[3])
	}
	start(n)
	s.eventually("both peers find their damage", func() bool {
		return !slices.ContainsFunc(s.nodes[1:], func(other *testNode) bool {
			return !other.use(func(m *Member) bool { return m.status().Damaged })
		})
	})
	time.Sleep(2 * retryPause)
	if _, err := logfile.Open(own); err != nil {
		t.Errorf("the only good copy is gone: %v", err)
	}
}

func TestANodeThatCannotJoinForItsFullDiskSaysSo(t *testing.T) {
	if !disktest.MayMount(t) {
		return
	}
	s, n := startWithASmallDisk(t)
	kill(n)
	s.write(1)
	defer disktest.Fill(t, n.cfg.Data)()
	var said atomic.Bool
	n.cfg.OnWaiting = func(obstacle error) { said.Store(said.Load() || isDiskFull(obstacle)) }
	start(n)
	s.eventually("it names its disk", said.Load)
}

func TestADiskThatWasFullFailsNoLaterWrite(t *testing.T) {
	if !disktest.MayMount(t) {
		return
	}
	s, n := startWithASmallDisk(t)
	s.write(1)
	segments := func() int {
		paths, _ := filepath.Glob(filepath.Join(n.logDir(), "*.wal"))
		return len(paths)
	}
	spareSize := func() int64 {
		paths, _ := filepath.Glob(filepath.Join(n.logDir(), "*.tmp"))
		if len(paths) == 1 {
			if info, err := os.Stat(paths[0]); err == nil {
				return info.Size()
			}
		}
		return -1
	}
	s.eventually("a spare segment", func() bool { return spareSize() > 0 })
	runs := n.runs.Load()

	// That leaves space for a batch past a segment's end, and none for the next spare.
	slack := filepath.Join(n.cfg.Data, "slack")
	must(t, os.WriteFile(slack, make([]byte, 512<<10), 0o600))
	free := disktest.Fill(t, n.cfg.Data)
	must(t, os.Remove(slack))
	for first := segments(); segments() == first; {
		s.appendBatches(1, 8<<10)
	}
	s.eventually("an empty spare", func() bool { return spareSize() == 0 })
	free()

	s.eventually("a new spare", func() bool { return s.tryWrite() && spareSize() > 0 })
	s.appendBatches(64, 32<<10)
	s.checkWhole(s.era(), s.nodes...)
	if n.runs.Load() != runs {
		t.Error("the node started over")
	}
}

func TestAFullNodeKeepsItsCopyUnlessANewOneWouldFit(t *testing.T) {
	if !disktest.MayMount(t) {
		return
	}
	s, n := startWithASmallDisk(t)
	own := n.logDir()
	kill(n)
	s.appendBatches(256, 32<<10)
	defer disktest.Fill(t, n.cfg.Data)()
	var tried atomic.Bool
	n.cfg.OnWaiting = func(obstacle error) { tried.Store(tried.Load() || isDiskFull(obstacle)) }
	start(n)
	s.eventually("an attempt to join", tried.Load)
	if _, err := logfile.Open(own); err != nil {
		t.Errorf("its copy is gone: %v", err)
	}
}

func TestAShardWhoseLogHasFilledEveryDiskComesBack(t *testing.T) {
	if !disktest.MayMount(t) {
		return
	}
	s := newStore(t, 3)
	for _, n := range s.nodes {
		disktest.Mount(t, n.cfg.Data, 8*int(logfile.SpareSpace()))
		t.Cleanup(func() { kill(n) })
	}
	start(s.nodes...)
	s.found()
	s.await(s.nodes...)
	s.appendBatches(3*int(logfile.SpareSpace())/(32<<10), 32<<10)
	s.write(20)
	era := s.era()
	for _, n := range s.nodes {
		for end := time.Now().Add(time.Minute); !slices.Contains(disktest.Files(n.cfg.Data), filepath.Join(n.cfg.Data, ballastFile)); time.Sleep(pollEvery) {
			if time.Now().After(end) {
				t.Fatal("no space is set aside")
			}
		}
	}
	kill(s.nodes...)
	for _, n := range s.nodes {
		disktest.Fill(t, n.cfg.Data)
	}
	start(s.nodes...)
	s.checkWhole(era, s.nodes...)
}

func TestABallastThatACrashCutShortIsMadeAgain(t *testing.T) {
	if !disktest.MayMount(t) {
		return
	}
	d := &dataDir{path: t.TempDir()}
	disktest.Mount(t, d.path, 4*int(logfile.SpareSpace()))
	ballast := filepath.Join(d.path, ballastFile)
	must(t, os.WriteFile(ballast, nil, 0o600))
	for range 2 {
		must(t, d.tendBallast(3*logfile.SpareSpace()))
	}
	info, err := os.Stat(ballast)
	must(t, err)
	if info.Size() < logfile.SpareSpace() {
		t.Errorf("it holds %d bytes", info.Size())
	}
}

func TestAFullDiskCostsNoMarkWhileANodeIsDown(t *testing.T) {
	if !disktest.MayMount(t) {
		return
	}
	s, n := startWithASmallDisk(t)
	kill(s.nodes...)
	boot(s.nodes...)
	var waits atomic.Bool
	n.cfg.OnWaiting = func(error) { waits.Store(true) }
	start(s.nodes...)
	s.await(s.nodes...)
	era, up := s.era(), s.nodes[:2]
	kill(s.nodes[2])

	t.Log("it crashes on a full disk")
	kill(n)
	free := disktest.Fill(t, n.cfg.Data)
	waits.Store(false)
	start(n)
	s.eventually("the node waits", waits.Load)
	free()
	s.checkWhole(era, up...)

	t.Log("its disk fills while it runs")
	free = disktest.Fill(t, n.cfg.Data)
	waits.Store(false)
	s.eventually("the node waits", func() bool { s.put(make([]byte, 64<<10), 0); return waits.Load() })
	free()
	s.checkWhole(era, up...)
}
