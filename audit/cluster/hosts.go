//go:build linux

package cluster

import (
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strconv"
	"strings"
)

// Clients names the host of the clients, and of the audit itself.
const Clients = "clients"

var (
	firstNodes = []string{"s1", "s2", "s3", "g1", "g2", "g3", "w1", "w2", "w3", "w4", "w5", "w6"}
	// laterShards are the nodes that StartShard can add.
	laterShards = [][]string{{"s4", "s5", "s6"}, {"s7", "s8", "s9"}}
	hostNames   = slices.Concat([]string{Clients}, firstNodes, slices.Concat(laterShards...))
)

const (
	// hostSubnet is set aside for tests by RFC 2544.
	hostSubnet = "198.18.0."
	hub        = "hub"
)

func hostIP(subnet, host string) string {
	return subnet + strconv.Itoa(slices.Index(hostNames, host)+1)
}

// Hosts is a network namespace for each node and one for the clients, on a
// bridge in a namespace of its own. None has a route to anywhere else.
type Hosts struct {
	// Prefix starts the name of each namespace.
	Prefix string
	tables int
}

// Create makes the hosts. Remove cleans up after a failure too.
func (h *Hosts) Create() error {
	bridge := h.Prefix + hub
	steps := []string{"netns add " + bridge, "-n " + bridge + " link add br0 mtu 1500 up type bridge"}
	for _, host := range hostNames {
		ns := h.Prefix + host
		steps = append(steps,
			"netns add "+ns,
			fmt.Sprintf("-n %s link add %s mtu 1500 type veth peer name eth0 mtu 1500 netns %s", bridge, host, ns),
			fmt.Sprintf("-n %s link set %s master br0 up", bridge, host),
			fmt.Sprintf("-n %s address add %s/24 dev eth0", ns, hostIP(hostSubnet, host)),
			"-n "+ns+" link set eth0 up",
			"-n "+ns+" link set lo up")
	}
	for _, step := range steps {
		if err := run(exec.Command("ip", strings.Fields(step)...)); err != nil {
			return err
		}
	}
	return h.Heal()
}

// Remove deletes the namespaces, and with them their links and rules.
func (h *Hosts) Remove() (err error) {
	for _, host := range append([]string{hub}, hostNames...) {
		err = errors.Join(err, run(exec.Command("ip", "netns", "delete", h.Prefix+host)))
	}
	return err
}

// Command runs a program on a host.
func (h *Hosts) Command(host string, args ...string) *exec.Cmd {
	return exec.Command("ip", append([]string{"netns", "exec", h.Prefix + host}, args...)...)
}

// Cut has the bridge silently drop all that passes between one host and some others.
func (h *Hosts) Cut(host string, from []string) error {
	return h.filter(fmt.Sprintf("add rule bridge cuts pass ip saddr %[1]s ip daddr { %[2]s } drop\nadd rule bridge cuts pass ip daddr %[1]s ip saddr { %[2]s } drop\n",
		hostIP(hostSubnet, host), addresses(from)))
}

// Heal ends every cut.
func (h *Hosts) Heal() error {
	return h.filter("add table bridge cuts\nadd chain bridge cuts pass { type filter hook forward priority 0; }\nflush chain bridge cuts pass\n")
}

func (h *Hosts) filter(rules string) error {
	cmd := h.Command(hub, "nft", "-f", "-")
	cmd.Stdin = strings.NewReader(rules)
	return run(cmd)
}
