package main

import (
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/cluster/clustertest"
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

// Upgrades under load, with the released clients too, are in internal/sim.
func TestUpgradeFromTheLastRelease(t *testing.T) {
	released, this := clustertest.Release(t, clustertest.LastRelease), clustertest.OwnBinary(t)
	t.Setenv("TEST_SERVER_BINARY", released)
	d := newDrill(t)
	servers := slices.Concat(d.cluster.Processes(cluster.Store), d.cluster.Processes(cluster.Gateway), d.cluster.Processes(cluster.Worker))
	rooms := []*busyRoom{d.busyRoom("before")}
	var barred []string
	// Each step leaves a room and a removal behind, which all later steps must keep.
	step := func(binary string, p *cluster.Process) {
		t.Helper()
		t.Log("restart", p.Name, "with", binary)
		name := fmt.Sprint("step-", len(rooms))
		rooms = append(rooms, d.busyRoom(name))
		pass := d.sign(token.Claims{Room: "drill", Identity: name, Grants: token.Grants{Subscribe: true}})
		if _, code := d.enter(pass); code != 0 || d.status("DELETE", "/drill/participants/"+name, "") != http.StatusOK {
			t.Fatal("want somebody to get in, and to be removed")
		}
		barred = append(barred, pass)
		d.install(binary, p)
		d.check(rooms...)
		for i, pass := range barred {
			if _, code := d.enter(pass); code != forbidden {
				t.Fatalf("the removal of step %d no longer holds", i+1)
			}
		}
	}

	t.Log("until the upgrade is finished, a rollback is free")
	allButOne := servers[:len(servers)-1]
	for _, p := range allButOne {
		step(this, p)
	}
	for _, p := range slices.Backward(allButOne) {
		step(released, p)
	}

	t.Log("the whole upgrade, with a crash of the last old worker and one of a new")
	var keys sync.Map
	d.must(d.join("keyed", client.Config{Trace: client.Trace{Keys: func(k client.Keys) { keys.Store(string(k.WorkerKey), nil) }}}).WaitMedia(t.Context()))
	crash := func() {
		owner := d.cluster.Process(d.listener.Session().Worker)
		d.must(owner.Kill())
		d.restart(owner)
		d.check(rooms...)
	}
	for _, p := range allButOne {
		step(this, p)
	}
	crash()
	step(this, servers[len(servers)-1])
	crash()
	step(this, servers[0])
	handshakes := 0
	for range keys.Range {
		handshakes++
	}
	if handshakes != 1 {
		t.Errorf("a participant made %d handshakes", handshakes)
	}
}
