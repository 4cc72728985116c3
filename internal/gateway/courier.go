package gateway

import (
	"context"
	"sync"
	"time"

	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/link"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// courierTimeout is how long a link to a failed worker lasts, its dial included. The sender asks again.
const courierTimeout = 3 * time.Second

// passOn takes one worker's evictions to another. A failed worker is no longer in the fleet, so
// this needs a link of its own. All of that worker's successors ask, and they share the link.
func (g *gateway) passOn(m *clusterpb.Evictions) {
	address := m.GetOf().GetAddress()
	dial, _ := g.couriers.LoadOrStore(address, sync.OnceValues(func() (*link.Conn, error) {
		ctx, cancel := context.WithTimeout(g.ctx, courierTimeout)
		conn, err := link.Dial(ctx, address, g.credentials.ClientTLS(credentials.Worker))
		context.AfterFunc(ctx, func() {
			cancel()
			g.couriers.Delete(address)
			if err == nil {
				conn.Close()
			}
		})
		return conn, err
	}))
	if conn, err := dial.(func() (*link.Conn, error))(); err == nil {
		conn.Send(&clusterpb.ToWorker{Kind: &clusterpb.ToWorker_Evictions{Evictions: m}})
	}
}
