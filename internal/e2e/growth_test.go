package e2e

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/cluster/clustertest"
	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/gateway/admin"
	"github.com/lanternwork/lantern/internal/shardlist"
	"github.com/lanternwork/lantern/internal/shards"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

func inRoomVia(room string, gateways ...string) option {
	return func(cfg *client.Config, claims *token.Claims) { cfg.Gateways, claims.Room = gateways, room }
}

// locate asks one shard alone, without a clearance.
func (g *growing) locate(shard int, room string) (*clusterpb.Reply, error) {
	return g.Store().Call(g.context(), shard, &clusterpb.ToStore{Kind: &clusterpb.ToStore_Locate{Locate: &clusterpb.Locate{Room: room}}})
}

// awaitLogIn waits until just these of the two shards have a room's log.
func (g *growing) awaitLogIn(room string, holders ...int) {
	g.t.Helper()
	g.await(func() error {
		for shard := range 2 {
			if reply, err := g.locate(shard, room); err != nil || reply.GetFailure() == clusterpb.Reply_FAILURE_WRONG_SHARD || (reply.GetClaim() != nil) != slices.Contains(holders, shard) {
				return errors.Join(err, fmt.Errorf("shard %d says of %s: %v", shard, room, reply))
			}
		}
		return nil
	})
}

func (g *growing) rooms(want string, args ...string) {
	g.t.Helper()
	g.admin(true, want, append([]string{"rooms", "--gateway", g.Process("g1").URL()}, args...)...)
}

func TestAShardIsAddedUnderCallsAndFaults(t *testing.T) {
	g := startGrowing(t, cluster.Config{Gateways: 2, Workers: 3})
	kept, saved, fresh, awake := roomOf(1, "kept"), roomOf(1, "saved"), roomOf(1, "fresh"), g.Process("g1").SignalURL()
	p := g.pair(inRoomVia(kept, awake))
	g.rooms("", "create", saved, "--metadata", "agenda")
	epoch, sleeper := p.ada.Session().Epoch, g.Process("g2")
	g.check(sleeper.Pause())

	t.Log("two operators add the shard at once, and nobody who starts a meeting meanwhile is refused")
	var operators sync.WaitGroup
	for range 2 {
		operators.Go(func() {
			if output, err := g.Command("shards", "set", "--store", g.first, "--store", g.second, "--credentials", g.Credentials(credentials.Admin)).CombinedOutput(); err != nil {
				t.Errorf("%v: %s", err, output)
			}
		})
	}
	var activation sync.WaitGroup
	activation.Go(func() {
		operators.Wait()
		if err := g.activate(); err != nil {
			t.Error(err)
		}
	})
	for i := 0; i < 200 && g.Store().Count() == 1; i++ {
		eve := g.invite("eve", inRoomVia(roomOf(1, fmt.Sprint("meanwhile", i)), awake))
		eve.onMessage = func(m *signalpb.ServerMessage) {
			if m.GetClosed() != nil {
				t.Errorf("a join was refused: %v", m.GetClosed())
			}
		}
		g.check(eve.Join(g.context()))
		time.Sleep(25 * time.Millisecond)
	}
	activation.Wait()
	g.check(sleeper.Resume())
	p.flows()
	if p.ada.Session().Epoch != epoch {
		t.Error("the running room has moved")
	}

	stale := "ws://" + g.startStray(cluster.Gateway, g.first).listen + "/v1/signal"
	q := g.pair(inRoomVia(fresh, awake))
	g.wantOneMeeting(p.ada, g.enter("cy", kept, sleeper.SignalURL()), g.enter("dee", kept, stale))
	g.wantOneMeeting(q.ada, g.enter("cy", fresh, sleeper.SignalURL()), g.enter("dee", fresh, stale))
	g.awaitLogIn(kept, 0)
	g.awaitLogIn(fresh, 1)
	g.rooms(kept, "list")
	g.rooms(fresh, "list")
	g.rooms("agenda", "show", saved)

	t.Log("each shard hands its own rooms over, and the first serves those that it kept while the second is down")
	p.ada.handOff((*cluster.Process).Kill)
	p.flows()
	q.ada.must(q.ada.SetAttributes(map[string]string{"owner": "alive"}))
	q.ada.handOff((*cluster.Process).Kill)
	q.flows()
	g.check(g.extra.Process("s1").Kill())
	g.wantOneMeeting(p.ada, g.join("fay", inRoomVia(kept, awake)))
	g.rooms("", "metadata", kept, "changed")
	g.join("gus", inRoomVia(saved, awake))
	trying, giveUp := context.WithCancel(g.context())
	hal := g.invite("hal", inRoomVia(roomOf(1, "refused"), awake))
	hal.onMessage = func(m *signalpb.ServerMessage) {
		if m.GetClosed().GetCode() == signalpb.Error_CODE_UNAVAILABLE {
			giveUp()
		}
	}
	if err := hal.Join(trying); !errors.Is(trying.Err(), context.Canceled) {
		t.Errorf("a join that needs the second shard was not refused: %v", err)
	}
	p.flows()
	q.flows()
	keptTheirKeys(t, p.ada, p.bob, q.ada, q.bob)
}

func TestAPendingShardThatDiesCostsNothingAndIsTakenOutAgain(t *testing.T) {
	g := startGrowing(t, cluster.Config{Gateways: 1, Workers: 1})
	first, err := g.Inspect(g.context(), 0)
	g.check(errors.Join(err, g.extra.Process("s1").Kill()))
	added := &logpb.ShardList_Shard{Store: uint64(g.extra.StoreID(0)), Addresses: []string{g.second}}
	pending := shardlist.Extend(first.GetList(), append(slices.Clone(first.GetList().GetShards()), added))
	_, err = g.Store().Call(g.context(), 0, &clusterpb.ToStore{Kind: &clusterpb.ToStore_StartList{StartList: &clusterpb.StartList{List: pending}}})
	g.check(err)

	gateway := g.Process("g1")
	status := []string{"status", "--gateway", gateway.URL()}
	g.admin(false, "a new shard is pending", status...)
	ada := g.join("ada", inRoomVia(roomOf(1, "room"), gateway.SignalURL()))
	g.check(errors.Join(gateway.Ready(g.context()), g.Process("w1").Ready(g.context())))
	g.setShards(true, "has version 3", g.first)
	g.admin(true, "", status...)
	g.wantOneMeeting(ada, g.join("bob", inRoomVia(roomOf(1, "room"), gateway.SignalURL())))
}

// forget stands for deleting a room of the first shard, and waiting 30 s for its log to go.
func (g *growing) forget(name string) {
	set, err := credentials.Load(g.Credentials(credentials.Gateway))
	g.check(err)
	store := shards.Dial(g.context(), shards.Config{Shards: [][]string{{g.first}}, TLS: set.ClientTLS(credentials.Store), Hello: new(clusterpb.Hello)})
	_, err = store.Call(g.context(), 0, &clusterpb.ToStore{Kind: &clusterpb.ToStore_Yield{Yield: &clusterpb.Yield{Room: name}}})
	g.check(err)
	g.awaitLogIn(name)
}

func TestANameGoesBackToItsEarlierShardIfBothAreRestored(t *testing.T) {
	restoreBothShards(t, false, 0, "old")
}

func TestANameStaysInItsLaterShardIfBothAreRestoredAndItsOwnerRunsOn(t *testing.T) {
	restoreBothShards(t, true, 1, "new")
}

// restoreBothShards takes them back to when the first had a name, and checks which has it then, and with what metadata.
func restoreBothShards(t *testing.T, ownerRunsOn bool, holder int, metadata string) {
	g := startGrowing(t, cluster.Config{Gateways: 1, Workers: 1})
	name, gateway, nodes := roomOf(1, "moved"), g.Process("g1").SignalURL(), []*cluster.Process{g.extra.Process("s1"), g.Process("s1")}
	g.rooms("", "create", name, "--metadata", "old")
	g.addShard()
	for _, node := range nodes {
		g.check(node.SaveDisk())
	}
	g.forget(name)
	g.rooms("", "create", name, "--metadata", "new")
	g.awaitLogIn(name, 1)

	for _, node := range nodes {
		g.check(node.Kill())
		<-node.Exited()
	}
	if !ownerRunsOn {
		g.crashAndRestart(g.Process("w1"))
	}
	for _, node := range nodes {
		g.check(errors.Join(node.RollBackDisk(), node.Restart(g.context())))
	}
	g.awaitLogIn(name, holder)
	g.enter("ada", name, gateway)
	g.rooms(metadata, "show", name)
}

func TestARestoredShardYieldsANameThatItHadPassedOn(t *testing.T) {
	g := startGrowing(t, cluster.Config{Gateways: 1, Workers: 1})
	name, gateway, first := roomOf(1, "moved"), g.Process("g1").SignalURL(), g.Process("s1")
	g.rooms("", "create", name, "--metadata", "old")
	before, err := g.locate(0, name)
	g.check(errors.Join(err, first.SaveDisk()))
	g.addShard()
	g.forget(name)
	g.rooms("", "create", name, "--metadata", "new")
	p := g.pair(inRoomVia(name, gateway))
	g.awaitLogIn(name, 1)
	if p.ada.Session().Epoch <= before.GetClaim().GetEpoch() {
		t.Errorf("the epoch went from %x to %x", before.GetClaim().GetEpoch(), p.ada.Session().Epoch)
	}

	g.check(first.Kill())
	<-first.Exited()
	g.check(errors.Join(first.RollBackDisk(), first.Restart(g.context())))
	g.awaitList(g.Cluster, 3)
	g.awaitLogIn(name, 1)
	g.rooms("new", "show", name)
	g.wantOneMeeting(p.ada, g.join("cy", inRoomVia(name, gateway)))
	p.ada.must(p.ada.SetAttributes(map[string]string{"still": "here"}))
	p.flows()
	keptTheirKeys(t, p.ada, p.bob)
}

// Each restore comes with a restart of every server, while the added shard is down. Only their settings then know of it.
func TestAShardThatGoesBackWithItsServersMakesNoRoom(t *testing.T) {
	for _, copied := range []string{"before the addition", "while it was pending", "between an undoing and a repeat", "in the repeat"} {
		t.Run(copied, func(t *testing.T) {
			g := startGrowing(t, cluster.Config{Gateways: 1, Workers: 1})
			first, second, worker, gateway := g.Process("s1"), g.extra.Process("s1"), g.Process("w1"), g.Process("g1")
			active, setting := uint64(3), g.extra.StoreID(0).String()+"@"+g.second
			if strings.Contains(copied, "repeat") {
				g.setShards(true, "has version 2", g.first, g.second)
				g.setShards(true, "has version 3", g.first)
				active, setting = 5, g.second // As on Kubernetes, they name no id.
			}
			g.check(first.SaveDisk())
			g.setShards(true, "They wait for: gateway g1, worker w1", g.first, g.second)
			if copied == "in the repeat" {
				g.check(first.SaveDisk())
			}
			g.AddToSettings(setting)
			g.crashAndRestart(worker)
			g.check(worker.Ready(g.context()))
			if copied == "while it was pending" {
				time.Sleep(3 * time.Second) // The first shard waits for 2 s.
				g.setShards(true, "They wait for: gateway g1\n", g.first, g.second)
				g.check(first.SaveDisk())
			}
			g.crashAndRestart(gateway)
			g.awaitList(g.Cluster, active)
			name := roomOf(1, "saved")
			g.rooms("", "create", name, "--metadata", "agenda")

			for _, p := range []*cluster.Process{first, second, worker, gateway} {
				g.check(p.Kill())
				<-p.Exited()
			}
			g.check(errors.Join(first.RollBackDisk(), first.Restart(g.context()), worker.Restart(g.context()), gateway.Restart(g.context())))
			g.check(first.Ready(g.context()))
			waiting, giveUp := context.WithTimeout(g.context(), 3*time.Second)
			defer giveUp()
			if g.invite("eve", inRoomVia(name, gateway.SignalURL())).Join(waiting) == nil {
				t.Fatal("the first shard has made a room that the second has")
			}
			g.check(second.Restart(g.context()))
			g.enter("ada", name, gateway.SignalURL())
			g.rooms("agenda", "show", name)
			g.awaitLogIn(name, 1)
		})
	}
}

func (g *growing) crashAndRestart(p *cluster.Process) {
	g.check(p.Kill())
	<-p.Exited()
	g.check(p.Restart(g.context()))
}

func TestAStoreThatTheLastReleaseFoundedCanBeAdded(t *testing.T) {
	g := &growing{call: startCallIn(t, cluster.Config{Gateways: 1, Workers: 1})}
	g.extra = clustertest.Start(t, cluster.Config{
		Binary: clustertest.Release(t, clustertest.LastRelease), StoreNodes: 1, Name: "extra", Credentials: filepath.Dir(g.Credentials(credentials.Store)),
	})
	node := g.extra.Process("s1")
	g.first, g.second = g.Process("s1").Listen.String(), node.Listen.String()
	g.awaitList(g.Cluster, 1)
	g.check(node.Kill())
	<-node.Exited()
	node.SetBinary(clustertest.Binary(t))
	g.check(errors.Join(node.Restart(g.context()), node.Ready(g.context())))
	g.awaitList(g.extra, 0)
	g.addShard()
}

func TestAnAddedShardKeepsTheEarlierCordons(t *testing.T) {
	g := startGrowing(t, cluster.Config{Gateways: 1, Workers: 2})
	g.admin(true, "", "workers", "drain", "--gateway", g.Process("g1").URL(), "--cordon", "w1")
	g.addShard()
	g.awaitLogIn(roomOf(1, "none")) // The test's own links then have both shards.
	if added, err := g.Inspect(g.context(), 1); err != nil || len(added.GetCordons()) != 1 {
		t.Errorf("the added shard has the cordons %v: %v", added.GetCordons(), err)
	}
}

func TestARoomIsMadeWhileAnotherShardOfItsChainIsDown(t *testing.T) {
	g := startGrowing(t, cluster.Config{Gateways: 1, Workers: 1})
	name, gateway := roomOf(1, "saved"), g.Process("g1").URL()
	signed, err := g.Token(token.Claims{AllRooms: true, Grants: token.Grants{Admin: true}, Expires: time.Now().Add(time.Hour)})
	g.check(err)
	api := admin.Client{URL: gateway, Token: signed} // The command line's calls have keys, which take another path.
	create := func() error {
		return api.Call(g.context(), "POST", "/v1/rooms", &adminpb.CreateRoom{Name: name, Metadata: new("agenda")}, new(adminpb.Room))
	}
	g.check(create())
	g.addShard()
	g.awaitWithin(2*time.Minute, func() error {
		reply, err := g.locate(0, name)
		if reply.GetClaim() != nil {
			return errors.New("the room still has its log")
		}
		return err
	})
	g.check(g.extra.Process("s1").Kill())
	g.await(func() error {
		if api.Call(g.context(), "GET", "/v1/rooms", nil, new(adminpb.Rooms)) == nil {
			return errors.New("the gateway still has both shards")
		}
		return nil
	})
	g.check(create())
}

func TestAShardThatTakesAnothersPlaceKeepsTheEarlierCordons(t *testing.T) {
	g := startGrowing(t, cluster.Config{Gateways: 1, Workers: 2})
	third := clustertest.Start(t, cluster.Config{StoreNodes: 1, Name: "third", Credentials: filepath.Dir(g.Credentials(credentials.Store))})
	g.awaitList(third, 0)
	g.admin(true, "", "workers", "drain", "--gateway", g.Process("g1").URL(), "--cordon", "w1")
	g.addShard()
	g.setShards(true, "has version 4", g.first, third.Process("s1").Listen.String())
	var cordons []uint64
	g.await(func() error {
		if g.Store().StoreID(1) != third.Store().StoreID(0) {
			return errors.New("the test's own links lack the new shard")
		}
		added, err := g.Inspect(g.context(), 1)
		cordons = added.GetCordons()
		return err
	})
	if len(cordons) != 1 {
		t.Errorf("the new shard has the cordons %v", cordons)
	}
}

func TestAGatewayThatNamesADeadShardAfterAPowerCutSaysSo(t *testing.T) {
	g := startGrowing(t, cluster.Config{Gateways: 1, Workers: 1})
	g.setShards(true, "has version 2", g.first, g.second)
	g.setShards(true, "has version 3", g.first)
	g.check(errors.Join(g.extra.Process("s1").Kill(), g.Process("s1").SaveDisk()))
	first := g.Process("s1")
	g.check(first.CutPower())
	<-first.Exited()
	g.check(errors.Join(first.RollBackDisk(), first.Restart(g.context())))
	stale := g.startStray(cluster.Gateway, g.first, g.second)
	g.await(stale.blamesItsFlags)
	g.revive(g.extra.Process("s1"))
	g.enter("ada", roomOf(1, "moved"), "ws://"+stale.listen+"/v1/signal")
}
