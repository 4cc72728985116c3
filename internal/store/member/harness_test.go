package member

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/storage/wal"

	"github.com/lanternwork/lantern/internal/cluster/clustertest"
	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/link"
	"github.com/lanternwork/lantern/internal/link/memnet"
	"github.com/lanternwork/lantern/internal/shardlist"
	"github.com/lanternwork/lantern/internal/store/batchlog"
	"github.com/lanternwork/lantern/internal/store/virtualtime"
	"github.com/lanternwork/lantern/internal/storeid"
)

// timeout bounds a wait for something that must happen. Only tests in virtual time are about how soon.
const timeout = 2 * time.Minute

// TestMain runs a test for every four cores, since each has three nodes or more in this one process.
func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", strconv.Itoa(max(runtime.GOMAXPROCS(0)/4, 2))); err != nil {
		panic(err)
	}
	wal.SegmentSizeBytes = 1 << 20 // The tests copy data directories.
	os.Exit(m.Run())
}

// testStore is real nodes in this process, each behind a proxy.
type testStore struct {
	t testing.TB
	// network is a context that never ends, and newAddress gives a free address on its network.
	network     context.Context
	newAddress  func() netip.AddrPort
	credentials string
	set         *credentials.Set
	addresses   map[string]string
	nodes       []*testNode
	// carried counts the bytes that the proxies have passed on.
	carried atomic.Int64
	// slowBulk makes them slow to pass on large writes.
	slowBulk atomic.Bool
	// dialDelay is the time.Duration for which they hold a new connection.
	dialDelay atomic.Int64

	mu    sync.Mutex
	acked []string
	next  atomic.Int64
}

type testNode struct {
	store *testStore
	cfg   Config
	stop  func() // Nil while the node is down.

	mu     sync.Mutex
	member *Member // Nil unless it serves.
	users  sync.WaitGroup
	runs   atomic.Int32
	// writer is its place in the log, for one goroutine at a time.
	writing longLock
	writer  *batchlog.Log
	// clean makes its next stop an orderly one.
	clean  atomic.Bool
	failed atomic.Pointer[error]
	// breaksCopies makes its proxy end each connection on which it gives a large answer.
	breaksCopies atomic.Bool
}

func newStore(t testing.TB, size int) *testStore {
	t.Helper()
	return newStoreOn(context.Background(), t, size, func() netip.AddrPort { return clustertest.FreeAddress(t) })
}

// inVirtualTime gives a test a store that has started. It is for tests that count on who leads, or on how soon something happens.
func inVirtualTime(t *testing.T, size int, test func(*testing.T, *testStore)) {
	t.Helper()
	virtualtime.Test(t, func(t *testing.T) {
		network := new(memnet.Network)
		test(t, newStoreOn(link.WithDialer(context.Background(), network), t, size, network.NewAddress).begin())
	})
}

func newStoreOn(network context.Context, t testing.TB, size int, newAddress func() netip.AddrPort) *testStore {
	t.Helper()
	s := &testStore{t: t, network: network, newAddress: newAddress, credentials: t.TempDir(), addresses: map[string]string{}}
	must(t, credentials.Init(s.credentials))
	var err error
	s.set, err = credentials.Load(filepath.Join(s.credentials, "store"))
	must(t, err)
	for range size {
		s.addNode()
	}
	t.Cleanup(func() { kill(s.nodes...) })
	return s
}

// addNode gives the new list of peers to nodes that start from now on.
func (s *testStore) addNode() *testNode {
	n := &testNode{store: s, writing: make(longLock, 1), cfg: Config{
		Name: fmt.Sprintf("s%d", len(s.nodes)+1), Data: s.t.TempDir(), Credentials: s.set,
	}}
	n.move()
	s.nodes = append(s.nodes, n)
	return n
}

// move gives a stopped node a new address.
func (n *testNode) move() {
	n.cfg.PeerListen = n.store.newAddress().String()
	n.store.addresses[n.cfg.Name] = n.proxy(n.cfg.PeerListen)
}

// init founds the store on nodes that have been started.
func (s *testStore) init(id storeid.ID) (storeid.ID, bool, error) {
	ctx, cancel := context.WithTimeout(s.network, timeout)
	defer cancel()
	return Init(ctx, s.set, s.addresses, id, Founding{Place: shardlist.Only})
}

func (s *testStore) found() {
	s.t.Helper()
	if _, founded, err := s.init(0); err != nil || !founded {
		s.t.Fatalf("Init = %t, %v", founded, err)
	}
}

func startStore(t testing.TB, size int) *testStore {
	t.Helper()
	return newStore(t, size).begin()
}

func (s *testStore) begin() *testStore {
	s.t.Helper()
	start(s.nodes...)
	s.found()
	s.await(s.nodes...)
	s.write(10)
	return s
}

func (n *testNode) proxy(target string) string {
	s, t := n.store, n.store.t
	t.Helper()
	listener, err := link.Listen(s.network, s.newAddress().String())
	must(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for {
			in, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer in.Close()
				time.Sleep(time.Duration(s.dialDelay.Load()))
				out, err := link.DialerOrTCP(s.network).DialContext(s.network, "tcp", target)
				if err != nil {
					return
				}
				go func() { _, _ = io.Copy(proxied{out, s}, in); _ = out.Close() }()
				_, _ = io.Copy(proxied{in, s}, answers{out, n})
			}()
		}
	}()
	return listener.Addr().String()
}

// answers is what a node sends to those who have dialled it.
type answers struct {
	io.Reader
	node *testNode
}

func (a answers) Read(b []byte) (int, error) {
	n, err := a.Reader.Read(b)
	if n > 8<<10 && a.node.breaksCopies.Load() {
		return 0, io.ErrUnexpectedEOF
	}
	return n, err
}

type proxied struct {
	io.Writer
	store *testStore
}

func (p proxied) Write(b []byte) (int, error) {
	if len(b) > 16<<10 && p.store.slowBulk.Load() {
		time.Sleep(100 * time.Millisecond)
	}
	p.store.carried.Add(int64(len(b)))
	return p.Writer.Write(b)
}

// start runs each node as the store role does, until it is killed.
func start(nodes ...*testNode) {
	for _, n := range nodes {
		ctx, cancel := context.WithCancel(n.store.network)
		n.cfg.Peers = maps.Clone(n.store.addresses)
		var running sync.WaitGroup
		n.stop = func() { cancel(); running.Wait() }
		running.Go(func() {
			for ctx.Err() == nil {
				m, err := Start(ctx, n.cfg)
				// A child that another test has forked holds this process's locks and ports until its exec.
				if heldByChild := errors.Is(err, ErrDataInUse) || errors.Is(err, syscall.EADDRINUSE); heldByChild && pause(ctx, pollEvery) {
					continue
				}
				if err != nil {
					if ctx.Err() == nil {
						n.failed.Store(&err)
					}
					return
				}
				n.runs.Add(1)
				n.serve(m)
				select {
				case <-m.Done():
					n.serve(nil)
					m.Close()
				case <-ctx.Done(): // Like a crash, this hands nothing over.
					n.serve(nil)
					if n.clean.Swap(false) {
						m.Close()
						break
					}
					m.Crash()
				}
			}
		})
	}
}

func kill(nodes ...*testNode) {
	var all sync.WaitGroup
	for _, n := range nodes {
		if n.stop != nil {
			all.Go(n.stop)
			n.stop = nil
		}
	}
	all.Wait()
}

func stopCleanly(n *testNode) {
	n.clean.Store(true)
	kill(n)
}

func (n *testNode) serve(m *Member) {
	if m == nil {
		defer n.users.Wait()
	} else {
		n.writer = batchlog.Open(m.Raft())
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.member = m
}

// use reports whether the node serves and f succeeded.
func (n *testNode) use(f func(*Member) bool) bool {
	n.mu.Lock()
	m := n.member
	if m != nil {
		n.users.Add(1)
		defer n.users.Done()
	}
	n.mu.Unlock()
	return m != nil && f(m)
}

func (n *testNode) serves() bool { return n.use(func(*Member) bool { return true }) }
func (n *testNode) leads() bool  { return n.use(func(m *Member) bool { return m.status().Leading }) }

// saveDisk copies a stopped node's disk.
func (n *testNode) saveDisk() string {
	saved := n.store.t.TempDir()
	must(n.store.t, os.CopyFS(saved, os.DirFS(n.cfg.Data)))
	return saved
}

// setDisk replaces a stopped node's disk with a saved one, or with an empty one for "".
func (n *testNode) setDisk(saved string) {
	must(n.store.t, os.RemoveAll(n.cfg.Data))
	if saved != "" {
		must(n.store.t, os.CopyFS(n.cfg.Data, os.DirFS(saved)))
	}
}

func (s *testStore) eventually(what string, condition func() bool) {
	s.t.Helper()
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			for _, n := range s.nodes {
				if err := n.failed.Load(); err != nil {
					s.t.Errorf("%s has exited: %v", n.cfg.Name, *err)
				}
			}
			s.t.Fatalf("%s: not after %s: %+v", what, timeout, newPeers(s.network, s.addresses, s.set).survey(context.Background(), "", nil))
		}
	}
}

// await waits until the nodes all vote in one cluster that has a leader.
func (s *testStore) await(nodes ...*testNode) {
	s.t.Helper()
	s.eventually("the nodes serve", func() bool {
		clusters := map[uint64]bool{}
		for _, n := range nodes {
			if !n.use(func(m *Member) bool { clusters[m.status().Cluster] = true; return m.settled() }) {
				return false
			}
		}
		return len(clusters) == 1
	})
}

func (s *testStore) leader() (leader *testNode) {
	s.t.Helper()
	s.eventually("a leader", func() bool {
		for _, leader = range s.nodes {
			if leader.leads() {
				return true
			}
		}
		return false
	})
	return leader
}

func (s *testStore) era() (era uint32) {
	s.t.Helper()
	s.eventually("an era", func() bool { return s.leader().use(func(m *Member) bool { era = m.Era(); return true }) })
	return era
}

// put commits a batch through whichever node leads, and returns its revision if that was acknowledged.
func (s *testStore) put(batch []byte, trim int64) (revision int64) {
	for _, n := range s.nodes {
		if n.leads() && n.use(func(*Member) bool {
			n.writing.Lock()
			defer n.writing.Unlock()
			ctx, cancel := context.WithTimeout(context.Background(), 500*time.Millisecond)
			defer cancel()
			_, _ = readBatches(n.writer) // If that fails, so does the next step.
			n.writer.Trim(trim)
			if n.writer.Append(ctx, batch) == nil {
				revision = n.writer.Revision()
			}
			return revision != 0
		}) {
			break
		}
	}
	return revision
}

func readBatches(log *batchlog.Log) (batches []string, err error) {
	for {
		switch batch, err := log.Next(); {
		case errors.Is(err, batchlog.ErrTrimmed):
			batches = nil
		case batch == nil:
			return batches, err
		default:
			batches = append(batches, string(batch))
		}
	}
}

// appendBatches writes distinct batches of digits, and returns the revision of the last.
func (s *testStore) appendBatches(count, size int) (revision int64) {
	s.t.Helper()
	for range count {
		s.eventually("a batch", func() bool { revision = s.put(fmt.Appendf(nil, "%0*d", size, s.next.Add(1)), 0); return revision != 0 })
	}
	return revision
}

func (s *testStore) trim(revision int64) {
	s.t.Helper()
	s.eventually("a trim", func() bool { return s.put([]byte("trim"), revision) != 0 })
}

// batches returns all that a node has, less the keys, once it has every acknowledged one.
func (n *testNode) batches() []string {
	n.store.t.Helper()
	return slices.DeleteFunc(n.read(), func(batch string) bool { return strings.HasPrefix(batch, "key/") })
}

// read first writes a key, and waits until the node has that.
func (n *testNode) read() (batches []string) {
	s := n.store
	s.t.Helper()
	key := fmt.Sprintf("key/%08d", s.next.Add(1))
	s.eventually("a write", func() bool { return s.put([]byte(key), 0) != 0 })
	s.eventually("a read", func() bool {
		return n.use(func(m *Member) bool {
			batches, _ = readBatches(batchlog.Open(m.Raft()))
			return slices.Contains(batches, key)
		})
	})
	return batches
}

func (s *testStore) checkSameBatches(want []string) {
	s.t.Helper()
	s.await(s.nodes...)
	for _, n := range s.nodes {
		if got := n.batches(); !slices.Equal(got, want) {
			s.t.Fatalf("%s has %d batches, which are not the %d written", n.cfg.Name, len(got), len(want))
		}
	}
}

// tryWrite writes a new key, and notes an acknowledgement.
func (s *testStore) tryWrite() bool {
	key := fmt.Sprintf("key/%08d", s.next.Add(1))
	if s.put([]byte(key), 0) == 0 {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.acked = append(s.acked, key)
	return true
}

func (s *testStore) write(count int) {
	s.t.Helper()
	for range count {
		s.eventually("a write", s.tryWrite)
	}
}

// outrunMemory writes more entries than a leader keeps for Raft to send.
func (s *testStore) outrunMemory() {
	s.t.Helper()
	s.eventually("the entries", func() bool {
		return s.leader().use(func(m *Member) bool {
			log := batchlog.Open(m.Raft())
			_, _ = readBatches(log) // If that fails, so does the next step.
			w := log.NewWriter()
			for range 2100 {
				w.Submit([]byte("key/filler"))
			}
			return (<-w.Submit([]byte("key/filler"))).Err == nil
		})
	})
}

// keepWriting writes until the function that it returns is called.
func (s *testStore) keepWriting() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var writers sync.WaitGroup
	writers.Go(func() {
		for pause(ctx, time.Millisecond) {
			s.tryWrite()
		}
	})
	stop = func() { cancel(); writers.Wait() }
	s.t.Cleanup(stop)
	return stop
}

// lost counts the acknowledged writes that a node lacks.
func (s *testStore) lost(n *testNode) int {
	s.t.Helper()
	s.mu.Lock()
	acked := s.acked
	s.mu.Unlock()
	have := map[string]bool{}
	for _, key := range n.read() {
		have[key] = true
	}
	lost := 0
	for _, key := range acked {
		if !have[key] {
			lost++
		}
	}
	return lost
}

// checkWhole waits for the nodes, and checks that each has every acknowledged write.
func (s *testStore) checkWhole(era uint32, nodes ...*testNode) {
	s.t.Helper()
	s.await(nodes...)
	s.write(1)
	for _, n := range nodes {
		if lost := s.lost(n); lost > 0 {
			s.t.Errorf("%s lost %d acknowledged writes", n.cfg.Name, lost)
		}
	}
	if now := s.era(); now != era {
		s.t.Errorf("the era went from %d to %d", era, now)
	}
}

// checkHalted watches for several election timeouts.
func (s *testStore) checkHalted(nodes ...*testNode) {
	s.t.Helper()
	for range 100 {
		time.Sleep(10 * time.Millisecond)
		for _, n := range nodes {
			if n.serves() {
				s.t.Fatalf("%s serves", n.cfg.Name)
			}
		}
	}
	if s.tryWrite() {
		s.t.Fatal("a write was acknowledged")
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
