// Package replication runs go.etcd.io/raft for one member: its clock, its disk and its links.
//
// Raft is stepped under a lock, by whichever goroutine has news for it, and nothing
// under that lock waits for a disk or a socket. So a node whose disk is slow still sends and
// answers heartbeats, and a leader's own sync runs beside its followers'.
//
// The log is the whole state, so there are no snapshots. A follower that needs more than
// the leader has in memory says that it is Behind, and its owner copies the rest.
package replication

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternwork/lantern/internal/store/logfile"
)

const (
	// These bound what is on its way to one follower. A message has one entry at least.
	maxMessageBytes  = 256 << 10
	maxInFlight      = 512
	maxInFlightBytes = 4 << 20
)

// ErrNotLeading means that the node does not lead, or is handing over. What it proposed earlier may still commit.
var ErrNotLeading = errors.New("this node does not lead")

// Config describes a member.
type Config struct {
	ID, Cluster uint64
	// Client dials the other members, which must serve their Node at Path.
	Client *http.Client
	// BeforeWrite is given to each [logfile.File] that the node runs on.
	BeforeWrite func()
	// AfterWrite is called when the node resumes and after each write, before anybody hears what the log has. An error stops the node.
	AfterWrite func(*logfile.File, Checkpoint) error
}

// Node is safe for concurrent use, but calls to Resume and Suspend must take turns.
type Node struct {
	id     uint64
	links  *transport
	behind chan struct{}
	failed chan error

	beforeWrite func()
	afterWrite  func(*logfile.File, Checkpoint) error

	starved atomic.Bool

	mu sync.Mutex
	// stop ends what Resume began, and waits for that.
	stop func()
	// raft is nil while the node is suspended. While it is draining, Raft hears only from the disk.
	raft     *raft.RawNode
	draining bool
	file     *logfile.File
	recent   *recent
	disk     *diskQueue
	at       Checkpoint
	// last is the index of the last entry, whether or not it is on the disk.
	last, committed uint64
	leader, term    uint64
	// ledTerm is the last term that is known to have had a leader.
	ledTerm uint64
	lead    leadership
	sparing sparing
	contact contact
	// state is Raft's, and stood when that last became a pre-candidate.
	state raft.StateType
	stood time.Time
	// answered has when each peer last answered this node, in this term.
	answered map[uint64]time.Time
	// elected is closed at a change of leader. So is progressed, unless it is nil, and whenever an entry is applied.
	elected, progressed chan struct{}
}

// New returns a Node that is suspended.
func New(cfg Config) *Node {
	n := &Node{id: cfg.ID, behind: make(chan struct{}, 1), failed: make(chan error, 1), stop: func() {}, elected: make(chan struct{})}
	n.answered = map[uint64]time.Time{}
	n.links, n.beforeWrite, n.afterWrite = newTransport(cfg, n.receive, n.hungUp), cfg.BeforeWrite, cfg.AfterWrite
	return n
}

// Resume runs Raft on a log. The caller leaves that alone until Suspend or Close.
func (n *Node) Resume(file *logfile.File, at Checkpoint) error {
	recent, err := loadRecent(file, at)
	if err != nil {
		return err
	}
	node, err := raft.NewRawNode(&raft.Config{
		ID: n.id, Storage: recent, Applied: at.Applied, AsyncStorageWrites: true,
		ElectionTick: electionTicks, HeartbeatTick: 1, CheckQuorum: true, PreVote: true,
		MaxSizePerMsg: maxMessageBytes, MaxInflightMsgs: maxInFlight, MaxInflightBytes: maxInFlightBytes,
		DisableProposalForwarding: true, StepDownOnRemoval: true, Logger: quietLogger,
	})
	if err != nil {
		return err
	}
	if err := n.afterWrite(file, at); err != nil {
		return err
	}
	file.BeforeWrite = n.beforeWrite
	disk := newDiskQueue(file)
	n.mu.Lock()
	defer n.mu.Unlock()
	n.raft, n.draining, n.file, n.recent, n.disk, n.at = node, false, file, recent, disk, at
	n.last, n.ledTerm = file.Terms().Last, file.Vote().Term
	n.links.setMembers(at.Members)
	n.advance()

	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { n.tick(ctx) })
	running.Go(func() { n.fail(disk.write(ctx, n.stored)) })
	running.Go(func() { n.fail(disk.trim(ctx)) })
	n.stop = func() { cancel(); running.Wait() }
	return nil
}

// Suspend stops Raft once all that it has taken is on the disk, and returns what Resume needs to go on.
func (n *Node) Suspend() (*logfile.File, Checkpoint) {
	n.mu.Lock()
	n.draining = true
	stop := n.stop
	n.mu.Unlock()
	stop()
	n.mu.Lock()
	defer n.mu.Unlock()
	n.raft = nil
	n.follow(raft.None, n.term)
	select {
	case <-n.behind:
	default:
	}
	return n.file, n.at
}

// Close is Suspend for good.
func (n *Node) Close() {
	n.Suspend()
	n.links.close()
}

// Behind yields when the leader cannot send what this node lacks.
func (n *Node) Behind() <-chan struct{} { return n.behind }

// Failed yields the error, most often a full disk, after which the node can only be closed.
func (n *Node) Failed() <-chan error { return n.failed }

func (n *Node) fail(err error) {
	if err != nil {
		offer(n.failed, err)
	}
}

// ServeHTTP takes a link from another member.
func (n *Node) ServeHTTP(w http.ResponseWriter, r *http.Request) { n.links.accept(w, r) }

// Status describes a Node.
type Status struct {
	Checkpoint
	// Leader is the ID of the member that this one takes for the leader, or 0.
	Leader uint64
	// Committed may be past Applied, which waits for this node's own disk.
	Committed uint64
	// DiskWait is how long the disk has had the write that it has yet to sync.
	DiskWait time.Duration
	File     *logfile.File
}

// Status never waits for the disk.
func (n *Node) Status() Status {
	n.mu.Lock()
	defer n.mu.Unlock()
	return Status{Checkpoint: n.at, Leader: n.leader, Committed: n.committed, DiskWait: n.disk.waited(), File: n.file}
}

// LeaderChanged is closed when the node next gains or loses a leader.
func (n *Node) LeaderChanged() <-chan struct{} {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.elected
}

// Recent returns an entry that has been applied, or nil if it is only on the disk.
func (n *Node) Recent(index uint64) *raftpb.Entry {
	n.mu.Lock()
	defer n.mu.Unlock()
	if entries, err := n.recent.Entries(index, index+1, 0); err == nil {
		return entries[0]
	}
	return nil
}

// step gives Raft some news, unless it is suspended.
func (n *Node) step(news func(*raft.RawNode)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.live() {
		news(n.raft)
		n.advance()
	}
}

func (n *Node) live() bool { return n.raft != nil && !n.draining }

func (n *Node) receive(m *raftpb.Message) {
	n.step(func(*raft.RawNode) {
		if n.outranks(m) { //mutant:crossed-votes
			return
		}
		n.noteAnswer(m)
		n.noteContact(m)
		if m.GetType() != raftpb.MsgSnap || m.GetSnapshot().GetMetadata().GetIndex() <= n.committed {
			n.stepMessage(m)
		} else if m.GetTerm() >= n.term {
			offer(n.behind, struct{}{})
		}
	})
}

func (n *Node) stepMessage(m *raftpb.Message) {
	n.sparing.hear(m)
	_ = n.raft.Step(m) // It refuses only a stranger's message.
}

// stored takes the writes that the disk has synced.
func (n *Node) stored(writes []*raftpb.Message) error {
	status := n.Status()
	if err := n.afterWrite(status.File, status.Checkpoint); err != nil {
		return err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, write := range writes {
		_ = n.recent.Append(write.GetEntries()) // It never fails.
		for _, m := range write.GetResponses() {
			if m.GetTo() == n.id {
				n.stepMessage(m)
			} else {
				n.links.send(m)
			}
		}
		n.advance()
	}
	return nil
}

// advance does all that Raft asks for.
func (n *Node) advance() {
	for n.raft.HasReady() {
		for _, m := range n.raft.Ready().Messages {
			switch m.GetTo() {
			case raft.LocalAppendThread:
				if entries := m.GetEntries(); len(entries) > 0 {
					n.last = entries[len(entries)-1].GetIndex()
				}
				n.disk.push(m)
			case raft.LocalApplyThread:
				n.apply(m)
			default:
				n.send(m)
			}
		}
	}
	n.sparing.acknowledging = false
	status := n.raft.BasicStatus()
	if status.RaftState == raft.StatePreCandidate && n.state != raft.StatePreCandidate {
		n.stood = time.Now()
	}
	n.state, n.committed = status.RaftState, status.GetCommit()
	n.follow(status.Lead, status.GetTerm())
	n.lead.answer(min(n.committed, n.at.Applied+maxAhead), nil)
}

func (n *Node) send(m *raftpb.Message) {
	if !n.sparing.needless(m) {
		n.links.send(m)
	}
	if m.GetType() == raftpb.MsgSnap {
		n.raft.ReportSnapshot(m.GetTo(), raft.SnapshotFailure) // So Raft asks again, until the follower has caught up.
	}
}

func (n *Node) apply(committed *raftpb.Message) {
	trimmed := n.at.Trimmed
	for _, entry := range committed.GetEntries() {
		change, err := n.at.Apply(entry)
		if err != nil {
			n.draining = true
			n.fail(err)
			return
		}
		if change != nil {
			n.raft.ApplyConfChange(change)
			n.links.setMembers(n.at.Members)
		}
		n.recent.applied(entry)
	}
	if n.at.Trimmed > trimmed {
		n.disk.trimThrough(n.at.Trimmed)
	}
	for _, m := range committed.GetResponses() {
		_ = n.raft.Step(m)
	}
	appliedIndex.WithLabelValues().Set(float64(n.at.Applied))
	n.announceProgress()
}

// follow notes who leads in which term.
func (n *Node) follow(leader, term uint64) {
	if leader == n.leader && term == n.term {
		return
	}
	if term != n.term {
		clear(n.answered)
	}
	n.lead.answer(n.lead.tip, ErrNotLeading)
	n.leader, n.term, n.lead = leader, term, leadership{tip: n.last, configured: n.last}
	if leader != raft.None {
		n.ledTerm, n.contact = term, contact{leader: leader, at: time.Now()}
	}
	close(n.elected)
	n.elected = make(chan struct{})
	n.announceProgress()
}

func (n *Node) announceProgress() {
	if n.progressed != nil {
		close(n.progressed)
		n.progressed = nil
	}
}

// await returns once done does, which it calls under the lock at each change of leader and each entry applied.
func (n *Node) await(ctx context.Context, done func() (bool, error)) error {
	for {
		n.mu.Lock()
		if n.progressed == nil {
			n.progressed = make(chan struct{})
		}
		progressed := n.progressed
		ok, err := done()
		n.mu.Unlock()
		if ok || err != nil {
			return err
		}
		select {
		case <-progressed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// offer sends to a channel that has space, and reports whether it had.
func offer[T any](to chan<- T, value T) bool {
	select {
	case to <- value:
		return true
	default:
		return false
	}
}
