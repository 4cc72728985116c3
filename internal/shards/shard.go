package shards

import (
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/link"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// shard follows one shard's leader.
type shard struct {
	index   int
	cfg     *Config
	nodes   []*node
	started time.Time

	leader atomic.Pointer[link.Conn]
	// heardLeader is when the last LeaderHeartbeat came, counted from started; 0 before the first.
	heardLeader atomic.Int64
	clock       Clock

	// delivery orders the callbacks, and guards term and furthest.
	delivery sync.Mutex
	term     uint64
	furthest *clusterpb.LeaderHeartbeat

	// mu guards the calls. The leader changes under it, so that each call is
	// sent once to each leader.
	mu       sync.Mutex
	calls    map[uint64]*call
	lastCall uint64
}

type call struct {
	request *clusterpb.ToStore
	reply   chan *clusterpb.Reply
}

func (s *shard) hello() *clusterpb.Hello {
	hello := &clusterpb.Hello{
		Shard:    uint32(s.index),
		Shards:   uint32(len(s.cfg.Shards)),
		UptimeMs: uint64(time.Since(s.started).Milliseconds()),
	}
	proto.Merge(hello, s.cfg.Hello)
	return hello
}

func (s *shard) available() bool { return s.heardLeader.Load() != 0 && s.patience() > 0 }

// patience returns how much longer a call may wait if no LeaderHeartbeat comes.
func (s *shard) patience() time.Duration {
	until := firstLeaderHeartbeatWait
	if heardLeader := time.Duration(s.heardLeader.Load()); heardLeader != 0 {
		until = heardLeader + leaderHeartbeatLife
	}
	return until - time.Since(s.started)
}

func (s *shard) receive(from *link.Conn, m *clusterpb.FromStore) {
	switch kind := m.GetKind().(type) {
	case nil:
		from.Send(&clusterpb.ToStore{})
	case *clusterpb.FromStore_Reply:
		// A reply follows a fenced commit, so it holds even if its sender has been deposed since.
		s.answer(kind.Reply)
	case *clusterpb.FromStore_LeaderHeartbeat:
		s.leaderHeartbeat(from, kind.LeaderHeartbeat)
	default:
		s.delivery.Lock()
		defer s.delivery.Unlock()
		if s.leader.Load() == from && s.cfg.OnMessage != nil {
			s.cfg.OnMessage(s.index, m)
		}
	}
}

func (s *shard) leaderHeartbeat(from *link.Conn, leaderHeartbeat *clusterpb.LeaderHeartbeat) {
	s.delivery.Lock()
	defer s.delivery.Unlock()
	term, earlier := leaderHeartbeat.GetTerm(), s.furthest
	if leaderHeartbeat.GetProgress() > earlier.GetProgress() {
		s.furthest = leaderHeartbeat
	}
	// A lower term is a straggler from a deposed leader, unless the higher one
	// has gone quiet: then the store may have been founded again.
	if term < s.term && s.available() {
		return
	}
	s.heardLeader.Store(int64(max(time.Since(s.started), 1)))
	s.clock.Observe(leaderHeartbeat.GetTimeUs(), time.Since(s.started))
	if term == s.term && s.leader.Load() == from {
		return
	}
	s.term = term
	if earlier != nil {
		from.Send(&clusterpb.ToStore{Kind: &clusterpb.ToStore_LastLeaderHeartbeat{LastLeaderHeartbeat: earlier}})
	}
	s.mu.Lock()
	s.leader.Store(from)
	for _, c := range s.calls {
		from.Send(c.request)
	}
	s.mu.Unlock()
	if s.cfg.OnLeader != nil {
		s.cfg.OnLeader(s.index)
	}
}

func (s *shard) open(m *clusterpb.ToStore) *call {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lastCall++
	c := &call{&clusterpb.ToStore{Call: s.lastCall, Kind: m.GetKind()}, make(chan *clusterpb.Reply, 1)}
	s.calls[s.lastCall] = c
	if leader := s.leader.Load(); leader != nil {
		leader.Send(c.request)
	}
	return c
}

func (s *shard) answer(reply *clusterpb.Reply) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if c := s.calls[reply.GetCall()]; c != nil {
		delete(s.calls, reply.GetCall())
		c.reply <- reply
	}
}

func (s *shard) forget(c *call) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.calls, c.request.GetCall())
}
