package sim

import (
	"cmp"
	"context"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/sim/load"
	"github.com/lanternwork/lantern/internal/sim/scenario"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// inspectLimit keeps a shard that has no leader from holding up a fault.
const inspectLimit = 200 * time.Millisecond

// survey is what targets are chosen from. The census is the clients' view,
// which needs no store.
type survey struct {
	census load.Census
	// shards has nil for one that did not answer, or was not asked.
	shards []*clusterpb.Shard
}

func (d *injector) survey(faults []int) survey {
	var s survey
	var asked sync.WaitGroup
	asked.Go(func() { s.census, _ = d.census(true) }) // An error has ended the run.
	if slices.ContainsFunc(faults, func(i int) bool { return slices.ContainsFunc(d.Scenario.Faults[i].Targets(), needsLeader) }) {
		s.shards = d.inspect(false, inspectLimit)
	}
	asked.Wait()
	return s
}

func (d *injector) inspect(withRooms bool, limit time.Duration) []*clusterpb.Shard {
	ctx, cancel := context.WithTimeout(d.playing, limit)
	defer cancel()
	store := d.cluster.Store()
	shards := make([]*clusterpb.Shard, store.Count())
	var asked sync.WaitGroup
	for i := range shards {
		asked.Go(func() {
			reply, _ := store.Call(ctx, i, &clusterpb.ToStore{
				Kind: &clusterpb.ToStore_Inspect{Inspect: &clusterpb.Inspect{WithRooms: withRooms}},
			})
			shards[i] = reply.GetShard()
		})
	}
	asked.Wait()
	return shards
}

// pick chooses a fault's targets. The caller holds the lock.
func (d *injector) pick(index int, s survey) (names []string, settled bool) {
	fault, random := d.Scenario.Faults[index], d.random(index)
	settled = true
	for _, target := range fault.Targets() {
		role := target.ProcessRole()
		live := slices.DeleteFunc(d.candidates(role, fault.Do, s), func(c candidate) bool { return slices.Contains(names, c.name) })
		size := len(live)
		if role == cluster.Store {
			size = len(d.cluster.Shards()[0])
		}
		chosen, final := choose(target, live, size, random)
		names, settled = append(names, chosen...), settled && final
	}
	return names, settled
}

// random returns the source of a fault's choices, from its start.
func (d *injector) random(index int) *rand.Rand {
	return rand.New(rand.NewPCG(^d.Scenario.Seed, uint64(index)))
}

// candidates returns a role's processes that an action could hit now.
func (d *injector) candidates(role cluster.Role, do scenario.Action, s survey) (live []candidate) {
	people, largest := d.count(role, s.census)
	inherited := map[string]int{}
	for _, shard := range s.shards {
		for _, room := range shard.GetRooms() {
			if owner := room.GetClaim().GetOwner().GetName(); d.orphans[room.GetRoom()] != "" && d.orphans[room.GetRoom()] != owner {
				inherited[owner]++
			}
		}
	}
	lastZone := slices.MaxFunc(d.cluster.Processes(cluster.Worker), func(a, b *cluster.Process) int { return cmp.Compare(a.Zone, b.Zone) }).Zone
	var leader *cluster.Process
	if len(s.shards) > 0 && s.shards[0] != nil {
		leader = d.cluster.Process(s.shards[0].GetLeader())
	}
	for _, p := range d.cluster.Processes(role) {
		if d.down[p.Name] > 0 || d.reserved[p.Name] || d.draining[p.Name] && do.Planned() {
			continue
		}
		live = append(live, candidate{
			name: p.Name, host: p.Host, shard: p.Shard,
			inLastZone: p.Zone == lastZone, inFirstCell: p.Cell == 1 || role == cluster.Store && p.Shard == 0,
			inLeadersZone: leader != nil && p.Zone == leader.Zone,
			leads:         p.Shard < len(s.shards) && s.shards[p.Shard].GetLeader() == p.Name,
			participants:  people[p.Name], largestRoom: largest[p.Name], inherited: inherited[p.Name],
		})
	}
	return live
}

// count returns, by the name of each of a role's processes, its participants and the size of its largest room.
func (d *injector) count(role cluster.Role, census load.Census) (people, largest map[string]int) {
	people, largest = map[string]int{}, map[string]int{}
	gateways := map[string]string{}
	for _, p := range d.cluster.Processes(cluster.Gateway) {
		gateways[p.URL()], people[p.Name] = p.Name, census.Gateways[p.URL()]
	}
	book := func(name string, size int) {
		largest[name] = max(largest[name], size)
		if role != cluster.Gateway {
			people[name] += size
		}
	}
	for name, room := range census.Rooms {
		switch role {
		case cluster.Worker:
			book(room.Worker, room.Participants)
		case cluster.Gateway:
			book(gateways[room.Gateway], room.Participants)
		default:
			// No fault can hit a shard that the operator has added.
			if shard := d.cluster.Store().For(name); shard < len(d.cluster.Shards()) {
				for _, node := range d.cluster.Shards()[shard] {
					book(node.Name, room.Participants)
				}
			}
		}
	}
	return people, largest
}

// await waits for the election or the takeover that a target depends on.
func (d *injector) await(index int, s survey) []string {
	target := d.Scenario.Faults[index].Target
	// A minority or majority of a shard that has no leader is as good as any.
	const electionLimit = 2 * time.Second
	for began := time.Now(); d.playing.Err() == nil; time.Sleep(2 * time.Millisecond) {
		s.shards = d.inspect(target.Which == scenario.Successor, time.Second)
		d.mu.Lock()
		names, settled := d.pick(index, s)
		settled = settled || len(names) > 0 && time.Since(began) > electionLimit
		if settled {
			d.reserve(index, names, s)
		}
		d.mu.Unlock()
		if settled {
			return names
		}
	}
	return nil
}

// reserve keeps other faults off the chosen processes until they are struck,
// and notes whose successor is meant from now on. The caller holds the lock.
func (d *injector) reserve(index int, names []string, s survey) {
	fault := d.Scenario.Faults[index]
	for _, name := range names {
		d.reserved[name] = fault.Do != scenario.Upgrade // Its later waves may be far off.
	}
	if fault.Target.Role != scenario.Worker || len(names) == 0 {
		return
	}
	owners := map[string]string{}
	for name, room := range s.census.Rooms {
		owners[name] = room.Worker
	}
	// The store hears of a takeover before the clients do.
	for _, shard := range s.shards {
		for _, room := range shard.GetRooms() {
			owners[room.GetRoom()] = room.GetClaim().GetOwner().GetName()
		}
	}
	d.orphans = map[string]string{}
	for room, owner := range owners {
		if slices.Contains(names, owner) {
			d.orphans[room] = owner
		}
	}
	if fault.Rooms > 0 {
		rooms := slices.Sorted(maps.Keys(d.orphans))
		d.random(index).Shuffle(len(rooms), func(i, j int) { rooms[i], rooms[j] = rooms[j], rooms[i] })
		d.faults[index].Rooms = rooms[:int(math.Ceil(fault.Rooms*float64(len(rooms))))]
		d.faults[index].Partial = true
	}
}
