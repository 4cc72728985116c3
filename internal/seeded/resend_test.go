//go:build !race

package seeded

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/internal/worker/owner"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// meteredStore adds up what a worker appends.
type meteredStore struct {
	owner.Store
	bytes int
}

func (s *meteredStore) Send(shard int, m *clusterpb.ToStore) {
	s.bytes += proto.Size(m.GetAppend())
	s.Store.Send(shard, m)
}

func TestANewLeaderIsSentTheBacklogAWindowAtATime(t *testing.T) {
	t.Parallel()
	const rooms, size = 40, 16 << 10
	w := New(1, slices.Repeat([]*logpb.Settings{index.DefaultSettings()}, rooms)...)
	w.chatty = false
	w.Run(2 * second)
	w.Store.Depose(400 * ms)
	for _, r := range w.Rooms {
		r.Clients[0].submit(messageOf(size))
	}
	w.Run(300 * ms)
	sw := w.Workers[0]
	metered := &meteredStore{Store: sw.Store}
	sw.Store = metered
	// The first answers are slow to come, as they are from a leader that every worker turns to.
	w.Until(func() bool { return metered.bytes > 0 })
	sw.shards.served.stall(80 * ms)
	w.Run(70 * ms)
	if metered.bytes > 64<<10 {
		t.Errorf("%d KiB are sent before any answer", metered.bytes>>10)
	}
	w.Run(200 * ms)
	expect(t, "the whole backlog is sent", metered.bytes > rooms/4*size, true)
	for _, r := range w.Rooms {
		expect(t, "changes left undecided", len(r.Clients[0].undecided), 0)
	}
	w.Verdict(t)
}
