package store

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/disk/disktest"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// leaveFree fills a node's disk but for some bytes, and returns the undo.
func leaveFree(p *cluster.Process, bytes int64) (free func()) {
	var disk syscall.Statfs_t
	check(syscall.Statfs(p.Disk(), &disk))
	ballast := must(os.Create(filepath.Join(p.Disk(), "ballast")))
	defer ballast.Close()
	check(syscall.Fallocate(int(ballast.Fd()), 0, 0, int64(disk.Bavail)*disk.Bsize-bytes))
	return func() { check(os.Remove(ballast.Name())) }
}

func TestTheLogKeepsWithinSmallDisks(t *testing.T) {
	if !disktest.MayMount(t) {
		return
	}
	const diskSize, snapshotSize = 256 << 20, 200 << 10
	s, c := startOnSmallDisks(t, diskSize)
	m := &meeting{shard: s, cluster: c}
	m.begin()
	nodes := m.nodes()
	written := func() float64 { return metric(t, m.nodes()[0], "lantern_store_commit_bytes_total") }

	for i := range diskSize / snapshotSize {
		m.workers[0].snapshot(i, noise(snapshotSize))
		m.inspect()
		if time.Sleep(10 * time.Millisecond); i == 600 {
			m.kill(nodes[2])
			check(nodes[2].Restart(t.Context()))
		}
	}
	m.awaitAll()
	for _, p := range nodes {
		if bytes.Contains(must(os.ReadFile(p.Log())), []byte("the disk is full")) {
			t.Fatalf("the log filled the disk of %s", p.Name)
		}
	}

	// One disk that stays short refuses nothing, and has no room copied again and again.
	rooms := 0
	refused := func() bool {
		rooms++
		return m.call(locate(fmt.Sprint("new-", rooms), true)).GetFailure() == clusterpb.Reply_FAILURE_FULL
	}
	free := leaveFree(nodes[1], 40<<20)
	m.await("the copying to end", func() bool {
		before := written()
		time.Sleep(2 * time.Second)
		return written()-before < snapshotSize
	})
	if refused() {
		t.Error("a minority of disks had a room refused")
	}

	free()
	frees := []func(){leaveFree(nodes[1], 40<<20), leaveFree(nodes[2], 40<<20)}
	m.await("a refusal", func() bool { time.Sleep(100 * time.Millisecond); return refused() })
	m.write()
	for _, free := range frees {
		free()
	}
	m.await("a new room", func() bool { return !refused() })
	m.checkAcknowledged(m.workers...)
}
