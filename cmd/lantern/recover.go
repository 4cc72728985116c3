package main

import (
	"context"
	"fmt"
	"time"

	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/store/member"
)

type recoverCommand struct {
	Credentials string            `required:"" placeholder:"DIR" help:"The store folder from 'lantern credentials init'."`
	Peers       map[string]string `required:"" mapsep:"," placeholder:"NAME=HOST:PORT" help:"The shard's nodes, as they have them in --peers."`
	Gone        []string          `required:"" placeholder:"NAME" help:"The nodes whose disks will never come back. They may be down, or running on empty disks."`
	NewEra      bool              `help:"Start a new era even if most nodes are left. Pass it if any of their disks may have been rolled back."`
	Timeout     time.Duration     `default:"2m" help:"How long to wait for a leader."`
}

func (c *recoverCommand) Run(ctx context.Context) error {
	set, err := credentials.LoadRole(c.Credentials, credentials.Store)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	newEra, err := member.Recover(ctx, set, c.Peers, c.Gone, c.NewEra)
	if err != nil {
		return err
	}
	if newEra {
		fmt.Println("The store is serving, in a new era. Clients join again by themselves.")
	} else {
		fmt.Println("The store is serving, in the same era. Calls go on, unless a worker or gateway that has yet to reach it knows of lost changes.")
	}
	fmt.Println("Now start an empty node in place of each one that is gone, unless you have.")
	return nil
}
