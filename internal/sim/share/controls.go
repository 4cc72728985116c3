package share

import (
	"context"
	"net/netip"
	"slices"
	"time"

	sockets "github.com/shirou/gopsutil/v4/net"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/sim/check"
	"github.com/lanternwork/lantern/internal/sim/standstill"
)

// Controls is what a host's controls measured. Its times count from the start of measured time.
type Controls struct {
	// Cores has the standstills of all its cores, Clients those of its generators', and Workers those of each worker's.
	Cores, Clients check.Cores
	Workers        map[string]check.Cores
	// Silences and Delays are those of the paths from other hosts, by their index.
	Silences map[int][]check.Span
	Delays   map[int]check.Delays
	Traffic  []Traffic
}

// Traffic is how many packets a host had sent and received by some time.
type Traffic struct {
	At      time.Duration
	Packets uint64
}

func (s *Share) startControls() (err error) {
	if _, err := standstill.Cores(); err != nil || len(s.cfg.Paths.Peers) == 0 {
		return err
	}
	s.prober, err = s.cfg.Paths.Start()
	go s.countTraffic(s.playing)
	return err
}

func (s *Share) countTraffic(ctx context.Context) {
	interfaces, _ := sockets.Interfaces() // Without them, all are counted.
	own := interfaceOf(s.cfg.Cluster.Hosts[s.cfg.Cluster.Host].IP, interfaces)
	for more := true; more; more = Sleep(ctx, sampleEvery) {
		all, err := sockets.IOCounters(true)
		if err != nil {
			continue
		}
		sample := Traffic{At: time.Since(s.born)}
		for _, counts := range all {
			if own == "" || counts.Name == own {
				sample.Packets += counts.PacketsRecv + counts.PacketsSent
			}
		}
		s.mu.Lock()
		s.traffic = append(s.traffic, sample)
		s.mu.Unlock()
	}
}

// interfaceOf names the interface that has an address, or is empty. A tunnel's packets pass others too.
func interfaceOf(address netip.Addr, interfaces sockets.InterfaceStatList) string {
	for _, i := range interfaces {
		for _, a := range i.Addrs {
			if prefix, err := netip.ParsePrefix(a.Addr); err == nil && prefix.Addr() == address {
				return i.Name
			}
		}
	}
	return ""
}

// Controls returns what this host's controls have measured.
func (s *Share) Controls(_ Nothing, controls *Controls) error {
	stops, err := standstill.Cores()
	if err != nil {
		return err
	}
	silences, delays, err := s.prober.Measured()
	if err != nil {
		return err
	}
	*controls = Controls{
		Cores: s.stopsOf(nil, stops), Clients: s.stopsOf(s.cluster.SpareCores(), stops),
		Workers: map[string]check.Cores{}, Silences: map[int][]check.Span{}, Delays: map[int]check.Delays{},
	}
	for _, worker := range s.cluster.Processes(cluster.Worker) {
		if worker.Local {
			controls.Workers[worker.Name] = s.stopsOf(worker.Cores(), stops)
		}
	}
	for host, spans := range silences {
		controls.Silences[host] = s.fromStart(spans)
	}
	for host, steps := range delays {
		for _, d := range steps {
			controls.Delays[host] = append(controls.Delays[host], check.Delay{At: d.At.Sub(s.start), By: d.By})
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, sample := range s.traffic {
		controls.Traffic = append(controls.Traffic, Traffic{sample.At - s.start.Sub(s.born), sample.Packets})
	}
	return nil
}

// stopsOf picks the standstills of some cores. Nil stands for all.
func (s *Share) stopsOf(cores []int, stops standstill.Spans) (picked check.Cores) {
	for core, spans := range stops {
		if cores == nil || slices.Contains(cores, core) {
			picked = append(picked, s.fromStart(spans))
		}
	}
	return picked
}

func (s *Share) fromStart(spans []standstill.Span) (moved []check.Span) {
	for _, span := range spans {
		if span.To.After(s.born) {
			moved = append(moved, check.Span{From: span.From.Sub(s.start), To: span.To.Sub(s.start)})
		}
	}
	return moved
}
