package lead

import (
	"time"

	"github.com/lanternwork/lantern/internal/placement"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// adoptLayout records how rooms are hashed.
func (t *Term) adoptLayout(hello *clusterpb.Hello) {
	h := &t.pendingBatch.Header
	added := h.Shards == 0 && hello.GetShards() > 1 && t.empty()
	if added || h.Shards != 0 && (h.Shard != hello.GetShard() || h.Shards != hello.GetShards()) {
		t.liftEpochs()
	}
	h.Shard, h.Shards = hello.GetShard(), hello.GetShards()
}

// liftEpochs is for a shard to which names may come that had their epochs from other shards.
// A name's epochs must rise, since webhooks' ids do, so they go on from an era's of now.
func (t *Term) liftEpochs() {
	h := &t.pendingBatch.Header
	h.Floor = max(h.Floor, uint64(room.FirstEpoch(t.cfg.EraAfter(0, t.now))))
}

// noteStarts finds the youngest worker, and a shard that may have been left out of the list for a while. It hears nothing of that,
// but it has then had no worker, and all that come back have started since. An election or a rollout leaves some running.
func (t *Term) noteStarts(view []placement.Observation) {
	var latest time.Time
	open, returned, empty := false, true, t.empty()
	for i := range view {
		o := &view[i]
		if o.Hello == nil || o.Closed {
			continue
		}
		open, returned = true, returned && o.Started.After(t.attended)
		if empty && t.workers[o.ID] != nil && o.Started.After(latest) {
			t.youngest, latest = o.ID, o.Started
		}
	}
	if !open {
		return
	}
	if t.attended = t.now; returned && empty && t.pendingBatch.Header.Shards > 1 {
		t.liftEpochs()
	}
}

// sharesLayout reports whether a gateway hashes rooms as the shard's rooms were hashed. If there are none, it must agree with most of
// the workers, or in a tie with the one that started last. One that missed a change of shards would make a room that has every other process refused.
func (t *Term) sharesLayout(hello *clusterpb.Hello) bool {
	is := func(shard, shards uint32) bool { return shard == hello.GetShard() && shards == hello.GetShards() }
	workers, agreeing, youngestAgrees := 0, 0, false
	if t.empty() {
		for id, s := range t.workers {
			if !s.linked() {
				continue
			}
			if workers++; is(s.hello.GetShard(), s.hello.GetShards()) {
				agreeing, youngestAgrees = agreeing+1, youngestAgrees || id == t.youngest
			}
		}
	}
	if h := &t.pendingBatch.Header; workers == 0 {
		return h.Shards == 0 || is(h.Shard, h.Shards)
	}
	return 2*agreeing > workers || 2*agreeing == workers && youngestAgrees
}

func (t *Term) empty() bool { return t.table.Len() == 0 && !t.pendingBatch.ChangesRooms() }
