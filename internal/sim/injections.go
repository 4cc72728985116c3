package sim

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/sim/check"
	"github.com/lanternwork/lantern/internal/sim/scenario"
	"github.com/lanternwork/lantern/internal/sim/share"
)

// inject has a fault applied to reserved processes, all at once, and follows it to its end.
func (d *injector) inject(index int, names []string, at time.Duration) {
	var together []string
	if len(d.Scenario.Faults[index].With) > 0 {
		together = names
	}
	var struck sync.WaitGroup
	for _, name := range names {
		b := d.enter(index, name, at)
		struck.Go(func() {
			argument := share.Order{Injection: share.Injection{Fault: index, Target: name}, Together: together, Rooms: d.roomsOf(index)}
			var err error
			if share.IsForAll(b.fault.Do) {
				_, err = ask[string](d.coordinator, "Inject", argument)
			} else {
				_, err = call[string](d.ctx, d.members[b.process.Host], "Inject", argument)
			}
			if err != nil {
				d.fail(err)
				return
			}
			d.follow(b)
		})
	}
	struck.Wait()
}

func (d *injector) add(index int, at time.Duration) {
	fault := d.Scenario.Faults[index]
	var names []string
	var ready sync.WaitGroup
	for range fault.Count {
		replies, err := ask[string](d.coordinator, "Inject", share.Order{Injection: share.Injection{Fault: index}})
		if err != nil {
			return
		}
		if slices.ContainsFunc(replies, func(name string) bool { return name != "" && name != replies[0] }) {
			d.fail(errors.New("a host missed an add while it was lost, so there can be no more"))
			return
		}
		names = append(names, replies[0])
		b := d.enter(index, replies[0], at)
		ready.Go(func() { d.follow(b) })
	}
	d.open(index, names, at)
	d.running.Go(func() {
		ready.Wait()
		if fault.Target.Role == scenario.Gateway && d.playing.Err() == nil {
			_ = d.all("GatewaysReady") // An error has ended the run.
		}
	})
}

// away records a fault that the clients play by themselves, on the scenario's schedule.
func (d *injector) away(index int) {
	fault := d.Scenario.Faults[index]
	d.open(index, []string{fault.Target.String()}, fault.At)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.faults[index].Until, d.last = fault.At+fault.For, max(d.last, fault.At+fault.For)
}

// enter records that an injection has fallen.
func (d *injector) enter(index int, name string, at time.Duration) *injection {
	b := &injection{
		index: index, fault: d.Scenario.Faults[index], process: d.cluster.Process(name),
		struck: at, gone: check.Never, returning: check.Never, ready: check.Never,
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.injections, d.last = append(d.injections, b), max(d.last, at)
	d.reserved[name] = false
	if b.fault.Do.Planned() {
		d.draining[name] = true
	} else {
		d.down[name]++
	}
	return b
}

// follow records the stages of an injection as the process's share reports them.
func (d *injector) follow(b *injection) {
	name, host := b.process.Name, d.members[b.process.Host]
	reaches := func(stage share.Stage, record func(at time.Duration)) bool {
		at, err := call[time.Duration](d.playing, host, "Await", share.Milestone{Injection: share.Injection{Fault: b.index, Target: name}, Stage: stage})
		if err != nil {
			return false // The run is over, or the share's own failure will end it.
		}
		d.mu.Lock()
		defer d.mu.Unlock()
		record(at)
		return at != check.Never
	}
	gone := reaches(share.Gone, func(at time.Duration) {
		b.gone = at
		if b.fault.Do.Planned() {
			d.draining[name], b.overtaken = false, at == check.Never
			d.down[name] += rank(!b.overtaken)
		}
	})
	if gone && b.fault.Do == scenario.Drain {
		d.note(b.gone, "%s has drained", name)
	}
	if gone &&
		reaches(share.Returning, func(at time.Duration) { b.returning = at; d.down[name]-- }) &&
		reaches(share.Ready, func(at time.Duration) { b.ready = at }) &&
		b.fault.Do != scenario.Upgrade && b.fault.Do != scenario.Add {
		d.note(b.ready, "%s is back", name)
	}
}

// timeline returns what the faults did, once they have stopped.
func (d *injector) timeline() check.Timeline {
	d.running.Wait()
	return compile(d.faults, d.injections, d.cluster.Shards(), d.cluster.Processes(cluster.Worker))
}
