//go:build linux

package faults

import (
	"slices"
	"time"

	"github.com/lanternwork/lantern/audit/crowd"
	"github.com/lanternwork/lantern/audit/record"
	"github.com/lanternwork/lantern/internal/cluster"
)

// standby returns the worker that stands by for a room. If its clients know of none, it draws any other than the owner.
func (d *Injector) standby(room int) *cluster.Process {
	owner := d.owner(room)
	others := slices.DeleteFunc(d.Cluster.Processes(cluster.Worker), func(n *cluster.Process) bool { return n == owner })
	if i := slices.IndexFunc(others, func(n *cluster.Process) bool { return n.Media[0].String() == d.Crowd.Standby(crowd.RoomName(room)) }); i >= 0 {
		return others[i]
	}
	return pick(d, others...)
}

// ownerAndStandby fails the two in either order: together, during the takeover, or about when the standby is replaced.
func ownerAndStandby(d *Injector) {
	both, first := []*cluster.Process{d.owner(1), d.standby(1)}, d.Random.IntN(2)
	d.fail(both[first])
	d.wait(0, pick(d, 0, 120, 1500))
	d.fail(both[1-first])
	d.wait(2200, 3000)
}

// workerWithoutGateways fails a worker while no client can be told of that.
func workerWithoutGateways(d *Injector) {
	d.sleep(time.Second) // The last play may have changed the standbys.
	for _, n := range d.Cluster.Processes(cluster.Gateway) {
		d.hit(record.Pause, n, "")
	}
	d.fail(d.owner(1))
	d.wait(1100, 1200)
	d.mend(func(b *injection) bool { return b.node.Role == cluster.Gateway })
	d.wait(500, 1500)
}

// loseGateways kills them all, and then two owners of the distant room. Only the media can tell its people of the second standby.
func loseGateways(d *Injector) {
	d.sleep(time.Second) // The last play may have changed the standbys.
	for _, n := range d.Cluster.Processes(cluster.Gateway) {
		d.hit(record.Kill, n, "")
	}
	d.wait(1500, 1600)
	d.fail(d.owner(d.Rooms))
	successor := d.standby(d.Rooms) // No client has heard of a later one by signalling.
	d.wait(4000, 4200)
	d.fail(successor)
	d.wait(1100, 1200)
	d.mend(func(b *injection) bool { return b.node.Role == cluster.Gateway })
	d.wait(500, 1000)
}
