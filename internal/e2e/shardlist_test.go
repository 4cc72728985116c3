package e2e

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/cluster/clustertest"
	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/shardlist"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/token"
)

// growing is a cluster of one shard, and another store that can become its second.
type growing struct {
	*call
	extra *cluster.Cluster
	// first and second are the two stores' addresses.
	first, second string
}

func startGrowing(t *testing.T, cfg cluster.Config) *growing {
	g := &growing{call: startCallIn(t, cfg)}
	g.extra = clustertest.Start(t, cluster.Config{StoreNodes: 1, Name: "extra", Credentials: filepath.Dir(g.Credentials(credentials.Store))})
	g.first, g.second = g.Process("s1").Listen.String(), g.extra.Process("s1").Listen.String()
	g.awaitList(g.Cluster, 1)
	return g
}

func (g *growing) awaitList(of *cluster.Cluster, version uint64) {
	g.t.Helper()
	g.await(func() error {
		if shard, err := of.Inspect(g.context(), 0); err != nil || shard.GetList().GetVersion() != version {
			return errors.Join(err, fmt.Errorf("the list is {%v}, want version %d", shard.GetList(), version))
		}
		return nil
	})
}

// admin runs a command with admin credentials, and checks whether it succeeds and what it prints.
func (g *growing) admin(succeeds bool, want string, args ...string) {
	g.t.Helper()
	output, err := g.Command(append(args, "--credentials", g.Credentials(credentials.Admin))...).CombinedOutput()
	if (err == nil) != succeeds || !strings.Contains(string(output), want) {
		g.t.Fatalf("lantern %v: %v, want %q in:\n%s", args, err, want, output)
	}
}

func (g *growing) setShards(succeeds bool, want string, stores ...string) {
	g.t.Helper()
	g.admin(succeeds, want, "shards", "set", "--store", strings.Join(stores, ";"))
}

// addShard adds the second store while the servers keep their old settings. So they stand for any that were away when it got its names.
func (g *growing) addShard() {
	g.t.Helper()
	g.setShards(true, "has version 2", g.first, g.second)
	g.check(g.activate())
	g.setShards(true, "has version 3", g.first, g.second)
}

// activate does what the first shard does once every server is ready.
func (g *growing) activate() error {
	first, err := g.Inspect(g.context(), 0)
	if err != nil {
		return err
	}
	active := &clusterpb.StartList{List: shardlist.Activate(first.GetList())}
	_, err = g.Store().Call(g.context(), 0, &clusterpb.ToStore{Kind: &clusterpb.ToStore_StartList{StartList: active}})
	return err
}

// roomOf returns a name that belongs to one of two shards.
func roomOf(shard int, name string) string {
	for shardlist.Position(name, 2) != shard {
		name += "x"
	}
	return name
}

// enter joins a room through one gateway, as an app does that tries again after a refusal.
func (g *growing) enter(identity, room, gateway string) (p *person) {
	g.t.Helper()
	g.await(func() error {
		p = g.invite(identity, func(cfg *client.Config, claims *token.Claims) { cfg.Gateways, claims.Room = []string{gateway}, room })
		return p.Join(g.context())
	})
	g.check(p.WaitMedia(g.context()))
	return p
}

func (g *growing) wantOneMeeting(people ...*person) {
	g.t.Helper()
	for i, p := range people {
		if got, want := p.Session(), people[0].Session(); got.Life != want.Life || i > 0 && got.Participant <= people[i-1].Session().Participant {
			g.t.Errorf("%s is participant %d of meeting %d, and %s is in meeting %d", p.name, got.Participant, got.Life, people[0].name, want.Life)
		}
	}
}

func TestProcessesThatMissedAChangeOfShardsLearnItAndSplitNoRoom(t *testing.T) {
	g := startGrowing(t, cluster.Config{Gateways: 2, Workers: 2})
	asleep := []*cluster.Process{g.Process("g2"), g.Process("w1"), g.Process("w2")}
	for _, p := range asleep {
		g.check(p.Pause())
	}
	g.addShard()
	g.setShards(true, "has version 3", g.first, g.second)
	for _, p := range asleep {
		g.check(p.Resume())
	}
	stale, current := g.startStray(cluster.Gateway, g.first), g.startStray(cluster.Gateway, g.first, g.second)
	moved := roomOf(1, "moved")
	g.wantOneMeeting(
		g.enter("ada", moved, g.Process("g2").SignalURL()), g.enter("bob", moved, g.Process("g1").SignalURL()),
		g.enter("cy", moved, "ws://"+stale.listen+"/v1/signal"), g.enter("dee", moved, "ws://"+current.listen+"/v1/signal"),
	)
	if shard, err := g.Inspect(g.context(), 0); err != nil || len(shard.GetRooms()) > 0 {
		t.Errorf("the first shard has %v: %v", shard.GetRooms(), err)
	}

	t.Log("a list that never was the cluster's is refused, and a shard with a room stays in")
	g.await(g.startStray(cluster.Gateway, g.second, g.first).blamesItsFlags)
	g.setShards(false, "first shard must stay", g.second, g.first)
	g.setShards(false, "nothing was changed: the shard at "+g.second+": it is not empty", g.first)
	g.enter("eve", roomOf(0, "stays"), g.Process("g1").SignalURL())
}

func TestAShardThatWasTakenOutIsNeededNoMore(t *testing.T) {
	g := startGrowing(t, cluster.Config{Gateways: 1, Workers: 1})
	g.addShard()
	g.setShards(true, "has version 4", g.first)
	g.check(g.extra.Process("s1").Kill())
	stale, moved := g.startStray(cluster.Gateway, g.first, g.second), roomOf(1, "moved")
	g.wantOneMeeting(g.enter("ada", moved, g.Process("g1").SignalURL()), g.enter("bob", moved, "ws://"+stale.listen+"/v1/signal"))
	g.check(errors.Join(g.Process("g1").Ready(g.context()), g.Process("w1").Ready(g.context())))
}

func TestAChangeOfShardsThatIsInterruptedIsUndoneOrCompleted(t *testing.T) {
	g := startGrowing(t, cluster.Config{Gateways: 1, Workers: 1})
	call := func(m *clusterpb.ToStore) *clusterpb.Shard {
		reply, err := g.Store().Call(g.context(), 0, m)
		g.check(err)
		if reply.GetObstacle() != "" {
			t.Fatal(reply.GetObstacle())
		}
		return reply.GetShard()
	}
	seal := &clusterpb.ToStore{Kind: &clusterpb.ToStore_SealShard{SealShard: &clusterpb.SealShard{}}}
	status := []string{"status", "--gateway", g.Process("g1").URL()}

	call(seal)
	g.admin(false, "a change of shards is unfinished", status...)
	g.setShards(true, "has version 1", g.first)
	g.admin(true, "", status...)

	t.Log("the command dies just after the first shard has decided the change")
	sealed := call(seal)
	_, err := g.extra.Store().Call(g.context(), 0, &clusterpb.ToStore{Kind: &clusterpb.ToStore_SealShard{SealShard: &clusterpb.SealShard{Seal: sealed.GetSeal()}}})
	g.check(err)
	added := &logpb.ShardList_Shard{Store: uint64(g.extra.StoreID(0)), Addresses: []string{g.second}}
	next := shardlist.Next(sealed.GetList(), append(sealed.GetList().GetShards(), added), 0)
	call(&clusterpb.ToStore{Kind: &clusterpb.ToStore_StartList{StartList: &clusterpb.StartList{List: next, Seal: sealed.GetSeal()}}})
	g.enter("ada", roomOf(1, "moved"), g.Process("g1").SignalURL())
	g.await(g.startStray(cluster.Gateway, g.second).blamesItsFlags) // So the second shard has the list too.
}

func TestALostShardStaysInTheListAndItsMeetingsGoOnOnceItIsFoundedAgain(t *testing.T) {
	g := startGrowing(t, cluster.Config{Gateways: 1, Workers: 1})
	g.addShard()
	ada, lost := g.enter("ada", roomOf(1, "moved"), g.Process("g1").SignalURL()), g.extra.Process("s1")
	g.check(lost.Kill())
	<-lost.Exited()
	g.check(lost.EmptyDisk())
	g.setShards(false, "must show that it is empty", g.first)

	g.check(lost.Restart(g.context()))
	g.check(g.extra.InitAt(g.context(), 0, shardlist.Place{Shard: 1, Shards: 2}))
	g.await(func() error {
		if ada.Stats().Rejoins == 0 || ada.Session().Participant == 0 {
			return errors.Join(ada.Err(), errors.New("she has yet to join again"))
		}
		return nil
	})
	g.check(ada.SetAttributes(map[string]string{"back": "yes"}).Wait(g.context()))
	g.await(g.startStray(cluster.Gateway, g.second).blamesItsFlags)
	g.setShards(false, "it is not empty", g.first)
}

// Nothing that the stale processes can reach knows of the second shard, so only the operator's command can keep them out.
func TestAShardThatIsFoundedAgainTakesNoListFromStaleSettings(t *testing.T) {
	g := startGrowing(t, cluster.Config{Gateways: 1, Workers: 1})
	g.addShard()
	moved := roomOf(1, "moved")
	g.enter("eve", moved, g.Process("g1").SignalURL())
	lost, stale := g.Process("s1"), []*cluster.Process{g.Process("g1"), g.Process("w1")}
	for _, p := range append(stale, lost) {
		g.check(p.Kill())
		<-p.Exited()
	}
	g.check(errors.Join(lost.EmptyDisk(), lost.Restart(g.context())))
	g.check(g.InitAt(g.context(), 0, shardlist.Place{Shard: 0, Shards: 2}))
	gateway, worker := g.startStray(cluster.Gateway, g.first), g.startStray(cluster.Worker, g.first)
	g.await(gateway.blamesItsFlags)
	g.await(worker.blamesItsFlags)
	g.awaitList(g.Cluster, 0)

	t.Log("a process with the present list brings it from the second shard, and the stale ones then take it")
	current := g.startStray(cluster.Gateway, g.first, g.second)
	g.wantOneMeeting(g.enter("ada", moved, "ws://"+current.listen+"/v1/signal"), g.enter("bob", moved, "ws://"+gateway.listen+"/v1/signal"))
	if shard, err := g.Inspect(g.context(), 0); err != nil || len(shard.GetRooms()) > 0 || shard.GetList().GetVersion() != 3 {
		t.Errorf("the first shard has the rooms %v and the list {%v}: %v", shard.GetRooms(), shard.GetList(), err)
	}
}

func TestAShardThatIsFoundedAgainInTheWrongPlaceHarmsNoOtherAndCanBeCorrected(t *testing.T) {
	g := startGrowing(t, cluster.Config{Gateways: 1, Workers: 1})
	g.addShard()
	gateway, lost := g.Process("g1"), g.extra.Process("s1")
	g.enter("ada", roomOf(1, "before"), gateway.SignalURL())
	g.check(lost.Kill())
	<-lost.Exited()
	g.check(errors.Join(lost.EmptyDisk(), lost.Restart(g.context())))
	output, err := g.extra.Command("init", "--credentials", g.Credentials(credentials.Store), "--peers", g.extra.Peers(0), "--id", g.extra.StoreID(0).String()).CombinedOutput()
	if err == nil || !strings.Contains(string(output), "nothing was founded") || !strings.Contains(string(output), "--shard") {
		t.Fatalf("lantern init with an id and no place: %v: %s", err, output)
	}
	g.check(g.extra.InitAt(g.context(), 0, shardlist.Only))
	g.enter("bob", roomOf(0, "stays"), gateway.SignalURL())
	g.admin(false, "", "rooms", "create", roomOf(1, "moved"), "--gateway", gateway.URL())

	g.setShards(true, "has version 3", g.first, g.second)
	g.enter("cy", roomOf(1, "moved"), gateway.SignalURL())
}

func TestProcessesWithWrongListsThatReachANewClusterFirstGiveItNoList(t *testing.T) {
	g := &growing{call: &call{clustertest.Start(t, cluster.Config{StoreNodes: 6}), t}}
	var addresses [2][]string
	for _, node := range g.Processes(cluster.Store) {
		addresses[node.Shard] = append(addresses[node.Shard], node.Listen.String())
	}
	first, second := strings.Join(addresses[0], ","), strings.Join(addresses[1], ",")
	for _, wrong := range [][]string{{first}, {second}, {second, first}} {
		g.await(g.startStray(cluster.Gateway, wrong...).blamesItsFlags)
	}
	g.startStray(cluster.Worker, first, second)
	right := "ws://" + g.startStray(cluster.Gateway, first, second).listen + "/v1/signal"
	for position := range addresses {
		g.enter("ada", roomOf(position, "room"), right)
		shard, err := g.Inspect(g.context(), position)
		g.check(err)
		if len(shard.GetRooms()) != 1 || !shardlist.Is(shard.GetList(), []uint64{uint64(g.StoreID(0)), uint64(g.StoreID(1))}) {
			t.Errorf("shard %d has the rooms %v and the list {%v}", position, shard.GetRooms(), shard.GetList())
		}
	}
}
