package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/store/member"
)

type recoverCommand struct {
	Credentials string        `required:"" placeholder:"DIR" help:"The store folder from 'lantern credentials init'."`
	Peers       peerList      `required:"" mapsep:"," placeholder:"NAME=HOST:PORT" help:"The shard's nodes, as they have them in --peers."`
	Gone        []string      `placeholder:"NAME" help:"The nodes whose disks will never come back. They may be down, or running on empty disks."`
	NewEra      bool          `help:"Start a new era even if most nodes are left. Without --gone it declares a restore from old disks: run it while one node is still stopped, and then start that."`
	Data        string        `placeholder:"DIR" help:"The node's folder. It is used only to declare the restore of a store of one node, while that is stopped."`
	Timeout     time.Duration `default:"2m" help:"How long to wait for a leader."`
}

// Validate is called by the parser.
func (c *recoverCommand) Validate() error {
	if len(c.Gone) == 0 && !c.NewEra {
		return errors.New("pass --gone for nodes whose disks are lost, or --new-era for disks that were restored")
	}
	return nil
}

func (c *recoverCommand) declareOnDisk() error {
	if err := checkGiven("--data", c.Data); err != nil {
		return err
	}
	if err := member.DeclareRestore(c.Data); err != nil {
		return err
	}
	fmt.Println("The node will start a new era. Now start it.")
	return nil
}

func (c *recoverCommand) Run(ctx context.Context) error {
	if len(c.Peers) == 1 && len(c.Gone) == 0 {
		return c.declareOnDisk()
	}
	set, err := credentials.LoadRole(c.Credentials, credentials.Store)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	newEra, err := member.Recover(ctx, set, c.Peers, member.Recovery{Gone: c.Gone, NewEra: c.NewEra, Awaiting: func(names []string) {
		fmt.Printf("The running nodes will start a new era. Now start %s, and leave this command running.\n", strings.Join(names, " and "))
	}})
	if err != nil {
		return err
	}
	if newEra {
		fmt.Println("The store is serving, in a new era. Clients join again by themselves.")
	} else {
		fmt.Println("The store is serving, in the same era. Calls go on.")
	}
	if len(c.Gone) > 0 {
		fmt.Println("Now start an empty node in place of each one that is gone, unless you have.")
	}
	return nil
}
