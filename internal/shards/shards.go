// Package shards is the client side of the store's protocol. It keeps a link
// to every node of every shard and follows each shard's leader, so that a
// change of leader costs no dial and no handshake.
package shards

import (
	"cmp"
	"context"
	"crypto/tls"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/lanternwork/lantern/internal/storeid"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

const (
	// startupWait is how long calls wait for the links of a new Set.
	startupWait = 2 * time.Second
	// recheckEvery is how often a call to a slow shard looks whether it still has a quorum.
	recheckEvery = 25 * time.Millisecond
)

// Config describes a Set. A shard's callbacks run one at a time. They may use
// Send and Broadcast, but must not wait for a Call. Either may be nil.
type Config struct {
	// Shards lists each shard's node addresses. Everyone must use the same order of shards.
	Shards [][]string
	// IDs names each shard's store. Where it names none, the Set takes the store that has most of the shard's addresses.
	IDs []storeid.ID
	TLS *tls.Config
	// Hello opens every link. Its shard and uptime fields are filled in here.
	Hello *clusterpb.Hello
	// OnLeader reports a new term or a new link to the leader: send a Sync now.
	OnLeader func(shard int)
	// OnMessage gets the current leader's messages in order, except for LeaderHeartbeat
	// and Reply, and any node's Ping. It may keep them.
	OnMessage func(shard int, m *clusterpb.FromStore)
}

// Set is a client of all shards. It is safe for concurrent use.
type Set struct {
	cfg     Config
	started time.Time
	shards  []*shard
	layout  layout
}

// Dial returns at once, and keeps a link to every node until ctx ends.
func Dial(ctx context.Context, cfg Config) *Set {
	s := &Set{cfg: cfg, started: time.Now()}
	ids := make([]storeid.ID, len(cfg.Shards))
	copy(ids, cfg.IDs)
	for i, addresses := range cfg.Shards {
		s.shards = append(s.shards, newShard(s, i, ids[i], addresses))
	}
	go s.connect(ctx)
	return s
}

func (s *Set) uptime() time.Duration { return time.Since(s.started) }

// Count returns the number of shards.
func (s *Set) Count() int { return len(s.shards) }

// For returns the shard that holds a room.
func (s *Set) For(room string) int {
	return Of(room, len(s.shards))
}

// Of returns which of count shards holds a room.
func Of(room string, count int) int {
	return int(xxhash.Sum64String(room) % uint64(count))
}

// Send queues m for a shard's leader, or drops it if there is none.
func (s *Set) Send(shard int, m *clusterpb.ToStore) {
	if leader := s.shards[shard].leader.Load(); leader != nil {
		send(leader, m)
	}
}

// Broadcast queues m for every node that is connected. Followers get only some
// heartbeats of a worker that other workers watch.
func (s *Set) Broadcast(m *clusterpb.ToStore) {
	if s.Refusal() != nil {
		return // A worker's heartbeats would get it rooms.
	}
	for _, sh := range s.shards {
		sh.broadcast(m)
	}
}

// Call asks a shard's leader, and asks each new one again, until there is an
// answer, the shard is unavailable or ctx ends. A slow shard is waited for.
func (s *Set) Call(ctx context.Context, shard int, m *clusterpb.ToStore) (*clusterpb.Reply, error) {
	sh := s.shards[shard]
	if err := sh.outage(); err != nil {
		return nil, err
	}
	c := sh.calls.open(m)
	defer sh.calls.close(c)
	for {
		select {
		case reply := <-c.reply:
			return reply, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(cmp.Or(sh.promptFor(), recheckEvery)):
		}
		if err := sh.outage(); err != nil {
			return nil, err
		}
	}
}

// Outage returns the error that a Call would fail with at once, or nil.
func (s *Set) Outage(shard int) error { return s.shards[shard].outage() }

// Version returns the cluster version that a shard has committed. It is
// the previous release's until the shard's leader has said otherwise.
func (s *Set) Version(shard int) uint32 {
	return max(s.shards[shard].clusterVersion.Load(), version.Previous)
}

// Upgraded reports whether a shard is known to have committed this build's version.
func (s *Set) Upgraded(shard int) bool { return s.Version(shard) >= version.Current }

// Health returns what is known of a shard now.
func (s *Set) Health(shard int) Health {
	if s.Refusal() != nil {
		return Unreachable
	}
	return s.shards[shard].health()
}

// Available reports whether a shard has a quorum within reach, however slow.
// Nothing may be refused for want of the store while it does.
func (s *Set) Available(shard int) bool { return s.Health(shard) >= Slow }

// Prompt reports whether a shard's leader has shown lately that it commits.
func (s *Set) Prompt(shard int) bool { return s.Health(shard) == Prompt }

// Refusal returns why the store refuses this process's list of shards, or is not the store that it names, or nil.
// A refused Set uses no shard, and asks again every few seconds.
func (s *Set) Refusal() error {
	if err := s.layout.refusal.Load(); err != nil {
		return *err
	}
	for _, sh := range s.shards {
		if err := sh.identity.refusal.Load(); err != nil {
			return *err
		}
	}
	return nil
}

// Time returns a shard's clock, as the time since 1970. It never runs ahead of the
// leader's by more than clocks drift.
func (s *Set) Time(shard int) time.Duration {
	return s.shards[shard].clock.At(s.uptime())
}

// LastHeartbeat returns the newest that a shard's leader has sent, or nil. The caller must not change it.
func (s *Set) LastHeartbeat(shard int) *clusterpb.LeaderHeartbeat {
	return s.shards[shard].lastBeat.Load()
}

// History names the history that a shard's leader is in, or is 0 if no leader has been heard.
func (s *Set) History(shard int) uint64 { return s.LastHeartbeat(shard).GetHistory() }
