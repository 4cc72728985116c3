package scenario

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

// Draw returns the text of a random fault scenario that fits on 4 cores.
//
// Its faults come in episodes, some of which overlap two faults. Each stays
// within what lantern promises to survive, and is repaired before the next, so
// that every draw should pass.
func Draw(seed uint64) string {
	d := &drawing{Rand: rand.New(rand.NewPCG(seed, 0)), at: 2 * time.Second}
	episodes := []func(){
		d.workerFailure, d.workerFailure, d.successorFailure, d.drain, d.brokenDrain, d.upgrade,
		d.storeFailure, d.storeFailure, d.leaderAndWorker, d.outage, d.gatewayFault, d.gatewayAndWorker,
	}
	for range 3 + d.IntN(3) {
		pick(d, episodes...)()
		d.at = d.repaired + d.between(3*time.Second, 5*time.Second)
	}
	size := []any{seed, d.at.Round(time.Second), 3 + d.IntN(3), 2 + d.IntN(2), pick(d, 3, 3, 5, 6)}
	calls := []any{15 + d.IntN(20), 1 + d.IntN(2), pick(d, "0", "30s", "60s")}
	count, media, client := 2+d.IntN(5), pick(d, HD, Light, Audio, None), pick(d, "native", "browser")
	if media == None {
		// Its gap lasts until it has reached the new owner, and a browser's wait alone is over a drain's limit.
		client = "native"
	}
	others := []any{count, media, client, pick(d, "0", "10ms", "30ms"), d.faults.String()}
	return fmt.Sprintf(`name: random-%d
seed: %[1]d
duration: %v
cluster: {workers: %d, gateways: %d, store_nodes: %d}
rooms:
  - {name: calls, count: %d, size: {min: 2, max: 20, mean: 5}, cameras: 3, talkers: %d, tiles: 2, media: light, layer_switch_every: 2s, resubscribe_every: 10s, churn_every: %s}
  - {name: others, count: %d, size: 3, cameras: 2, talkers: 1, tiles: 2, media: %s, layer_switch_every: 3s, client: %s, network: {delay: %s}}
faults:
%s`, slices.Concat(size, calls, others)...)
}

// drawing is a list of faults in the making.
type drawing struct {
	*rand.Rand
	faults strings.Builder
	// at is the time of the next fault, and repaired that by which all so far are over.
	at, repaired time.Duration
}

func pick[T any](d *drawing, choices ...T) T { return choices[d.IntN(len(choices))] }

func (d *drawing) between(least, most time.Duration) time.Duration {
	return (least + time.Duration(d.Int64N(int64(most-least)))).Round(time.Millisecond)
}

// fault adds one that is repaired after a while; more holds any further keys.
func (d *drawing) fault(do Action, target, more string) {
	lasts := d.between(200*time.Millisecond, 4*time.Second)
	key := "for"
	if do == Kill || do == Drain {
		key = "restart_after"
	}
	fmt.Fprintf(&d.faults, "  - {at: %v, do: %s, target: %q, %s: %v%s}\n", d.at, do, target, key, lasts, more)
	d.repaired = max(d.repaired, d.at+lasts)
}

func (d *drawing) worker() string { return "worker:" + pick(d, "any", "busiest", "largest-room") }

func (d *drawing) workerFailure() {
	switch do := pick(d, Kill, Pause, Isolate); do {
	case Isolate:
		d.fault(do, d.worker(), ", from: "+string(pick(d, FromServers, FromStore, FromClients)))
	default:
		d.fault(do, pick(d, d.worker(), d.worker(), "worker:2"), "")
	}
}

func (d *drawing) successorFailure() {
	d.fault(Kill, "worker:busiest", "")
	d.at += d.between(0, 400*time.Millisecond)
	d.fault(pick(d, Kill, Pause), "worker:successor", "")
}

func (d *drawing) drain() { d.fault(Drain, d.worker(), "") }

func (d *drawing) brokenDrain() {
	d.fault(Drain, "worker:largest-room", "")
	d.at += d.between(time.Millisecond, 60*time.Millisecond)
	d.fault(Kill, "worker:"+pick(d, "largest-room", "successor"), "")
}

func (d *drawing) upgrade() {
	fmt.Fprintf(&d.faults, "  - {at: %v, do: upgrade, target: \"%s:all\", wave: 1}\n", d.at, pick(d, Worker, Worker, Gateway, Store))
	d.repaired = d.at + 8*time.Second
}

func (d *drawing) storeFailure() {
	target := "store:" + pick(d, "any", "leader", "minority")
	if do := pick(d, Kill, Kill, Pause, Isolate); do == Kill {
		d.fault(do, target, ", disk: "+string(pick(d, Kept, Empty, Old)))
	} else {
		d.fault(do, target, "")
	}
}

func (d *drawing) leaderAndWorker() {
	d.fault(pick(d, Kill, Pause), "store:leader", "")
	d.fault(pick(d, Kill, Pause), d.worker(), "")
}

func (d *drawing) outage() { d.fault(pick(d, Kill, Pause), "store:"+pick(d, "majority", "all"), "") }

func (d *drawing) gatewayFault() {
	d.fault(pick(d, Kill, Pause, Drain, Isolate), "gateway:busiest", "")
}

func (d *drawing) gatewayAndWorker() {
	d.fault(pick(d, Kill, Pause), "gateway:any", "")
	d.fault(pick(d, Kill, Pause), d.worker(), "")
}
