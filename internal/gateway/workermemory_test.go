package gateway_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/cluster/clustertest"
	"github.com/lanternwork/lantern/token"
)

// Each room stays within its own limits, and the store has memory to spare.
func TestAWorkerThatIsShortOfMemoryRefusesHeavySenders(t *testing.T) {
	const limit, rooms, size = 48 << 20, 16, 16_000
	c := clustertest.Start(t, cluster.Config{StoreNodes: 1, Gateways: 1, Workers: 1, Loops: 1})
	l, worker := &live{c, t, c.Process("g1").URL()}, c.Process("w1")
	t.Setenv("GOMEMLIMIT", fmt.Sprint(limit))
	must(t, worker.Drain())
	must(t, worker.Restart(t.Context()))
	must(t, worker.Ready(t.Context()))
	for i := range rooms {
		l.api(http.StatusOK, "POST /v1/rooms", fmt.Sprintf(`{"name": "chat%d"}`, i))
	}

	admin, bulk := l.sign(token.Claims{AllRooms: true, Grants: token.Grants{Admin: true}}), fmt.Sprintf(`{"text": %q}`, strings.Repeat("x", size))
	var refused atomic.Bool
	var senders sync.WaitGroup
	for i := range rooms {
		senders.Go(func() {
			for sent := 0; sent < limit/rooms && !refused.Load(); sent += size {
				if _, answer := l.curl(admin, fmt.Sprintf("POST /v1/rooms/chat%d/messages", i), bulk); strings.Contains(answer, "worker is short of memory") {
					refused.Store(true)
				}
			}
		})
	}
	senders.Wait()
	if !refused.Load() {
		t.Error("the worker took messages that fill all of its memory")
	}
	l.api(http.StatusOK, "DELETE /v1/rooms/chat0", "")
}
