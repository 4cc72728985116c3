package cluster

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/shardlist"
	"github.com/lanternwork/lantern/internal/storeid"
)

// helps maps a binary's path and its arguments to a func() string, which returns that command's help.
var helps sync.Map

func helpOf(binary string, args ...string) string {
	help, _ := helps.LoadOrStore(fmt.Sprint(binary, args), sync.OnceValue(func() string {
		help, _ := exec.Command(binary, append(args, "--help")...).Output() // A binary that cannot run is reported when it is started.
		return string(help)
	}))
	return help.(func() string)()
}

// hasInit reports whether a binary has `lantern init`, and takes stores' ids. The releases
// before that, which upgrade tests and comparisons still start, found a store by --found.
func hasInit(binary string) bool { return strings.Contains(helpOf(binary), "\n  init ") }

// nameStores gives each shard its id. That follows from the credentials, so that
// every host arrives at the same one, and so does a cluster that starts again with them.
func (c *Cluster) nameStores() error {
	authority, err := os.ReadFile(filepath.Join(c.Credentials(credentials.Admin), "ca.pem"))
	if err != nil {
		return err
	}
	for shard := len(c.storeIDs); shard < len(c.shards); shard++ {
		var id storeid.ID
		if hasInit(c.cfg.Binary) {
			id = storeid.ID(xxhash.Sum64(fmt.Appendf(nil, "%s %d %s", c.cfg.Name, shard, authority)) | 1)
		}
		c.storeIDs = append(c.storeIDs, id)
	}
	return nil
}

// AddShard starts and founds one more shard, as a store of its own that no worker or gateway is told of.
func (c *Cluster) AddShard(ctx context.Context) (shard int, err error) {
	nodes := make([]*Process, c.shardSize())
	for i := range nodes {
		if nodes[i], err = c.place(Store); err != nil {
			return 0, err
		}
	}
	shard, c.shards = len(c.shards), append(c.shards, nodes)
	if err := c.nameStores(); err != nil {
		return 0, err
	}
	for _, node := range nodes {
		if err := node.start(false); err != nil {
			return 0, err
		}
	}
	return shard, c.InitAt(ctx, shard, shardlist.Only)
}

// StoreFlag returns a shard's value for --store, by addresses that no isolation affects.
func (c *Cluster) StoreFlag(shard int) string {
	return c.storeIDs[shard].String() + "@" + strings.Join(collect(c.shards[shard], func(node *Process) string { return node.Listen.String() }), ",")
}

// StoreID returns a shard's id, or 0 if an earlier release founded it.
func (c *Cluster) StoreID(shard int) storeid.ID { return c.storeIDs[shard] }

// Init runs `lantern init` for a shard whose nodes are up and empty. Start does so once, and a test that has emptied every disk does it again.
func (c *Cluster) Init(ctx context.Context, shard int) error {
	return c.InitAt(ctx, shard, shardlist.Place{Shard: uint32(shard), Shards: uint32(len(c.shards))})
}

// InitAt is Init for a shard whose place is no longer the one that it started with.
func (c *Cluster) InitAt(ctx context.Context, shard int, place shardlist.Place) error {
	return c.operate(ctx, shard, "init", "--id", c.storeIDs[shard].String(), "--shard", place.String())
}

// AddToSettings gives the workers and gateways that start from now on another shard in --store.
func (c *Cluster) AddToSettings(storeFlag string) { c.addedShards = append(c.addedShards, storeFlag) }

// Recover runs `lantern recover` for a shard, with further arguments such as --gone.
func (c *Cluster) Recover(ctx context.Context, shard int, args ...string) error {
	return c.operate(ctx, shard, append([]string{"recover"}, args...)...)
}

// operate runs a command that speaks to a shard's nodes.
func (c *Cluster) operate(ctx context.Context, shard int, args ...string) error {
	return c.Run(ctx, append(args, "--credentials", c.Credentials(credentials.Store), "--peers", c.Peers(shard))...)
}

// foundStores founds the shards whose first node runs on this host.
func (c *Cluster) foundStores(ctx context.Context) error {
	var founding errgroup.Group
	for shard, nodes := range c.shards {
		if nodes[0].Local && c.storeIDs[shard] != 0 {
			founding.Go(func() error { return c.Init(ctx, shard) })
		}
	}
	return founding.Wait()
}

// storeFlags returns the --store flags for a worker or gateway that runs a binary.
func (c *Cluster) storeFlags(binary string) (flags []string) {
	for shard, addresses := range c.storeAddresses {
		if id := c.storeIDs[shard]; id != 0 && hasInit(binary) {
			addresses = id.String() + "@" + addresses
		}
		flags = append(flags, "--store", addresses)
	}
	for _, added := range c.addedShards {
		flags = append(flags, "--store", added)
	}
	return flags
}
