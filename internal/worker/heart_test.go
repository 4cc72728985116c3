package worker

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/proto/clusterpb"
)

// shardsUp is a store of which only the availability can be asked.
type shardsUp struct {
	store
	up []bool
}

func (s shardsUp) Available(shard int) bool { return s.up[shard] }

func TestTheFirstShardThatIsUpSaysWhenAWorkerIsFull(t *testing.T) {
	full := &clusterpb.FromStore{Kind: &clusterpb.FromStore_Full{Full: &clusterpb.Full{ValidMs: 500}}}
	for _, firstIsUp := range []bool{true, false} {
		h := heart{worker: &worker{store: shardsUp{up: []bool{firstIsUp, true}}, now: func() time.Duration { return 0 }, admissionQueue: newAdmissionQueue(1)}}
		h.fromStore(1, full)
		if heeded := h.worker.census.fullUntil.Load() != 0; heeded == firstIsUp {
			t.Errorf("the first shard is up: %v, and the second is heeded: %v", firstIsUp, heeded)
		}
	}
}

func TestAWorkerThatStartsInANewEraTellsTheAppOnce(t *testing.T) {
	var s standings
	if s.note(0, &clusterpb.Standing{Era: 5}) {
		t.Error("an old era is announced")
	}
	if standing := (&clusterpb.Standing{Era: 5, NoticeOwed: true}); !s.note(1, standing) || s.note(1, standing) {
		t.Error("a new era should be announced once")
	}
	if !s.note(0, &clusterpb.Standing{Era: 5, NoticeOwed: true}) {
		t.Error("a notice that falls due later is not announced")
	}
	if standing := (&clusterpb.Standing{Era: 5, NoticeOwed: true, History: 9}); !s.note(1, standing) || s.note(1, standing) {
		t.Error("a new history should be announced once")
	}
}
