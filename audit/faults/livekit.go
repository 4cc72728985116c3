//go:build linux

package faults

import (
	"fmt"

	"github.com/lanternwork/lantern/audit/record"
	"github.com/lanternwork/lantern/internal/cluster"
)

// withCall plays a script around the call of LiveKit's clients that goes on through all plays.
func withCall(script func(onAir)) func(*Injector) {
	return func(d *Injector) { script(onAir{Injector: d, listener: d.Call, room: d.Call.Room}) }
}

// restartGateways strikes each in turn, and so every call. None of that may stop a call's sound.
func restartGateways(a onAir) {
	for _, n := range a.Cluster.Processes(cluster.Gateway) {
		action := pick(a.Injector, record.Kill, record.Drain, record.Pause)
		a.listen(fmt.Sprintf("a %s of %s", action, n.Name), true, func() {
			a.hit(action, n, "")
			if action == record.Pause {
				a.wait(6000, 8000) // Its clients leave it meanwhile.
			}
			a.mend(func(*injection) bool { return true })
			a.settle()
		})
	}
}

// loseHost kills a gateway and a relay together with the room's worker.
func loseHost(a onAir) {
	a.listen("the loss of a worker, a gateway and a relay", false, func() {
		relay, from := pick(a.Injector, a.Cluster.Processes(cluster.Relay)...), a.Recorder.Now()
		a.check(relay.Kill())
		a.hit(record.Kill, a.gateway(), "")
		a.strikeOwner(record.Kill)
		a.awaitExit(relay, from)
		a.check(relay.Restart(a.ctx))
	})
}
