package worker

import (
	"context"
	"log/slog"
	"net/netip"
	"time"

	"github.com/lanternwork/lantern/internal/actor"
	"github.com/lanternwork/lantern/internal/liveness"
	"github.com/lanternwork/lantern/internal/udp"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// newAgent returns the worker's side of UDP failure detection. It reports through broadcast.
func (w *Worker) newAgent(broadcast func(*clusterpb.ToStore)) *liveness.Agent {
	actor.ReserveProcs(1) // With a P of its own, the agent waits behind no burst of goroutines.
	return &liveness.Agent{
		Worker: w.ID, Keys: w.Keys, Rest: actor.Rest, Healthy: w.Plane.Progressing, TakeDelay: w.Plane.TakeDelay, Readings: w.Readings.Receive,
		Report: func(silence *clusterpb.Silence) {
			broadcast(&clusterpb.ToStore{Kind: &clusterpb.ToStore_Silence{Silence: silence}})
		},
	}
}

// runAgent serves UDP on the address of the worker's links, until ctx ends.
func runAgent(ctx context.Context, agent *liveness.Agent, address netip.AddrPort) {
	socket, err := udp.Listen(address)
	if err != nil {
		// A media port may have the same number.
		slog.Warn("other workers cannot watch this one, so its failure would be noticed later", "error", err)
		return
	}
	defer func() { _ = socket.Close() }()
	if err := socket.DateArrivals(); err != nil {
		slog.Warn("this worker will notice another's silence a little later", "error", err)
	}
	agent.FirstTick = time.Now().Add(actor.UntilNext(liveness.BeatEvery))
	agent.Run(ctx, socket)
}
