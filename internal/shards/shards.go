// Package shards is the client side of the store's protocol. It keeps a link
// to every node of every shard and follows each shard's leader, so that a
// change of leader costs no dial and no handshake.
package shards

import (
	"context"
	"crypto/tls"
	"errors"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/lanternwork/lantern/proto/clusterpb"
)

const (
	// leaderHeartbeatLife outlasts an election, so a change of leader refuses nobody,
	// and is short enough to refuse within a second when the quorum is lost.
	leaderHeartbeatLife = 750 * time.Millisecond
	// firstLeaderHeartbeatWait is how long calls wait for the links of a new Set.
	firstLeaderHeartbeatWait = 2 * time.Second
)

// ErrUnavailable means that a shard has no leader in reach. A call that fails
// with it may still have taken effect.
var ErrUnavailable = errors.New("the store has no quorum, or cannot be reached")

// Config describes a Set. A shard's callbacks run one at a time. They may use
// Send and Broadcast, but must not wait for a Call. Either may be nil.
type Config struct {
	// Shards lists each shard's node addresses. Everyone must use the same order of shards.
	Shards [][]string
	TLS    *tls.Config
	// Hello opens every link. Its shard and uptime fields are filled in here.
	Hello *clusterpb.Hello
	// OnLeader reports a new term or a new link to the leader: send a Sync now.
	OnLeader func(shard int)
	// OnMessage gets the current leader's messages in order, except for LeaderHeartbeat
	// and Reply, and may keep them.
	OnMessage func(shard int, m *clusterpb.FromStore)
}

// Set is a client of all shards. It is safe for concurrent use.
type Set struct {
	shards []*shard
}

// Dial returns at once, and keeps a link to every node until ctx ends.
func Dial(ctx context.Context, cfg Config) *Set {
	s := &Set{}
	for i, addresses := range cfg.Shards {
		sh := &shard{index: i, cfg: &cfg, started: time.Now(), calls: map[uint64]*call{}}
		for _, address := range addresses {
			n := &node{shard: sh, address: address}
			sh.nodes = append(sh.nodes, n)
			go n.keep(ctx)
		}
		s.shards = append(s.shards, sh)
	}
	return s
}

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
		leader.Send(m)
	}
}

// Broadcast queues m for every node that is connected.
func (s *Set) Broadcast(m *clusterpb.ToStore) {
	for _, sh := range s.shards {
		for _, n := range sh.nodes {
			if conn := n.conn.Load(); conn != nil {
				conn.Send(m)
			}
		}
	}
}

// Call asks a shard's leader, and asks each new one again, until there is an
// answer or the shard is unavailable.
func (s *Set) Call(ctx context.Context, shard int, m *clusterpb.ToStore) (*clusterpb.Reply, error) {
	sh := s.shards[shard]
	if sh.patience() <= 0 {
		return nil, ErrUnavailable
	}
	c := sh.open(m)
	defer sh.forget(c)
	for wait := sh.patience(); wait > 0; wait = sh.patience() {
		select {
		case reply := <-c.reply:
			return reply, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(wait):
		}
	}
	return nil, ErrUnavailable
}

// Available reports whether a shard's leader has shown lately that it can commit.
func (s *Set) Available(shard int) bool { return s.shards[shard].available() }

// Time returns a shard's clock, as the time since 1970. It never runs ahead of the
// leader's by more than clocks drift.
func (s *Set) Time(shard int) time.Duration {
	return s.shards[shard].clock.At(time.Since(s.shards[shard].started))
}
