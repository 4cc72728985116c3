package worker

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/worker/owner"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// shardsUp is a store of which only the availability can be asked.
type shardsUp struct {
	owner.Store
	up []bool
}

func (s shardsUp) Available(shard int) bool { return s.up[shard] }
func (s shardsUp) Count() int               { return len(s.up) }
func (shardsUp) Home() int                  { return 0 }

func TestTheFirstShardThatIsUpSaysWhenAWorkerIsFull(t *testing.T) {
	full := &clusterpb.FromStore{Kind: &clusterpb.FromStore_Full{Full: &clusterpb.Full{ValidMs: 500}}}
	for _, firstIsUp := range []bool{true, false} {
		h := heart{worker: &Worker{Host: owner.Host{Store: shardsUp{up: []bool{firstIsUp, true}}, Now: func() time.Duration { return 0 }}, joins: newJoinQueue(1)}}
		h.fromStore(1, full)
		if heeded := h.worker.fullUntil.Load() != 0; heeded == firstIsUp {
			t.Errorf("the first shard is up: %v, and the second is heeded: %v", firstIsUp, heeded)
		}
	}
}

func TestAWorkerThatStartsInANewEraTellsTheAppOnce(t *testing.T) {
	var s owner.ShardStatuses
	if s.Note(0, &clusterpb.Standing{Era: 5}) {
		t.Error("an old era is announced")
	}
	if standing := (&clusterpb.Standing{Era: 5, NoticeOwed: true}); !s.Note(1, standing) || s.Note(1, standing) {
		t.Error("a new era should be announced once")
	}
	if !s.Note(0, &clusterpb.Standing{Era: 5, NoticeOwed: true}) {
		t.Error("a notice that falls due later is not announced")
	}
	if standing := (&clusterpb.Standing{Era: 5, NoticeOwed: true, Lineage: 9}); !s.Note(1, standing) || s.Note(1, standing) {
		t.Error("a new history should be announced once")
	}
}
