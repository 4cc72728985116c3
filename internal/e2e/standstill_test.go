package e2e

import (
	"strconv"
	"testing"
	"time"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/cluster"
)

// The servers of one machine wake in any order, so the store comes last here.
func TestServersThatStoodStillDoNotBlameTheStore(t *testing.T) {
	c := startCall(t, 1)
	ada := c.join("ada")
	servers := []*cluster.Process{c.Process("w1"), c.Process("g1"), c.Process("s1")}
	for _, p := range servers {
		c.check(p.Pause())
	}
	var requests []*client.Request
	for i := range 10 {
		time.Sleep(100 * time.Millisecond)
		requests = append(requests, ada.SetAttributes(map[string]string{"count": strconv.Itoa(i)}))
	}
	for _, p := range servers {
		c.check(p.Resume())
		time.Sleep(30 * time.Millisecond)
	}
	for _, r := range requests {
		ada.must(r)
	}
}
