//go:build linux

package cluster

import (
	"context"
	"fmt"
	"os/exec"
	"slices"
	"strings"

	"github.com/lanternwork/lantern/audit/record"
)

// Shard returns one shard's nodes.
func (c *Cluster) Shard(shard int) []*Node {
	return slices.DeleteFunc(c.Of(record.Store), func(n *Node) bool { return n.Shard != shard })
}

// StartShard starts and founds the store of shard 1 or 2. No worker or gateway is told of it.
func (c *Cluster) StartShard(shard int) error {
	names := laterShards[shard-1]
	for _, name := range names {
		c.Nodes = append(c.Nodes, &Node{Name: name, Role: record.Store, Shard: shard, cluster: c})
	}
	for _, n := range c.Shard(shard) {
		if err := n.Start(); err != nil {
			return err
		}
	}
	return run(c.command(names[0], c.binary, "init", "--credentials", c.Path("credentials/store"), "--peers", c.peers(shard), "--shard", "1/1"))
}

// SetShards runs `lantern shards set` for the first so many shards. The command is killed if ctx ends.
func (c *Cluster) SetShards(ctx context.Context, count int) error {
	args := []string{"shards", "set", "--log-level", "error", "--credentials", c.Path("credentials/admin")}
	for shard := range count {
		args = append(args, "--store", c.storeFlag(shard))
	}
	return run(exec.CommandContext(ctx, c.binary, args...))
}

func (c *Cluster) storeID(shard int) string { return fmt.Sprintf("%016x", c.firstID+uint64(shard)) }

func (c *Cluster) storeFlag(shard int) string {
	var addresses []string
	for _, n := range c.Shard(shard) {
		addresses = append(addresses, c.Address(n.Name, listenPort))
	}
	return c.storeID(shard) + "@" + strings.Join(addresses, ",")
}

func (c *Cluster) peers(shard int) string {
	var peers []string
	for _, n := range c.Shard(shard) {
		peers = append(peers, n.Name+"="+c.Address(n.Name, peerPort))
	}
	return strings.Join(peers, ",")
}
