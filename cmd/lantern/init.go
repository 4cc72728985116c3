package main

import (
	"context"
	"fmt"
	"time"

	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/shardlist"
	"github.com/lanternwork/lantern/internal/store/member"
	"github.com/lanternwork/lantern/internal/storeid"
	"github.com/lanternwork/lantern/internal/version"
)

type initCommand struct {
	Credentials string          `required:"" placeholder:"DIR" help:"The store folder from 'lantern credentials init'."`
	Peers       peerList        `required:"" mapsep:"," placeholder:"NAME=HOST:PORT" help:"The shard's nodes, as they have them in --peers."`
	ID          storeid.ID      `placeholder:"ID" help:"The store's id, as 16 hexadecimal digits. Give a lost store's id to take its place. By default it is the nodes' --id, or else a new one."`
	Shard       shardlist.Place `placeholder:"N/COUNT" help:"The store's place among the cluster's shards, such as 2/3 for the second of three. It must be given with an id. A store with a new id is 1/1 by default."`
	Upgrading   bool            `help:"The cluster is in the middle of an upgrade. The store then begins at the last release's version, so that you can still roll back."`
	Timeout     time.Duration   `default:"2m" help:"How long to wait for the nodes."`
}

func (c *initCommand) Validate() error { return checkPeers(c.Peers) }

func (c *initCommand) Run(ctx context.Context) error {
	set, err := credentials.LoadRole(c.Credentials, credentials.Store)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	founding := member.Founding{Place: c.Shard}
	if c.Upgrading {
		founding.Version = version.Previous
	}
	id, founded, err := member.Init(ctx, set, c.Peers, c.ID, founding)
	if err != nil {
		return err
	}
	if founded {
		fmt.Printf("Founded store %s.\n", id)
	} else {
		fmt.Printf("These nodes already run store %s. Nothing was changed.\n", id)
	}
	fmt.Printf("Name it with --id %[1]s on its nodes, and with --store %[1]s@HOST:PORT,... on workers and gateways.\n", id)
	return nil
}
