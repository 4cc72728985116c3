package store

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/link"
	"github.com/lanternwork/lantern/internal/placement"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/internal/store/lead"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

const (
	keepaliveEvery = 500 * time.Millisecond
	// deadAfter is how many keepalives in a row may go unanswered. They are
	// counted and not timed, so that a node that was paused hangs up on nobody.
	deadAfter  = 60
	helloLimit = 5 * time.Second
)

// links serves workers, gateways and tools. It gives heartbeats to the observer,
// and queues the rest for the leader.
type links struct {
	observer *observer

	// Calls have their own queue, so that a backlog of writes keeps nobody from joining.
	writes, calls queue
	// work signals that a queue is not empty.
	work chan struct{}
	// newcomer means that a link is waiting for its first LeaderHeartbeat.
	newcomer atomic.Bool
	// layout is how the shard's rooms were hashed, or nil if it has none.
	layout atomic.Pointer[roomlog.Header]

	mu    sync.Mutex
	peers map[*link.Conn]struct{}
}

func newLinks(w *observer) *links {
	work := make(chan struct{}, 1)
	return &links{observer: w, writes: queue{work: work}, calls: queue{work: work}, work: work, peers: map[*link.Conn]struct{}{}}
}

// setLeading says whether requests are to be queued or dropped.
func (l *links) setLeading(leading bool) {
	l.writes.setOpen(leading)
	l.calls.setOpen(leading)
}

func (l *links) pin(table *roomlog.Table) {
	if header := table.Header(); table.Len() > 0 {
		l.layout.Store(&header)
	} else {
		l.layout.Store(nil)
	}
}

func (l *links) broadcast(m *clusterpb.FromStore) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for conn := range l.peers {
		conn.Send(m)
	}
}

func (l *links) serve(conn *link.Conn) {
	role := credentials.PeerRole(conn.State())
	var first clusterpb.ToStore
	conn.SetReadDeadline(time.Now().Add(helloLimit))
	if conn.Receive(&first) != nil {
		return
	}
	hello := first.GetHello()
	if err := l.admit(role, hello); err != nil {
		conn.Send(&clusterpb.FromStore{Kind: &clusterpb.FromStore_Refusal{Refusal: err.Error()}})
		linksRefused.Inc()
		_ = conn.Receive(&first) // Closing at once would drop the refusal.
		return
	}
	conn.SetReadDeadline(time.Time{})
	if worker := hello.GetWorker(); worker != nil {
		l.observer.opened(hello)
		defer l.observer.closed(worker.GetId())
	}
	conn.Send(&clusterpb.FromStore{})
	defer l.enrol(conn)()
	var unanswered atomic.Int32
	go l.keepAlive(conn, role, hello, &unanswered)

	if err := l.read(conn, role, hello, &unanswered); err != nil {
		linksRefused.Inc()
		slog.Warn("closing a link that broke the protocol", "role", role, "error", err)
	}
}

func (l *links) admit(role credentials.Role, hello *clusterpb.Hello) error {
	worker, layout := hello.GetWorker(), l.layout.Load()
	switch {
	case hello == nil:
		return errors.New("a link must start with a hello")
	case (worker != nil) != (role == credentials.Worker), hello.GetGateway() != "" && role != credentials.Gateway:
		return fmt.Errorf("this hello does not go with %s credentials", role)
	case worker != nil && worker.GetId() == 0:
		return errors.New("a worker needs an id")
	case layout != nil && (hello.GetShard() != layout.Shard || hello.GetShards() != layout.Shards):
		// Two views of the hash would let one room exist in two shards.
		return fmt.Errorf("this node holds the rooms of shard %d of %d, not %d of %d: give every process the same --store flags, in the same order",
			layout.Shard+1, layout.Shards, hello.GetShard()+1, hello.GetShards())
	}
	return nil
}

// enrol adds a link to those that get the LeaderHeartbeat, and returns the undo.
func (l *links) enrol(conn *link.Conn) func() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.peers[conn] = struct{}{}
	l.newcomer.Store(true)
	signal(l.work)
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		delete(l.peers, conn)
	}
}

// keepAlive also ends a link that the shard's first room has put in the wrong.
func (l *links) keepAlive(conn *link.Conn, role credentials.Role, hello *clusterpb.Hello, unanswered *atomic.Int32) {
	defer conn.Close()
	for unanswered.Add(1) <= deadAfter {
		select {
		case <-time.After(keepaliveEvery):
			// Not before the wait: a close would drop the answer to the Hello.
			if l.admit(role, hello) != nil {
				return
			}
			conn.Send(&clusterpb.FromStore{})
		case <-conn.Done():
			return
		}
	}
}

// read returns nil when the link ends, and an error if its peer oversteps.
func (l *links) read(conn *link.Conn, role credentials.Role, hello *clusterpb.Hello, unanswered *atomic.Int32) error {
	peer := &lead.Peer{Link: conn, Hello: hello}
	var parser lead.AppendParser
	for {
		encoded, err := conn.ReceiveEncoded()
		if err != nil {
			return nil //nolint:nilerr // Links end all the time.
		}
		unanswered.Store(0)
		if role == credentials.Worker && parser.Parse(encoded) != nil {
			l.enqueue(&l.writes, request{from: peer, encoded: encoded})
			continue
		}
		m := &clusterpb.ToStore{}
		if err := proto.Unmarshal(encoded, m); err != nil {
			return err
		}
		queue, allowed := &l.calls, true
		switch kind := m.GetKind().(type) {
		case *clusterpb.ToStore_Hello:
			allowed = false
		case *clusterpb.ToStore_Heartbeat:
			if allowed = role == credentials.Worker; allowed {
				l.observer.heard(hello.GetWorker().GetId(), kind.Heartbeat)
				continue
			}
		case *clusterpb.ToStore_Append, *clusterpb.ToStore_Snapshot, *clusterpb.ToStore_Release:
			queue, allowed = &l.writes, role == credentials.Worker
		case *clusterpb.ToStore_ReachReport:
			allowed = role == credentials.Gateway
		case *clusterpb.ToStore_Drain:
			allowed = role != credentials.Worker
		case *clusterpb.ToStore_Locate:
			if kind.Locate.GetCreate() {
				allowed = role != credentials.Worker && room.CheckName(kind.Locate.GetRoom()) == nil
			}
		}
		if !allowed {
			return fmt.Errorf("it may not send this %T", m.GetKind())
		}
		l.enqueue(queue, request{from: peer, message: m})
	}
}

// enqueue leaves a link unread while the queue is full.
func (l *links) enqueue(q *queue, r request) {
	taken := q.push(r)
	if taken == nil {
		return
	}
	pushBacks.Inc()
	for {
		if worker := r.from.Hello.GetWorker(); worker != nil {
			l.observer.unread(worker.GetId())
		}
		select {
		case <-taken:
			return
		case <-time.After(placement.FailAfter / 6):
		}
	}
}
