package admin

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// oneRoom is a store with one room, whose answers take 100 ms to arrive.
type oneRoom struct {
	mu             sync.Mutex
	records        []*logpb.Record
	reads, entries int
}

func (s *oneRoom) restart(epoch uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.records = []*logpb.Record{{Claim: &logpb.Claim{Epoch: epoch}}}
}

func (s *oneRoom) write(metadata string, times int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	entry, _ := proto.Marshal(&logpb.Entry{Event: &signalpb.Event{Kind: &signalpb.Event_Metadata{Metadata: &signalpb.Metadata{Value: metadata}}}})
	for range times {
		s.records = append(s.records, &logpb.Record{Entry: entry})
	}
}

func (s *oneRoom) read(_ context.Context, m *clusterpb.Read) (*logpb.Log, error) {
	defer time.Sleep(100 * time.Millisecond)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.records == nil {
		return nil, ErrNoRoom
	}
	first := min(max(m.GetFrom(), 1), uint64(len(s.records))+1)
	s.reads, s.entries = s.reads+1, s.entries+len(s.records[first-1:])
	return &logpb.Log{Claim: s.records[0].GetClaim(), First: first, Records: s.records[first-1:]}, nil
}

func TestCallsShareReadsAndNeverSeeThePast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := new(oneRoom)
		reader := newRoomReader(store.read, func(string) time.Duration { return 0 })
		want := func(metadata string) {
			if r, err := reader.describe(t.Context(), "r"); err != nil || r.GetRoster().GetMetadata() != metadata {
				t.Errorf("got %.20q and %v, want %.20q", r.GetRoster().GetMetadata(), err, metadata)
			}
		}
		large := strings.Repeat("x", 16<<10)
		store.restart(1)
		store.write(large, 99)

		var calls sync.WaitGroup
		calls.Go(func() { want(large) })
		time.Sleep(50 * time.Millisecond)
		store.write("written during a read", 1)
		for range 40 {
			calls.Go(func() { want("written during a read") })
		}
		calls.Wait()
		if store.reads != 2 || store.entries != 101 {
			t.Errorf("41 calls made %d reads, of %d records", store.reads, store.entries)
		}

		// The name is used again, for a log that is just as long.
		store.restart(2)
		store.write(large+"!", 100)
		want(large + "!")
		store.records = nil
		if _, err := reader.describe(t.Context(), "r"); !errors.Is(err, ErrNoRoom) {
			t.Errorf("a deleted room gave %v", err)
		}
		time.Sleep(2 * keepFor)
		synctest.Wait()
		if len(reader.queues) != 0 {
			t.Error("an unused room is still kept")
		}
	})
}
