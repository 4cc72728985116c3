// Package shards is the client side of the store's protocol. It keeps a link
// to every node of each shard that the process serves, and follows each shard's leader, so that a
// change of leader costs no dial and no handshake.
package shards

import (
	"cmp"
	"context"
	"crypto/tls"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lanternwork/lantern/internal/shardlist"
	"github.com/lanternwork/lantern/internal/storeid"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

const (
	// startupWait is how long calls wait for the links to a shard that the Set has just learnt of.
	startupWait = 2 * time.Second
	// listWait is how long a question about a room waits for its shards to agree on the list. A process passes a list on at each heartbeat.
	listWait = 2 * time.Second
	// recheckEvery is how often a call to a slow shard looks whether it still has a quorum.
	recheckEvery = 25 * time.Millisecond
)

// Config describes a Set. A shard's callbacks run one at a time. They may use
// Send and Broadcast, but must not wait for a Call. Any may be nil.
type Config struct {
	// Shards lists each shard's node addresses. They must be the cluster's list of shards, in order, or an earlier one.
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
	// OnList reports that the Set has taken a list with other stores. The positions
	// that it names now have another store, or none. Their old stores are heard no more, and their new ones not yet.
	OnList func(replaced []int)

	// alone is for a link to one shard, whatever list of shards that has.
	alone bool
}

// Set is a client of all shards. It is safe for concurrent use.
type Set struct {
	cfg     Config
	started time.Time
	// shards changes when the Set takes a newer list, which adopted then signals.
	shards  atomic.Pointer[[]*shard]
	adopted chan struct{}
	// list is the newest that the process has taken for its own, or nil. Only layout changes it, and after shards.
	list atomic.Pointer[logpb.ShardList]
	// linked is a shardlist.Positions. It changes before list does.
	linked atomic.Uint64
	// given has the shards of the settings.
	given []*shard
	// absent stands for any position that the list no longer has. It is never linked.
	absent *shard
	layout layout
}

// Dial returns at once, and keeps a link to every node until ctx ends.
func Dial(ctx context.Context, cfg Config) *Set {
	s := &Set{cfg: cfg, started: time.Now(), adopted: make(chan struct{}, 1)}
	s.layout.set, s.absent = s, newShard(s, 0, 0, nil)
	ids := make([]storeid.ID, len(cfg.Shards))
	copy(ids, cfg.IDs)
	var given []*shard
	for i, addresses := range cfg.Shards {
		given = append(given, newShard(s, i, ids[i], addresses))
	}
	s.given = given
	s.shards.Store(&given)
	s.linkFor(nil)
	go s.connect(ctx, given)
	return s
}

func (s *Set) uptime() time.Duration { return time.Since(s.started) }

func (s *Set) all() []*shard { return *s.shards.Load() }

func (s *Set) shard(position int) *shard {
	if all := s.all(); position < len(all) {
		return all[position]
	}
	return s.absent
}

// stores returns the id of each shard's store, or 0 where that is not known yet.
func (s *Set) stores() (ids []uint64) {
	for _, sh := range s.all() {
		ids = append(ids, uint64(sh.identity.get()))
	}
	return ids
}

// Count returns the number of shards, without those that are pending. It changes with the list, and is shardlist.MaxShards at most.
func (s *Set) Count() int { return s.layoutOf(s.list.Load()).Count }

// layoutOf goes by the settings until there is a list.
func (s *Set) layoutOf(list *logpb.ShardList) shardlist.Layout {
	if list == nil {
		return shardlist.Even(len(s.cfg.Shards))
	}
	return shardlist.LayoutOf(list)
}

// Chain returns the shards that may have a room, in rising order.
func (s *Set) Chain(room string) []int { return s.layoutOf(s.list.Load()).Chain(room) }

// For returns the shard that takes a name which none has. An earlier one of its Chain may still have it.
func (s *Set) For(room string) int { return slices.Max(s.Chain(room)) }

// Ask is Call for a Locate or a Read. It finds the shard that answers for the room, and returns that too. With an error it returns the one that is in the way.
func (s *Set) Ask(ctx context.Context, m *clusterpb.ToStore) (_ *clusterpb.Reply, shard int, _ error) {
	room := cmp.Or(m.GetLocate().GetRoom(), m.GetRead().GetRoom())
	for range listWait / recheckEvery {
		list := s.list.Load()
		reply, answered, err := shardlist.Search(s.layoutOf(list).Chain(room), list.GetVersion(), func(shard int, c *clusterpb.Clearance) (*clusterpb.Reply, error) {
			return s.Call(ctx, shard, &clusterpb.ToStore{Kind: m.GetKind(), Clearance: c})
		})
		shard = answered
		if reply.GetFailure() != clusterpb.Reply_FAILURE_WRONG_SHARD {
			if err == nil && reply.GetFailure() == clusterpb.Reply_FAILURE_UNSPECIFIED {
				s.confirmPassedOn(room, shard)
			}
			return reply, shard, err
		}
		pause(ctx, recheckEvery)
		if ctx.Err() != nil {
			return nil, shard, ctx.Err()
		}
	}
	return nil, shard, ErrWrongShard
}

// confirmPassedOn has a gateway tell the shards before a room's holder that the name has left them.
// A restore may have given one of them an old saved room, which no directory shows.
func (s *Set) confirmPassedOn(room string, holder int) {
	for _, shard := range s.Chain(room) {
		if shard < holder && s.cfg.Hello.GetGateway() != "" {
			s.Yield(shard, room)
		}
	}
}

// Yield has a shard forget a name that a later one has. If it misses that, the next question or directory brings it up again.
func (s *Set) Yield(shard int, room string) {
	s.Send(shard, &clusterpb.ToStore{Kind: &clusterpb.ToStore_Yield{Yield: &clusterpb.Yield{Room: room}}})
}

// Send queues m for a shard's leader, or drops it if there is none.
func (s *Set) Send(shard int, m *clusterpb.ToStore) {
	if leader := s.shard(shard).leader.Load(); leader != nil {
		send(leader, m)
	}
}

// Broadcast queues m for every node that is connected. Followers get only some
// heartbeats of a worker that other workers watch.
func (s *Set) Broadcast(m *clusterpb.ToStore) {
	if s.Refusal() != nil {
		return // A worker's heartbeats would get it rooms.
	}
	for _, sh := range s.all() {
		sh.broadcast(m)
	}
}

// Call asks a shard's leader, and asks each new one again, until there is an
// answer, the shard is unavailable or ctx ends. A slow shard is waited for.
func (s *Set) Call(ctx context.Context, shard int, m *clusterpb.ToStore) (*clusterpb.Reply, error) {
	sh := s.shard(shard)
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
func (s *Set) Outage(shard int) error { return s.shard(shard).outage() }

// Version returns the cluster version that a shard has committed. It is
// the previous release's until the shard's leader has said otherwise.
func (s *Set) Version(shard int) uint32 {
	return max(s.shard(shard).clusterVersion.Load(), version.Previous)
}

// Health returns what is known of a shard now.
func (s *Set) Health(shard int) Health {
	if s.Refusal() != nil {
		return Unreachable
	}
	return s.shard(shard).health()
}

// Available reports whether a shard has a quorum within reach, however slow.
// Nothing may be refused for want of the store while it does.
func (s *Set) Available(shard int) bool { return s.Health(shard) >= Slow }

// Prompt reports whether a shard's leader has shown lately that it commits.
func (s *Set) Prompt(shard int) bool { return s.Health(shard) == Prompt }

// InDoubt reports whether the next heartbeat of a shard's leader is overdue. Otherwise the shard stays Prompt for 300 ms at least.
func (s *Set) InDoubt(shard int) bool { return s.shard(shard).untilDoubt() <= 0 }

// Refusal returns why the store refuses this process's list of shards, or is not the store that it names, or nil.
// A refused Set uses no shard, and asks again every few seconds.
func (s *Set) Refusal() error {
	if err := s.layout.refusal.Load(); err != nil {
		return *err
	}
	for position := range s.Count() { // No call depends on a pending shard.
		if err := s.shard(position).identity.refusal.Load(); err != nil {
			return *err
		}
	}
	return nil
}

// Time returns a shard's clock, as the time since 1970. It never runs ahead of the
// leader's by more than clocks drift.
func (s *Set) Time(shard int) time.Duration {
	return s.shard(shard).clock.At(s.uptime())
}

// MaxLag returns the most by which Time is behind the leader's clock, once that leader has answered anything.
func (s *Set) MaxLag(shard int) time.Duration { return s.shard(shard).calls.leastRoundTrip() }

// LastHeartbeat returns the newest that a shard's leader has sent, or nil. The caller must not change it.
func (s *Set) LastHeartbeat(shard int) *clusterpb.LeaderHeartbeat {
	return s.shard(shard).lastBeat.Load()
}

// Lineage names the lineage that a shard's leader is in, or is 0 if no leader has been heard.
func (s *Set) Lineage(shard int) uint64 { return s.LastHeartbeat(shard).GetLineage() }
