package owner

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/lanternwork/lantern/proto/clusterpb"
)

var (
	errDrained  = errors.New("the worker is drained or cordoned: undo that with 'lantern workers drain --undo'")
	errUnlinked = errors.New("gateways cannot reach this worker: check --advertise and the firewall before its --listen port")
)

// ShardStatuses holds what each shard's leader last made of the worker.
type ShardStatuses struct {
	mu      sync.Mutex
	byShard map[int]*clusterpb.Standing
	// announced is the last status of each shard that Note has reported.
	announced map[int]*clusterpb.Standing
	// published repeats byShard. The map is replaced, and never changed.
	published atomic.Pointer[map[int]*clusterpb.Standing]
}

// Note reports whether a status is the first of its lineage to say that the app must be told of a loss.
func (s *ShardStatuses) Note(shard int, status *clusterpb.Standing) (announce bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byShard == nil {
		s.byShard, s.announced = map[int]*clusterpb.Standing{}, map[int]*clusterpb.Standing{}
	}
	s.byShard[shard] = status
	s.published.Store(new(maps.Clone(s.byShard)))
	last := s.announced[shard]
	announce = status.NoticeOwed && (status.Era != last.GetEra() || status.Lineage != last.GetLineage())
	if announce {
		s.announced[shard] = status
	}
	return announce
}

// Forget drops what was heard from some positions of the list of shards.
func (s *ShardStatuses) Forget(shards []int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, shard := range shards {
		delete(s.byShard, shard)
		delete(s.announced, shard)
	}
}

// Heard reports whether a shard has sent a status yet.
func (s *ShardStatuses) Heard(shard int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.byShard[shard] != nil
}

func (s *ShardStatuses) crowded(shard int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.byShard[shard].GetCrowded()
}

// hasAutomaticAgent reports whether a server of the agent with no name is looking for a room.
func (s *ShardStatuses) hasAutomaticAgent(shard int, room string) bool {
	return slices.ContainsFunc(s.last(shard).GetAutomaticAgents(), func(prefix string) bool { return strings.HasPrefix(room, prefix) })
}

// shortage returns nil unless the room's shard or worker is short of space.
func (o *ownership) shortage() *clusterpb.Shortage {
	return o.host.Memory.worsen(o.host.Shards.last(o.shard).GetShortage())
}

// last returns a shard's status, or nil. Each change asks, so it takes no lock.
func (s *ShardStatuses) last(shard int) *clusterpb.Standing {
	if published := s.published.Load(); published != nil {
		return (*published)[shard]
	}
	return nil
}

// DrainedIn lists the shards that have the worker as drained.
func (s *ShardStatuses) DrainedIn() (shards []uint32) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, shard := range slices.Sorted(maps.Keys(s.byShard)) {
		if s.byShard[shard].GetDrained() {
			shards = append(shards, uint32(shard))
		}
	}
	return shards
}

// Check says why the worker would get no rooms, or returns nil. Home is its own shard.
func (s *ShardStatuses) Check(home int) error {
	if len(s.DrainedIn()) > 0 {
		return errDrained
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byShard[home].GetUnlinked() {
		return errUnlinked
	}
	return nil
}
