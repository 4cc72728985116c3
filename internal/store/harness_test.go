package store

import (
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"path/filepath"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/cluster/clustertest"
	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/liveness"
	"github.com/lanternwork/lantern/internal/shardlist"
	"github.com/lanternwork/lantern/internal/shards"
	"github.com/lanternwork/lantern/internal/store/member"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// TestMain runs a test for every four cores, since each has three nodes or more. If they all start at once,
// this process waits for a core, most of all in a pause of its collector, and the workers in it are failed.
func TestMain(m *testing.M) {
	check(flag.Set("test.parallel", strconv.Itoa(max(runtime.GOMAXPROCS(0)/4, 2))))
	m.Run()
}

// shard is a store under test, and a gateway's client of it.
type shard struct {
	testing.TB
	addresses   []string
	credentials map[credentials.Role]*credentials.Set
	gateway     *shards.Set
	// observers is how many other workers each fake one says that it is watched by.
	observers uint32
	// punctual makes fake workers promise each heartbeat as real ones do. Otherwise they ask for all the time
	// that the store will give, since a busy machine can stop this process for longer than a worker may be silent.
	punctual atomic.Bool
	stalls   *stalls
}

func newShard(t testing.TB, addresses []string, folder func(credentials.Role) string) *shard {
	s := &shard{TB: t, stalls: newStalls(), addresses: addresses, credentials: map[credentials.Role]*credentials.Set{}}
	for _, role := range []credentials.Role{credentials.Store, credentials.Worker, credentials.Gateway, credentials.Admin} {
		set, err := credentials.Load(folder(role))
		if err != nil {
			t.Fatal(err)
		}
		s.credentials[role] = set
	}
	_, isBenchmark := t.(*testing.B)
	s.punctual.Store(isBenchmark)
	s.gateway = shards.Dial(t.Context(), s.config(credentials.Gateway, &clusterpb.Hello{Gateway: "g"}))
	return s
}

func (s *shard) config(role credentials.Role, hello *clusterpb.Hello) shards.Config {
	return shards.Config{Shards: [][]string{s.addresses}, TLS: s.credentials[role].ClientTLS(credentials.Store), Hello: hello}
}

// reportLost has the gateway say that it has no link to a worker, until the test ends.
func (s *shard) reportLost(w *fakeWorker) {
	report := &clusterpb.ToStore{Kind: &clusterpb.ToStore_ReachReport{ReachReport: &clusterpb.ReachReport{Worker: w.id, LinkLost: true}}}
	for ticks := time.Tick(100 * time.Millisecond); s.Context().Err() == nil; <-ticks {
		s.gateway.Send(0, report)
	}
}

// startProcesses starts three nodes that can be killed and paused.
func startProcesses(t testing.TB) (*shard, *cluster.Cluster) { return startProcessesOf(t, 3) }

func startProcessesOf(t testing.TB, nodes int) (*shard, *cluster.Cluster) {
	c := clustertest.Start(t, cluster.Config{StoreNodes: nodes})
	var addresses []string
	for _, p := range c.Processes(cluster.Store) {
		addresses = append(addresses, p.Listen.String())
	}
	return newShard(t, addresses, c.Credentials), c
}

// localNode runs in the test's process, where the race detector sees it.
type localNode struct {
	cfg  Config
	stop func()
	// ended is closed when the present run has returned.
	ended <-chan struct{}
	// replica is nil until the node's present run has one.
	replica   atomic.Pointer[replica]
	crashing  atomic.Bool
	starved   atomic.Bool
	diskDelay atomic.Int64
}

// setDiskDelay applies to the writes to its log that begin from now on.
func (n *localNode) setDiskDelay(delay time.Duration) { n.diskDelay.Store(int64(delay)) }

func crash(nodes ...*localNode) {
	var all sync.WaitGroup
	for _, n := range nodes {
		n.crashing.Store(true)
		all.Go(n.stop)
	}
	all.Wait()
}

func startLocal(t *testing.T, size int, retention time.Duration) (*shard, map[string]*localNode) {
	s, nodes := planLocal(t, size, retention)
	s.found(nodes)
	return s, nodes
}

// found starts empty nodes, and founds a store on them.
func (s *shard) found(nodes map[string]*localNode) {
	s.Helper()
	for _, n := range nodes {
		n.start(s.TB)
	}
	ctx, cancel := context.WithTimeout(s.Context(), time.Minute)
	defer cancel()
	if _, _, err := member.Init(ctx, s.credentials[credentials.Store], nodes["s1"].cfg.Member.Peers, 0, member.Founding{Place: shardlist.Only}); err != nil {
		s.Fatal(err)
	}
}

// planLocal returns nodes that have yet to start, and share one map of peers.
func planLocal(t testing.TB, size int, retention time.Duration) (*shard, map[string]*localNode) {
	dir := t.TempDir()
	if err := credentials.Init(filepath.Join(dir, "credentials")); err != nil {
		t.Fatal(err)
	}
	free := freeAddresses(t, 2*size)
	s := newShard(t, free[:size], func(role credentials.Role) string { return filepath.Join(dir, "credentials", string(role)) })
	nodes, peers := map[string]*localNode{}, map[string]string{}
	for i := range size {
		name := fmt.Sprint("s", i+1)
		peers[name] = free[size+i]
		nodes[name] = &localNode{cfg: Config{Listen: free[i], retention: retention, Member: member.Config{
			Name: name, Data: filepath.Join(dir, name), PeerListen: peers[name], Peers: peers,
			Credentials: s.credentials[credentials.Store],
		}}}
	}
	return s, nodes
}

func (n *localNode) start(t testing.TB) {
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan struct{})
	n.ended = ended
	cfg, beforeLoad := n.cfg, n.cfg.beforeLoad
	n.replica.Store(nil)
	n.crashing.Store(false)
	cfg.Member.BeforeWrite = func() { time.Sleep(time.Duration(n.diskDelay.Load())) }
	cfg.beforeLoad = func(r *replica) {
		n.replica.Store(r)
		if beforeLoad != nil {
			beforeLoad(r)
		}
	}
	if _, virtual := t.(onMemnet); virtual {
		cfg.starvation = virtualMachine{liveness.NewVirtualStarvation(), &n.starved}
	}
	cfg.beforeClose = func(m *member.Member) {
		if n.crashing.Load() {
			m.Crash()
		}
	}
	go func() {
		defer close(ended)
		err := Run(ctx, cfg)
		// A child that another test has forked holds this process's locks and ports until its exec.
		for errors.Is(err, member.ErrDataInUse) || errors.Is(err, syscall.EADDRINUSE) {
			time.Sleep(20 * time.Millisecond)
			if ctx.Err() != nil {
				return
			}
			err = Run(ctx, cfg)
		}
		if err != nil {
			t.Error(err)
		}
	}()
	n.stop = func() {
		cancel()
		<-ended
	}
	t.Cleanup(n.stop)
}

// freeAddresses keeps them for the test, since a node that is down will want its own again.
func freeAddresses(t testing.TB, count int) (addresses []string) {
	if virtual, ok := t.(onMemnet); ok {
		for range count {
			addresses = append(addresses, virtual.network.NewAddress().String())
		}
		return addresses
	}
	ports, release, err := cluster.ReservePorts(count)
	check(err)
	t.Cleanup(release)
	for _, port := range ports {
		addresses = append(addresses, port.String())
	}
	return addresses
}

func (s *shard) await(what string, done func() bool) {
	s.Helper()
	for deadline := time.Now().Add(30 * time.Second); !done(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.Fatalf("gave up waiting for %s", what)
		}
	}
}

// call waits out outages.
func (s *shard) call(m *clusterpb.ToStore) (reply *clusterpb.Reply) {
	s.Helper()
	s.await("an answer", func() bool {
		var err error
		reply, err = s.gateway.Call(s.Context(), 0, m)
		return err == nil
	})
	return reply
}

func locate(room string, create bool) *clusterpb.ToStore {
	return &clusterpb.ToStore{Kind: &clusterpb.ToStore_Locate{Locate: &clusterpb.Locate{Room: room, Create: create}}}
}

func (s *shard) inspect() *clusterpb.Shard {
	return s.call(&clusterpb.ToStore{Kind: &clusterpb.ToStore_Inspect{Inspect: &clusterpb.Inspect{WithRooms: true}}}).GetShard()
}

func (s *shard) read(room string) *logpb.Log {
	return s.call(&clusterpb.ToStore{Kind: &clusterpb.ToStore_Read{Read: &clusterpb.Read{Room: room, WithSnapshot: true}}}).GetLog()
}

// populate starts workers, and waits until they run all the rooms that it creates.
func (s *shard) populate(workerCount, roomCount int) (workers []*fakeWorker) {
	for i := range workerCount {
		workers = append(workers, s.startWorker(fmt.Sprint("w", i+1)))
	}
	s.await("the workers", func() (serving bool) {
		count := 0
		for _, w := range s.inspect().GetWorkers() {
			if w.GetHeartbeat() != nil && !w.GetFailed() {
				count++
			}
		}
		return count == workerCount
	})
	var creating sync.WaitGroup
	for first := range min(roomCount, 100) {
		creating.Go(func() {
			for i := first; i < roomCount; i += 100 {
				s.call(locate(fmt.Sprint("room-", i), true))
			}
		})
	}
	creating.Wait()
	s.await("the rooms", func() bool { return held(workers...) == roomCount })
	return workers
}

// checkAcknowledged fails unless each room's log holds all that its owner saw acknowledged.
func (s *shard) checkAcknowledged(workers ...*fakeWorker) {
	s.Helper()
	for _, w := range workers {
		for name, acked := range w.acknowledged() {
			log := s.read(name)
			if end := log.GetFirst() + uint64(len(log.GetRecords())) - 1; log == nil || end < acked {
				s.Fatalf("%s was acknowledged through %d, but its log is %v", name, acked, log)
			}
			for i, record := range log.GetRecords() {
				if position := log.GetFirst() + uint64(i); record.GetClaim() == nil && !bytes.Equal(record.GetEntry(), entryAt(name, position)) {
					s.Fatalf("%s has %q at %d", name, record.GetEntry(), position)
				}
			}
		}
	}
}

// entryAt ends in a digest, which compression leaves as it is.
func entryAt(room string, position uint64) []byte {
	entry := fmt.Appendf(nil, "%-16s%16d", room, position)
	digest := sha256.Sum256(entry)
	return append(entry, digest[:16]...)
}

// noise returns bytes that do not compress.
func noise(size int) []byte {
	b := make([]byte, size)
	_, _ = cryptorand.Read(b)
	return b
}
