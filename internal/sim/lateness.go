package sim

import (
	"cmp"
	"net/netip"
	"slices"
	"sort"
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

// lateness returns what concerns the people of one host, whose rooms are on the workers of some hosts.
func (e evidence) lateness(clients int, workerHosts []int) check.Lateness {
	late := check.Lateness{Clients: e.hosts[clients].Clients, Workers: map[string]check.WorkerLateness{}}
	for _, index := range workerHosts {
		silences, delays := e.path(clients, index)
		first := ""
		for name, cores := range e.hosts[index].Workers {
			own := check.WorkerLateness{Cores: e.unplanned(name, cores...), Path: e.unplanned(name, silences)[0], Delays: delays}
			if first == "" {
				first = name
			} else if sameStops(own, late.Workers[first]) {
				own = check.WorkerLateness{SameAs: first}
			}
			late.Workers[name] = own
		}
	}
	return late
}

func sameStops(a, b check.WorkerLateness) bool {
	return slices.Equal(a.Path, b.Path) && slices.EqualFunc(a.Cores, b.Cores, slices.Equal)
}

// everywhere returns the times in which every core of every host stood still.
func (e evidence) everywhere() []check.Span {
	var stops []check.Span
	cores := 0
	for _, host := range e.hosts {
		stops, cores = append(stops, slices.Concat(host.Cores...)...), cores+len(host.Cores)
	}
	return covered(cores, stops)
}

// path returns the silences between two hosts, either way, and the delays there and back. It leaves out those that followed a surge of packets on either.
func (e evidence) path(a, b int) (silences []check.Span, delays check.Delays) {
	silences = covered(1, slices.Concat(e.hosts[a].Silences[b], e.hosts[b].Silences[a]))
	measured := sum(e.hosts[a].Delays[b], e.hosts[b].Delays[a])
	queues := measured.Over(1)
	troubled, silent := stretches(covered(1, slices.Concat(silences, queues))), stretches(silences)
	surged := func(at time.Duration, calm check.Span) bool {
		before := check.Span{From: at - time.Second, To: at}
		return slices.ContainsFunc([]int{a, b}, func(host int) bool {
			return rate(e.hosts[host].Traffic, before) > surge*rate(e.hosts[host].Traffic, calm)
		})
	}
	// A delay that never ends may be a clock's doing.
	for _, queue := range queues {
		calm := lastCalm(troubled, queue.From-time.Second)
		for ; len(measured) > 0 && measured[0].At <= queue.To; measured = measured[1:] {
			d := measured[0]
			if surged(d.At, calm) {
				d.By = 0
			}
			delays = append(delays, d)
		}
	}
	innocent := slices.DeleteFunc(slices.Clone(silences), func(s check.Span) bool { return surged(s.From, lastCalm(silent, s.From-time.Second)) })
	return covered(1, slices.Concat(innocent, delays.Unusable())), delays
}

// sum adds the delays of two directions.
func sum(there, back check.Delays) (both check.Delays) {
	for _, d := range slices.Concat(there, back) {
		both = append(both, check.Delay{At: d.At, By: there.At(d.At) + back.At(d.At)})
	}
	slices.SortFunc(both, func(a, b check.Delay) int { return cmp.Compare(a.At, b.At) })
	return slices.CompactFunc(both, func(a, b check.Delay) bool { return a.By == b.By })
}

// calmBetween is how long a time between two silences must be to hold a calm second, a second after the first.
const calmBetween = 2 * time.Second

// stretches joins the silences, which are in order, that have no calm between them.
func stretches(silences []check.Span) (joined []check.Span) {
	for _, s := range silences {
		if last := len(joined) - 1; last >= 0 && s.From-joined[last].To < calmBetween {
			joined[last].To = s.To
		} else {
			joined = append(joined, s)
		}
	}
	return joined
}

// lastCalm returns the last second before a moment that came a second or more after any stretch of silences, and had none itself.
func lastCalm(stretches []check.Span, before time.Duration) check.Span {
	next := sort.Search(len(stretches), func(i int) bool { return stretches[i].From >= before })
	if next > 0 && before-stretches[next-1].To < calmBetween {
		before = stretches[next-1].From
	}
	return check.Span{From: before - time.Second, To: before}
}

// rate is the packets a second between the samples around a span, or 0 if there are none.
func rate(traffic []share.Traffic, s check.Span) float64 {
	lastBy := func(at time.Duration) (last share.Traffic, found bool) {
		next := sort.Search(len(traffic), func(i int) bool { return traffic[i].At > at })
		if next == 0 {
			return last, false
		}
		return traffic[next-1], true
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
