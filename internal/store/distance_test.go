package store

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/link/memnet"
	"github.com/lanternwork/lantern/internal/shards"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

func (s *virtualShard) setRoundTrip(d time.Duration) { s.TB.(onMemnet).network.SetRoundTrip(d) }

// watchAvailability returns a function that says for how long since the gateway would have refused changes.
func (s *virtualShard) watchAvailability() (refusedFor func() time.Duration) {
	done, total := make(chan struct{}), make(chan time.Duration)
	go func() {
		var refused time.Duration
		for {
			select {
			case <-done:
				total <- refused
				return
			case <-time.After(5 * time.Millisecond):
			}
			if !s.gateway.Available(0) {
				refused += 5 * time.Millisecond
			}
		}
	}()
	return func() time.Duration { close(done); return <-total }
}

// replaceLeaderWithin crashes the leader, and starts it again once there is another.
func (s *virtualShard) replaceLeaderWithin(limit time.Duration) {
	s.Helper()
	leader, followers := s.leader(), s.followers()
	began := time.Now()
	crash(leader)
	s.await("another leader", func() bool {
		return slices.ContainsFunc(followers, (*localNode).leads)
	})
	if took := time.Since(began); took > limit {
		s.Errorf("the election took %v", took)
	}
	s.start(leader)
}

func TestDistantNodesBecomeReadyAndReplaceALeader(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []time.Duration{240 * time.Millisecond, 400 * time.Millisecond} {
		t.Run(fmt.Sprint(roundTrip), func(t *testing.T) {
			t.Parallel()
			planInVirtualTime(t, 3, func(t *testing.T, s *virtualShard) {
				s.setRoundTrip(roundTrip)
				began := time.Now()
				s.found(s.byName)
				s.awaitAll()
				took := time.Since(began)
				t.Logf("all were ready after %v", took)
				if took > time.Duration(roundTrip.Milliseconds())*10*time.Second/240 {
					t.Error("that is too late")
				}
				workers := s.populate(2, 4)
				s.replaceLeaderWithin(4 * roundTrip)
				s.checkAcknowledged(workers...)
			})
		})
	}
}

// The workers are far from every node.
func TestARoundTripThatLeapsMakesChangesSlowAndIsNoOutage(t *testing.T) {
	t.Parallel()
	t.Run("the gateway is in a follower's region", func(t *testing.T) {
		inVirtualTime(t, 3, func(t *testing.T, s *virtualShard) {
			s.gateway = shards.Dial(memnet.Near(s.Context(), s.followers()[0].cfg.Listen), s.config(credentials.Gateway, &clusterpb.Hello{Gateway: "g2"}))
			checkLeaps(t, s)
		})
	})
	t.Run("it is far from every node too", func(t *testing.T) { inVirtualTime(t, 3, checkLeaps) })
}

func checkLeaps(t *testing.T, s *virtualShard) {
	workers, term := s.populate(2, 4), s.inspect().GetTerm()
	stop, refusedFor := keepChanging(t.Context(), workers...), s.watchAvailability()
	for range 5 {
		s.setRoundTrip(400 * time.Millisecond)
		time.Sleep(4*time.Second + 37*time.Millisecond)
		s.setRoundTrip(0)
		time.Sleep(3 * time.Second)
	}
	stop()
	longest := slices.Max(takeWaits(workers...))
	if refused, now := refusedFor(), s.inspect().GetTerm(); refused > 0 || now != term || longest > 2*time.Second {
		t.Errorf("changes were refused for %v and waited up to %v, and term %d follows %d", refused, longest, now, term)
	}
	s.checkAcknowledged(workers...)
}

// Both followers miss a leader's link at the same moment, and each asks before the other's request has come.
func TestAnElectionAcrossRegionsTakesOneRound(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, 3, func(_ *testing.T, s *virtualShard) {
		const roundTrip = 70 * time.Millisecond
		s.setRoundTrip(roundTrip)
		for range 6 {
			time.Sleep(time.Second)
			s.replaceLeaderWithin(4 * roundTrip)
		}
	})
}
