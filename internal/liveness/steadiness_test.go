package liveness

import (
	"testing"
	"time"

	"github.com/shirou/gopsutil/v4/cpu"

	"github.com/lanternwork/lantern/internal/health"
)

const ms = time.Millisecond

// machine runs a steadiness in virtual time.
type machine struct {
	steadiness
	now          time.Time
	times        cpu.TimesStat
	busy, stolen float64
	// delay is what the loops report at the next tick.
	delay time.Duration
}

func (m *machine) stand(d time.Duration) Steadiness {
	m.now = m.now.Add(d)
	m.times.User += m.busy * d.Seconds()
	m.times.Steal += m.stolen * d.Seconds()
	m.times.Idle += (1 - m.busy - m.stolen) * d.Seconds()
	defer func() { m.delay = 0 }()
	return m.tick(m.now, m.delay, true, func() cpu.TimesStat { return m.times })
}

func (m *machine) run(d time.Duration) (last Steadiness) {
	for range d / BeatEvery {
		last = m.stand(BeatEvery)
	}
	return last
}

func TestTimeoutFollowsWhatTheMachineHasLatelyShown(t *testing.T) {
	for name, c := range map[string]struct {
		busy, stolen float64
		stall        time.Duration
		// These are the timeout at once, and 10 s later.
		first, later time.Duration
	}{
		"ordinary use":        {0.7, 0.02, 25 * ms, health.QuickAfter, health.QuickAfter},
		"a stall":             {0.5, 0, 60 * ms, 120 * ms, 120 * ms},
		"a failure":           {0.5, 0, time.Second, health.QuickAfter, health.QuickAfter},
		"a tenth stolen":      {0.5, 0.1, BeatEvery, 100 * ms, 100 * ms},
		"half stolen":         {0.2, 0.5, BeatEvery, health.FailAfter, health.FailAfter},
		"a long stall":        {0.5, 0, 280 * ms, health.MaxTimeout, health.MaxTimeout},
		"a moment of no rest": {0.95, 0, BeatEvery, health.FailAfter, health.QuickAfter},
	} {
		m := machine{now: time.Unix(1e9, 0), busy: c.busy, stolen: c.stolen}
		m.run(time.Second)
		first := m.stand(c.stall).Timeout.Round(ms)
		m.busy, m.stolen = 0.5, 0
		later, last := m.run(10*time.Second).Timeout.Round(ms), m.run(40*time.Second).Timeout
		if first != c.first || later != c.later || last != health.QuickAfter {
			t.Errorf("after %s, the patience is %v, then %v and then %v", name, first, later, last)
		}
	}
}

func TestAStutterIsFoundWithinAFewStops(t *testing.T) {
	for _, c := range []struct {
		stop, period time.Duration
		found        int
	}{{250 * ms, time.Second, 2}, {90 * ms, 300 * ms, 3}, {100 * ms, 1500 * ms, 0}, {time.Second, 6 * time.Second, 0}, {40 * ms, 100 * ms, 0}} {
		m, found := machine{now: time.Unix(1e9, 0)}, 0
		for stops := 1; stops <= 20 && found == 0; stops++ {
			m.run(c.period - c.stop)
			if m.stand(c.stop).Stutters {
				found = stops
			}
		}
		if found != c.found || m.run(stutterWindow+BeatEvery).Stutters {
			t.Errorf("%v in every %v was found at stop %d, want %d, and then forgotten", c.stop, c.period, found, c.found)
		}
	}
}

func TestStolenTimeIsAveragedOverSeconds(t *testing.T) {
	m := machine{now: time.Unix(1e9, 0), stolen: 0.4}
	if first, later := m.run(time.Second).Stolen, m.run(20*time.Second).Stolen; first > 0.2 || later < 0.38 {
		t.Errorf("the share is %v, and later %v", first, later)
	}
}

func TestLoopsThatAreHeldUpAgainAndAgainAreAStutter(t *testing.T) {
	for name, c := range map[string]struct {
		// The heartbeats are stall apart when the loops report their delay.
		delay, stall, period time.Duration
		found                int
	}{
		"a neighbour's bursts": {250 * ms, BeatEvery, 9 * time.Second, 3},
		"harmless ones":        {100 * ms, BeatEvery, 3 * time.Second, 0},
		"rare ones":            {250 * ms, BeatEvery, 40 * time.Second, 3},
		"isolated ones":        {250 * ms, BeatEvery, 3 * time.Minute, 0},
		"failures":             {time.Second, time.Second, 6 * time.Second, 0},
	} {
		m, found := machine{now: time.Unix(1e9, 0)}, 0
		for bursts := 1; bursts <= 20 && found == 0; bursts++ {
			m.run(c.period)
			for _, stall := range []time.Duration{c.stall, BeatEvery, BeatEvery} { // Three loops report each.
				m.delay = c.delay
				if s := m.stand(stall); s.Stutters && s.Longest == c.delay && s.Timeout == health.QuickAfter {
					found = bursts
				}
			}
		}
		if found != c.found || m.run(delayWindow+BeatEvery).Stutters {
			t.Errorf("%s were found at %d, want %d, and then forgotten", name, found, c.found)
		}
	}
}

func TestLoopsThatAreHeldUpEveryFortySecondsAreFoundInTheEnd(t *testing.T) {
	m := machine{now: time.Unix(1e9, 0)}
	for range 90 {
		m.run(40 * time.Second)
		m.delay = 250 * ms
		if m.stand(BeatEvery).Stutters {
			return
		}
	}
	t.Error("an hour of gaps were no stutter")
}

// A stutterer's longest stall is compared with the median worker's, which an old mishap must not raise.
func TestADelayThatIsNoStutterIsReportedForAMinute(t *testing.T) {
	m := machine{now: time.Unix(1e9, 0), delay: 250 * ms}
	if first, later := m.run(time.Minute).Longest, m.run(time.Second).Longest; first != 250*ms || later != 0 {
		t.Errorf("the longest stall is %v, and later %v", first, later)
	}
}
