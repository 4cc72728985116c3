package cluster

import (
	"errors"
	"fmt"
	"net/netip"
	"os/exec"
	"slices"
	"strings"
)

// Clients names the namespace of the program that starts the cluster, and of every process that has none of its own.
const Clients = "clients"

const (
	// hub names the namespace of the bridge.
	hub = "hub"
	// namespacePort is the first port in each namespace.
	namespacePort = 17000
)

// Namespaces is a network namespace for each of some processes and one for Clients, on a bridge that can
// lose their packets. None has a route to anywhere else. It needs Linux, root, iproute2 and nftables.
type Namespaces struct {
	// Prefix starts the name of each namespace.
	Prefix string
	// Processes names those that get one.
	Processes []string
	tables    int
}

func (n *Namespaces) hosts() []string { return append([]string{Clients}, n.Processes...) }

// hostOf returns the namespace in which a process runs.
func (n *Namespaces) hostOf(process string) string {
	if slices.Contains(n.Processes, process) {
		return process
	}
	return Clients
}

// IP returns the address of a process or of Clients, from the range that RFC 2544 sets aside for tests.
func (n *Namespaces) IP(process string) netip.Addr {
	return netip.AddrFrom4([4]byte{198, 18, 0, byte(slices.Index(n.hosts(), n.hostOf(process)) + 1)})
}

// Create makes the namespaces. Remove cleans up after a failure too.
func (n *Namespaces) Create() error {
	bridge := n.Prefix + hub
	steps := []string{"netns add " + bridge, "-n " + bridge + " link add br0 mtu 1500 up type bridge"}
	for _, host := range n.hosts() {
		ns := n.Prefix + host
		steps = append(steps,
			"netns add "+ns,
			fmt.Sprintf("-n %s link add %s mtu 1500 type veth peer name eth0 mtu 1500 netns %s", bridge, host, ns),
			fmt.Sprintf("-n %s link set %s master br0 up", bridge, host),
			fmt.Sprintf("-n %s address add %s/24 dev eth0", ns, n.IP(host)),
			"-n "+ns+" link set eth0 up",
			"-n "+ns+" link set lo up")
	}
	for _, step := range steps {
		if err := runQuietly(exec.Command("ip", strings.Fields(step)...)); err != nil {
			return err
		}
	}
	return n.Heal()
}

// Remove deletes the namespaces, and with them their links and rules.
func (n *Namespaces) Remove() (err error) {
	for _, host := range append(n.hosts(), hub) {
		err = errors.Join(err, runQuietly(exec.Command("ip", "netns", "delete", n.Prefix+host)))
	}
	return err
}

// Command runs a program in a namespace.
func (n *Namespaces) Command(host string, args ...string) *exec.Cmd {
	return exec.Command("ip", n.enter(host, args)...)
}

// enter returns the arguments with which ip becomes a program in a namespace.
func (n *Namespaces) enter(host string, args []string) []string {
	return append([]string{"netns", "exec", n.Prefix + host}, args...)
}

// Cut has the bridge silently drop all that passes between one host and some others.
func (n *Namespaces) Cut(host string, from []string) error {
	return n.filter(fmt.Sprintf("add rule bridge cuts pass ip saddr %[1]s ip daddr { %[2]s } drop\nadd rule bridge cuts pass ip daddr %[1]s ip saddr { %[2]s } drop\n",
		n.IP(host), n.addresses(from)))
}

// Heal ends every Cut.
func (n *Namespaces) Heal() error {
	return n.filter("add table bridge cuts\nadd chain bridge cuts pass { type filter hook forward priority 0; }\nflush chain bridge cuts pass\n")
}

// Drop has the bridge lose a share of the packets that some hosts send to others, until undo is called.
// The protocol is tcp, udp, or both with a comma between.
func (n *Namespaces) Drop(from, to []string, protocol string, percent int) (undo func() error, err error) {
	n.tables++
	table := fmt.Sprint("bridge drops", n.tables)
	err = n.filter(fmt.Sprintf("add table %[1]s\nadd chain %[1]s pass { type filter hook forward priority 0; }\n"+
		"add rule %[1]s pass ip saddr { %s } ip daddr { %s } ip protocol { %s } numgen random mod 100 <= %d drop\n",
		table, n.addresses(from), n.addresses(to), protocol, percent-1))
	return func() error { return n.filter("delete table " + table + "\n") }, err
}

func (n *Namespaces) addresses(hosts []string) string {
	var ips []string
	for _, host := range hosts {
		ips = append(ips, n.IP(host).String())
	}
	return strings.Join(ips, ", ")
}

func (n *Namespaces) filter(rules string) error {
	cmd := n.Command(hub, "nft", "-f", "-")
	cmd.Stdin = strings.NewReader(rules)
	return runQuietly(cmd)
}

// runQuietly shows a command's output only in its error.
func runQuietly(cmd *exec.Cmd) error {
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", cmd, err, output)
	}
	return nil
}
