// Package cluster runs store nodes, gateways and workers as real child
// processes, and does to them what a bad day would. It serves the simulator,
// the audit, `lantern dev` and end-to-end tests.
package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/shards"
	"github.com/lanternwork/lantern/internal/storeid"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/token"
)

// Role is a kind of process.
type Role string

// The roles. Their processes are named s1, g1, w1 and so on.
const (
	Store   Role = "store"
	Gateway Role = "gateway"
	Worker  Role = "worker"
	Relay   Role = "relay"
	// Recorders are named rec1, rec2 and so on.
	Recorder Role = "recorder"
)

// Config describes a cluster.
type Config struct {
	// StoreNodes of 1, 3 or 5 is one shard; a larger multiple of 3 is shards of 3.
	StoreNodes, Gateways, Workers int
	// Cells deals the workers and gateways out to the shards in turn, unless they run the last release.
	Cells bool
	// Zones deals the servers of hosts that name no zone out to so many, so that each cell and shard has all.
	Zones int
	// Relays may be 0. Those of one host share an address. With RelayOnly, clients are told of no other.
	Relays    int
	RelayOnly bool
	// RelaysApart has each relay listen to workers on a loopback address of its own, as if machines shared a floating IP. It needs Linux.
	RelaysApart bool
	// Recorders may be 0. Unless Args names another storage, they write to the folder that Recordings returns.
	Recorders int
	// Binary is the lantern command; by default, the running one.
	Binary string
	// Loops is each worker's; 2 by default, and at most one for each core.
	Loops int
	// Args are added to each role's command line, and Env to every environment.
	Args map[Role][]string
	Env  []string
	// Isolate lists the roles whose processes may be isolated. Their links go through proxies.
	Isolate []Role
	// RoundTrip is added between any two servers, by the same proxies. It has no effect on TCP's windows.
	RoundTrip time.Duration
	// Manual lets a person kill or stop a process from outside, without failing the cluster.
	Manual bool
	// OnExit, if set, is told of an exit that nobody asked for, which then does not fail the cluster.
	OnExit func(p *Process, state *os.ProcessState)
	// Namespaces, if set, puts processes on hosts of their own. The caller must be in that of Clients.
	Namespaces *Namespaces
	// TLS has the gateways serve clients over TLS; see HTTPClient.
	TLS bool
	// Balancer puts a Balancer in front of the gateways, and Gateways returns its URL alone.
	Balancer bool
	// Cores confines each process of a role to that many cores of its own, on Linux.
	// Added is how many more of each role will be added, for which cores are kept too.
	Cores, Added map[Role]int

	// The rest spreads a cluster over machines. Each has its own Cluster, which
	// knows of every process and runs those of Hosts[Host].
	Hosts []Host
	Host  int
	// Bind is the address that this host listens on, if not the one that the others dial.
	Bind netip.Addr
	// FirstPort numbers each host's ports from there, so that all know them; 0 finds free ones.
	FirstPort int
	// Credentials is a folder from `lantern credentials init`; by default they are fresh.
	Credentials string
	// Disks is the folder for the store nodes' data, which then outlasts the cluster. By default it is a temporary one.
	Disks string
	// Name tells apart clusters that share their credentials: their stores then have different ids.
	Name string
}

// Host is a machine, and the roles that it takes a share of.
type Host struct {
	IP    netip.Addr
	Roles []Role
	// Zone is its workers' --zone, or empty.
	Zone string
}

// Cluster is a running cluster. It is safe for concurrent use.
type Cluster struct {
	cfg     Config
	dir     string
	admin   *credentials.Set
	store   func() *shards.Set
	janitor *janitor
	ports   *ports
	network *network
	// balancer is nil without Config.Balancer.
	balancer *Balancer
	// gatewayFlags are those that all gateways on this host share.
	gatewayFlags []string
	// storeAddresses has each shard's nodes as workers and gateways dial them, with commas between.
	storeAddresses []string
	// addedShards has the values that AddToSettings was given.
	addedShards []string
	storeIDs    []storeid.ID
	shards      [][]*Process
	cores       cores

	ctx    context.Context
	cancel context.CancelCauseFunc

	mu        sync.Mutex
	processes []*Process
	keep      bool
}

// Start starts a cluster and waits until its processes are ready. If that
// fails, the error names the folder where their logs were kept.
func Start(ctx context.Context, cfg Config) (*Cluster, error) { return start(ctx, cfg, true) }

// Reboot is Start for a host of a cluster that has run before. It founds no store.
func Reboot(ctx context.Context, cfg Config) (*Cluster, error) { return start(ctx, cfg, false) }

func start(ctx context.Context, cfg Config, found bool) (*Cluster, error) {
	c, err := prepare(cfg)
	if err != nil {
		return nil, err
	}
	if err := c.plan(); err != nil {
		c.Close()
		return nil, err
	}
	if err := c.launch(ctx, found); err != nil {
		if !errors.Is(ctx.Err(), context.Canceled) {
			err = fmt.Errorf("%w\nlogs are in %s", err, c.KeepLogs())
		}
		c.Close()
		return nil, err
	}
	return c, nil
}

func prepare(cfg Config) (_ *Cluster, err error) {
	if len(cfg.Hosts) == 0 {
		cfg.Hosts = []Host{{IP: loopback, Roles: []Role{Store, Gateway, Worker, Relay, Recorder}}}
	}
	if cfg.Namespaces != nil {
		cfg.FirstPort = namespacePort
	}
	cfg.Loops = cmp.Or(cfg.Loops, 2)
	if cfg.Binary == "" {
		if cfg.Binary, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	if cfg.RoundTrip > 0 {
		cfg.Isolate = append(slices.Clip(cfg.Isolate), Store)
	}
	c := &Cluster{cfg: cfg, ports: newPorts(cfg.FirstPort), network: newNetwork()}
	c.network.oneWay = cfg.RoundTrip / 2
	if c.dir, err = os.MkdirTemp("", "lantern-"); err != nil {
		return nil, err
	}
	if c.janitor, err = hireJanitor(c.dir, c.memory()); err != nil {
		return nil, errors.Join(err, os.Remove(c.dir))
	}
	c.ctx, c.cancel = context.WithCancelCause(context.Background())
	return c, nil
}

func (c *Cluster) launch(ctx context.Context, found bool) (err error) {
	local := c.Local()
	for _, p := range local {
		if err := p.start(found && p.Role == Store); err != nil {
			return err
		}
	}
	if found {
		if err := c.foundStores(ctx); err != nil {
			return err
		}
	}
	for _, p := range local {
		if err := p.Ready(ctx); err != nil {
			return err
		}
	}
	var addresses [][]string
	for _, nodes := range c.shards {
		addresses = append(addresses, collect(nodes, func(p *Process) string { return p.Listen.String() }))
	}
	// In a fleet most hosts never ask the store anything, and need no links to it.
	c.store = sync.OnceValue(func() *shards.Set {
		return shards.Dial(c.ctx, shards.Config{Shards: addresses, IDs: c.storeIDs, TLS: c.admin.ClientTLS(credentials.Store), Hello: &clusterpb.Hello{}})
	})
	if c.cfg.Balancer {
		c.balancer, err = c.NewBalancer()
	}
	return err
}

// Add starts one more worker or gateway. It does not wait until that is ready.
func (c *Cluster) Add(role Role) (*Process, error) {
	p, err := c.place(role)
	if err != nil || !p.Local {
		return p, err
	}
	return p, p.start(false)
}

// Run runs a lantern command to its end, and kills it if ctx ends first. An error has its output.
func (c *Cluster) Run(ctx context.Context, args ...string) error {
	cmd := c.Command(args...)
	var output strings.Builder
	cmd.Stdout, cmd.Stderr = &output, &output
	if err := cmd.Start(); err != nil {
		return err
	}
	kill := func() { _ = cmd.Process.Kill() }
	defer context.AfterFunc(ctx, kill)()
	defer context.AfterFunc(c.ctx, kill)()
	if err := cmd.Wait(); err != nil {
		return fmt.Errorf("lantern %s: %w\n%s", args[0], cmp.Or(context.Cause(c.ctx), context.Cause(ctx), err), &output)
	}
	return nil
}

// Command returns a lantern command that will not outlive the cluster.
func (c *Cluster) Command(args ...string) *exec.Cmd { return c.CommandOf(c.cfg.Binary, args...) }

// CommandOf is like Command, for any program.
func (c *Cluster) CommandOf(program string, args ...string) *exec.Cmd {
	return c.janitor.command(program, args)
}

// Close ends every process and removes the cluster's files.
func (c *Cluster) Close() {
	c.cancel(errClosed)
	local := c.Local()
	for _, p := range local {
		_ = p.Kill() // It may be gone already.
	}
	for _, p := range local {
		<-p.Exited()
	}
	c.network.close()
	c.ports.release()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.janitor.dismiss()
	_ = os.RemoveAll(c.memory())
	if c.keep {
		_ = os.RemoveAll(c.private())
	} else {
		_ = os.RemoveAll(c.dir)
	}
}

var errClosed = errors.New("the cluster was closed")

// Context ends when a process exits that should not have, or on Close. Its cause says which.
func (c *Cluster) Context() context.Context { return c.ctx }

// Logs returns the folder that holds each process's NAME.log.
func (c *Cluster) Logs() string { return c.dir }

// KeepLogs makes Close leave the logs in place, and returns their folder.
func (c *Cluster) KeepLogs() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.keep = true
	return c.dir
}

// private holds the disks and the fresh credentials, which are never kept.
func (c *Cluster) private() string { return filepath.Join(c.dir, "private") }

// Credentials returns a role's folder.
func (c *Cluster) Credentials(role credentials.Role) string {
	return filepath.Join(cmp.Or(c.cfg.Credentials, filepath.Join(c.private(), "credentials")), string(role))
}

// Admin returns the operator's credentials.
func (c *Cluster) Admin() *credentials.Set { return c.admin }

// Token signs claims. They expire in a day unless they say otherwise.
func (c *Cluster) Token(claims token.Claims) (string, error) {
	if claims.Expires.IsZero() {
		claims.Expires = time.Now().Add(24 * time.Hour)
	}
	return token.Sign(c.admin.TokenKeys()[0], claims)
}

// Store returns a client of the store, which no isolation affects.
func (c *Cluster) Store() *shards.Set { return c.store() }

// Inspect returns a shard's leader, workers and rooms.
func (c *Cluster) Inspect(ctx context.Context, shard int) (*clusterpb.Shard, error) {
	reply, err := c.store().Call(ctx, shard, &clusterpb.ToStore{
		Kind: &clusterpb.ToStore_Inspect{Inspect: &clusterpb.Inspect{WithRooms: true}},
	})
	return reply.GetShard(), err
}

// Process returns the process of that name, or nil.
func (c *Cluster) Process(name string) *Process {
	if found := c.find(func(p *Process) bool { return p.Name == name }); len(found) > 0 {
		return found[0]
	}
	return nil
}

// Processes returns a role's processes, running or not, in the order of their names.
func (c *Cluster) Processes(role Role) []*Process {
	return c.find(func(p *Process) bool { return p.Role == role })
}

// Local returns this machine's processes.
func (c *Cluster) Local() []*Process { return c.find(func(p *Process) bool { return p.Local }) }

// Shards returns each shard's nodes.
func (c *Cluster) Shards() [][]*Process { return c.shards }

// Gateways returns the URLs that clients are given: every gateway's WebSocket URL, or the balancer's.
func (c *Cluster) Gateways() []string {
	if c.balancer != nil {
		return []string{c.balancer.URL()}
	}
	return collect(c.Processes(Gateway), (*Process).SignalURL)
}

func (c *Cluster) find(match func(*Process) bool) []*Process {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(c.processes), func(p *Process) bool { return !match(p) })
}

func collect(processes []*Process, value func(*Process) string) []string {
	values := make([]string, len(processes))
	for i, p := range processes {
		values[i] = value(p)
	}
	return values
}
