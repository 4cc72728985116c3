package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/disk/disktest"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/token"
)

// leaveFree fills a node's disk but for some bytes, and returns the undo.
func leaveFree(p *cluster.Process, bytes int64) (free func()) {
	var disk syscall.Statfs_t
	check(syscall.Statfs(p.Disk(), &disk))
	ballast := must(os.Create(filepath.Join(p.Disk(), "filler")))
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
		time.Sleep(10 * time.Millisecond)
		if i == 600 {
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

// Every sender keeps within its own limits and its room's, and together they would fill the disks in seconds.
func TestGrowingMeetingsAreRefusedBeforeTheyFillTheDisks(t *testing.T) {
	if !disktest.MayMount(t) {
		return
	}
	_, c := startOnSmallDisks(t, 200<<20)
	for _, role := range []cluster.Role{cluster.Worker, cluster.Worker, cluster.Gateway} {
		check(must(c.Add(role)).Ready(t.Context()))
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	join := func(name, identity string) *client.Client {
		claims := token.Claims{Room: name, Identity: identity, Grants: token.Grants{Publish: true, Subscribe: true}}
		p := must(client.New(client.Config{Gateways: c.Gateways(), Token: must(c.Token(claims))}))
		t.Cleanup(p.Close)
		check(p.Join(ctx))
		return p
	}
	ada, bob := join("call", "ada"), join("call", "bob")
	var senders []*client.Client
	for i := range 60 {
		senders = append(senders, join(fmt.Sprint("chat", i/3), fmt.Sprint(i)))
	}
	var flood sync.WaitGroup
	for _, p := range senders {
		flood.Go(func() {
			for refusals := 0; refusals < 20; {
				err := p.SendMessage(0, "", noise(16_000)).Wait(ctx)
				refusal, _ := errors.AsType[*client.Error](err)
				if err != nil && (refusal == nil || !refusal.Temporary()) {
					t.Errorf("a sender gets %v", err)
					return
				}
				if err != nil {
					time.Sleep(100 * time.Millisecond)
				}
				if err != nil && strings.Contains(refusal.Message, "short of disk space") {
					refusals++
				}
			}
		})
	}
	flood.Wait()

	epoch := ada.Session().Epoch
	check(c.Process(ada.Session().Worker).Kill())
	for ada.Session().Epoch == epoch && ctx.Err() == nil {
		time.Sleep(50 * time.Millisecond)
	}
	if err := bob.Leave().Wait(ctx); err != nil {
		t.Errorf("after a takeover, a leave gets %v", err)
	}
	for _, p := range c.Processes(cluster.Store) {
		if bytes.Contains(must(os.ReadFile(p.Log())), []byte("the disk is full")) {
			t.Errorf("the rooms filled the disk of %s", p.Name)
		}
	}
}
