package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/health"
	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// zones is a large fleet in three zones, whose gateways have nobody, and so report only on their duties.
// Processes are numbered, and each number's remainder by 3 is its zone.
type zones struct {
	*Placer
	time     time.Time
	view     []health.Observation
	gateways []string
	// cut says whether a gateway cannot reach a worker, and mute whether a gateway has died, though it still counts as heard.
	cut  func(gateway, worker int) bool
	mute func(gateway int) bool
	// tried is since when each gateway has been trying each worker in vain.
	tried  map[[2]int]time.Time
	failed map[uint64]health.Finding
}

// inZones plays a test on several draws of ids and names.
func inZones(workers, gateways int, test func(*zones)) {
	for seed := range uint64(5) {
		z := &zones{time: time.Unix(1e9, 0), tried: map[[2]int]time.Time{}, failed: map[uint64]health.Finding{}}
		z.cut, z.mute = func(int, int) bool { return false }, func(int) bool { return false }
		z.Placer = New(z.time, roomlog.NewTable(), 0)
		random, ids := rand.New(rand.NewPCG(seed, 0)), make([]uint64, workers)
		for i := range ids {
			ids[i] = random.Uint64()
		}
		slices.Sort(ids)
		for _, id := range ids {
			z.view = append(z.view, health.Observation{ID: id, Hello: &clusterpb.Hello{Worker: &logpb.Worker{Id: id}}, Heartbeat: &clusterpb.Heartbeat{Capacity: testCapacity}})
		}
		for i := range gateways {
			z.gateways = append(z.gateways, fmt.Sprintf("g%03d/%d", i, seed))
		}
		z.run(2 * time.Second)
		test(z)
	}
}

func (z *zones) duty(gateway int) *health.Duty {
	return new(z.GatewayStanding(z.gateways[gateway]).Duty)
}

func (z *zones) run(d time.Duration) {
	const step, noticeAfter = 100 * time.Millisecond, 300 * time.Millisecond
	for range d / step {
		z.time = z.time.Add(step)
		tried := map[[2]int]time.Time{}
		for g, name := range z.gateways {
			duty := z.duty(g)
			for w := range z.view {
				if id, pair := z.view[w].ID, [2]int{g, w}; duty.Covers(id) && z.cut(g, w) && !z.mute(g) {
					tried[pair] = z.tried[pair]
					if tried[pair].IsZero() {
						tried[pair] = z.time.Add(-step)
					}
					if z.time.Sub(tried[pair]) >= noticeAfter {
						z.Health.Sight(z.time, name, &clusterpb.ReachReport{Worker: id, LinkLost: true})
					}
				}
			}
		}
		z.tried = tried
		z.Health.SetGateways(z.gateways)
		for _, v := range z.Step(z.time, z.view, 1).Verdicts {
			if v.Finding != health.Recovered {
				z.failed[v.Worker.GetId()] = v.Finding
			}
		}
	}
}

func (z *zones) silenceZone() {
	for w := 0; w < len(z.view); w += 3 {
		z.view[w].Silence = health.FailAfter
	}
}

func (z *zones) links() map[string]bool {
	links := map[string]bool{}
	for g, name := range z.gateways {
		duty := z.duty(g)
		for w := range z.view {
			if duty.Covers(z.view[w].ID) {
				links[fmt.Sprint(name, " ", w)] = true
			}
		}
	}
	return links
}

func TestLinksGrowWithTheSumOfWorkersAndGateways(t *testing.T) {
	for _, size := range [][2]int{{3, 100}, {12, 6}, {13, 6}, {300, 5}, {40, 300}, {300, 105}, {1000, 350}} {
		workers, gateways := size[0], size[1]
		inZones(workers, gateways, func(z *zones) {
			witnesses, links := make([]int, workers), 0
			for g := range gateways {
				duty, before := z.duty(g), links
				for w := range workers {
					if duty.Covers(z.view[w].ID) {
						witnesses[w]++
						links++
					}
				}
				if links-before < min(fewestWitnessed, workers) {
					t.Errorf("%v: a gateway witnesses %d workers", size, links-before)
				}
			}
			for w, count := range witnesses {
				if count < min(witnessesEach, gateways) || count != z.workers[w].Witnesses() {
					t.Errorf("%v: a worker has %d witnesses, and the leader counts on %d", size, count, z.workers[w].Witnesses())
				}
			}
			if links > witnessesEach*workers+fewestWitnessed*gateways {
				t.Errorf("%v: %d links", size, links)
			}
		})
	}
}

func TestAGatewayThatLeavesChangesFewLinks(t *testing.T) {
	inZones(300, 105, func(z *zones) {
		before := z.links()
		z.gateways = z.gateways[1:]
		z.run(200 * time.Millisecond)
		dials := 0
		for link := range z.links() {
			if !before[link] {
				dials++
			}
		}
		if dials > 50 {
			t.Errorf("%d new links", dials)
		}
	})
}

func TestALostZoneIsConfirmedThoughItTakesWitnessesAlong(t *testing.T) {
	inZones(300, 105, func(z *zones) {
		z.silenceZone()
		z.cut, z.mute = func(_, w int) bool { return w%3 == 0 }, func(g int) bool { return g%3 == 0 }
		witnessed := map[uint64]bool{}
		for g := range z.gateways {
			for w, o := range z.view {
				if z.cut(g, w) && !z.mute(g) && z.duty(g).Covers(o.ID) {
					witnessed[o.ID] = true
				}
			}
		}
		z.run(300 * time.Millisecond)
		if len(z.failed) != len(witnessed) || len(witnessed) < 95 {
			t.Errorf("%d of 100 workers were failed on the first reports, and %d have a witness left", len(z.failed), len(witnessed))
		}
		z.run(400 * time.Millisecond)
		if len(z.failed) != 100 {
			t.Errorf("only %d were failed once other gateways could have been asked", len(z.failed))
		}
	})
}

func TestAZoneThatMostGatewaysReachIsGuarded(t *testing.T) {
	inZones(300, 105, func(z *zones) {
		z.silenceZone()
		z.cut = func(g, w int) bool { return g%3 == 1 && w%3 == 0 || w == 30 }
		z.run(time.Second)
		if len(z.failed) != 1 || z.failed[z.view[30].ID] != health.Silent {
			t.Errorf("only the worker that has crashed should be failed, not %v", z.failed)
		}
	})
}

func TestWitnessesAloneFindNoWorkerUnreachable(t *testing.T) {
	inZones(300, 105, func(z *zones) {
		var witnesses []int
		for g := range z.gateways {
			if z.duty(g).Covers(z.view[1].ID) {
				witnesses = append(witnesses, g)
			}
		}
		z.cut = func(g, w int) bool { return g%3 == 1 && w%3 == 0 || w == 1 && slices.Contains(witnesses, g) }
		z.run(4 * time.Second)
		if len(z.failed) > 0 {
			t.Errorf("%d workers that most gateways reach were failed", len(z.failed))
		}
		for _, o := range z.view {
			if z.WorkerStanding(o.ID).Unlinked {
				t.Error("a worker that most gateways reach is told that they cannot")
			}
		}
	})
}

func TestWorkersThatMostGatewaysCannotReachAreFailedInTime(t *testing.T) {
	inZones(300, 105, func(z *zones) {
		z.cut = func(g, w int) bool { return w%25 == 0 && g != 7 }
		z.run(2200 * time.Millisecond)
		if len(z.failed) != 12 || z.failed[z.view[25].ID] != health.Unreachable {
			t.Errorf("the verdicts on 12 workers are %v", z.failed)
		}
	})
}

func TestABlindGatewayIsFoundByTheFewWorkersThatItWitnesses(t *testing.T) {
	inZones(300, 105, func(z *zones) {
		z.cut = func(g, _ int) bool { return g%3 == 0 }
		z.run(2 * time.Second)
		for g, name := range z.gateways {
			if z.GatewayStanding(name).Unlinked != z.cut(g, 0) {
				t.Errorf("gateway %d has the wrong standing", g)
			}
		}
		if len(z.failed) > 0 || slices.ContainsFunc(z.workers, func(w *worker) bool { return !w.InReach() }) {
			t.Error("blind gateways have ruled a worker out")
		}
	})
}
