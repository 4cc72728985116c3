package health

import (
	"slices"
	"time"
)

const (
	// StarvedFailAfter takes the place of FailAfter in a starved fleet. It leaves a takeover time to keep the promise of 2 s.
	StarvedFailAfter = 1200 * time.Millisecond
	// StolenFailAfter does so for a machine of whose time a hypervisor takes maxStolen. Such machines have stood still for up to 700 ms.
	StolenFailAfter = 800 * time.Millisecond
	// A worker is starved from this load, which leaves its loops no rest.
	starvedLoad = 0.9
)

// starved reports that the worker, when it was last heard, had less CPU than its calls needed.
func (w *Worker) starved() bool {
	return w.Heartbeat.GetLoad() >= starvedLoad || w.Heartbeat.GetStutters()
}

// AsStarvedAs reports that both workers are starved, and that the other does not stand still for much longer.
// To move a room here from there would only be more work for both.
func (w *Worker) AsStarvedAs(other *Worker) bool {
	otherIsWorse := other.Heartbeat.GetStutters() && other.Heartbeat.GetStallMs() >= worseFactor*w.Heartbeat.GetStallMs()
	return w.starved() && other.starved() && !otherIsWorse
}

// starvedWithTheRest reports that a worker is starved, and so are at least half of those that could take its rooms.
// Its silence is then likelier a stall than a crash, and moving its rooms would only add to what the next has to do.
func (w *Worker) starvedWithTheRest() bool {
	if !w.starved() {
		return false
	}
	others, starved := 0, 0
	for _, other := range w.monitor.workers {
		if other != w && other.Alive() && !other.work.Draining() {
			others++
			if other.starved() {
				starved++
			}
		}
	}
	return 2*starved >= others
}

// mayOnlyBeStarved reports that a suspect's silence is still short enough for a starved fleet or machine to explain.
func (w *Worker) mayOnlyBeStarved() bool {
	if !w.Suspect() || w.Closed {
		return false
	}
	withTheRest := w.Silence < StarvedFailAfter && w.starvedWithTheRest() //mutant:starved-fleet
	return withTheRest || w.Silence < StolenFailAfter && w.machineMayBeStalled()
}

// machineMayBeStalled reports that a hypervisor starves the worker's machine, and that no worker is heard from there.
// The silence of many machines has another cause.
func (w *Worker) machineMayBeStalled() bool {
	heardThere := func(other *Worker) bool {
		return other.Alive() && !other.Suspect() && !other.Missed && SameHost(&other.Observation, &w.Observation)
	}
	return w.Heartbeat.GetStolen() >= maxStolen && !w.monitor.ManyQuiet() && !slices.ContainsFunc(w.monitor.workers, heardThere)
}
