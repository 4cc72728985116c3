package gateway

import (
	"context"

	"github.com/lanternwork/lantern/proto/clusterpb"
)

// inquire asks a room after the people whom another has moved there, and tells that one who has arrived.
// A failure needs no report, since the first room asks again.
func (g *gateway) inquire(m *clusterpb.Inquiry) {
	ctx, cancel := context.WithTimeout(g.ctx, courierPatience)
	defer cancel()
	reply, _ := g.command(ctx, &clusterpb.Command{Room: m.GetTo(), Coming: m.GetMovers()}, nil)
	if arrived := reply.GetArrived(); len(arrived.GetPeople()) > 0 {
		_, _ = g.command(ctx, &clusterpb.Command{Room: m.GetFrom(), Arrived: arrived}, nil)
	}
}
