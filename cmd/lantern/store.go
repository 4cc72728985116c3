package main

import (
	"context"
	"log/slog"
	"os"
	"syscall"

	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/store"
	"github.com/lanternwork/lantern/internal/store/member"
)

type storeCommand struct {
	Credentials string            `required:"" placeholder:"DIR" help:"The store folder from 'lantern credentials init'."`
	Name        string            `required:"" help:"This node's name in --peers."`
	Data        string            `required:"" placeholder:"DIR" help:"Where to keep the database."`
	Listen      string            `required:"" placeholder:"HOST:PORT" help:"Where to serve workers and gateways."`
	PeerListen  string            `required:"" placeholder:"HOST:PORT" help:"Where to serve the shard's other nodes."`
	Peers       map[string]string `required:"" mapsep:"," placeholder:"NAME=HOST:PORT,..." help:"Every node of the shard, this one too, and where the others dial it."`
	Found       bool              `help:"Allow a brand-new store, if every node is up and none has data."`
	Ops         string            `placeholder:"HOST:PORT" help:"Where to serve /livez, /readyz, /metrics and profiles."`
}

func (c *storeCommand) Validate() error { return checkPeers(c.Peers) }

func (c *storeCommand) Run(ctx context.Context) error {
	set, err := credentials.LoadRole(c.Credentials, credentials.Store)
	if err != nil {
		return err
	}
	// etcd would send Raft through a proxy that the environment names, and has no setting against that.
	if err := os.Setenv("NO_PROXY", "*"); err != nil {
		return err
	}
	store.Tune(ctx)
	return store.Run(ctx, store.Config{
		Member: member.Config{
			Name: c.Name, Data: c.Data, PeerListen: c.PeerListen, Peers: c.Peers, Found: c.Found, Credentials: set,
			OnDiskFull: func() { startOver(ctx) },
		},
		Listen: c.Listen,
		Ops:    c.Ops,
	})
}

// startOver replaces the process with a new run of the same command, which waits
// for space. A supervisor would do that later each time, or give up.
func startOver(ctx context.Context) {
	if ctx.Err() != nil {
		return // It has been told to stop.
	}
	slog.Error("the disk is full, so this node starts over")
	self, err := os.Executable()
	if err == nil {
		err = syscall.Exec(self, os.Args, os.Environ()) //nolint:gosec // Its own command line.
	}
	slog.Error("cannot start over", "error", err)
}
