package store

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/shards"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

func reading(room string) *clusterpb.ToStore {
	return &clusterpb.ToStore{Kind: &clusterpb.ToStore_Read{Read: &clusterpb.Read{Room: room, WithSnapshot: true}}}
}

// Each node has a gigabit for all of its answers, which the callers' demand would fill three times over.
func TestReadsOfALargeRoomDisturbNoOther(t *testing.T) {
	t.Parallel()
	planInVirtualTime(t, 3, checkReadsOfALargeRoom)
}

func checkReadsOfALargeRoom(t *testing.T, s *virtualShard) {
	var addresses []string
	for _, address := range s.addresses {
		addresses = append(addresses, throttle(s.TB, address, 1e9/8))
	}
	s.found(s.byName)
	s.dialOnly(addresses...)
	workers := s.populate(2, 2)
	large := s.enlarge(workers[0], 10<<20)
	small := map[string]string{"room-0": "room-1", "room-1": "room-0"}[large]
	defer keepChanging(t.Context(), workers[1])()
	s.awaitProgress(workers[1])
	term := s.inspect().GetTerm()

	ctx, stop := context.WithTimeout(t.Context(), 3*time.Second)
	defer stop()
	var callers sync.WaitGroup
	var served, failed atomic.Int32
	for range 40 {
		callers.Go(func() {
			for second := time.Tick(time.Second); ctx.Err() == nil; <-second {
				switch reply, err := s.gateway.Call(ctx, 0, reading(large)); {
				case len(reply.GetLog().GetSnapshot()) == 10<<20:
					served.Add(1)
				case err != nil && ctx.Err() == nil:
					failed.Add(1)
				}
			}
		})
	}
	// These share the callers' link.
	var slowest time.Duration
	for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		began := time.Now()
		s.read(small)
		slowest = max(slowest, time.Since(began))
	}
	callers.Wait()

	slowestAck, limit := slices.Max(takeWaits(workers[1])), 400*time.Millisecond
	if slowest > limit || slowestAck > limit {
		t.Errorf("another room waited %v for a read, and %v for an acknowledgement", slowest, slowestAck)
	}
	if served.Load() == 0 || failed.Load() > 0 {
		t.Errorf("%d reads were served, and %d found the store unavailable", served.Load(), failed.Load())
	}
	if now := s.inspect().GetTerm(); now != term {
		t.Error("the leader changed")
	}
}

// The leader's heartbeats wait behind the answer, for longer than they count as fresh.
func TestSlowAnswerIsNoOutage(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, 3, checkSlowAnswer)
}

func checkSlowAnswer(t *testing.T, s *virtualShard) {
	large := s.enlarge(s.populate(1, 1)[0], 2<<20)
	cfg := s.config(credentials.Gateway, &clusterpb.Hello{Gateway: "far"})
	cfg.Shards = [][]string{nil}
	for _, address := range s.addresses {
		cfg.Shards[0] = append(cfg.Shards[0], throttle(s.TB, address, 1<<20))
	}
	far := shards.Dial(s.Context(), cfg)
	s.await("the links", func() bool { return far.Available(0) })
	if reply, err := far.Call(t.Context(), 0, reading(large)); err != nil || len(reply.GetLog().GetSnapshot()) < 1<<20 {
		t.Errorf("the call returned %d bytes: %v", len(reply.GetLog().GetSnapshot()), err)
	}
}

func TestNodeWhoseLoopIsStuckIsNotReady(t *testing.T) {
	s, nodes := startLocal(t, 1, 0)
	s.inspect()
	r, load := nodes["s1"].restart(t)
	load()
	s.await("readiness", func() bool { return r.readiness() == nil })
	// The loop takes this lock in every turn.
	r.observer.mu.Lock()
	free := sync.OnceFunc(r.observer.mu.Unlock)
	defer free()
	s.await("the stall to show", func() bool { return r.readiness() != nil })
	free()
	s.await("readiness", func() bool { return r.readiness() == nil })
}
