package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/shards"
	"github.com/lanternwork/lantern/internal/storeid"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// shardsTimeout is how long a change of the list waits for shards that are slow.
const shardsTimeout = time.Minute

type shardsCommand struct {
	Set shardsSetCommand `cmd:"" help:"Make the stores in --store the cluster's shards. Shards can be added at the end under calls. To take one out, all must be empty. It is safe to repeat."`
}

type shardsSetCommand struct {
	shardFlags  `embed:""`
	Credentials string `required:"" placeholder:"DIR" help:"The admin folder from 'lantern credentials init'."`
}

func (c *shardsSetCommand) Run(ctx context.Context) error {
	if err := mistakes(c.checkShards()); err != nil {
		return err
	}
	addresses, ids, _ := c.shards()
	admin, err := credentials.Load(c.Credentials)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, shardsTimeout)
	defer cancel()
	list, unready, err := shards.SetList(ctx, shards.Config{Shards: addresses, IDs: ids, TLS: admin.ClientTLS(credentials.Store), Hello: &clusterpb.Hello{}})
	if err != nil {
		return err
	}
	var out strings.Builder
	fmt.Fprintf(&out, "The list of shards has version %d. Workers and gateways take it by themselves. Put it in their settings too:\n", list.GetVersion())
	for _, shard := range list.GetShards() {
		fmt.Fprintf(&out, "--store %s@%s\n", storeid.ID(shard.GetStore()), strings.Join(shard.GetAddresses(), ","))
	}
	if list.GetPending() > 0 {
		out.WriteString("The new shards begin to take rooms by themselves, once every worker and gateway has been restarted with that.\n")
	}
	if len(unready) > 0 {
		fmt.Fprintf(&out, "They wait for: %s\n", strings.Join(unready, ", "))
	}
	_, err = fmt.Print(out.String())
	return err
}
