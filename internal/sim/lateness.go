package sim

import (
	"net/netip"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/sim/check"
	"github.com/lanternwork/lantern/internal/sim/scenario"
	"github.com/lanternwork/lantern/internal/sim/share"
	"github.com/lanternwork/lantern/internal/sim/standstill"
)

// surge is how many times its calm rate of packets a host must pass for a stall of its network to be a jam of lantern's making.
const surge = 1.5

// paths pairs each host that has clients with each that has workers.
func (cfg Config) paths() standstill.Paths {
	paths := standstill.Paths{Host: cfg.Host, Peers: map[int]netip.AddrPort{}}
	for i, other := range cfg.Hosts {
		address := netip.AddrPortFrom(other.IP, uint16(cfg.FirstPort))
		if i == cfg.Host {
			paths.Listen = cluster.Config{Bind: cfg.Bind}.Bound(address)
		} else if cfg.exchangeMedia(cfg.Host, i) || cfg.exchangeMedia(i, cfg.Host) {
			paths.Peers[i] = address
		}
	}
	return paths
}

// evidence is all hosts' controls, by their index.
type evidence struct {
	hosts  []share.Controls
	faults []check.Fault
}

// lateness returns what concerns the people of one host.
func (e evidence) lateness(clients int) check.Lateness {
	late := check.Lateness{Clients: e.hosts[clients].Clients, Workers: map[string]check.WorkerLateness{}}
	var stops []check.Span
	cores := 0
	for index, host := range e.hosts {
		stops, cores = append(stops, slices.Concat(host.Cores...)...), cores+len(host.Cores)
		path := e.stalls(clients, index)
		for name, own := range host.Workers {
			late.Workers[name] = check.WorkerLateness{Cores: e.unplanned(name, own...), Path: e.unplanned(name, path)[0]}
		}
	}
	late.Everywhere = covered(cores, stops)
	return late
}

// stalls returns the silences between two hosts, either way, that did not follow a surge of packets on one of them.
func (e evidence) stalls(a, b int) []check.Span {
	silences := covered(1, slices.Concat(e.hosts[a].Silences[b], e.hosts[b].Silences[a]))
	return slices.DeleteFunc(slices.Clone(silences), func(s check.Span) bool {
		calm := lastCalm(silences, s.From-time.Second)
		surged := func(host share.Controls) bool {
			return rate(host.Traffic, check.Span{From: s.From - time.Second, To: s.From}) > surge*rate(host.Traffic, calm)
		}
		return surged(e.hosts[a]) || surged(e.hosts[b])
	})
}

// lastCalm returns the last second before a moment that came a second or more after any silence, and had none itself.
func lastCalm(silences []check.Span, before time.Duration) check.Span {
	for _, s := range slices.Backward(silences) {
		if s.From < before && s.To > before-2*time.Second {
			before = s.From
		}
	}
	return check.Span{From: before - time.Second, To: before}
}

// rate is the packets a second between the samples around a span, or 0 if there are none.
func rate(traffic []share.Traffic, s check.Span) float64 {
	lastBy := func(at time.Duration) (last share.Traffic, found bool) {
		for _, sample := range traffic {
			if sample.At <= at {
				last, found = sample, true
			}
		}
		return last, found
	}
	first, found := lastBy(s.From)
	last, _ := lastBy(s.To)
	if !found || last.At == first.At {
		return 0
	}
	return float64(last.Packets-first.Packets) / (last.At - first.At).Seconds()
}

// unplanned leaves out what the scenario's own loss of a worker's host did to its controls.
func (e evidence) unplanned(worker string, all ...[]check.Span) (kept [][]check.Span) {
	planned := func(s check.Span) bool {
		return slices.ContainsFunc(e.faults, func(f check.Fault) bool {
			return f.Do == scenario.Lose && slices.Contains(f.Hit, worker) && s.To >= f.At && s.From <= f.Until
		})
	}
	for _, spans := range all {
		kept = append(kept, slices.DeleteFunc(slices.Clone(spans), planned))
	}
	return kept
}
