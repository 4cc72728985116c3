package shards

import (
	"context"
	"errors"
	"fmt"

	"github.com/lanternwork/lantern/internal/shardlist"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// Restored is what became of one of a backup's saved rooms, or why that is not known.
type Restored struct {
	Outcome clusterpb.RestoreRooms_Outcome
	Err     error
}

// Restore offers a backup's saved rooms to the shards that answer for them, and returns what became of each. It is safe to repeat.
// A shard that fails costs only its own rooms.
func (s *Set) Restore(ctx context.Context, basis *clusterpb.RestoreBasis, rooms []*clusterpb.SavedRoom) map[string]Restored {
	list := s.list.Load()
	layout, byChain := s.layoutOf(list), map[string][]*clusterpb.SavedRoom{}
	for _, room := range rooms {
		chain := fmt.Sprint(layout.Chain(room.GetRoom()))
		byChain[chain] = append(byChain[chain], room)
	}
	results := map[string]Restored{}
	for _, left := range byChain {
		reply, _, err := shardlist.Search(layout.Chain(left[0].GetRoom()), list.GetVersion(), func(shard int, c *clusterpb.Clearance) (*clusterpb.Reply, error) {
			offer := &clusterpb.RestoreRooms{Rooms: left, Basis: basis, TakenUs: basis.GetTakenUs(), Lost: basis.GetEmptied(), Missing: basis.GetMissing()}
			reply, err := s.Call(ctx, shard, &clusterpb.ToStore{Kind: &clusterpb.ToStore_RestoreRooms{RestoreRooms: offer}, Clearance: c})
			if len(reply.GetRestored()) == len(left) {
				left = noteOutcomes(results, left, reply.GetRestored())
			}
			return reply, err
		})
		switch {
		case err != nil:
		case reply.GetObstacle() != "":
			err = errors.New(reply.GetObstacle())
		default:
			err = ErrWrongShard
		}
		for _, room := range left {
			results[room.GetRoom()] = Restored{Err: err}
		}
	}
	return results
}

// noteOutcomes returns the rooms that the shard did not answer for.
func noteOutcomes(into map[string]Restored, rooms []*clusterpb.SavedRoom, outcomes []clusterpb.RestoreRooms_Outcome) (left []*clusterpb.SavedRoom) {
	for i, room := range rooms {
		if outcomes[i] == clusterpb.RestoreRooms_OUTCOME_UNSPECIFIED {
			left = append(left, room)
		} else {
			into[room.GetRoom()] = Restored{Outcome: outcomes[i]}
		}
	}
	return left
}
