package store

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwork/lantern/internal/health"
	"github.com/lanternwork/lantern/internal/store/lead"
	"github.com/lanternwork/lantern/internal/store/member"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// A worker repeats its whole backlog on a new link, maybe before any heartbeat.
func TestWorkerLeftUnreadOnANewLinkIsNotLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, hello := newLinks(newObserver(), newClock(), member.NewWitnesses()), &clusterpb.Hello{Worker: &logpb.Worker{Id: 1}}
		l.setLeading(true)
		defer l.setLeading(false)
		l.observer.opened(hello)
		go func() {
			for range queueLength {
				l.enqueue(&l.writes, request{from: &lead.Peer{Hello: hello}})
			}
		}()
		lostWithin := func(span time.Duration) (lost bool) {
			for range span / health.RestEvery {
				time.Sleep(health.RestEvery)
				lost = lost || len(health.Lost(l.observer.view())) > 0
			}
			return lost
		}
		if lostWithin(5 * time.Second) {
			t.Error("it was lost while the queue was full")
		}
		l.writes.take()
		if !lostWithin(time.Second) {
			t.Error("its own silence did not count")
		}
	})
}
