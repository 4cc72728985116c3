//go:build linux

package faults

import (
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/lanternwork/lantern/audit/crowd"
	"github.com/lanternwork/lantern/audit/record"
	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/proto/adminpb"
)

// A play strikes some injections and waits. The injector undoes them when it returns.
type play struct {
	name       string
	needsHosts bool
	run        func(*Injector)
}

const (
	clients cluster.Role = ""

	// rush is how many join in one instant.
	rush = 60

	// Details of injections that are not undone by a restart.
	waiting     = "until the third node is back"
	byAPI       = "by the admin API"
	interrupted = "until it was killed"
)

var plays = []play{
	{"kill-worker", false, func(d *Injector) { d.hit(record.Kill, d.worker(), ""); d.wait(0, 2000) }},
	{"pause-worker", false, func(d *Injector) { d.hit(record.Pause, d.worker(), ""); d.wait(600, 3000) }},
	// It wakes about when it is declared failed.
	{"stall-worker", false, func(d *Injector) { d.hit(record.Pause, d.worker(), ""); d.wait(250, 400) }},
	{"drain-worker", false, func(d *Injector) { d.hit(record.Drain, d.worker(), "") }},
	{"drain-by-api", false, drainByAPI},
	{"several-workers", false, severalWorkers},
	{"successor", false, func(d *Injector) { d.failSuccessor(d.fail) }},
	{"drain-successor", false, func(d *Injector) {
		d.failSuccessor(func(n *cluster.Process) *injection { return d.hit(record.Drain, n, "") })
	}},
	{"fail-standby", false, func(d *Injector) { d.fail(d.standby(1)); d.wait(1500, 2500) }},
	{"drain-standby", false, func(d *Injector) { d.hit(record.Drain, d.standby(1), "") }},
	{"owner-and-standby", false, ownerAndStandby},
	{"worker-without-gateways", false, workerWithoutGateways},
	{"lose-gateways", false, loseGateways},
	{"distant-handoffs", false, distantHandoffs},
	{"kill-in-drain", false, func(d *Injector) {
		n := d.worker()
		d.hit(record.Drain, n, interrupted)
		d.wait(2, 30)
		d.hit(record.Kill, n, "")
		d.wait(1000, 2000)
	}},
	{"heavy-drain", false, heavyDrain(0, func(*Injector, *cluster.Process, *cluster.Process) {})},
	{"heavy-drain-of-a-crowd", false, heavyDrain(1, func(*Injector, *cluster.Process, *cluster.Process) {})},
	{"heavy-drain-giver-fails", false, func(d *Injector) { heavyDrain(d.Random.IntN(2), giverFails)(d) }},
	{"heavy-drain-taker-fails", false, func(d *Injector) { heavyDrain(d.Random.IntN(2), takerFails)(d) }},
	{"heavy-drain-stalls", false, func(d *Injector) { heavyDrain(d.Random.IntN(2), eitherStalls)(d) }},
	{"outage-in-drain", false, outageInDrain},
	{"rush", false, func(d *Injector) { d.Crowd.Rush(1, rush, d.Random); d.sleep(4 * time.Second) }},
	{"rush-and-worker", false, func(d *Injector) {
		d.Crowd.Rush(1, rush, d.Random)
		d.wait(0, 80)
		d.fail(d.owner(1))
		d.wait(2200, 3000)
	}},
	{"kill-gateway", false, func(d *Injector) { d.hit(record.Kill, d.gateway(), ""); d.wait(0, 1500) }},
	{"pause-gateway", false, func(d *Injector) { d.hit(record.Pause, d.gateway(), ""); d.wait(500, 3000) }},
	{"stop-gateway", false, func(d *Injector) { d.hit(record.Drain, d.gateway(), "") }},
	{"gateway-and-worker", false, func(d *Injector) { d.fail(d.gateway()); d.fail(d.worker()); d.wait(2200, 3000) }},
	{"pause-leader", false, func(d *Injector) { d.hit(record.Pause, d.stores()[0], ""); d.wait(300, 2500) }},
	{"empty-disk", false, func(d *Injector) { d.hit(record.Kill, pick(d, d.stores()[:2]...), emptyDisk); d.wait(0, 1500) }},
	{"old-disk", false, func(d *Injector) { d.hit(record.Kill, pick(d, d.stores()[:2]...), oldDisk); d.wait(0, 1500) }},
	{"ail-any-store", false, ailAnyStore},
	{"leader-and-worker", false, leaderAndWorker},
	{"lose-quorum", false, loseQuorum},
	{"stale-majority", false, staleMajority},
	{"long-outage", false, longOutage},
	{"storm", false, squall(servers...)},
	{"store-storm", false, squall(cluster.Store)},
	{"handoff-storm", false, squall(cluster.Worker, cluster.Worker, cluster.Gateway)},
	{"long-storm", false, siege},
	{"paused-stream", false, withBroadcast(pausedStream)},
	{"relayed-handoffs", false, withBroadcast(relayedHandoffs)},
	{"kill-relays", false, withBroadcast(restartRelays(record.Kill))},
	{"upgrade-relays", false, withBroadcast(restartRelays(record.Drain))},
	{"livekit-gateways", false, withCall(restartGateways)},
	{"livekit-handoffs", false, withCall(relayedHandoffs)},
	{"livekit-host", false, withCall(loseHost)},
	{"rotate-keys", false, withBroadcast(rotateKeys)},

	{"cut-any-node", true, cutAnyNode},
	{"cut-any-from-clients", true, cutFromClients},
	{"long-silence", true, longSilence},
	{"rush-through-a-cut", true, func(d *Injector) {
		gateway, owner := d.gateway(), d.owner(1).Name
		d.inject(record.Cut, gateway, "from "+owner, func() { d.check(d.Hosts.Cut(gateway.Name, []string{owner})) })
		d.Crowd.Rush(1, rush, d.Random)
		d.wait(6000, 6500)
	}},
	{"cut-worker", true, cutting((*Injector).worker, cluster.Store, cluster.Gateway, cluster.Worker, clients)},
	{"cut-worker-from-servers", true, cutting((*Injector).worker, cluster.Store, cluster.Gateway, cluster.Worker)},
	{"cut-worker-from-store", true, func(d *Injector) {
		d.sleep(rest) // For 3 s after an outage or a mass silence, such a worker rightly keeps its rooms.
		cutting((*Injector).worker, cluster.Store)(d)
	}},
	{"cut-half-the-fleet", true, cutHalfTheFleet},
	// Longer than the rooms wait before they move. The store has its quorum, so nothing may be refused.
	{"cut-half-the-fleet-for-long", true, func(d *Injector) {
		for _, n := range d.halfTheFleet() {
			d.cut(n, cluster.Store)
		}
		d.wait(4500, 5500)
	}},
	{"outage-hides-drain", true, outageHidesDrain},
	{"cut-gateway-from-servers", true, cutting((*Injector).gateway, cluster.Store, cluster.Worker)},
	{"cut-leader-from-peers", true, cutting(func(d *Injector) *cluster.Process { return d.stores()[0] }, cluster.Store)},
	{"cut-worker-from-clients", true, cutting(func(d *Injector) *cluster.Process { return d.owner(1) }, clients)},
	{"split-store", true, func(d *Injector) {
		for _, n := range d.stores()[:2] {
			d.cut(n, cluster.Store)
		}
		d.wait(2500, 7500) // TCP retries ever less often meanwhile.
	}},
}

// owner returns the worker that has a room.
func (d *Injector) owner(room int) *cluster.Process {
	if n := d.Cluster.Process(d.Crowd.Owner(crowd.RoomName(room))); n != nil {
		return n
	}
	return pick(d, d.Cluster.Processes(cluster.Worker)...)
}

// worker draws one that has rooms, with a bias for the large room's.
func (d *Injector) worker() *cluster.Process {
	return d.owner(pick(d, 1, d.Random.IntN(d.Rooms), d.Random.IntN(d.Rooms)))
}

func (d *Injector) gateway() *cluster.Process {
	return pick(d, d.Cluster.Processes(cluster.Gateway)...)
}

// stores returns the leader, then the followers.
func (d *Injector) stores() []*cluster.Process {
	nodes, leader := d.Cluster.Processes(cluster.Store), d.shard().GetLeader()
	first := max(0, slices.IndexFunc(nodes, func(n *cluster.Process) bool { return n.Name == leader }))
	return slices.Concat(nodes[first:], nodes[:first])
}

func cutting(choose func(*Injector) *cluster.Process, from ...cluster.Role) func(*Injector) {
	return func(d *Injector) {
		d.cut(choose(d), from...)
		d.wait(2300, 3000)
	}
}

func drainByAPI(d *Injector) {
	n := d.worker()
	b := d.inject(record.Drain, n, byAPI, func() { d.admin(http.MethodPut, "/v1/workers/"+n.Name+"/drain", new(adminpb.Workers)) })
	drained := crowd.Await(d.ctx, timeout, func() bool {
		var list adminpb.Workers
		return d.admin(http.MethodGet, "/v1/workers", &list) &&
			!slices.ContainsFunc(list.Workers, func(w *adminpb.Worker) bool { return w.Name == n.Name && w.Rooms > 0 })
	})
	if !drained {
		d.Recorder.Incident(b.From, true, "%s still has rooms %v into its drain", n.Name, timeout)
	}
}

func severalWorkers(d *Injector) {
	workers := d.Cluster.Processes(cluster.Worker)
	for _, i := range d.Random.Perm(len(workers))[:pick(d, 2, 3)] {
		d.fail(workers[i])
	}
	d.wait(2200, 3000)
}

// cutHalfTheFleet parts three workers from the store. The gateways still hear them, so no room
// may move: the injection is recorded against the store, and excuses no worker's failure.
func cutHalfTheFleet(d *Injector) {
	d.cutStoreFrom(d.stores(), d.halfTheFleet())
	d.wait(500, 1200)
}

func (d *Injector) halfTheFleet() []*cluster.Process {
	workers := d.Cluster.Processes(cluster.Worker)
	first := slices.Index(workers, d.worker())
	return slices.Concat(workers[first:], workers[:first])[:len(workers)/2]
}

func (d *Injector) cutStoreFrom(stores, workers []*cluster.Process) {
	d.inject(record.Cut, stores[0], fmt.Sprint("and its peers from ", names(workers)), func() {
		for _, n := range slices.Backward(stores) {
			d.check(d.Hosts.Cut(n.Name, names(workers)))
		}
	})
}

// failSuccessor strikes a worker, and then the first to take one of its rooms, as soon as a client hears of it.
func (d *Injector) failSuccessor(first func(*cluster.Process) *injection) {
	n, moves := d.worker(), d.Crowd.Moves()
	first(n)
	for timeout := time.After(3 * time.Second); ; {
		select {
		case <-timeout:
			return
		case move := <-moves:
			if move.From == n.Name && move.To != n.Name {
				d.fail(d.Cluster.Process(move.To))
				d.wait(1000, 2500)
				return
			}
		}
	}
}

func leaderAndWorker(d *Injector) {
	leader, worker := d.stores()[0], d.worker()
	d.fail(worker)
	d.wait(0, pick(d, 0, 320))
	if d.Random.IntN(2) == 0 {
		d.hit(record.Pause, leader, "")
	} else {
		d.hit(record.Kill, leader, pick(d, keptDisk, emptyDisk, oldDisk))
	}
	d.wait(2200, 3000)
}

// loseQuorum kills two or three nodes, of which one loses its disk. A worker fails meanwhile.
func loseQuorum(d *Injector) {
	stores, worker := d.stores(), d.worker()
	disks := []string{pick(d, emptyDisk, oldDisk), keptDisk, keptDisk}
	for i, n := range d.Random.Perm(len(stores))[:pick(d, 2, 3)] {
		d.hit(record.Kill, stores[n], disks[i])
	}
	d.wait(1200, 1500)
	d.probe()
	d.fail(worker)
	d.wait(1500, 2000)
}

// staleMajority is how plain Raft loses acknowledged writes: two nodes commit
// while the third sleeps, one of the two forgets, and the other is away when
// the forgetful one and the sleeper meet again.
func staleMajority(d *Injector) {
	stores := d.stores()
	d.hit(record.Pause, stores[2], "")
	d.wait(1000, 1500)
	away := d.hit(record.Pause, stores[0], "")
	forgetful := d.hit(record.Kill, stores[1], pick(d, emptyDisk, oldDisk))
	// Together the two must not serve, so the forgetful one goes on counting as down.
	barred := d.inject(record.Kill, forgetful.node, waiting, func() {})
	d.mend(func(b *injection) bool { return b != away && b != barred })
	d.wait(2500, 3000)
}

// longOutage outlasts an index block of the surging camera, so that its viewer's
// slot must roll. A gateway dies and a drain starts meanwhile. Then the room's
// owner fails, before the store can hear of the roll.
func longOutage(d *Injector) {
	stores, owner := d.stores(), d.owner(0)
	d.Crowd.Surge.Store(true)
	defer d.Crowd.Surge.Store(false)
	d.sleep(500 * time.Millisecond)
	for _, n := range stores[d.Random.IntN(2):][:2] {
		d.hit(record.Pause, n, "")
	}
	d.wait(3000, 4000)
	d.hit(record.Kill, d.gateway(), "")
	if other := d.owner(1); other != owner {
		d.hit(record.Drain, other, "")
	}
	d.wait(9000, 9500)
	d.probe()
	d.fail(owner)
	d.mend(func(b *injection) bool { return b.node.Role == cluster.Store })
	d.wait(1500, 2000)
}
