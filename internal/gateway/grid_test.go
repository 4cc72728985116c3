package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestOnlyABusyGatewayHoldsRequestsForTheGrid(t *testing.T) {
	const step = 10 * time.Millisecond
	inRig(t, 1, func(t *testing.T, r *rig) {
		c, _ := r.enter("room", 1)
		var counter uint64
		// wait sends a request 5 ms into a step, and returns how long it takes to reach the worker.
		wait := func(retry bool) time.Duration {
			time.Sleep(time.Until(time.Now().Truncate(step).Add(200*time.Millisecond + 5*time.Millisecond))) // By then the gateway has counted its clients.
			counter++
			began := time.Now()
			c.request(&signalpb.Request{Counter: counter, Attachment: 1, Retry: retry, Change: &signalpb.Change{}})
			if got := r.workers[0].next().GetRequest(); got.GetCounter() != counter {
				t.Fatalf("the worker got %v", got)
			}
			return time.Since(began)
		}
		if took := wait(false); took != 0 {
			t.Errorf("an idle gateway held a request for %v", took)
		}
		for i := range 1000 {
			r.enter(fmt.Sprint("room-", i/10), uint32(i%10+1))
		}
		if first, repeated := wait(false), wait(true); first != 5*time.Millisecond || repeated != 0 {
			t.Errorf("a busy gateway held a request for %v, and a repeated one for %v", first, repeated)
		}
	})
}
