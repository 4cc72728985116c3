package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"slices"
	"strings"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/sim/scenario"
	"github.com/lanternwork/lantern/internal/sim/share"
)

var serverRoles = []cluster.Role{cluster.Store, cluster.Gateway, cluster.Worker, cluster.Relay}

// Host is a machine that takes part in a run.
type Host struct {
	cluster.Host
	// Clients says whether it plays some of the rooms.
	Clients bool
}

// ParseHost reads ADDRESS or ADDRESS=ROLE+ROLE, either of which @ZONE may follow. An address alone takes every role.
func ParseHost(ctx context.Context, spelled string) (Host, error) {
	spelled, zone, _ := strings.Cut(spelled, "@")
	name, roles, limited := strings.Cut(spelled, "=")
	host := Host{cluster.Host{Roles: serverRoles}, true}
	if limited {
		host = Host{}
		for role := range strings.SplitSeq(roles, "+") {
			switch {
			case role == share.Clients:
				host.Clients = true
			case slices.Contains(serverRoles, cluster.Role(role)):
				host.Roles = append(host.Roles, cluster.Role(role))
			default:
				return host, fmt.Errorf("host %s: want store, gateway, worker, relay or clients, not %q", name, role)
			}
		}
	}
	ips, err := net.DefaultResolver.LookupNetIP(ctx, "ip4", name)
	if err != nil {
		return host, fmt.Errorf("host %s: %w", name, err)
	}
	host.IP, host.Zone = ips[0].Unmap(), zone
	return host, nil
}

func (cfg Config) checkHosts() error {
	if cfg.Host < 0 || cfg.Host >= max(len(cfg.Hosts), 1) {
		return fmt.Errorf("--index %d is not among the %d hosts given, which count from 0", cfg.Host, len(cfg.Hosts))
	}
	if len(cfg.Hosts) == 0 && cfg.Bind.IsValid() {
		return errors.New("--bind goes with --hosts")
	} else if len(cfg.Hosts) == 0 {
		return nil
	}
	for i, host := range cfg.Hosts {
		if slices.ContainsFunc(cfg.Hosts[:i], func(other Host) bool { return other.IP == host.IP }) {
			return fmt.Errorf("host %s is given twice; join its roles with +", host.IP)
		}
	}
	for _, role := range serverRoles {
		if role == cluster.Relay && cfg.Scenario.Cluster.Relays == 0 {
			continue
		}
		if !slices.ContainsFunc(cfg.Hosts, func(h Host) bool { return slices.Contains(h.Roles, role) }) {
			return fmt.Errorf("no host takes the %s role", role)
		}
	}
	if len(cfg.clientHosts()) == 0 {
		return errors.New("no host takes the clients role")
	}
	if len(cfg.Hosts) > 1 && cfg.Credentials == "" {
		return errors.New("several hosts need --credentials: give each a copy of one folder from `lantern credentials init`")
	}
	return nil
}

func (cfg Config) checkFaultOnHosts(fault scenario.Fault) error {
	role := fault.Target.ProcessRole()
	switch {
	case fault.Do == scenario.Lose:
		if fault.Host >= len(cfg.Hosts) || cfg.Hosts[fault.Host].Clients || !slices.Equal(cfg.Hosts[fault.Host].Roles, []cluster.Role{role}) {
			return fmt.Errorf("host %d must be one of --hosts that takes the %s role alone", fault.Host, role)
		}
	case fault.Do == scenario.Isolate && len(cfg.Hosts) > 1:
		// A proxy can tell who dialled it only on its own host, and those for the store alone are on every host.
		storeLinksOnly := role == cluster.Gateway && fault.From == scenario.FromStore || role == cluster.Store && fault.From == scenario.FromGateways
		if len(fault.With) > 0 || !storeLinksOnly && (role != cluster.Worker || fault.From == scenario.FromGateways) {
			return errors.New("across hosts, partition the real network for this, and use `do: lose`")
		}
	}
	return nil
}

// loses reports whether the scenario expects the operator to take a host away.
func (cfg Config) loses(host int) bool {
	return slices.ContainsFunc(cfg.Scenario.Faults, func(f scenario.Fault) bool { return f.Do == scenario.Lose && f.Host == host })
}

func (cfg Config) clientHosts() []int {
	if len(cfg.Hosts) == 0 {
		return []int{0}
	}
	var hosts []int
	for i, host := range cfg.Hosts {
		if host.Clients {
			hosts = append(hosts, i)
		}
	}
	return hosts
}

// crowd is the size of a room whose clients fill their host's network for a moment when it
// moves. Other rooms on that host would then have gaps that no server caused.
const crowd = 1000

// deal returns this host's rooms. Each goes, largest first, to the host with
// the fewest people. Those with media cost far more, so they are counted apart.
// They avoid the hosts of crowds, as long as that leaves them most hosts.
func (cfg Config) deal(rooms []scenario.Room) []scenario.Room {
	hosts, rooms := cfg.ownCell(rooms)
	slices.SortStableFunc(rooms, func(a, b scenario.Room) int { return cmp.Compare(b.Size, a.Size) })
	withMedia, without := make([]int, len(hosts)), make([]int, len(hosts))
	var own []scenario.Room
	avoided := 0
	for _, room := range rooms {
		people := withMedia
		if room.Media.Kind == scenario.None {
			people = without
		}
		emptiest := slices.Index(people, slices.Min(people))
		people[emptiest] += room.Size
		if room.Size >= crowd && withMedia[emptiest] < math.MaxInt && avoided < len(hosts)/3 {
			withMedia[emptiest] = math.MaxInt
			avoided++
		}
		if hosts[emptiest] == cfg.Host {
			own = append(own, room)
		}
	}
	return own
}
