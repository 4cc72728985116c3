package gateway_test

import (
	"sync"
	"testing"

	"github.com/lanternwork/lantern/internal/gateway"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// Bug 4101. It needs real sockets, since only those share the poller's goroutines.
func TestARoomThatHoldsItsLockHoldsUpNoOtherRoom(t *testing.T) {
	r, locks := newRig(t, 1), make(chan func(string) func(), 1)
	r.startGateway(gateway.WithRoomLocks(locks))
	talker, talkers := r.enter("busy", 1)
	leaver, _ := r.enter("busy", 2)
	neighbour, neighbours := r.enter("quiet", 1)
	unlock := sync.OnceFunc((<-locks)("busy"))
	defer unlock()

	// Each way into the room is tried: a request, a close, a join, and the worker's news.
	const requests = 3
	for counter := range uint64(requests) {
		talker.request(&signalpb.Request{Counter: counter + 1, Attachment: 1})
	}
	_ = leaver.ws.CloseNow()
	r.join("busy", false)
	talkers.deliver(11, "news")
	talker.quiet()

	neighbour.request(&signalpb.Request{Counter: 7, Attachment: 1})
	if m := r.workers[0].next(); m.GetRequest().GetCounter() != 7 {
		t.Fatalf("the worker got %v, want the other room's request", m.ToWorker)
	}
	neighbours.deliver(11, "answer")
	neighbour.feedTo(11)

	unlock()
	talker.feedTo(11)
	for next := uint64(1); next <= requests; {
		if request := r.workers[0].next().GetRequest(); request.GetCounter() == next {
			next++
		} else if request != nil {
			t.Fatalf("the worker got request %d, want %d", request.GetCounter(), next)
		}
	}
}
