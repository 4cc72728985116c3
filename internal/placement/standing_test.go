package placement

import (
	"testing"
	"time"
)

// A worker is ready by its standing, so a room that is asked for just then must find it.
func TestANewWorkerIsUnlinkedUntilItCanBeGivenARoom(t *testing.T) {
	f := newFleet(t, 0)
	f.run(5 * time.Second)
	fresh := f.add()
	fresh.neverLinked = true
	f.run(time.Second)
	if !f.WorkerStanding(fresh.id()).Unlinked {
		t.Error("it would be ready before its heartbeat has told of a gateway")
	}
	fresh.neverLinked = false
	f.until(func() bool { return !f.WorkerStanding(fresh.id()).Unlinked })
	f.populate(1, 2)
	if len(f.owners) != 1 {
		t.Error("it is ready, and got no room")
	}
}

func TestANewWorkerAwaitsNoLinkWhileThereIsNoGateway(t *testing.T) {
	f := newFleet(t, 0)
	f.gateways = 0
	fresh := f.add()
	fresh.neverLinked = true
	f.run(time.Second)
	if f.WorkerStanding(fresh.id()).Unlinked {
		t.Error("it would never be ready")
	}
}

func TestANewLeaderAwaitsItsGatewaysBeforeItExcusesALink(t *testing.T) {
	f := newFleet(t, 0)
	lost := f.add()
	lost.neverLinked = true
	f.run(5 * time.Second)
	f.elect()
	f.gateways = 0
	f.run(100 * time.Millisecond)
	f.gateways = 2
	f.run(100 * time.Millisecond)
	if !f.WorkerStanding(lost.id()).Unlinked {
		t.Error("it would be ready, though no gateway has ever reached it")
	}
}
