package gateway_test

import (
	"strings"
	"testing"
	"time"
)

// A rollout would otherwise replace every gateway before the store could say that this one is blind.
func TestAGatewayIsNotReadyBeforeItHasHeardAWorker(t *testing.T) {
	l := startLive(t, 1)
	worker, gateway := l.Process("w1"), l.Process("g1")
	l.enter("r", "ada")
	must(t, worker.Pause())
	must(t, gateway.Kill())
	<-gateway.Exited()
	must(t, gateway.Restart(t.Context()))
	for began := time.Now(); time.Since(began) < time.Second; time.Sleep(10 * time.Millisecond) {
		if says := l.readiness(gateway); strings.TrimSpace(says) == "ok" {
			t.Fatal("it is ready")
		}
	}
	contains(t, l.readiness(gateway), "has yet to reach a worker")
	must(t, worker.Resume())
	must(t, gateway.Ready(t.Context()))
}

func TestACordonedWorkerIsNeverReadyAfterARestart(t *testing.T) {
	l := startLive(t, 2)
	worker := l.Process("w1")
	l.cli("workers", "drain", "--cordon", worker.Name)
	for range 3 {
		must(t, worker.Drain())
		must(t, worker.Restart(t.Context()))
		for says, began := "", time.Now(); !strings.Contains(says, "cordoned"); says = l.readiness(worker) {
			if strings.TrimSpace(says) == "ok" || time.Since(began) > timeout {
				t.Fatalf("its /readyz says %q", says)
			}
		}
	}
}

// The store counts reports, and finds gateways blind, by these names.
func TestTheStoreCanTellTwoGatewaysOfOneNameApart(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		r.startGateway()
		time.Sleep(time.Second)
		r.store.mu.Lock()
		defer r.store.mu.Unlock()
		if names := r.store.greeted; len(names) != 2 || names[0] == names[1] {
			t.Errorf("they greeted it as %q", names)
		}
	})
}
