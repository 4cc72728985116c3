package worker

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lanternwork/lantern/proto/clusterpb"
)

var (
	errDrained  = errors.New("the worker is drained or cordoned: undo that with 'lantern workers drain --undo'")
	errUnlinked = errors.New("gateways cannot reach this worker: check --advertise and the firewall before its --listen port")
)

// standings holds what each shard's leader last made of the worker.
type standings struct {
	mu      sync.Mutex
	byShard map[int]*clusterpb.Standing
	// announced is the last standing of each shard that note has reported.
	announced map[int]*clusterpb.Standing
	// shortages repeats those of byShard. The map is replaced, and never changed.
	shortages atomic.Pointer[map[int]*clusterpb.Shortage]
}

// note reports whether a standing is the first of its history to say that the app must be told of a loss.
func (s *standings) note(shard int, standing *clusterpb.Standing) (announce bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byShard == nil {
		s.byShard, s.announced = map[int]*clusterpb.Standing{}, map[int]*clusterpb.Standing{}
	}
	s.byShard[shard] = standing
	shortages := map[int]*clusterpb.Shortage{}
	for shard, standing := range s.byShard {
		shortages[shard] = standing.Shortage
	}
	s.shortages.Store(&shortages)
	last := s.announced[shard]
	if announce = standing.NoticeOwed && (standing.Era != last.GetEra() || standing.History != last.GetHistory()); announce {
		s.announced[shard] = standing
	}
	return announce
}

// forget drops what was heard from some positions of the list of shards.
func (s *standings) forget(shards []int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, shard := range shards {
		delete(s.byShard, shard)
		delete(s.announced, shard)
	}
}

func (s *standings) heard(shard int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.byShard[shard] != nil
}

// era returns a shard's, or 0 if that is not known yet.
func (s *standings) era(shard int) uint32 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.byShard[shard].GetEra()
}

func (s *standings) crowded(shard int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.byShard[shard].GetCrowded()
}

// shortage returns nil unless the room's shard is short of space. Each change asks, so it takes no lock.
func (o *ownership) shortage() *clusterpb.Shortage {
	shortages := o.worker.census.standings.shortages.Load()
	if shortages == nil {
		return nil
	}
	return (*shortages)[o.shard]
}

func (s *standings) drainedIn() (shards []uint32) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, shard := range slices.Sorted(maps.Keys(s.byShard)) {
		if s.byShard[shard].GetDrained() {
			shards = append(shards, uint32(shard))
		}
	}
	return shards
}

// check says why the worker would get no rooms, or returns nil. Linked means that some gateway has reached it.
func (s *standings) check(linked bool) error {
	if len(s.drainedIn()) > 0 {
		return errDrained
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if first := s.byShard[0]; first.GetUnlinked() || !linked && !first.GetNoGateways() {
		return errUnlinked
	}
	return nil
}
