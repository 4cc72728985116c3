// Package sim plays a scenario against a cluster of real processes, and
// reports whether lantern kept its promises.
//
// Each host runs a share of the servers and clients (package share). The first
// also runs the coordinator, which keeps the time, chooses the faults' targets
// and merges the shares' records. One machine is the case of a single share.
package sim

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"strconv"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/sim/scenario"
	"github.com/lanternwork/lantern/internal/sim/share"
)

// Config describes a run.
type Config struct {
	Scenario *scenario.Scenario
	// Binary is the lantern command; by default, the running one. Servers is
	// another build to start the servers from.
	Binary, Servers string
	// Progress is told how the run is going.
	Progress io.Writer
	// KeepLogs keeps the servers' logs of a good run too.
	KeepLogs bool

	// Hosts is empty for a run on loopback. Otherwise this is Hosts[Host],
	// and all of them have the same FirstPort and copies of the same Credentials.
	Hosts       []Host
	Host        int
	FirstPort   int
	Credentials string
	// Bind is the address that this host listens on, if not the one in Hosts.
	Bind netip.Addr
	// Data is the folder for this host's store nodes, if it is to outlast the run.
	Data string
}

// Check says what keeps the scenario from being played as configured.
func (cfg Config) Check() error {
	if cfg.Servers != "" {
		if _, err := exec.LookPath(cfg.Servers); err != nil {
			return fmt.Errorf("--servers: %w", err)
		}
	}
	for i, fault := range cfg.Scenario.Faults {
		if err := cfg.checkFault(fault); err != nil {
			return fmt.Errorf("fault %d (%s %s): %w", i+1, fault.Do, fault.Target, err)
		}
	}
	return cfg.checkHosts()
}

func (cfg Config) checkFault(fault scenario.Fault) error {
	if fault.Binary != "" {
		if _, err := exec.LookPath(fault.Binary); err != nil {
			return fmt.Errorf("binary: %w", err)
		}
	}
	named := func(host Host) bool { return host.Zone != "" }
	inZone := fault.Target.Which == scenario.Zone || fault.Target.Which == scenario.LeadersZone
	if inZone && cfg.Scenario.Cluster.Zones == 0 && !slices.ContainsFunc(cfg.Hosts, named) {
		return errors.New(`give the cluster "zones", or the hosts an @ZONE`)
	}
	return cfg.checkFaultOnHosts(fault)
}

// Run plays the scenario, which must have passed Check. Every host gets a
// report with the run's exit status, but only the first one's has figures. The end of ctx cuts
// the run short, and the report then follows within seconds.
func Run(ctx context.Context, cfg Config) *Report {
	report := &Report{Scenario: cfg.Scenario.Name, Seed: cfg.Scenario.Seed}
	self, err := os.Executable()
	if err != nil {
		report.fail(err)
		return report
	}
	cfg.Binary = cmp.Or(cfg.Binary, self)
	own := share.New(ctx, cfg.share())
	if cfg.Host == 0 {
		conduct(ctx, cfg, own, report)
	} else if status, err := accompany(ctx, cfg, own); err != nil {
		report.fail(err)
	} else {
		report.status = status
	}
	if ctx.Err() != nil {
		report.fail(errors.New("interrupted"))
	}
	report.Logs = own.Close(cfg.KeepLogs || report.status != 0 && ctx.Err() == nil)
	return report
}

func (cfg Config) share() share.Config {
	s, rooms := cfg.Scenario, cfg.Scenario.Rooms()
	servers := cluster.Config{
		StoreNodes: s.Cluster.StoreNodes, Gateways: s.Cluster.Gateways, Workers: s.Cluster.Workers,
		Cells: s.Cluster.Cells, Zones: s.Cluster.Zones, Relays: s.Cluster.Relays, RelayOnly: true,
		Binary: cmp.Or(cfg.Servers, cfg.Binary), Loops: loopsFor(s, rooms),
		TLS: s.Cluster.TLS, Cores: s.Cluster.Cores, RoundTrip: s.Cluster.RoundTrip, Added: map[cluster.Role]int{},
		Host: cfg.Host, Bind: cfg.Bind, Credentials: cfg.Credentials, Disks: cfg.Data,
	}
	if s.Cluster.Capacity > 0 {
		servers.Args = map[cluster.Role][]string{cluster.Worker: {"--capacity", strconv.Itoa(s.Cluster.Capacity)}}
	}
	for _, fault := range s.Faults {
		if fault.Do == scenario.Add {
			servers.Added[fault.Target.Role] += fault.Count
		} else if fault.CutsLinks() {
			for _, target := range fault.Targets() {
				servers.Isolate = append(servers.Isolate, target.ProcessRole())
			}
		}
	}
	for _, host := range cfg.Hosts {
		servers.Hosts = append(servers.Hosts, host.Host)
		servers.FirstPort = cfg.FirstPort + 1 // The first is the coordinator's.
	}
	return share.Config{Scenario: s, Cluster: servers, Generators: cfg.Binary, Rooms: cfg.deal(rooms), Paths: cfg.paths(), Digest: cfg.digest()}
}

// digest covers all that the shares of a run must agree on.
func (cfg Config) digest() string {
	agreed, _ := json.Marshal([]any{cfg.Scenario, cfg.Hosts, cfg.FirstPort}) //nolint:errchkjson // Plain data.
	return fmt.Sprintf("%x", sha256.Sum256(agreed))
}
