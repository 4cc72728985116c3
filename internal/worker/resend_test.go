//go:build !race

package worker

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// meteredStore adds up what a worker appends.
type meteredStore struct {
	store
	bytes int
}

func (s *meteredStore) Send(shard int, m *clusterpb.ToStore) {
	s.bytes += proto.Size(m.GetAppend())
	s.store.Send(shard, m)
}

func TestANewLeaderIsSentTheBacklogAWindowAtATime(t *testing.T) {
	t.Parallel()
	const rooms, size = 40, 16 << 10
	w := newWorld(1, slices.Repeat([]*logpb.Settings{index.DefaultSettings()}, rooms)...)
	w.chatty = false
	w.run(2 * second)
	w.store.depose(400 * ms)
	for _, r := range w.rooms {
		r.clients[0].submit(messageOf(size))
	}
	w.run(300 * ms)
	sw := w.workers[0]
	metered := &meteredStore{store: sw.store}
	sw.store = metered
	// The first answers are slow to come, as they are from a leader that every worker turns to.
	w.until(func() bool { return metered.bytes > 0 })
	sw.shards.served.stall(80 * ms)
	if w.run(70 * ms); metered.bytes > 64<<10 {
		t.Errorf("%d KiB are sent before any answer", metered.bytes>>10)
	}
	w.run(200 * ms)
	expect(t, "the whole backlog is sent", metered.bytes > rooms/4*size, true)
	for _, r := range w.rooms {
		expect(t, "changes left undecided", len(r.clients[0].undecided), 0)
	}
	w.verdict(t)
}
