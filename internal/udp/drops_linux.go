package udp

import "github.com/prometheus/procfs"

// QueueDrops returns how many UDP sends of any process in this network namespace have found a queue full.
// A socket is not told when that is its interface's queue, unless it also takes every ICMP error.
// A batch with segmentation offload counts once.
func QueueDrops() (drops float64) {
	self, err := procfs.Self()
	if err != nil {
		return 0
	}
	v4, _ := self.Snmp()
	v6, _ := self.Snmp6() // A machine may have no IPv6.
	for _, count := range []*float64{v4.Udp.SndbufErrors, v6.Udp6.SndbufErrors} {
		if count != nil {
			drops += *count
		}
	}
	return drops
}
