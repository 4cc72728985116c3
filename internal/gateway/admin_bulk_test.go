package gateway_test

import (
	"fmt"
	"maps"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/cluster/clustertest"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

// atOnce makes n admin calls together, and fails the test unless all succeed.
func (l *live) atOnce(n int, call func(i int) (line, body string)) {
	l.t.Helper()
	admin, statuses, began := l.sign(token.Claims{AllRooms: true, Grants: token.Grants{Admin: true}}), map[int]int{}, time.Now()
	var mu sync.Mutex
	var calls sync.WaitGroup
	for i := range n {
		calls.Go(func() {
			line, body := call(i)
			status, _ := l.curl(admin, line, body)
			mu.Lock()
			defer mu.Unlock()
			statuses[status]++
		})
	}
	calls.Wait()
	line, _ := call(0)
	l.t.Logf("%d times %s took %v", n, line, time.Since(began))
	if !maps.Equal(statuses, map[int]int{http.StatusOK: n}) {
		l.t.Errorf("the statuses were %v", statuses)
	}
}

func TestCallsInBulkSucceedAndDisturbNobody(t *testing.T) {
	c := clustertest.Start(t, cluster.Config{StoreNodes: 3, Gateways: 1, Workers: 1, Loops: 1})
	l := &live{c, t, c.Process("g1").URL()}
	bystander := l.enter("other", "ada")
	const people = 20
	for i := range people {
		_ = l.enter("big", fmt.Sprint(i)).ws.CloseNow() // They keep their places, and read nothing.
	}
	// The history is what each call once read: 6 MB of it.
	message := fmt.Sprintf(`{"text": "%016000d"}`, 0)
	for range 15 {
		l.atOnce(25, func(int) (string, string) { return "POST /v1/rooms/big/messages", message })
	}

	l.atOnce(1000, func(i int) (string, string) {
		return fmt.Sprintf("PATCH /v1/rooms/big/participants/%d/attributes", i%people), `{"group": "b"}`
	})
	for round := range 3 {
		l.want(200, "PUT /v1/rooms/big/metadata", fmt.Sprintf(`{"value": "round %d"}`, round))
		l.atOnce(40, func(int) (string, string) { return "GET /v1/rooms/big", "" })
		contains(t, l.want(200, "GET /v1/rooms/big", ""), fmt.Sprint("round ", round))
	}
	bystander.change(&signalpb.Change{Kind: &signalpb.Change_Attributes{Attributes: &signalpb.Attributes{Values: map[string]string{"a": "1"}}}})
	if bystander.last.GetAttachment() != 1 {
		t.Errorf("the other room was moved")
	}
}
