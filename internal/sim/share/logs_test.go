package share

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwork/lantern/internal/shards"
	"github.com/lanternwork/lantern/internal/sim/scenario"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// fakeShard answers each read with the same log, after 10 ms.
type fakeShard struct {
	mu         sync.Mutex
	down, busy bool
	skew       time.Duration
	records    []*logpb.Record
	// reads counts them by the second.
	reads map[int64]int
}

func (s *fakeShard) set(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
}

func (*fakeShard) Count() int     { return 1 }
func (*fakeShard) For(string) int { return 0 }

func (s *fakeShard) Prompt(int) (prompt bool) {
	s.set(func() { prompt = !s.down })
	return prompt
}

func (s *fakeShard) Time(int) (now time.Duration) {
	s.set(func() { now = time.Duration(time.Now().UnixNano()) + s.skew })
	return now
}

func (s *fakeShard) Ask(_ context.Context, m *clusterpb.ToStore) (*clusterpb.Reply, int, error) {
	time.Sleep(10 * time.Millisecond)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.reads[time.Now().Unix()]++
	switch {
	case s.down:
		return nil, 0, shards.ErrNoQuorum
	case s.busy:
		return &clusterpb.Reply{Failure: clusterpb.Reply_FAILURE_BUSY}, 0, nil
	}
	first := max(m.GetRead().GetFrom(), 1)
	return &clusterpb.Reply{Log: &logpb.Log{Room: m.GetRead().GetRoom(), First: first, Records: append([]*logpb.Record{}, s.records[first-1:]...)}}, 0, nil
}

func pairs(count int) *scenario.Scenario {
	return &scenario.Scenario{Groups: []scenario.Group{{Count: count, Size: scenario.Size{Min: 2, Max: 2, Mean: 2}}}}
}

func TestAllHostsTogetherKeepToTheBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const hosts, rooms = 40, 12_000
		store := &fakeShard{reads: map[int64]int{}, records: []*logpb.Record{{Entry: []byte("x")}}}
		played := pairs(rooms)
		all := played.Rooms()
		reading, stop := context.WithCancel(t.Context())
		closed := time.Now().Add(3 * readEvery) // The record, after which the store paces the reads.
		final := map[string]bool{}
		var done sync.WaitGroup
		for host := range hosts {
			r := newLogReader(store, played, all[host*rooms/hosts:][:rooms/hosts], func(_ context.Context, logs []*logpb.Log) error {
				for _, log := range logs {
					store.set(func() { final[log.GetRoom()] = reading.Err() != nil && len(log.GetRecords()) > 0 })
				}
				return nil
			})
			done.Go(func() {
				if err := r.follow(t.Context(), reading); err != nil {
					t.Error(err)
				}
				if short, err := r.readAll(t.Context(), t.Context()); err != nil || short != (Shortfall{}) {
					t.Error(short, err)
				}
			})
		}
		// After this outage every room is due at once. The end finds the store busy.
		for _, step := range []func(){func() { store.down = true }, func() { store.down = false }, func() { store.busy = true; stop() }, func() { store.busy = false }} {
			time.Sleep(readEvery)
			store.set(step)
		}
		done.Wait()

		for second, reads := range store.reads {
			if most := shardBudget / leastRead * 11 / 10; reads > most && second < closed.Unix() {
				t.Errorf("%d reads in second %d, want %d at most", reads, second, most)
			}
		}
		for _, room := range all {
			if !final[room.Name] {
				t.Fatalf("the final log of %s was not read", room.Name)
			}
		}
	})
}

func TestTheLastReadsEndInTimeAndSayWhatTheyLeftOut(t *testing.T) {
	const rooms = 1000
	for _, c := range []struct {
		name              string
		down, interrupted bool
		within            time.Duration
		want              Shortfall
	}{
		{"a calm store", false, false, 200 * time.Millisecond, Shortfall{}},
		{"a store that is down", true, false, finalTimeout, Shortfall{Unread: rooms}},
		{"an interruption", false, true, 200 * time.Millisecond, Shortfall{Abridged: rooms}},
		{"both", true, true, hurriedTimeout, Shortfall{Unread: rooms}},
	} {
		t.Run(c.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store := &fakeShard{reads: map[int64]int{}, records: []*logpb.Record{{Entry: []byte("x")}, {Entry: []byte("y")}}}
				var audited atomic.Int64
				r := newLogReader(store, pairs(rooms), pairs(rooms).Rooms(), func(_ context.Context, logs []*logpb.Log) error {
					audited.Add(int64(len(logs)))
					return nil
				})
				for _, b := range r.rooms {
					b.position = 2
				}
				store.down = c.down
				unhurried, interrupt := context.WithCancel(t.Context())
				defer interrupt()
				if c.interrupted {
					interrupt()
				}
				began := time.Now()
				got, err := r.readAll(t.Context(), unhurried)
				took := time.Since(began) - 10*time.Millisecond // The fake store finishes a read that has begun.
				if err != nil || got != c.want || took > c.within || int(audited.Load()) != rooms-got.Unread {
					t.Errorf("after %v it had audited %d and left %+v (%v), want %+v within %v", took, audited.Load(), got, err, c.want, c.within)
				}
			})
		})
	}
}

func TestClaimsAreDatedByThisHostsClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &fakeShard{reads: map[int64]int{}, records: []*logpb.Record{{Entry: []byte("x")}}, skew: -80 * time.Millisecond}
		played := pairs(1)
		var got, want []int64
		r := newLogReader(store, played, played.Rooms(), func(_ context.Context, logs []*logpb.Log) error {
			got = nil
			for _, record := range logs[0].GetRecords()[1:] {
				got = append(got, record.GetClaim().GetTimeUs())
			}
			return nil
		})
		go r.clocks.follow(t.Context(), store)
		// The second leader's clock is ahead.
		for _, skew := range []time.Duration{-80 * time.Millisecond, 2 * time.Second} {
			store.set(func() { store.skew = skew })
			time.Sleep(30 * time.Millisecond)
			claim := &logpb.Claim{TimeUs: store.Time(0).Microseconds()}
			store.records, want = append(store.records, &logpb.Record{Claim: claim}), append(want, time.Now().UnixMicro())
			time.Sleep(time.Second)
		}
		if _, err := r.readAll(t.Context(), t.Context()); err != nil || fmt.Sprint(got) != fmt.Sprint(want) {
			t.Errorf("the claims are dated %v, want %v (%v)", got, want, err)
		}
	})
}
