package cluster

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

// shareRelayAddress gives a relay the address of its host's first, or else a free one. The caller holds the lock.
func (c *Cluster) shareRelayAddress(p *Process, free netip.AddrPort) {
	p.Media = []netip.AddrPort{free}
	if i := slices.IndexFunc(c.processes, func(other *Process) bool { return other.Role == Relay && other.Host == p.Host }); i >= 0 {
		p.Media = c.processes[i].Media
	}
	if c.cfg.RelaysApart {
		p.Listen = netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 1, byte(len(c.processes))}), p.Listen.Port())
	}
}

func (c *Cluster) relaySecretFile() string { return filepath.Join(c.private(), "relay.secret") }

// writeRelaySecret derives the secret from the credentials, which are all that hosts share.
func (c *Cluster) writeRelaySecret() error {
	return os.WriteFile(c.relaySecretFile(), fmt.Appendf(nil, "%x\n", sha256.Sum256(c.admin.TokenKeys()[0].Secret)), 0o600)
}

// relayArguments gives no grace, as there is no balancer to wait for.
func (c *Cluster) relayArguments(p *Process) []string {
	return []string{
		"relay", "--secret-file", c.relaySecretFile(), "--listen", c.cfg.Bound(p.Listen).String(), "--media", c.cfg.Bound(p.Media[0]).String(),
		"--ops", p.Ops.String(), "--loops", strconv.Itoa(cmp.Or(c.cfg.Cores[Relay], 2)), "--grace", "0s",
	}
}

// relayFlags tells a worker of the relays, which make one pool on each host.
func (c *Cluster) relayFlags() (flags []string) {
	for host := range c.cfg.Hosts {
		if pool := c.find(func(p *Process) bool { return p.Role == Relay && p.Host == host }); len(pool) > 0 {
			listen := collect(pool, func(p *Process) string { return p.Listen.String() })
			flags = append(flags, "--relay", pool[0].Media[0].String()+"="+strings.Join(listen, ","))
		}
	}
	if len(flags) > 0 {
		flags = append(flags, "--relay-secret-file", c.relaySecretFile(), "--relay-only="+strconv.FormatBool(c.cfg.RelayOnly))
	}
	return flags
}
