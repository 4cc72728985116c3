package share

import (
	"context"
	"time"

	"github.com/shirou/gopsutil/v4/cpu"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/sim/scenario"
)

const sampleEvery = 250 * time.Millisecond

// Clients is the generators' name in a Usage, beside the servers' roles.
const Clients = string(scenario.Clients)

// Usage is what each role's processes took in measured time.
type Usage struct {
	CPU map[string]time.Duration
	// Resident sums each process's peak, in bytes.
	Resident map[string]uint64
	Machine  Machine
	// Links counts those from gateways to workers, at the end.
	Links int
}

// account follows one process, across its restarts.
type account struct {
	role        string
	first, last time.Duration
	peak        uint64
}

// meter samples this host's processes through the measured time.
func (s *Share) meter() Usage {
	accounts := map[any]*account{}
	var machine machineMeter
	sample := func(opening bool) {
		if cores, err := cpu.Times(true); err == nil {
			machine.sample(time.Since(s.start), cores)
		}
		book := func(key any, role string, usage cluster.Usage, err error) {
			if err != nil {
				return // It is exiting. The next sample has its whole run.
			}
			if accounts[key] == nil {
				accounts[key] = &account{role: role}
			}
			a := accounts[key]
			if opening {
				a.first = usage.CPU
			}
			a.last, a.peak = max(a.last, usage.CPU), max(a.peak, usage.Resident)
		}
		for _, p := range s.cluster.Local() {
			usage, err := p.Usage()
			book(p, string(p.Role), usage, err)
		}
		for _, pid := range s.pool.PIDs() {
			usage, err := cluster.UsageOf(pid)
			book(pid, Clients, usage, err)
		}
	}

	measured, cancel := context.WithDeadline(s.playing, s.start.Add(s.cfg.Scenario.Duration))
	defer cancel()
	Sleep(measured, time.Until(s.start))
	sample(true)
	for more := true; more; sample(false) {
		more = Sleep(measured, sampleEvery)
	}

	total := Usage{CPU: map[string]time.Duration{}, Resident: map[string]uint64{}, Machine: machine.machine()}
	for _, a := range accounts {
		total.CPU[a.role] += a.last - a.first
		total.Resident[a.role] += a.peak
	}
	for _, p := range s.cluster.Local() {
		if p.Role == cluster.Gateway {
			asking, cancel := context.WithTimeout(s.life, time.Second)
			links, _ := p.Metric(asking, "lantern_gateway_workers") // One that is down has none.
			total.Links += int(links)
			cancel()
		}
	}
	return total
}
