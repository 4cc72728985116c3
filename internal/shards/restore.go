package shards

import (
	"context"
	"errors"
	"fmt"

	"github.com/lanternwork/lantern/internal/shardlist"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// Restore offers a backup's saved rooms to the shards that answer for them, and returns what became of each. It is safe to repeat.
func (s *Set) Restore(ctx context.Context, m *clusterpb.RestoreRooms) (map[string]clusterpb.RestoreRooms_Outcome, error) {
	list := s.list.Load()
	layout, byChain := s.layoutOf(list), map[string][]*clusterpb.SavedRoom{}
	for _, room := range m.GetRooms() {
		chain := fmt.Sprint(layout.Chain(room.GetRoom()))
		byChain[chain] = append(byChain[chain], room)
	}
	outcomes := map[string]clusterpb.RestoreRooms_Outcome{}
	for _, left := range byChain {
		reply, _, err := shardlist.Search(layout.Chain(left[0].GetRoom()), list.GetVersion(), func(shard int, c *clusterpb.Clearance) (*clusterpb.Reply, error) {
			offer := &clusterpb.RestoreRooms{Rooms: left, TakenUs: m.GetTakenUs(), Lost: m.GetLost(), Missing: m.GetMissing()}
			reply, err := s.Call(ctx, shard, &clusterpb.ToStore{Kind: &clusterpb.ToStore_RestoreRooms{RestoreRooms: offer}, Clearance: c})
			if len(reply.GetRestored()) == len(left) {
				left = noteOutcomes(outcomes, left, reply.GetRestored())
			}
			return reply, err
		})
		switch {
		case err != nil:
			return nil, err
		case reply.GetObstacle() != "":
			return nil, errors.New(reply.GetObstacle())
		case len(left) > 0:
			return nil, ErrWrongShard
		}
	}
	return outcomes, nil
}

// noteOutcomes returns the rooms that the shard did not answer for.
func noteOutcomes(into map[string]clusterpb.RestoreRooms_Outcome, rooms []*clusterpb.SavedRoom, outcomes []clusterpb.RestoreRooms_Outcome) (left []*clusterpb.SavedRoom) {
	for i, room := range rooms {
		if outcomes[i] == clusterpb.RestoreRooms_OUTCOME_UNSPECIFIED {
			left = append(left, room)
		} else {
			into[room.GetRoom()] = outcomes[i]
		}
	}
	return left
}
