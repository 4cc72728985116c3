package cluster

import (
	"fmt"
	"slices"
)

// cores is how this host's cores are divided. The zero value confines nobody.
type cores struct {
	// own has the cores of each of a role's processes on this host, and spare all the rest.
	own   map[Role][][]int
	spare []int
}

func (c *Cluster) divideCores() (divided cores, err error) {
	if len(c.cfg.Cores) == 0 {
		return divided, nil
	}
	if divided.spare, err = usableCores(); err != nil {
		return divided, err
	}
	divided.own = map[Role][][]int{}
	have, started := len(divided.spare), map[Role]int{Store: c.cfg.StoreNodes, Gateway: c.cfg.Gateways, Worker: c.cfg.Workers, Relay: c.cfg.Relays}
	for _, role := range []Role{Worker, Gateway, Store, Relay} {
		each, hosts := c.cfg.Cores[role], c.hostsFor(role)
		place := slices.Index(hosts, c.cfg.Host)
		for number := place; each > 0 && place >= 0 && number < started[role]+c.cfg.Added[role]; number += len(hosts) {
			left := len(divided.spare) - each
			if left < 1 {
				return divided, fmt.Errorf("this host's %d cores are too few to give each %s %d and keep one for the rest", have, role, each)
			}
			divided.own[role], divided.spare = append(divided.own[role], divided.spare[left:]), divided.spare[:left]
		}
	}
	return divided, nil
}

// of returns the cores of the n-th of a role's processes on this host.
func (c cores) of(role Role, n int) []int {
	if n < len(c.own[role]) {
		return c.own[role][n]
	}
	return c.spare
}

// OnSpareCores calls start, whose child processes keep off the cores that servers have to themselves.
func (c *Cluster) OnSpareCores(start func() error) error { return onCores(c.cores.spare, start) }

// SpareCores returns those that OnSpareCores uses, or nil if nobody is confined.
func (c *Cluster) SpareCores() []int { return c.cores.spare }

// Cores returns those that the process is confined to, or nil.
func (p *Process) Cores() []int { return p.cores }
