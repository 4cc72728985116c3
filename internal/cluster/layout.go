package cluster

import (
	"cmp"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"github.com/lanternwork/lantern/internal/credentials"
)

var loopback = netip.AddrFrom4([4]byte{127, 0, 0, 1})

// plan decides where each process runs and listens. Given a first port, every
// host arrives at the same plan.
func (c *Cluster) plan() (err error) {
	if err := os.Mkdir(c.private(), 0o700); err != nil {
		return err
	}
	if c.cfg.Credentials == "" {
		if err := credentials.Init(c.Credentials("")); err != nil {
			return err
		}
	}
	if c.admin, err = credentials.LoadRole(c.Credentials(credentials.Admin), credentials.Admin); err != nil {
		return err
	}
	if c.cores, err = c.divideCores(); err != nil {
		return err
	}
	for _, role := range slices.Concat(
		slices.Repeat([]Role{Store}, c.cfg.StoreNodes),
		slices.Repeat([]Role{Gateway}, c.cfg.Gateways),
		slices.Repeat([]Role{Worker}, c.cfg.Workers),
		slices.Repeat([]Role{Relay}, c.cfg.Relays),
		slices.Repeat([]Role{Recorder}, c.cfg.Recorders),
	) {
		if _, err := c.place(role); err != nil {
			return err
		}
	}
	c.shards = slices.Collect(slices.Chunk(c.Processes(Store), c.shardSize()))
	for _, nodes := range c.shards {
		var addresses []string
		for _, node := range nodes {
			address := node.Listen
			if len(c.cfg.Isolate) > 0 {
				if address, err = c.proxyTo(node); err != nil {
					return err
				}
			}
			addresses = append(addresses, address.String())
		}
		c.storeAddresses = append(c.storeAddresses, strings.Join(addresses, ","))
	}
	if err := c.writeRelaySecret(); err != nil {
		return err
	}
	c.gatewayFlags = c.tlsFlags()
	return c.nameStores()
}

// proxyTo returns the address by which workers and gateways reach a store node, and can be cut off from it.
//
// When that fails they try the one that other nodes give: its host in --peers, and its own port. So where
// there is a second loopback address, the proxy takes that very address, and the node moves aside.
func (c *Cluster) proxyTo(node *Process) (netip.AddrPort, error) {
	front := netip.AddrPortFrom(loopback, 0)
	if runtime.GOOS == "linux" && len(c.cfg.Hosts) == 1 && node.Listen.Addr() == loopback && !c.cfg.Bind.IsValid() {
		front, node.Listen = node.Listen, netip.AddrPortFrom(loopback.Next(), node.Listen.Port())
	}
	return c.network.proxy(front, node, node.Listen)
}

func (c *Cluster) shardSize() int {
	if c.cfg.StoreNodes == 5 {
		return 5
	}
	return 3
}

// place plans the next process of a role, on the next host that takes that role.
func (c *Cluster) place(role Role) (*Process, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	number := 0
	for _, other := range c.processes {
		if other.Role == role {
			number++
		}
	}
	hosts := c.hostsFor(role)
	if len(hosts) == 0 {
		return nil, fmt.Errorf("no host takes the %s role", role)
	}
	host := hosts[number%len(hosts)]
	p := &Process{
		Name: string(role[0]) + strconv.Itoa(number+1), Role: role, Host: host, Local: host == c.cfg.Host,
		cluster: c, binary: c.cfg.Binary, cores: c.cores.of(role, number/len(hosts)),
	}
	if role == Recorder {
		p.Name = "rec" + strconv.Itoa(number+1)
	}
	if role == Store {
		p.Shard = number / c.shardSize()
	}
	c.group(p, number)
	if err := c.address(p); err != nil {
		return nil, err
	}
	c.processes = append(c.processes, p)
	return p, nil
}

func (c *Cluster) hostsFor(role Role) []int {
	var hosts []int
	for i, host := range c.cfg.Hosts {
		if slices.Contains(host.Roles, role) {
			hosts = append(hosts, i)
		}
	}
	return hosts
}

// address gives a process its ports, and a proxy if others reach it through one.
func (c *Cluster) address(p *Process) error {
	ip := c.cfg.Hosts[p.Host].IP
	if c.cfg.Namespaces != nil {
		ip = c.cfg.Namespaces.IP(p.Name)
	}
	tcp, err := c.ports.take(ip, 4)
	if err != nil {
		return err
	}
	p.Listen, p.Ops, p.peer = tcp[0], tcp[1], tcp[2]
	if !ip.IsLoopback() && c.cfg.Namespaces == nil {
		p.Ops = netip.AddrPortFrom(loopback, p.Ops.Port()) // It asks for no credentials.
	}
	behind, proxied := p.peer, slices.Contains(c.cfg.Isolate, Store)
	switch p.Role {
	case Store:
	case Worker:
		behind, proxied = p.Listen, len(c.cfg.Isolate) > 0
		if p.Media, err = c.ports.take(ip, c.cfg.Loops); err != nil {
			return err
		}
	case Relay:
		c.shareRelayAddress(p, tcp[3])
		return nil
	default:
		return nil
	}
	p.advertised = behind
	if !proxied {
		return nil
	}
	p.advertised = tcp[3]
	if !p.Local {
		return nil
	}
	if _, err = c.network.proxy(c.cfg.Bound(p.advertised), p, behind); err == nil && p.Role == Worker {
		err = c.network.proxyDatagrams(c.cfg.Bound(p.advertised), p)
	}
	return err
}

// Bound returns where this host listens for what others send to an address of its own.
func (cfg Config) Bound(address netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(cmp.Or(cfg.Bind, address.Addr()), address.Port())
}

// arguments returns a process's command line. Under an earlier release, a store node's first run may found a shard.
func (c *Cluster) arguments(p *Process, found bool) []string {
	if p.Role == Relay {
		return append(c.relayArguments(p), c.cfg.Args[Relay]...)
	}
	if p.Role == Recorder {
		return append(c.recorderArguments(p), c.cfg.Args[Recorder]...)
	}
	args := []string{
		string(p.Role), "--name", p.Name, "--credentials", c.Credentials(credentials.Role(p.Role)),
		"--listen", c.cfg.Bound(p.Listen).String(), "--ops", p.Ops.String(),
	}
	switch p.Role {
	case Store:
		args = append(args, "--data", p.Disk(), "--peer-listen", c.cfg.Bound(p.peer).String(), "--peers", c.Peers(p.Shard))
		if found && c.storeIDs[p.Shard] == 0 {
			args = append(args, "--found")
		}
	case Gateway:
		args = slices.Concat(args, c.storeFlags(p.binary), c.gatewayFlags)
	case Worker:
		args = slices.Concat(args, c.storeFlags(p.binary), c.relayFlags())
		args = append(args, "--advertise", p.advertised.String(), "--loops", strconv.Itoa(c.loops()),
			"--media", c.cfg.Bound(p.Media[0]).String(), "--media-advertise", p.Media[0].Addr().String())
		if p.Zone != "" {
			args = append(args, "--zone", p.Zone)
		}
		if len(c.cfg.Hosts) > 1 {
			args = append(args, "--host", p.Listen.Addr().String())
		} else {
			// Admission keeps room for the loss of a host, which cannot be the only one.
			args = append(args, "--host", p.Name)
		}
	}
	if p.Cell != 0 && hasCells(p.binary) {
		args = append(args, "--cell", strconv.Itoa(p.Cell))
	}
	return append(args, c.cfg.Args[p.Role]...)
}

// Peers returns a shard's --peers.
func (c *Cluster) Peers(shard int) string {
	return strings.Join(collect(c.shards[shard], func(node *Process) string { return node.Name + "=" + node.advertised.String() }), ",")
}

func (c *Cluster) loops() int {
	return min(c.cfg.Loops, cmp.Or(c.cfg.Cores[Worker], runtime.GOMAXPROCS(0)))
}

func (c *Cluster) environment(p *Process) []string {
	env := os.Environ()
	if p.Role == Worker && c.cfg.Workers > len(c.hostsFor(Worker))*runtime.GOMAXPROCS(0) {
		// Hundreds of runtimes that each take the whole machine for their own would swamp it with threads.
		env = append(env, "GOMAXPROCS="+strconv.Itoa(c.loops()+1))
	}
	if p.Role == Store {
		env = append(env, "RUNTIME_DIRECTORY="+p.memory())
	}
	return append(env, c.cfg.Env...)
}

// Disk is a store node's --data.
func (p *Process) Disk() string {
	return filepath.Join(cmp.Or(p.cluster.cfg.Disks, p.cluster.private()), p.Name)
}
