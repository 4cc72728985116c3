package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/disk"
	"github.com/lanternwork/lantern/internal/store/member"
)

// peerFlags reach one shard's nodes on their peer ports, as the nodes themselves do.
type peerFlags struct {
	Credentials string            `required:"" placeholder:"DIR" help:"The store folder from 'lantern credentials init'."`
	Peers       map[string]string `required:"" mapsep:"," placeholder:"NAME=HOST:PORT" help:"The shard's nodes, as they have them in --peers."`
}

type recoverCommand struct {
	peerFlags
	Gone    []string      `required:"" placeholder:"NAME" help:"The nodes whose disks will never come back."`
	NewEra  bool          `help:"Start a new era even if most nodes are left. Pass it if any of their disks may have been rolled back."`
	Timeout time.Duration `default:"2m" help:"How long to wait for a leader."`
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
		fmt.Println("The store is serving, in the same era. Calls go on.")
	}
	fmt.Println("Now start an empty node in place of each one that is gone.")
	return nil
}

type backupCommand struct {
	peerFlags
	File string `arg:"" help:"Where to write the backup."`
}

func (c *backupCommand) Run(ctx context.Context) error {
	set, err := credentials.LoadRole(c.Credentials, credentials.Store)
	if err != nil {
		return err
	}
	return disk.ReplaceWith(c.File, func(w io.Writer) error { return member.Backup(ctx, set, c.Peers, w) })
}

type restoreCommand struct {
	Data string `required:"" placeholder:"DIR" help:"The --data of one node of the shard."`
	File string `arg:"" help:"A file from 'lantern backup'."`
}

func (c *restoreCommand) Run() error {
	backup, err := os.Open(c.File)
	if err != nil {
		return err
	}
	defer backup.Close()
	if err := member.Restore(c.Data, backup); err != nil {
		return err
	}
	fmt.Println("Restored. Start this node, and the others with empty data directories.")
	return nil
}
