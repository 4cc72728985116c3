package sim

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/sim/check"
	"github.com/lanternwork/lantern/internal/sim/scenario"
	"github.com/lanternwork/lantern/internal/sim/share"
)

// waveTimeout is how long an upgrade may go without a new wave, once the measured time is over.
const waveTimeout = 2 * time.Minute

// injector plays the faults for the coordinator, and keeps their timeline.
type injector struct {
	*coordinator
	// cluster is the first share's, which knows of every process.
	cluster *cluster.Cluster
	playing context.Context
	stop    context.CancelFunc
	// running counts the goroutines that write the record, and upgrades those among them that prolong the run.
	running, upgrades sync.WaitGroup

	mu         sync.Mutex
	faults     []check.Fault
	injections []*injection
	last       time.Duration
	// down counts the faults that keep a process from being live.
	down               map[string]int
	draining, reserved map[string]bool
	// orphans maps the rooms of the last workers hit to those workers.
	orphans map[string]string
}

func newInjector(c *coordinator, servers *cluster.Cluster) *injector {
	d := &injector{
		coordinator: c, cluster: servers, last: -overtime,
		down: map[string]int{}, draining: map[string]bool{}, reserved: map[string]bool{},
	}
	d.playing, d.stop = context.WithCancel(c.ctx)
	for _, fault := range c.Scenario.Faults {
		d.faults = append(d.faults, check.Fault{Do: fault.Do, Target: fault.Target, With: fault.With, MediaToo: fault.MediaToo, LongestStop: 2 * fault.Stolen.Mean, At: fault.At, Until: fault.At})
	}
	return d
}

// play returns once it has chosen the last fault's target, or begun to wait for it.
func (d *injector) play() {
	moments := map[time.Duration][]int{}
	for i, fault := range d.Scenario.Faults {
		moment := max(fault.At-fault.MediaAhead, 0)
		moments[moment] = append(moments[moment], i)
	}
	// Surveys start early by about what they take, so that faults are on time.
	began := time.Now()
	d.survey(nil)
	lead := 2*time.Since(began) + 20*time.Millisecond
	for _, moment := range slices.Sorted(maps.Keys(moments)) {
		if !d.sleepUntil(d.playing, moment-lead) {
			return
		}
		s := d.survey(moments[moment])
		if d.sleepUntil(d.playing, moment) {
			d.act(moments[moment], s)
		}
	}
}

// act starts faults that have the same time.
func (d *injector) act(faults []int, s survey) {
	chosen := d.chooseAll(faults, s)
	at := d.now()
	var adds []int
	for _, index := range faults {
		switch d.Scenario.Faults[index].Do {
		case scenario.Add:
			adds = append(adds, index)
			continue
		case scenario.Away:
			d.away(index)
			continue
		case scenario.Lose:
			d.running.Go(func() { d.watchHost(index) })
			continue
		case scenario.Upgrade:
			d.upgrades.Add(1)
		default:
		}
		d.running.Go(func() {
			fault, at := d.Scenario.Faults[index], at
			names, settled := chosen[index]
			if !settled {
				names = d.await(index, s)
				at = d.now()
			}
			if fault.MediaAhead > 0 {
				d.wake(names, s)
				d.sleepUntil(d.playing, fault.At)
				at = d.now()
			}
			d.apply(index, names, at)
		})
	}
	// Every share must number the new processes alike, so adds go one at a time.
	for _, index := range adds {
		d.add(index, at)
	}
}

// chooseAll reserves the targets of those faults that need not wait for theirs.
func (d *injector) chooseAll(faults []int, s survey) map[int][]string {
	d.mu.Lock()
	defer d.mu.Unlock()
	chosen := map[int][]string{}
	for _, index := range faults {
		if d.Scenario.Faults[index].Target.Which == "" {
			continue
		}
		if names, settled := d.pick(index, s); settled {
			d.reserve(index, names, s)
			chosen[index] = names
		}
	}
	return chosen
}

// wake starts the media of the workers' rooms that have none.
func (d *injector) wake(workers []string, s survey) {
	var rooms []string
	for name, room := range s.census.Rooms {
		if slices.Contains(workers, room.Worker) {
			rooms = append(rooms, name)
		}
	}
	_, _ = ask[share.Nothing](d.coordinator, "Wake", rooms) // An error has ended the run.
}

func (d *injector) apply(index int, names []string, at time.Duration) {
	fault := d.Scenario.Faults[index]
	if fault.Do == scenario.Upgrade {
		defer d.upgrades.Done()
	}
	if len(names) == 0 {
		d.note(at, "%s %s found nothing to hit", fault.Do, fault.Target)
		return
	}
	d.open(index, names, at)
	if fault.Do != scenario.Upgrade {
		d.inject(index, names, at)
		return
	}
	for pending := names; len(pending) > 0 && d.playing.Err() == nil; {
		var wave []string
		wave, pending = d.nextWave(pending, fault.Wave)
		if len(wave) == 0 {
			share.Sleep(d.playing, pollEvery)
			continue
		}
		d.note(d.now(), "upgrading %s", list(wave))
		d.inject(index, wave, d.now())
	}
}

// nextWave reserves up to size processes for an upgrade. Those that another
// fault has taken wait for a later wave, unless they are gone for good.
func (d *injector) nextWave(pending []string, size int) (wave, rest []string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, name := range pending {
		switch {
		case slices.ContainsFunc(d.injections, func(b *injection) bool { return b.process.Name == name && b.final() }):
		case len(wave) < size && d.down[name] == 0 && !d.draining[name] && !d.reserved[name]:
			wave, d.reserved[name] = append(wave, name), true
		default:
			rest = append(rest, name)
		}
	}
	return wave, rest
}

func (d *injector) awaitUpgrades() {
	done, finish := context.WithCancel(d.playing)
	go func() { d.upgrades.Wait(); finish() }()
	for share.Sleep(done, pollEvery) {
		if d.now() > max(d.latest(), d.Scenario.Duration)+waveTimeout {
			d.fail(fmt.Errorf("an upgrade has been stuck in one wave for over %v", waveTimeout))
		}
	}
}

// open enters a fault in the timeline.
func (d *injector) open(index int, names []string, at time.Duration) {
	d.mu.Lock()
	f := &d.faults[index]
	f.Hit, f.At, f.Until = names, at, at
	for _, name := range names {
		switch p := d.cluster.Process(name); {
		case p == nil:
		case p.Role == cluster.Gateway:
			f.Gateways = append(f.Gateways, p.URL())
		case p.Role == cluster.Store:
			f.Shards = append(f.Shards, p.Shard)
		}
	}
	d.mu.Unlock()
	d.note(at, "%s %s: %s", f.Do, f.Target, list(names))
}

// roomsOf returns the rooms that a fault is limited to, if it is.
func (d *injector) roomsOf(index int) []string {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.faults[index].Rooms
}

// latest returns the time of the last injection.
func (d *injector) latest() time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.last
}

func list(names []string) string {
	const shown = 12
	if len(names) > shown {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:shown], " "), len(names)-shown)
	}
	return strings.Join(names, " ")
}
