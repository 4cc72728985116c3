package main

import (
	"flag"
	"strings"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/cluster/clustertest"
)

var firstRelease = flag.String("first-release", "", "the lantern command of the first release, whose store embedded etcd")

func TestUpgradeFromTheFirstRelease(t *testing.T) {
	if *firstRelease == "" {
		t.Skip("needs -first-release")
	}
	this := clustertest.OwnBinary(t)
	t.Setenv("TEST_SERVER_BINARY", *firstRelease)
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
	d.install(*firstRelease, stores[0])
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
	if *firstRelease == "" {
		t.Skip("needs -first-release")
	}
	d := newDrill(t)
	stores := d.cluster.Processes(cluster.Store)
	d.wipe(stores...)
	for _, p := range stores {
		p.SetBinary(*firstRelease)
	}
	d.restart(stores...)
	d.callGoesOn(2)
}
