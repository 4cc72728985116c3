package gateway_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/lanternwork/lantern/proto/signalpb"
)

// BenchmarkHandoff times a failover's share in the gateway: from the store's
// word on 150 rooms until all their 2,000 clients have an Attached. The fakes
// and the clients run in the same process, and are in the figure.
func BenchmarkHandoff(b *testing.B) {
	const rooms, clients = 150, 2000
	r := newRig(b, 2)
	names := make([]string, rooms)
	var told sync.WaitGroup
	for i := range clients {
		names[i%rooms] = fmt.Sprint("room", i%rooms)
		c, _ := r.seat(names[i%rooms], uint32(i+1))
		go func() {
			for {
				if _, _, err := c.ws.Read(b.Context()); err != nil {
					return
				}
				told.Done()
			}
		}()
	}
	route := &signalpb.Route{Addresses: []string{"192.0.2.1:40000"}, IceUfrag: "ufragufrag", Fingerprint: make([]byte, 32), Ssrcs: make([]uint32, 12)}
	for i := 1; b.Loop(); i++ {
		told.Add(clients)
		w := r.workers[i%2]
		r.store.move(w, names...)
		for range clients {
			(<-w.inbox).tell(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Attached{Attached: &signalpb.Attached{Route: route}}})
		}
		told.Wait()
	}
}
