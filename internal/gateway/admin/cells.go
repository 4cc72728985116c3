package admin

import (
	"context"
	"time"

	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// hintTimeout bounds the search for a room's shard, since a join waits for the hint and can do without a true one.
const hintTimeout = 250 * time.Millisecond

// showCell answers for any name, also in an outage. The store is asked only if shards were added, so that several may have the room.
func (c *call) showCell() (*adminpb.RoomCell, error) {
	shard := c.Store.For(c.room)
	if len(c.Store.Chain(c.room)) > 1 {
		ctx, cancel := context.WithTimeout(c.Context(), hintTimeout)
		defer cancel()
		question := &clusterpb.ToStore{Kind: &clusterpb.ToStore_Locate{Locate: &clusterpb.Locate{Room: c.room}}}
		if _, holder, err := c.Store.Ask(ctx, question); err == nil {
			shard = holder
		}
	}
	return &adminpb.RoomCell{Cell: uint32(shard + 1)}, nil
}

// countWorkers adds a shard's view of its workers to its description.
func countWorkers(shard *adminpb.Shard, workers []*clusterpb.WorkerStatus) {
	for _, w := range workers {
		shard.Rooms += w.GetRooms()
		shard.Participants += w.GetParticipants()
		switch {
		case w.GetBorrowed():
			shard.BorrowedWorkers++
			shard.RoomsAway += w.GetRooms()
		case worseState(Ready, w) == Ready:
			shard.ReadyWorkers++
		}
	}
}
