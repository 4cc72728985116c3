// Package member runs one node of a Raft cluster, and makes it safe to restart on any disk.
//
// Raft assumes that a voter remembers what it has acknowledged, and a node cannot
// tell an intact disk from an old one. So a voter here lives for one run,
// under a random ID. A node that starts either
//
//   - finds a leader, copies what its log lacks as a learner, and then takes
//     over its predecessor's vote (join.go, catchup.go, membership.go); or
//   - finds every node waiting as it is, and the one with the most complete log
//     begins a new cluster (compare.go), if most of its disks are there (disks.go).
//
// The exceptions are nodes that can prove their disks, by a mark in their machine's
// memory (mark.go) or by the receipt that they left at a clean stop (receipt.go).
// Any run ends once somebody shows that the store has gone on without it (witnesses.go).
//
// Its disk is evidence in the second case and saves copying in the first, but only
// if all of it has been verified.
package member

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unicode"

	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/store/logfile"
	"github.com/lanternwork/lantern/internal/store/replication"
	"github.com/lanternwork/lantern/internal/storeid"
)

// retryPause follows an attempt that failed.
const retryPause = 500 * time.Millisecond

// Config describes one node.
type Config struct {
	Name       string
	Data       string
	PeerListen string
	// RunDir is a folder in memory for the node's mark, or empty if it is to keep none.
	RunDir string
	// Peers has every node's name, this one's too, and the address that the others dial.
	Peers map[string]string
	// ID, if set, is the only store that the node may belong to. Otherwise its disk says which.
	ID          storeid.ID
	Credentials *credentials.Set
	// Witnesses, if set, is what servers have told the process.
	Witnesses *Witnesses
	// OnStore, if set, is told which store the node belongs to, each time that it learns so from its disk or its peers.
	OnStore func(storeid.ID)
	// OnLog, if set, is given the node's log each time that it has been verified, before the node has joined.
	// The store may go on without any part of that log. The caller may only read it.
	OnLog func(*logfile.File)
	// OnWaiting, if set, is told every few seconds what keeps the node from joining.
	OnWaiting func(obstacle error)
	// Tunnel, if set, serves other nodes' requests for TunnelPath.
	Tunnel http.Handler
	// BeforeWrite is that of [replication.Config].
	BeforeWrite func()
}

// CheckPeers refuses a list of nodes with which the node of a name could not run.
func CheckPeers(self string, peers map[string]string) error {
	if _, ok := peers[self]; !ok {
		return fmt.Errorf("--peers must include this node, %q", self)
	}
	if len(peers)%2 == 0 {
		return fmt.Errorf("--peers names %d nodes; a store needs an odd number", len(peers))
	}
	named := map[string]string{}
	for name, address := range peers {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return fmt.Errorf("--peers: %s: %w", name, err)
		}
		if strings.ContainsFunc(name+address, unicode.IsSpace) {
			return fmt.Errorf("--peers: %q has a space in it", name+"="+address)
		}
		if other, taken := named[address]; taken {
			return fmt.Errorf("--peers: %s and %s have the same address", other, name)
		}
		named[address] = name
	}
	return nil
}

func (c *Config) check() error {
	if role := c.Credentials.Role(); role != credentials.Store {
		return fmt.Errorf("--credentials: these are for the %s role, not store", role)
	}
	return CheckPeers(c.Name, c.Peers)
}

// Member is a node that has shown that it is current, and votes.
type Member struct {
	cfg    Config
	names  []string // Sorted.
	given  []string // The same, unless the node has taken a peer's list.
	log    *slog.Logger
	data   *dataDir
	mark   *markFile
	peers  *peers
	server *http.Server

	mu     sync.Mutex
	self   status // What peers are told, less what only Raft knows.
	run    *run   // Nil unless self.Phase is running.
	ruling ruling
	// own is the disk of a node that is joining.
	own stored

	seen      atomic.Pointer[view]
	scrubbing sync.Mutex
	unreached atomic.Pointer[error]

	// badSources are the runs of other nodes from which a copy has failed. It belongs to
	// the goroutine that joins, and then to the one that watches.
	badSources map[uint64]bool
	// failedToLead means that the last attempt won the comparison, and failed on this node's disk.
	failedToLead bool
	redemption   openRedemption

	stopWatching context.CancelFunc
	done         chan struct{}
	// ended is why done was closed.
	ended   error
	closing sync.Once
	// tending must end before the node is gone, since it holds the port and writes to the folder.
	tending sync.WaitGroup
}

// Start blocks until the node may serve, which takes a quorum. ctx bounds only
// the wait.
func Start(ctx context.Context, cfg Config) (*Member, error) {
	return startWith(ctx, cfg, slices.Sorted(maps.Keys(cfg.Peers)))
}

// startWith takes the names in the node's own --peers, which cfg lacks if it has a peer's.
func startWith(ctx context.Context, cfg Config, given []string) (*Member, error) {
	if err := cfg.check(); err != nil {
		return nil, err
	}
	log := slog.With("node", cfg.Name)
	data, err := openDataDir(cfg.Data)
	if err != nil {
		return nil, err
	}
	m := &Member{
		cfg:   cfg,
		names: slices.Sorted(maps.Keys(cfg.Peers)),
		given: given,
		log:   log,
		data:  data,
		peers: newPeers(ctx, cfg.Peers, cfg.Credentials),
		self:  status{Name: cfg.Name, Phase: busy, Given: cfg.ID},
		done:  make(chan struct{}),

		badSources: map[uint64]bool{},
	}
	m.peers.more, m.peers.moved = m.voterAddresses, m.movedAddresses
	if err := m.listen(ctx); err != nil {
		data.close()
		return nil, fmt.Errorf("--peer-listen: %w", err)
	}
	began := time.Now()
	if err := m.becomeVoter(ctx); err != nil {
		m.release()
		if other, ok := errors.AsType[otherPeersError](err); ok {
			log.Warn("this node goes on with its peers' list of nodes, until another runs with its own", "because", err)
			cfg.Peers = other.peers
			return startWith(ctx, cfg, given)
		}
		return nil, err
	}
	m.log.Info("store node votes", "store", m.status().store(), "era", m.Era(), "fetched", m.running().fetched.Load(), "after", time.Since(began).Round(time.Millisecond))

	ctx, m.stopWatching = context.WithCancel(context.WithoutCancel(ctx))
	m.unreached.Store(new(errors.New("this node has yet to ask whether its peers reach it")))
	go m.awaitReach(ctx)
	r := m.running()
	m.tending.Go(func() { m.tendDisk(ctx, r) })
	go func() {
		defer close(m.done)
		m.ended = m.watch(ctx, func() bool { return false })
		if isDiskFull(m.ended) {
			m.log.Error("the disk is full, so this node starts over", "cause", m.ended)
		} else if ctx.Err() == nil {
			m.log.Warn("store node must join again", "cause", m.ended)
		}
	}()
	return m, nil
}

// becomeVoter makes attempts, each under a new ID, until one succeeds.
func (m *Member) becomeVoter(ctx context.Context) error {
	for {
		votingMetric(0)
		err := m.join(ctx)
		if err == nil {
			if err = m.watch(ctx, m.settled); err == nil {
				return nil
			}
		}
		if r := m.running(); ctx.Err() != nil && r != nil && r.resumed {
			m.retire(true) // It has used up its receipt, and the store still needs its vote.
		}
		m.stopRun()
		if ctx.Err() == nil && !isDiskFull(err) {
			_ = m.mark.erase() // It has given up on that run. Joining tries again.
		}
		if ctx.Err() != nil || errors.Is(err, errForeign) || isSuperseded(err) || errors.As(err, new(otherPeersError)) {
			return err
		}
		m.log.Warn("store node could not join; trying again", "cause", err)
		if isDiskFull(err) {
			m.explain(fmt.Errorf("the disk is full: %w", err))
		}
		if !errors.Is(err, errNoQuorum) && !errors.Is(err, errWritable) {
			pause(ctx, retryPause)
		}
		// Each attempt reads the whole log, so few are made while there is no space.
		for until := time.Now().Add(explainEvery); m.data.checkSpace(0) != nil && time.Now().Before(until); {
			if !pause(ctx, pollEvery) {
				return ctx.Err()
			}
		}
	}
}

// Raft returns the running node. It is good until Close.
func (m *Member) Raft() *replication.Node { return m.running().Node }

// Leader names the node that leads, as far as this one knows, or is empty. It never waits for the disk.
func (m *Member) Leader() string {
	r := m.running()
	if r == nil {
		return ""
	}
	at := r.Status()
	return at.Members.Find(at.Leader).Name
}

// HasQuorum is that of [replication.Node]. It never waits for the disk.
func (m *Member) HasQuorum() bool {
	r := m.running()
	return r != nil && r.HasQuorum()
}

// Leading reports whether this node leads, and may serve.
func (m *Member) Leading() bool {
	r := m.running()
	return r != nil && r.Status().Leader == r.id && !m.Outdated()
}

// SetLoading says whether the node is unable to serve, were it to lead. No leader hands over to one that is.
func (m *Member) SetLoading(loading bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.self.Loading = loading
}

// SetStarvation says what share of the time the node's machine withholds. Leaders prefer heirs that lose little.
func (m *Member) SetStarvation(share float64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.self.Starvation = share
}

// LeaderChanged is closed when this node next gains or loses a leader.
func (m *Member) LeaderChanged() <-chan struct{} { return m.Raft().LeaderChanged() }

// Era is when the store last lost its past, in seconds since 2026. It rises when
// a majority is lost for good and when the store is founded again; nothing written in
// an earlier era may then be trusted to be the latest.
func (m *Member) Era() uint32 { return m.running().origin.Era }

// Done is closed when this run can do no more, most often because a quorum has
// restarted and needs to compare logs with it. Call Close, and then Start again.
func (m *Member) Done() <-chan struct{} { return m.done }

// Node is the state of one of Config.Peers, or of a voter that those lack.
type Node struct {
	Name      string
	Voting    bool
	Reachable bool
}

// Nodes describes the store. Only the leader keeps it up to date.
func (m *Member) Nodes() []Node {
	self, seen := m.status(), view{}
	if last := m.seen.Load(); last != nil {
		seen = maps.Clone(*last)
	}
	seen[self.Name] = self
	names := slices.Sorted(maps.Keys(m.peers.known()))
	nodes := make([]Node, len(names))
	for i, name := range names {
		peer, reachable := seen[name]
		nodes[i] = Node{Name: name, Reachable: reachable, Voting: reachable && peer.canVote(self.Cluster, self.Members)}
	}
	return nodes
}

// Needed reports whether the nodes that a leader last heard from are no quorum without it. It never waits for the disk.
func (m *Member) Needed() bool {
	seen := m.seen.Load()
	return seen != nil && len(*seen)-1 < majority(len(m.peers.known()))
}

// Quorum is a majority of the voters. While a store grows, they are fewer than Config.Peers.
func (m *Member) Quorum() int { return majority(m.Raft().Status().Members.Voters()) }

// Stalled reports whether a write has waited seconds for this node's disk.
func (m *Member) Stalled() bool { return m.status().Stalled }

// Close hands over the lead, if this node has it, and stops.
func (m *Member) Close() {
	m.closing.Do(func() {
		m.stopWatching()
		<-m.done
		if !errors.Is(m.ended, errOutdated) {
			m.HandOver(context.Background())
		}
		// A node that has given up on its cluster must not be brought back to it.
		m.retire(errors.Is(m.ended, context.Canceled) || errors.Is(m.ended, errMoved) || errors.Is(m.ended, errOwnPeers))
		m.release()
	})
}

// Crash stops the node as the end of its process would, with no handover and no receipt. It is for tests.
func (m *Member) Crash() {
	m.closing.Do(func() {
		m.stopWatching()
		<-m.done
		m.release()
	})
}

// retire ends the last run.
func (m *Member) retire(mayResume bool) {
	last, r := m.status(), m.running()
	_ = m.server.Close()
	m.stopRun()
	if mayResume && !last.Damaged && len(m.names) > 1 {
		m.leaveReceipt(r)
	} else if !isDiskFull(m.ended) { //mutant:full-disk-keeps-mark
		_ = m.mark.erase() // The run would only end again.
	}
}

func (m *Member) release() {
	_ = m.server.Close()
	m.stopRun()
	m.peers.client.CloseIdleConnections()
	m.tending.Wait()
	m.mark.close()
	m.data.close()
}

// pause sleeps, and reports whether ctx is still live.
func pause(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}
