package cluster

import (
	"strconv"
	"strings"
)

func hasCells(binary string) bool { return strings.Contains(helpOf(binary, "worker"), "--cell") }

// group gives the process of a number in its role a cell and a zone.
func (c *Cluster) group(p *Process, number int) {
	if c.cfg.Cells && (p.Role == Worker || p.Role == Gateway) {
		cells := max(c.cfg.StoreNodes/c.shardSize(), 1)
		p.Cell, number = number%cells+1, number/cells
	}
	p.Zone = c.cfg.Hosts[p.Host].Zone
	if p.Zone == "" && c.cfg.Zones > 0 {
		p.Zone = "zone-" + strconv.Itoa(number%c.cfg.Zones+1)
	}
}
