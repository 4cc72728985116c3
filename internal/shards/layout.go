package shards

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Rooms hash to shards, so a process with another list of shards would make a
// second room of the same name. It takes every shard to tell that a list is
// right: one that was added by mistake is empty, and has no reason to object.

// refusedRetry is about how long a refused process waits before it asks again.
const refusedRetry = 3 * time.Second

// layout is what the shards have made of this process's list of them.
type layout struct {
	// agreed is set once every shard's leader has accepted the list.
	agreed atomic.Bool
	// refusal holds from an objection until the list is agreed.
	refusal atomic.Pointer[error]

	mu       sync.Mutex
	accepted []bool
	hangUp   context.CancelFunc
}

// reset forgets who has accepted. HangUp closes the links that are about to be made.
func (l *layout) reset(shards int, hangUp context.CancelFunc) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.accepted, l.hangUp = make([]bool, shards), hangUp
}

// accept takes a leader's heartbeat, and reports whether its shard may be used.
// One that has made rooms under this list need not wait for the others, which may be down.
func (l *layout) accept(shard int, madeRoomsUnder uint32) bool {
	if l.agreed.Load() {
		return true
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.accepted == nil {
		return false
	}
	l.accepted[shard] = true
	if slices.Contains(l.accepted, false) {
		return int(madeRoomsUnder) == len(l.accepted) && l.refusal.Load() == nil
	}
	l.agreed.Store(true)
	if l.refusal.Swap(nil) != nil {
		slog.Info("the store now accepts this process")
	}
	return true
}

// refuse closes the links to every shard.
func (l *layout) refuse(address, reason string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.agreed.Store(false)
	l.accepted = nil
	err := fmt.Errorf("%w: %s: %s", ErrRefused, address, reason)
	if l.refusal.Swap(&err) == nil {
		slog.Error("this process serves nothing", "error", err)
	}
	l.hangUp()
}

// connect keeps links to every shard until ctx ends, except after a refusal.
func (s *Set) connect(ctx context.Context) {
	for ctx.Err() == nil {
		attempt, hangUp := context.WithCancel(ctx)
		s.layout.reset(len(s.shards), hangUp)
		var links sync.WaitGroup
		for _, sh := range s.shards {
			links.Go(func() { sh.connect(attempt) })
		}
		links.Wait()
		hangUp()
		pause(ctx, refusedRetry)
	}
}

// pause waits for a random time between a half and the whole of limit, or until ctx ends.
func pause(ctx context.Context, limit time.Duration) {
	select {
	case <-time.After(limit/2 + rand.N(limit/2)):
	case <-ctx.Done():
	}
}
