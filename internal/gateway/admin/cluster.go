package admin

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/ops"
	"github.com/lanternwork/lantern/internal/shards"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// A worker's states.
const (
	Ready    = "ready"
	Draining = "draining"
	Failed   = "failed"
	Unheard  = "unheard"
)

// worseState returns the state of a worker for which one more shard's view counts.
func worseState(state string, seen *clusterpb.WorkerStatus) string {
	switch {
	case state == Failed, seen.GetFailed():
		return Failed
	case state == Draining, seen.GetDraining(), seen.GetHeartbeat().GetStopping():
		return Draining
	case seen.GetUnheard():
		return Unheard
	}
	return state
}

// status answers during an outage too, which is when it is wanted.
func (c *call) status() (*adminpb.Status, error) {
	shards, _ := c.inspect(false)
	status := &adminpb.Status{Gateway: c.Gateway, Build: ops.Version(), Workers: map[string]uint32{Ready: 0, Draining: 0, Failed: 0}}
	status.Upgrade = upgradeOf(shards)
	for i, shard := range shards {
		s := &adminpb.Shard{Available: shard != nil, Leader: shard.GetLeader(), Term: shard.GetTerm(), Era: shard.GetEra()}
		if id := c.Store.StoreID(i); id != 0 {
			s.Id = id.String()
		}
		s.ListVersion, s.Sealed = shard.GetList().GetVersion(), shard.GetSeal() != 0
		s.PendingShards = shard.GetList().GetPending()
		nodes := shard.GetNodes()
		if shard == nil {
			nodes = c.Store.Nodes(i)
		}
		for _, node := range nodes {
			s.Nodes = append(s.Nodes, &adminpb.Node{Name: node.GetName(), Voting: node.GetVoting(), Reachable: node.GetReachable()})
		}
		countWorkers(s, shard.GetWorkers())
		status.Rooms += s.GetRooms()
		status.Participants += s.GetParticipants()
		status.Shards = append(status.Shards, s)
	}
	for _, w := range workers(shards) {
		status.Workers[w.GetState()]++
		status.Cells = status.GetCells() || w.GetCell() != 0
	}
	return status, nil
}

func (c *call) listWorkers() (*adminpb.Workers, error) {
	shards, err := c.inspect(false)
	return &adminpb.Workers{Workers: workers(shards)}, err
}

// workers adds up the shards' views. The worst state that any of them sees counts.
func workers(shards []*clusterpb.Shard) []*adminpb.Worker {
	byID, running := map[uint64]*adminpb.Worker{}, map[uint64]uint32{}
	for _, shard := range shards {
		for _, seen := range shard.GetWorkers() {
			hello, beat := seen.GetHello(), seen.GetHeartbeat()
			who := hello.GetWorker()
			w := byID[who.GetId()]
			if w == nil {
				w = &adminpb.Worker{
					Name: who.GetName(), Id: who.GetId(), State: Ready, Capacity: beat.GetCapacity(), Load: beat.GetLoad(),
					Address: who.GetAddress(), Host: hello.GetHost(), Zone: hello.GetZone(), Build: hello.GetBuild(), Cell: hello.GetCell(),
				}
				byID[who.GetId()] = w
			}
			running[who.GetId()] = beat.GetRooms()
			w.Waiting = cmp.Or(w.GetWaiting(), seen.GetWaiting())
			if seconds := (seen.GetAvoidedMs() + 999) / 1000; w.GetAvoided() == "" || seconds > w.GetAvoidedSeconds() {
				w.Avoided, w.AvoidedSeconds = seen.GetAvoided(), seconds
			}
			w.Rooms += seen.GetRooms()
			w.Participants += seen.GetParticipants()
			w.State = worseState(w.GetState(), seen)
		}
	}
	for id, w := range byID {
		if w.GetState() == Draining {
			// A room that has moved still needs its old owner to relay for a moment.
			w.Rooms = max(w.GetRooms(), running[id])
		}
	}
	return slices.SortedFunc(maps.Values(byID), func(a, b *adminpb.Worker) int {
		return cmp.Or(cmp.Compare(a.GetName(), b.GetName()), cmp.Compare(a.GetId(), b.GetId()))
	})
}

// inspect returns nil for each shard that does not answer, and an error too.
func (c *call) inspect(withRooms bool) ([]*clusterpb.Shard, error) {
	replies, err := c.askAll(&clusterpb.ToStore{Kind: &clusterpb.ToStore_Inspect{Inspect: &clusterpb.Inspect{WithRooms: withRooms}}})
	shards := make([]*clusterpb.Shard, len(replies))
	for i, reply := range replies {
		shards[i] = reply.GetShard()
	}
	return shards, err
}

// askAll goes on to any shard that is added meanwhile.
func (c *call) askAll(m *clusterpb.ToStore) (replies []*clusterpb.Reply, _ error) {
	var errs []error
	for count := c.Store.Count(); len(replies) != count; count = c.Store.Count() {
		asked := len(replies)
		if count < asked {
			return replies, shards.ErrWrongShard
		}
		replies, errs = append(replies, make([]*clusterpb.Reply, count-asked)...), append(errs, make([]error, count-asked)...)
		var asking sync.WaitGroup
		for shard := asked; shard < count; shard++ {
			asking.Go(func() { replies[shard], errs[shard] = c.askShard(c.Context(), shard, proto.CloneOf(m)) })
		}
		asking.Wait()
	}
	return replies, errors.Join(errs...)
}
