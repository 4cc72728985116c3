// Package owner runs one room under one epoch: its log, its clients' sessions and feeds, and its part in a handoff.
//
// An Owner is an actor. Its worker hands it messages through the methods in inbox.go, and calls Step or Run.
// It reaches its worker only through a Host. Its media is forwarded by package plane, which is told only of what has committed.
package owner

import (
	"sync/atomic"
	"time"

	"github.com/lanternwork/lantern/internal/media/plane"
	"github.com/lanternwork/lantern/internal/room/replica"
	"github.com/lanternwork/lantern/internal/shardlist"
	"github.com/lanternwork/lantern/internal/webhook"
	"github.com/lanternwork/lantern/internal/worker/handoff"
	"github.com/lanternwork/lantern/internal/worker/readings"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// Store is the worker's side of shards.Set.
type Store interface {
	Count() int
	Home() int
	Linked(shard int) bool
	Chain(room string) []int
	Send(shard int, m *clusterpb.ToStore)
	Available(shard int) bool
	InDoubt(shard int) bool
	Time(shard int) time.Duration
	Lineage(shard int) uint64
	LastHeartbeat(shard int) *clusterpb.LeaderHeartbeat
	Version(shard int) uint32
}

// Host is all that an owner may use of its worker. The worker's owners share it, and its fields are set before the first starts.
type Host struct {
	Name string
	// Fingerprint is that of the worker's DTLS certificate.
	Fingerprint []byte
	Store       Store
	Keys        replica.Sealer
	Plane       *plane.Plane
	Handoffs    *handoff.Hub
	Readings    *readings.Exchange
	// Webhooks may be nil.
	Webhooks *webhook.Sender
	// Now is monotonic, and Wall is the clock that tokens are dated by.
	Now  func() time.Duration
	Wall func() time.Time
	// Invite gives a question to some gateway, if there is one. It does not block.
	Invite func(*clusterpb.Invite)
	// Full reports whether the worker takes no newcomers now.
	Full func() bool
	// Stopped is called by an owner that has stopped for good. No more sessions may be given to it after that.
	Stopped func(*Owner)

	// Stopping is set once the worker has been told to stop.
	Stopping atomic.Bool
	Census   Census
	Shards   ShardStatuses
	Memory   MemoryGauge
	doors    lateDoors
	outages  [shardlist.MaxShards]outage
	// resends has a queue for each shard.
	resends [shardlist.MaxShards]resendQueue
}

// PaceResends lets more owners repeat their entries to a shard's new leader, if that has answered or has been waited for enough.
func (h *Host) PaceResends(shard int, answered bool) { h.resends[shard].advance(answered, h.Now()) }
