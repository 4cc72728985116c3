package seeded

import (
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/health"
	"github.com/lanternwork/lantern/internal/knownbug"
	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/internal/shardlist"
	"github.com/lanternwork/lantern/internal/store/lead"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// This file has a simulation of its own, since a World has one shard. Real leaders and logs of several shards answer real searches,
// while operators add shards. A search may sleep for any time between its questions, lists arrive late and in any order, and leaders
// are lost before or after a commit. Nothing else is simulated: an owner is only the writes that it would make.

func TestRandomSchedulesOfAddedShards(t *testing.T) {
	moved := 0
	for seed := range 10 * *seeds {
		g := newGrowth(t, seed)
		for range 600 {
			g.step()
		}
		moved += g.moved
	}
	if moved < int(*seeds) {
		t.Errorf("only %d names passed to another shard", moved)
	}
}

// A gateway that was started with the old settings finds nothing amiss in the first shard.
func TestAShardThatGoesBackToAnEarlierListMakesNoRoom(t *testing.T) {
	g := newGrowth(t, 0)
	first, second := g.shards[0], g.shards[1]
	copied, stale := len(first.batches), g.lists[0]
	pending := shardlist.Extend(stale, []*logpb.ShardList_Shard{first.listing, second.listing})
	active, name := shardlist.Activate(pending), "room"
	for len(shardlist.LayoutOf(active).Chain(name)) < 2 {
		name += "x"
	}
	g.names = []string{name}
	first.start(active)
	second.start(active)
	g.worker.ListVersion = active.GetVersion()
	create, awake := &clusterpb.Locate{Room: name, Create: true}, func(struct{}) bool { return true }
	g.search(active, create, 0)(awake)

	first.restore(copied)
	g.search(stale, create, 0)(awake)
	first.start(active)
	if !second.has(name) {
		t.Error("the second shard never had the room")
	}
}

// Only the first shard can say that it has no room of that name.
func TestAnAddedShardMakesRoomsWhileAnOlderOneIsDown(t *testing.T) {
	knownbug.Expect(t, "the room had to wait for the first shard")
	g := newGrowth(t, 0)
	first, second := g.shards[0], g.shards[1]
	list, name := shardlist.Activate(shardlist.Extend(g.lists[0], []*logpb.ShardList_Shard{first.listing, second.listing})), "room"
	for len(shardlist.LayoutOf(list).Chain(name)) < 2 {
		name += "x"
	}
	first.start(list)
	second.start(list)
	create := func(down *growthShard) (made bool) {
		_, _, _ = shardlist.Search(shardlist.LayoutOf(list).Chain(name), list.GetVersion(), func(position int, c *clusterpb.Clearance) (*clusterpb.Reply, error) {
			if g.shards[position] == down {
				return nil, errLeaderLost
			}
			return g.shards[position].call(&clusterpb.ToStore{Kind: &clusterpb.ToStore_Locate{Locate: &clusterpb.Locate{Room: name, Create: true}}, Clearance: c}, 0)
		})
		return second.has(name)
	}
	if early := create(first); !create(nil) {
		t.Error("the room is not made with both shards up")
	} else if !early {
		t.Error("the room had to wait for the first shard")
	}
}

type growth struct {
	t      *testing.T
	seed   uint64
	random *rand.Rand
	now    time.Time
	worker *clusterpb.Hello
	shards []*growthShard
	// lists has every list that the first shard has committed.
	lists    []*logpb.ShardList
	searches []func() (struct{}, bool)

	names []string
	// last has each name's newest claim and its shard, and gaps counts the commits after which no shard had the name.
	last  map[string]placedEpoch
	gaps  map[string]int
	moved int
}

type placedEpoch struct {
	shard *growthShard
	epoch uint64
}

func newGrowth(t *testing.T, seed uint64) *growth {
	g := &growth{
		t: t, seed: seed, random: rand.New(rand.NewPCG(seed, 0)), now: time.Unix(2e9, 0),
		worker: &clusterpb.Hello{Worker: &logpb.Worker{Id: 1, Name: "w1"}}, last: map[string]placedEpoch{}, gaps: map[string]int{},
	}
	list, base := &logpb.ShardList{Version: 1, Series: 1}, 1+int(seed%2)
	for i := range 5 {
		s, place := &growthShard{growth: g, listing: &logpb.ShardList_Shard{Store: uint64(i + 1)}}, shardlist.Only
		if i < base {
			list.Shards, place = append(list.Shards, s.listing), shardlist.Place{Shard: uint32(i), Shards: uint32(base)}
		}
		// A store that is added may be older than the others.
		s.batches = [][]byte{roomlog.FirstFence(roomlog.NewTable(), 1+g.random.Uint32N(9), g.now.UnixMicro(), 0, place, version.Current)}
		s.restore(1)
		g.shards, g.names = append(g.shards, s), append(g.names, fmt.Sprint("room", seed, "-", i))
	}
	for _, s := range g.shards[:base] {
		s.start(list)
	}
	return g
}

func pickOne[T any](g *growth, from []T) T { return from[g.random.IntN(len(from))] }

// someList returns the newest more often than not.
func (g *growth) someList() *logpb.ShardList {
	return g.lists[min(g.random.IntN(3*len(g.lists)), len(g.lists)-1)]
}

func (g *growth) step() {
	switch n := g.random.IntN(100); {
	case n < 3:
		g.operate(g.someList())
	case n < 15:
		list := g.someList()
		g.shards[pickOne(g, list.GetShards()).GetStore()-1].start(list)
	case n < 40:
		if name := pickOne(g, g.names); g.last[name].shard != nil {
			g.last[name].shard.own(name)
		}
	case n < 55 || len(g.searches) == 0:
		question := &clusterpb.Locate{Room: pickOne(g, g.names), Create: n%3 > 0, Wake: n%2 == 0, KeepAnswer: n%5 == 0}
		next, stop := iter.Pull(g.search(g.someList(), question, 0.1))
		g.searches = append(g.searches, next)
		g.t.Cleanup(stop)
	default:
		i := g.random.IntN(len(g.searches))
		if _, unfinished := g.searches[i](); !unfinished {
			g.searches = slices.Delete(g.searches, i, i+1)
		}
	}
}

// operate takes one step of a command that has read a list: it gives names to the pending shards once they have a list, or makes some or none pending.
func (g *growth) operate(list *logpb.ShardList) {
	wanted := slices.Clone(shardlist.Serving(list))
	for range g.random.IntN(3) {
		if s := pickOne(g, g.shards).listing; !slices.Contains(shardlist.Stores(wanted), s.GetStore()) {
			wanted = append(wanted, s)
		}
	}
	untold := slices.ContainsFunc(list.GetShards(), func(s *logpb.ShardList_Shard) bool { return g.shards[s.GetStore()-1].table.Header().ListVersion == 0 })
	if list.GetPending() > 0 && !untold && g.random.IntN(4) > 0 {
		g.shards[0].start(shardlist.Activate(list))
	} else {
		g.shards[0].start(shardlist.Extend(list, wanted))
	}
}

// search yields before each question. Loss is the chance that a question costs its shard the leader.
func (g *growth) search(list *logpb.ShardList, question *clusterpb.Locate, loss float64) iter.Seq[struct{}] {
	return func(yield func(struct{}) bool) {
		name, stopped := question.GetRoom(), false
		gaps, existed := g.gaps[name], g.hasLog(name)
		reply, _, _ := shardlist.Search(shardlist.LayoutOf(list).Chain(name), list.GetVersion(), func(position int, c *clusterpb.Clearance) (*clusterpb.Reply, error) {
			stopped = stopped || !yield(struct{}{})
			if stopped {
				return nil, errLeaderLost
			}
			return g.shards[list.GetShards()[position].GetStore()-1].call(&clusterpb.ToStore{Kind: &clusterpb.ToStore_Locate{Locate: question}, Clearance: c}, loss)
		})
		if reply.GetFailure() == clusterpb.Reply_FAILURE_NOT_FOUND && existed && g.gaps[name] == gaps {
			g.t.Fatalf("P1 broken: seed %d: %s was not found, though it had a log all along", g.seed, name)
		}
	}
}

func (g *growth) hasLog(name string) bool {
	return slices.ContainsFunc(g.shards, func(s *growthShard) bool { return s.table.Room(name) != nil })
}

// check follows every commit.
func (g *growth) check() {
	if list := g.shards[0].table.Header().List(); int(list.GetVersion()) > len(g.lists) {
		g.lists = append(g.lists, list)
	}
	for _, name := range g.names {
		holders := slices.DeleteFunc(slices.Clone(g.shards), func(s *growthShard) bool { return !s.has(name) })
		if len(holders) > 1 {
			g.t.Fatalf("P1 broken: seed %d: stores %d and %d both have %s", g.seed, holders[0].listing.GetStore(), holders[1].listing.GetStore(), name)
		}
		if !g.hasLog(name) {
			g.gaps[name]++
			continue
		}
		last, now := g.last[name], placedEpoch{holders[0], holders[0].table.Room(name).Claim.GetEpoch()}
		if now != last && now.epoch <= last.epoch {
			g.t.Fatalf("P3 broken: seed %d: the epoch of %s went from %x to %x", g.seed, name, last.epoch, now.epoch)
		}
		g.last[name] = now
		if last.shard != nil && last.shard != now.shard {
			g.moved++
		}
	}
}

var errLeaderLost = errors.New("the shard lost its leader")

// growthShard is a shard's log and its leader, and the leader's link to whoever calls.
type growthShard struct {
	*growth
	listing *logpb.ShardList_Shard
	batches [][]byte
	table   *roomlog.Table
	term    *lead.Term
	reply   *clusterpb.Reply
}

func (s *growthShard) Send(m proto.Message) {
	if sent, ok := m.(*clusterpb.FromStore); ok && sent.GetReply() != nil {
		s.reply = sent.GetReply()
	}
}

func (*growthShard) SendWithin(proto.Message, time.Duration) {}
func (*growthShard) Done() <-chan struct{}                   { return nil }
func (*growthShard) Backlog() int                            { return 0 }

func (s *growthShard) has(name string) bool {
	_, saved := s.table.Saved(name)
	return saved || s.table.Room(name) != nil
}

// restore gives the shard a new leader, which has only so many batches.
func (s *growthShard) restore(batches int) {
	s.batches, s.table = s.batches[:batches], roomlog.NewTable()
	for _, batch := range s.batches {
		s.apply(batch)
	}
	s.term = lead.New(s.now, s.table, lead.Config{Retention: time.Hour, Store: s.listing.GetStore(), Describe: func() *clusterpb.Shard { return new(clusterpb.Shard) }})
}

func (s *growthShard) apply(batch []byte) {
	if err := s.table.Apply(batch); err != nil {
		s.t.Fatal(err)
	}
}

// call gives a message a round of its own. A leader that is lost may have committed that or not.
func (s *growthShard) call(m *clusterpb.ToStore, loss float64) (*clusterpb.Reply, error) {
	from := &lead.Peer{Link: s}
	if m.GetAppend() != nil || m.GetRelease() != nil {
		from.Hello = s.worker
	}
	s.now, s.reply = s.now.Add(time.Millisecond), nil
	s.term.Begin(s.now, s.now.UnixMicro())
	s.term.Handle(from, m)
	batch := s.term.Seal([]health.Observation{{ID: 1, Hello: s.worker, Heartbeat: &clusterpb.Heartbeat{Capacity: 1000}}}, 1, true)
	fate := s.random.Float64()
	if fate >= loss/2 {
		s.batches = append(s.batches, batch)
		s.apply(batch)
		s.check()
	}
	if fate < loss {
		s.restore(len(s.batches))
		return nil, errLeaderLost
	}
	s.term.Conclude(s.now.UnixMicro())
	return s.reply, nil
}

func (s *growthShard) start(list *logpb.ShardList) {
	_, _ = s.call(&clusterpb.ToStore{Kind: &clusterpb.ToStore_StartList{StartList: &clusterpb.StartList{List: list}}}, 0)
}

// own does what the owner of a room may: it saves the room, deletes the saved room, or has the log deleted.
func (s *growthShard) own(name string) {
	room := s.table.Room(name)
	if room == nil {
		return
	}
	m := &clusterpb.ToStore{Kind: &clusterpb.ToStore_Release{Release: &clusterpb.Release{Room: name, Epoch: room.Claim.GetEpoch(), Reason: clusterpb.Release_REASON_ENDED}}}
	if s.random.IntN(2) == 0 {
		saving := pickOne(s.growth, []*logpb.Saving{{}, {Saved: new(logpb.Saved)}})
		m.Kind = &clusterpb.ToStore_Append{Append: &clusterpb.Append{Room: name, Epoch: room.Claim.GetEpoch(), Position: room.End + 1, Entries: [][]byte{{0}}, Saving: saving}}
	}
	_, _ = s.call(m, 0)
}
