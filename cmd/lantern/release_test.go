package main

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/cluster/clustertest"
	"github.com/lanternwork/lantern/internal/knownbug"
	"github.com/lanternwork/lantern/token"
)

func TestUpgradeFromTheFirstRelease(t *testing.T) {
	first := clustertest.Release(t, clustertest.FirstRelease)
	this := clustertest.OwnBinary(t)
	t.Setenv("TEST_SERVER_BINARY", first)
	d := newDrill(t)
	stores := d.cluster.Processes(cluster.Store)
	rooms := []*busyRoom{d.busyRoom("before", false)}
	d.check(rooms...)

	t.Log("a store node that is upgraded alone waits, says why, and harms nothing")
	upgradeAlone := func() {
		stores[0].SetBinary(this)
		d.must(stores[0].Drain())
		d.must(stores[0].Restart(t.Context()))
		d.eventually("its /readyz names an earlier build", func() bool {
			return strings.Contains(get("http://"+stores[0].Ops.String()+"/readyz"), "runs an earlier build")
		})
		d.check(rooms...)
	}
	upgradeAlone()
	t.Log("it can still go back")
	d.install(first, stores[0])
	upgradeAlone()

	t.Log("the store's nodes restart together")
	began, heard := time.Now(), d.frames.Load()
	for _, p := range stores[1:] {
		p.SetBinary(this)
		d.must(p.Drain())
	}
	d.restart(stores[1:]...)
	d.must(stores[0].Ready(t.Context()))
	t.Logf("that took %v, in which the listener got %d frames", time.Since(began), d.frames.Load()-heard)
	d.check(rooms...)

	t.Log("gateways and workers follow one at a time")
	d.install(this, d.cluster.Processes(cluster.Gateway)...)
	d.install(this, d.cluster.Processes(cluster.Worker)...)
	d.check(rooms...)
}

// Workers and gateways go back as ever. The store is founded again, and its rooms' people join again.
func TestRollBackToTheFirstRelease(t *testing.T) {
	first := clustertest.Release(t, clustertest.FirstRelease)
	d := newDrill(t)
	stores := d.cluster.Processes(cluster.Store)
	d.wipe(stores...)
	for _, p := range stores {
		p.SetBinary(first)
	}
	d.restart(stores...)
	d.callGoesOn(2)
}

// Upgrades under load, with the released clients too, are in internal/sim.
func TestUpgradeFromTheSecondRelease(t *testing.T) {
	second, this := clustertest.Release(t, clustertest.SecondRelease), clustertest.OwnBinary(t)
	t.Setenv("TEST_SERVER_BINARY", second)
	d := newDrill(t)
	servers := slices.Concat(d.cluster.Processes(cluster.Store), d.cluster.Processes(cluster.Gateway), d.cluster.Processes(cluster.Worker))
	rooms := []*busyRoom{d.busyRoom("before", false)}
	var barred []string
	// Each step leaves a room and a removal behind, which all later steps must keep.
	step := func(binary string, p *cluster.Process) {
		t.Helper()
		t.Log("restart", p.Name, "with", binary)
		name := fmt.Sprint("step-", len(rooms))
		rooms = append(rooms, d.busyRoom(name, false))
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

	t.Log("until the last worker is upgraded, a rollback is free")
	allButOne := servers[:len(servers)-1]
	for _, p := range allButOne {
		step(this, p)
	}
	for _, p := range slices.Backward(allButOne) {
		step(second, p)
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

func TestADrainFromAnOldWorkerKeepsTheKeysAfterTheStoreHasRestarted(t *testing.T) {
	second := clustertest.Release(t, clustertest.SecondRelease) // It may skip the test, which the mark would take for a pass.
	knownbug.Expect(t, "the drain cost a handshake")
	t.Setenv("TEST_SERVER_BINARY", second)
	d, this := newDrill(t), clustertest.OwnBinary(t)
	stores := d.cluster.Processes(cluster.Store)
	d.install(this, slices.Concat(stores, d.cluster.Processes(cluster.Gateway))...)
	owner := func() *cluster.Process { return d.cluster.Process(d.listener.Session().Worker) }
	d.install(this, owner())
	d.install(second, owner())
	d.install(this, owner())

	for _, p := range stores {
		d.must(p.Kill())
	}
	d.restart(stores...)
	d.callGoesOn(1)
	before := d.listener.Stats().Reconnects
	if d.install(this, owner()); d.listener.Stats().Reconnects > before {
		t.Error("the drain cost a handshake")
	}
}
