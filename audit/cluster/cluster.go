//go:build linux

// Package cluster runs lantern's servers as an operator would: the built
// binary, its documented flags, and signals.
package cluster

import (
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/lanternwork/lantern/audit/record"
)

const (
	listenPort = 17000
	peerPort   = 17001
	opsPort    = 17009
	mediaPort  = 17100
	// The relays share relayPort, and have the next ones for workers and for health checks.
	relayPort = 17200
	// WebhookPort is where workers post, on the clients' address.
	WebhookPort = 17080
)

// Cluster is three store nodes, three gateways and six workers, each on an address of its own.
type Cluster struct {
	// AddedToSettings is how many later shards a worker or gateway is given when it starts.
	AddedToSettings int
	Nodes           []*Node
	// Relays share a port on the clients' host. Only their own plays strike them.
	Relays []*Node
	// Hosts is nil on loopback.
	Hosts *Hosts

	binary, dir string
	subnet      string
	firstID     uint64
	recorder    *record.Recorder
}

// New lays a cluster out under dir. It starts nothing.
func New(binary, dir string, hosts *Hosts, recorder *record.Recorder) *Cluster {
	c := &Cluster{Hosts: hosts, binary: binary, dir: dir, recorder: recorder, subnet: hostSubnet, firstID: rand.Uint64()>>1 | 1}
	if hosts == nil {
		c.subnet = fmt.Sprintf("127.%d.%d.", 100+rand.IntN(100), rand.IntN(256))
	}
	roles := map[byte]record.Role{'s': record.Store, 'g': record.Gateway, 'w': record.Worker}
	for _, name := range firstNodes {
		c.Nodes = append(c.Nodes, &Node{Name: name, Role: roles[name[0]], cluster: c})
	}
	c.Relays = []*Node{{Name: "r1", Role: record.Relay, cluster: c}, {Name: "r2", Role: record.Relay, cluster: c}}
	return c
}

// Start makes the credentials, starts every node, founds the store, and waits until all are ready.
func (c *Cluster) Start(ctx context.Context) error {
	if err := run(exec.Command(c.binary, "credentials", "init", c.Path("credentials"))); err != nil {
		return err
	}
	if err := os.WriteFile(c.Path("relay.secret"), []byte(cryptorand.Text()+cryptorand.Text()), 0o600); err != nil {
		return err
	}
	for _, n := range slices.Concat(c.Nodes, c.Relays) {
		if err := n.Start(); err != nil {
			return err
		}
	}
	if err := run(c.command(c.Nodes[0].Name, c.binary, "init", "--credentials", c.Path("credentials/store"), "--peers", c.peers(0), "--shard", "1/1")); err != nil {
		return err
	}
	for _, n := range slices.Concat(c.Nodes, c.Relays) {
		if !Await(ctx, 30*time.Second, func() bool { return n.Healthy(ctx, "/readyz") == nil }) {
			return fmt.Errorf("%s did not become ready: see %s", n.Name, c.Path(n.Name+".log"))
		}
	}
	return nil
}

// Stop kills every node.
func (c *Cluster) Stop() {
	for _, n := range slices.Concat(c.Nodes, c.Relays) {
		n.Kill()
	}
}

// Of returns the nodes of one role.
func (c *Cluster) Of(role record.Role) (nodes []*Node) {
	for _, n := range c.Nodes {
		if n.Role == role {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// Named returns a node, or nil.
func (c *Cluster) Named(name string) *Node {
	for _, n := range c.Nodes {
		if n.Name == name {
			return n
		}
	}
	return nil
}

// Gateways returns their URLs.
func (c *Cluster) Gateways() (urls []string) {
	for _, n := range c.Of(record.Gateway) {
		urls = append(urls, "http://"+c.Address(n.Name, listenPort))
	}
	return urls
}

// Address is a port on the host of a node, or of Clients.
func (c *Cluster) Address(host string, port int) string {
	return fmt.Sprintf("%s:%d", hostIP(c.subnet, host), port)
}

// Path names a file of this cluster.
func (c *Cluster) Path(name string) string { return filepath.Join(c.dir, name) }

// command runs a program on a node's host.
func (c *Cluster) command(host string, args ...string) *exec.Cmd {
	if c.Hosts != nil {
		return c.Hosts.Command(host, args...)
	}
	return exec.Command(args[0], args[1:]...)
}

func (c *Cluster) arguments(n *Node) []string {
	if n.Role == record.Relay {
		return []string{
			c.binary, string(n.Role), "--media", c.Address(Clients, relayPort), "--listen", n.relayAddress(), "--ops", n.opsAddress(),
			"--secret-file", c.Path("relay.secret"), "--loops", "1", "--grace", "1s",
		}
	}
	args := []string{
		c.binary, string(n.Role), "--name", n.Name, "--credentials", c.Path("credentials/" + string(n.Role)),
		"--listen", c.Address(n.Name, listenPort), "--ops", n.opsAddress(),
	}
	if n.Role == record.Store {
		return append(args, "--data", n.disk(), "--peer-listen", c.Address(n.Name, peerPort), "--peers", c.peers(n.Shard), "--id", c.storeID(n.Shard))
	}
	for shard := range 1 + c.AddedToSettings {
		args = append(args, "--store", c.storeFlag(shard))
	}
	if n.Role == record.Worker {
		args = append(args, "--media", c.Address(n.Name, mediaPort), "--loops", "2", "--host", n.Name,
			"--relay", c.Address(Clients, relayPort)+"="+c.Relays[0].relayAddress()+","+c.Relays[1].relayAddress(), "--relay-secret-file", c.Path("relay.secret"),
			"--webhook-url", "http://"+c.Address(Clients, WebhookPort), "--webhook-secret-file", c.Path("webhook.secret"))
	}
	return args
}

// Await polls until done says yes, and reports whether it did so in time.
func Await(ctx context.Context, limit time.Duration, done func() bool) bool {
	for deadline := time.Now().Add(limit); ctx.Err() == nil && time.Now().Before(deadline); time.Sleep(25 * time.Millisecond) {
		if done() {
			return true
		}
	}
	return false
}

func run(cmd *exec.Cmd) error {
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", cmd, err, output)
	}
	return nil
}
