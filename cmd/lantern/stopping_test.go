package main

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/cluster/clustertest"
	"github.com/lanternwork/lantern/proto/logpb"
)

// openRooms starts meetings that wait for their first person.
func (d *drill) openRooms(count int) {
	for i := range count {
		d.does("POST", "", fmt.Sprintf(`{"name": "room-%d", "temporary": true, "policy": {"arrival_timeout": 600}}`, i))
	}
}

func (d *drill) claims() (claims []*logpb.Claim) {
	shard, _ := d.cluster.Inspect(d.Context(), 0) // Without an answer there are none.
	for _, r := range shard.GetRooms() {
		claims = append(claims, r.GetClaim())
	}
	return claims
}

// At its usual pace this drain takes 6 s.
func TestAWorkerWithADeadlineHandsOverEveryRoomBeforeItIsKilled(t *testing.T) {
	const rooms, deadline = 1200, 4 * time.Second
	args := map[cluster.Role][]string{cluster.Worker: {"--stop-deadline", deadline.String(), "--capacity", "60000"}}
	d := &drill{T: t, cluster: clustertest.Start(t, cluster.Config{StoreNodes: 1, Gateways: 1, Workers: 1, Args: args})}
	d.openRooms(rooms)
	other, err := d.cluster.Add(cluster.Worker)
	d.must(err)
	d.must(other.Ready(t.Context()))
	stopping := d.cluster.Process("w1")
	d.must(stopping.Drain())
	select {
	case <-stopping.Exited():
	case <-time.After(deadline):
		d.must(stopping.Kill())
	}
	d.eventually("every room has moved", func() bool {
		claims := d.claims()
		return len(claims) == rooms && !slices.ContainsFunc(claims, func(c *logpb.Claim) bool { return c.GetOwner().GetName() != other.Name })
	})
	if crashed := slices.DeleteFunc(d.claims(), func(c *logpb.Claim) bool { return c.GetCause() == logpb.Claim_CAUSE_DRAINED }); len(crashed) > 0 {
		t.Errorf("%d of %d rooms were still on the worker when it was killed", len(crashed), rooms)
	}
}

func TestRoomsDoNotStayOnTheFirstWorkerBack(t *testing.T) {
	t.Parallel()
	d := &drill{T: t, cluster: clustertest.Start(t, cluster.Config{StoreNodes: 1, Gateways: 1, Workers: 3})}
	d.openRooms(30)
	workers := d.cluster.Processes(cluster.Worker)
	roomsOn := func(p *cluster.Process) int {
		return len(slices.DeleteFunc(d.claims(), func(c *logpb.Claim) bool { return c.GetOwner().GetName() != p.Name }))
	}
	for _, p := range workers {
		d.must(p.Kill())
	}
	d.restart(workers[0])
	d.eventually("the first worker back has every room", func() bool { return roomsOn(workers[0]) == 30 })
	d.restart(workers[1:]...)
	d.eventually("the rooms have spread", func() bool { return min(roomsOn(workers[0]), roomsOn(workers[1]), roomsOn(workers[2])) >= 8 })
}
