package gateway

import (
	"context"
	"time"

	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/link"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// courierPatience bounds a dial and a delivery together. The sender asks again.
const courierPatience = 3 * time.Second

// passOn takes one worker's evictions to another, over a link of their own, since a failed worker is no longer in the fleet.
func (g *gateway) passOn(m *clusterpb.Evictions) {
	ctx, cancel := context.WithTimeout(g.ctx, courierPatience)
	defer cancel()
	conn, err := link.Dial(ctx, m.GetOf().GetAddress(), g.credentials.ClientTLS(credentials.Worker))
	if err != nil {
		return
	}
	defer conn.Close()
	conn.Send(&clusterpb.ToWorker{Kind: &clusterpb.ToWorker_Evictions{Evictions: m}})
	<-ctx.Done() // A close drops what has yet to leave.
}
