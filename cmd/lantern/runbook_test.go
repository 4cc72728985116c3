package main

import (
	"context"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/cluster/clustertest"
	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

// drill carries one call through the procedures of docs/runbook.md, on real processes.
type drill struct {
	*testing.T
	cluster  *cluster.Cluster
	listener *client.Client
	frames   atomic.Int64
	joins    atomic.Int64
}

func newDrill(t *testing.T) *drill { return newDrillWithShards(t, 1) }

func newDrillWithShards(t *testing.T, shards int) *drill { return newDrillWithNodes(t, 3*shards) }

func newDrillWithNodes(t *testing.T, nodes int) *drill {
	d := &drill{T: t, cluster: clustertest.Start(t, cluster.Config{
		StoreNodes: nodes, Gateways: 2, Workers: 2,
	})}
	d.listener = d.join("listener", client.Config{
		OnFrame:  func(*client.Frame) { d.frames.Add(1) },
		OnJoined: func(uint32, *signalpb.Roster) { d.joins.Add(1) },
	})
	microphone, _ := d.join("talker", client.Config{}).Publish(client.TrackConfig{Source: signalpb.Source_SOURCE_MICROPHONE})
	go func() {
		for at := time.Duration(0); t.Context().Err() == nil; at += 20 * time.Millisecond {
			_ = microphone.Write(client.Sample{Data: []byte("some opus"), Time: at, Level: 20})
			time.Sleep(20 * time.Millisecond)
		}
	}()
	d.callGoesOn(1)
	return d
}

func (d *drill) must(err error) {
	d.Helper()
	if err != nil {
		d.Fatal(err)
	}
}

func (d *drill) join(identity string, cfg client.Config) *client.Client {
	d.Helper()
	return d.joinRoom("drill", identity, cfg)
}

func (d *drill) joinRoom(room, identity string, cfg client.Config) *client.Client {
	d.Helper()
	var err error
	cfg.Gateways = d.cluster.Gateways()
	cfg.Token, err = d.cluster.Token(token.Claims{
		Room: room, Identity: identity, Grants: token.Grants{Publish: true, Subscribe: true}, Expires: time.Now().Add(time.Hour),
	})
	d.must(err)
	c, err := client.New(cfg)
	d.must(err)
	d.Cleanup(c.Close)
	ctx, cancel := context.WithTimeout(d.Context(), time.Minute)
	defer cancel()
	d.must(c.Join(ctx))
	return c
}

func (d *drill) eventually(what string, condition func() bool) {
	d.Helper()
	for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			if d.listener != nil {
				d.Log("the listener's state:", d.listener.Err())
			}
			d.Fatal("still waiting until", what)
		}
	}
}

// callGoesOn checks that changes commit, that media flows, and how often the listener has had to join.
func (d *drill) callGoesOn(joins int64) {
	d.Helper()
	d.eventually("a change commits", func() bool {
		ctx, cancel := context.WithTimeout(d.Context(), 5*time.Second)
		defer cancel()
		return d.joins.Load() >= joins && d.listener.SetAttributes(map[string]string{"at": time.Now().String()}).Wait(ctx) == nil
	})
	heard := d.frames.Load()
	d.eventually("media flows", func() bool { return d.frames.Load() > heard+5 })
	if got := d.joins.Load(); got != joins {
		d.Fatalf("the listener joined %d times, want %d", got, joins)
	}
}

func (d *drill) lantern(args ...string) string {
	d.Helper()
	output, err := d.cluster.Command(args...).CombinedOutput()
	if err != nil {
		d.Fatalf("lantern %s: %v\n%s", strings.Join(args, " "), err, output)
	}
	return string(output)
}

func (d *drill) admin(args ...string) {
	d.Helper()
	d.lantern(append(args, "--gateway", d.cluster.Processes(cluster.Gateway)[0].URL(), "--credentials", d.cluster.Credentials(credentials.Admin))...)
}

// restart starts processes together, as a store with no quorum needs.
func (d *drill) restart(processes ...*cluster.Process) {
	d.Helper()
	ctx, cancel := context.WithTimeout(d.Context(), time.Minute)
	defer cancel()
	for _, p := range processes {
		d.must(p.Restart(ctx))
	}
	for _, p := range processes {
		d.must(p.Ready(ctx))
	}
}

func (d *drill) wipe(nodes ...*cluster.Process) {
	d.Helper()
	for _, node := range nodes {
		d.must(node.Kill())
		d.must(node.EmptyDisk())
	}
}

func get(url string) string {
	response, err := http.Get(url)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return string(body)
}

// spread waits until every process has had time to see changed credentials.
func (d *drill) spread() {
	time.Sleep(1500 * time.Millisecond)
}

func TestRunbookRotateKeys(t *testing.T) {
	d := newDrill(t)
	dir := filepath.Dir(d.cluster.Credentials(credentials.Admin))
	var nodes []string
	for _, node := range d.cluster.Processes(cluster.Store) {
		nodes = append(nodes, node.Listen.String())
	}
	retire := []string{"credentials", "rotate", "retire", dir, "--store", strings.Join(nodes, ",")}
	for _, step := range []string{"add", "use"} {
		d.lantern("credentials", "rotate", step, dir)
		d.spread()
		d.callGoesOn(1)
	}
	if output := d.lantern(retire...); !strings.Contains(output, "Kept sealing key") || !strings.Contains(output, "drill") {
		t.Fatalf("the call's key was not kept:\n%s", output)
	}
	d.spread()

	// The successor must open keys that were sealed before the rotation.
	owner := d.cluster.Process(d.listener.Session().Worker)
	d.must(owner.Kill())
	d.restart(owner)
	d.callGoesOn(1)

	d.admin("rooms", "end", "drill")
	d.eventually("the old key is retired", func() bool { return !strings.Contains(d.lantern(retire...), "Kept") })
	d.must(d.join("newcomer", client.Config{}).WaitMedia(t.Context()))
}

func TestRetireRefusesToLookAtOnlySomeShards(t *testing.T) {
	c := clustertest.Start(t, cluster.Config{StoreNodes: 6, Workers: 1})
	var first []string
	for _, node := range c.Processes(cluster.Store)[:3] {
		first = append(first, node.Listen.String())
	}
	dir := filepath.Dir(c.Credentials(credentials.Admin))
	output, err := c.Command("credentials", "rotate", "retire", dir, "--store", strings.Join(first, ",")).CombinedOutput()
	if err == nil || !strings.Contains(string(output), "--store") {
		t.Errorf("%v: %s", err, output)
	}
}

func TestRunbookLoseStoreNodes(t *testing.T) {
	d := newDrill(t)
	nodes := d.cluster.Processes(cluster.Store)
	recoverWithout := func(gone string) (output string) {
		d.eventually("the store recovers", func() bool {
			out, err := d.cluster.Command("recover", "--gone", gone,
				"--credentials", d.cluster.Credentials(credentials.Store), "--peers", d.cluster.Peers(0)).CombinedOutput()
			output = string(out)
			return err == nil // It refuses while a leader has yet to step down, or a node to start.
		})
		return output
	}
	inNewEra := func(joins int64, before uint64) {
		t.Helper()
		d.callGoesOn(joins)
		if epoch := d.listener.Session().Epoch; epoch <= before {
			t.Fatalf("epoch %d follows %d", epoch, before)
		}
	}

	t.Log("replace a node")
	d.wipe(nodes[0])
	d.restart(nodes[0])
	d.callGoesOn(1)

	t.Log("one node is gone while another restarts")
	d.wipe(nodes[2])
	d.must(nodes[1].CutPower())
	d.must(nodes[1].Restart(t.Context()))
	if output := recoverWithout(nodes[2].Name); !strings.Contains(output, "same era") {
		t.Fatal(output)
	}
	d.callGoesOn(1)
	d.restart(nodes[2])

	t.Log("a majority is gone")
	epoch := d.listener.Session().Epoch
	d.wipe(nodes[1:]...)
	if output := recoverWithout(nodes[1].Name + "," + nodes[2].Name); !strings.Contains(output, "new era") {
		t.Fatal(output)
	}
	inNewEra(2, epoch)
	d.restart(nodes[1:]...)

	t.Log("all are gone")
	epoch = d.listener.Session().Epoch
	d.wipe(nodes...)
	time.Sleep(time.Second) // Eras count seconds.
	for _, node := range nodes {
		d.must(node.Restart(t.Context()))
	}
	d.must(d.cluster.Init(t.Context(), 0))
	inNewEra(3, epoch)
}
