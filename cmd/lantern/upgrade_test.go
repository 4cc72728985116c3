package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/cluster/clustertest"
	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/shardlist"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

// busyRoom has one participant, who changes an attribute again and again.
type busyRoom struct {
	*client.Client
	name string

	mu      sync.Mutex
	changes int
}

func (d *drill) busyRoom(name string) *busyRoom {
	r := &busyRoom{Client: d.joinRoom(name, "writer", client.Config{}), name: name}
	go func() {
		for d.Context().Err() == nil && r.Err() == nil {
			r.mu.Lock()
			if r.SetAttributes(map[string]string{"n": strconv.Itoa(r.changes + 1)}).Wait(d.Context()) == nil {
				r.changes++
			}
			r.mu.Unlock()
			time.Sleep(10 * time.Millisecond)
		}
	}()
	return r
}

// check compares what a room's owner tells a newcomer with what was acknowledged.
func (d *drill) check(rooms ...*busyRoom) {
	d.Helper()
	d.callGoesOn(1)
	for _, r := range rooms {
		d.eventually(r.name+" has changed", func() bool {
			r.mu.Lock()
			defer r.mu.Unlock()
			return r.changes > 0
		})
		r.mu.Lock()
		rosters := make(chan *signalpb.Roster, 1)
		reader := d.joinRoom(r.name, "reader", client.Config{OnJoined: func(_ uint32, roster *signalpb.Roster) { rosters <- roster }})
		roster, changes := <-rosters, r.changes
		r.mu.Unlock()
		reader.Close()

		if writer := roster.Participants[0]; writer.Id != 1 || writer.Attributes["n"] != strconv.Itoa(changes) {
			d.Fatalf("after %d changes, %s has %v", changes, r.name, writer)
		}
	}
}

func (d *drill) install(binary string, processes ...*cluster.Process) {
	d.Helper()
	for _, p := range processes {
		p.SetBinary(binary)
		d.must(p.Drain())
		d.restart(p)
		d.callGoesOn(1)
	}
}

// upgradeDrill is a drill on a cluster that the last release founded. Every step
// leaves a busy room and a removal behind, which all later steps must keep.
type upgradeDrill struct {
	*drill
	released, this string
	// servers are in the order of an upgrade.
	servers []*cluster.Process
	rooms   []*busyRoom
	barred  []string
	// keys has those of each handshake that one participant has made.
	keys sync.Map
}

func newUpgradeDrill(t *testing.T, shards int) *upgradeDrill {
	d := &upgradeDrill{released: clustertest.Release(t, clustertest.LastRelease), this: clustertest.OwnBinary(t)}
	t.Setenv("TEST_SERVER_BINARY", d.released)
	d.drill = newDrillWithShards(t, shards)
	d.servers = slices.Concat(d.cluster.Processes(cluster.Store), d.cluster.Processes(cluster.Gateway), d.cluster.Processes(cluster.Worker))
	trace := client.Trace{Keys: func(k client.Keys) { d.keys.Store(string(k.WorkerKey), nil) }}
	d.must(d.join("keyed", client.Config{Trace: trace}).WaitMedia(t.Context()))
	return d
}

func (d *upgradeDrill) step(what string, act func()) {
	d.Helper()
	d.Log(what)
	name := fmt.Sprint("step-", len(d.rooms))
	d.rooms = append(d.rooms, d.busyRoom(name))
	pass := d.sign(token.Claims{Room: "drill", Identity: name, Grants: token.Grants{Subscribe: true}})
	if d.enter(pass) != 0 || d.status("DELETE", "/drill/participants/"+name, "") != http.StatusOK {
		d.Fatal("want somebody to get in, and to be removed")
	}
	d.barred = append(d.barred, pass)
	act()
	d.check(d.rooms...)
	for i, pass := range d.barred {
		if d.enter(pass) != forbidden {
			d.Fatalf("the removal of step %d no longer holds", i+1)
		}
	}
}

func (d *upgradeDrill) replace(p *cluster.Process, binary string) {
	d.Helper()
	d.step("restart "+p.Name+" with "+binary, func() { d.install(binary, p) })
}

func (d *upgradeDrill) crashOwner() {
	d.Helper()
	owner := d.cluster.Process(d.listener.Session().Worker)
	d.step("kill "+owner.Name, func() {
		d.must(owner.Kill())
		d.restart(owner)
	})
}

// says runs one of this build's admin commands, and checks whether it succeeds and what it prints.
func (d *upgradeDrill) says(command string, succeeds bool, want string) {
	d.Helper()
	args := append(strings.Fields(command), "--gateway", d.cluster.Processes(cluster.Gateway)[0].URL(), "--credentials", d.cluster.Credentials(credentials.Admin))
	if output, err := exec.CommandContext(d.Context(), d.this, args...).CombinedOutput(); (err == nil) != succeeds || !strings.Contains(string(output), want) {
		d.Fatalf("lantern %s: %v, want %q in:\n%s", command, err, want, output)
	}
}

func (d *upgradeDrill) wantOneHandshake() {
	d.Helper()
	handshakes := 0
	for range d.keys.Range {
		handshakes++
	}
	if handshakes != 1 {
		d.Errorf("a participant made %d handshakes", handshakes)
	}
}

// Upgrades under load, with the released clients too, are in internal/sim.
func TestRunbookUpgradeFromTheLastRelease(t *testing.T) {
	d := newUpgradeDrill(t, 1)
	d.says("upgrade finish", false, "first upgrade the gateway")
	last := d.servers[len(d.servers)-1]
	for _, p := range d.servers[:len(d.servers)-1] {
		d.replace(p, d.this)
	}
	for _, node := range d.cluster.Processes(cluster.Store) {
		d.eventually(node.Name+" knows the id of every disk", func() bool {
			var stamp struct{ Disks map[string]uint64 }
			text, err := os.ReadFile(filepath.Join(node.Disk(), "current.json"))
			return err == nil && json.Unmarshal(text, &stamp) == nil && len(stamp.Disks) == 3
		})
	}
	d.says("status", true, "is unfinished: upgrade or stop worker "+last.Name+",")
	d.says("upgrade finish", false, "first upgrade or stop worker "+last.Name+"\n")
	d.crashOwner()
	d.replace(last, d.this)
	d.says("status", true, "is unfinished: run")
	finished := fmt.Sprintf("  %d\n", version.Current)
	d.step("finish, twice", func() {
		d.says("upgrade finish", true, finished)
		d.says("upgrade finish", true, finished)
	})
	d.says("status", true, finished)
	d.crashOwner()
	d.replace(d.servers[0], d.this)

	for role, p := range map[string]*cluster.Process{"worker": last, "gateway": d.cluster.Processes(cluster.Gateway)[1]} {
		d.step("an older "+role+" is refused", func() {
			p.SetBinary(d.released)
			d.must(p.Drain())
			d.must(p.Restart(t.Context()))
			d.eventually("its /readyz says why", func() bool {
				return strings.Contains(get("http://"+p.Ops.String()+"/readyz"), role+" "+p.Name+" is too old for this cluster")
			})
			d.callGoesOn(1)
			d.install(d.this, p)
		})
	}
	d.wantOneHandshake()
}

// Ada joins under the last release, and Bob is moved by it too.
func TestSessionsAndLocksOfTheLastReleaseServeForMoves(t *testing.T) {
	d := newUpgradeDrill(t, 1)
	ask := func(method, path, body string) {
		t.Helper()
		if status, answer := d.call(method, path, body, ""); status >= http.StatusBadRequest {
			t.Fatalf("%s %s gets %d: %s", method, path, status, answer)
		}
	}
	move := func(from, to string, people ...*client.Client) {
		t.Helper()
		ask("POST", "/"+from+"/move", fmt.Sprintf(`{"to": %q, "everybody": true}`, to))
		for _, p := range people {
			d.eventually("everybody is in "+to, func() bool { return p.Session().Room == to && len(p.Roster().Participants) >= len(people) })
		}
	}
	ask("POST", "", `{"name": "group", "policy": {"locked": true}}`)
	ada, bob := d.joinRoom("class", "ada", client.Config{}), d.joinRoom("lobby", "bob", client.Config{})
	ask("PATCH", "/lobby/participants/bob/grants", `{"microphone": false}`)
	move("lobby", "class", bob)

	d.install(d.this, d.servers...)
	d.says("upgrade finish", true, fmt.Sprintf("  %d\n", version.Current))
	d.eventually("the class's owner takes moves", func() bool {
		return d.status("POST", "/class/move", `{"to": "group", "identities": ["ada"]}`) == http.StatusOK
	})
	move("class", "group", ada, bob)
	move("group", "class", ada, bob)
	for _, p := range ada.Roster().Participants {
		if muted := !room.MayPublish(p.Grants, signalpb.Source_SOURCE_MICROPHONE); muted != (p.Identity == "bob") {
			t.Errorf("back in the class, %s has %v", p.Identity, p.Grants)
		}
	}
}

func TestRunbookRollBackBeforeTheUpgradeIsFinished(t *testing.T) {
	d := newUpgradeDrill(t, 1)
	for _, p := range d.servers {
		d.replace(p, d.this)
	}
	d.crashOwner()
	for _, p := range slices.Backward(d.servers) {
		d.replace(p, d.released)
	}
	d.crashOwner()
	d.wantOneHandshake()
}

func TestShardsOfTheLastReleaseKeepTheirPlacesAndGetOneList(t *testing.T) {
	d := newUpgradeDrill(t, 2)
	for shard := range 2 {
		name := "busy"
		for shardlist.Position(name, 2) != shard {
			name += "x"
		}
		d.rooms = append(d.rooms, d.busyRoom(name))
	}
	d.step("upgrade", func() { d.install(d.this, d.servers...) })
	d.step("finish", func() { d.says("upgrade finish", true, fmt.Sprintf("  %d\n", version.Current)) })
	for shard := range 2 {
		d.eventually("each shard has the list", func() bool {
			status, _ := d.cluster.Inspect(t.Context(), shard)
			stores := []uint64{uint64(d.cluster.Store().StoreID(0)), uint64(d.cluster.Store().StoreID(1))}
			return shardlist.Is(status.GetList(), stores)
		})
	}
	d.crashOwner()
	d.wantOneHandshake()
}

func TestAShardThatIsFoundedAgainDuringAnUpgradeKeepsTheVersion(t *testing.T) {
	for name, upgraded := range map[string][]cluster.Role{
		"the workers are older": {cluster.Store, cluster.Gateway},
		"every server is new":   {cluster.Store, cluster.Gateway, cluster.Worker},
	} {
		t.Run(name, func(t *testing.T) {
			d := newUpgradeDrill(t, 1)
			for _, role := range upgraded {
				d.install(d.this, d.cluster.Processes(role)...)
			}
			d.foundAgain(nil)
			d.says("status", true, "is unfinished")
			d.callGoesOn(2)
			stops := []func(*cluster.Process) error{(*cluster.Process).Kill, (*cluster.Process).Drain}
			for i, worker := range d.cluster.Processes(cluster.Worker) {
				worker.SetBinary(d.released)
				d.must(stops[i%len(stops)](worker))
				d.restart(worker)
				d.callGoesOn(2)
			}
			d.must(d.joinRoom("afterwards", "ada", client.Config{}).WaitMedia(t.Context()))
		})
	}
}

// foundAgain empties the first shard's disks, restarts its nodes and any other processes, and founds it.
func (d *upgradeDrill) foundAgain(others []*cluster.Process, args ...string) {
	d.Helper()
	era, nodes := d.era(), d.cluster.Processes(cluster.Store)[:3]
	before, err := d.cluster.Inspect(d.Context(), 0)
	d.must(err)
	earlier := map[uint64]bool{}
	for _, w := range before.GetWorkers() {
		earlier[w.GetHello().GetWorker().GetId()] = true
	}
	id, place := d.cluster.StoreID(0), shardlist.Place{Shards: uint32(d.cluster.Store().Count())}
	d.wipe(nodes...)
	for _, p := range others {
		d.must(p.CutPower())
	}
	for _, p := range slices.Concat(nodes, others) {
		d.must(p.Restart(d.Context()))
	}
	for shard := 1; shard < d.cluster.Store().Count(); shard++ {
		d.eventually("a worker has reached the other shard", func() bool {
			status, _ := d.cluster.Inspect(d.Context(), shard)
			return slices.ContainsFunc(status.GetWorkers(), func(w *clusterpb.WorkerStatus) bool { return !earlier[w.GetHello().GetWorker().GetId()] })
		})
	}
	args = append(args, "--credentials", d.cluster.Credentials(credentials.Store), "--peers", d.cluster.Peers(0), "--id", id.String(), "--shard", place.String())
	if output, err := d.cluster.CommandOf(d.this, append([]string{"init"}, args...)...).CombinedOutput(); err != nil {
		d.Fatalf("%v: %s", err, output)
	}
	d.eventually("the shard is back", func() bool {
		status, _ := d.cluster.Inspect(d.Context(), 0)
		return status.GetEra() > era
	})
}

func TestAShardThatIsFoundedAgainAfterAPowerCutTakesAnothersVersion(t *testing.T) {
	foundAgainAfterAPowerCut(t, 2)
}

// With one shard, no disk or process is left that knows the version, so the operator says it.
func TestAShardThatIsFoundedAgainAfterAPowerCutKeepsTheVersion(t *testing.T) {
	foundAgainAfterAPowerCut(t, 1, "--upgrading")
}

func foundAgainAfterAPowerCut(t *testing.T, shards int, args ...string) {
	d := newUpgradeDrill(t, shards)
	d.install(d.this, d.servers...)
	// Any other shard comes back last, so the servers have greeted the empty one by then.
	d.foundAgain(slices.Concat(d.cluster.Processes(cluster.Gateway), d.cluster.Processes(cluster.Worker), d.cluster.Processes(cluster.Store)[3:]), args...)
	status, err := d.cluster.Inspect(t.Context(), 0)
	d.must(err)
	if status.GetVersion() != version.Previous {
		t.Error("the rollback is closed")
	}
}
