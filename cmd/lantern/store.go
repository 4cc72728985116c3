package main

import (
	"cmp"
	"context"
	"log/slog"
	"os"

	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/store"
	"github.com/lanternwork/lantern/internal/store/member"
	"github.com/lanternwork/lantern/internal/storeid"
)

type storeCommand struct {
	Credentials string     `required:"" placeholder:"DIR" help:"The store folder from 'lantern credentials init'."`
	Name        string     `required:"" help:"This node's name in --peers."`
	Data        string     `required:"" placeholder:"DIR" help:"Where to keep the log."`
	RunDir      string     `placeholder:"DIR" help:"A folder on a tmpfs, where the node notes what lets it keep its vote through a crash, or 'none'. The default is systemd's RuntimeDirectory, or else /dev/shm."`
	Listen      string     `required:"" placeholder:"HOST:PORT" help:"Where to serve workers and gateways."`
	PeerListen  string     `required:"" placeholder:"HOST:PORT" help:"Where to serve the shard's other nodes."`
	Peers       peerList   `required:"" mapsep:"," placeholder:"NAME=HOST:PORT,..." help:"Every node of the shard, this one too, and where the others dial it."`
	ID          storeid.ID `placeholder:"ID" help:"The store's id, from 'lantern init'. The node then joins no other store, even on an empty disk."`
	Found       bool       `help:"Ignored. A store is founded with 'lantern init'."`
	Ops         string     `placeholder:"HOST:PORT" help:"Where to serve /livez, /readyz, /metrics and profiles."`
}

func (c *storeCommand) Validate() error { return checkPeers(c.Peers) }

func (c *storeCommand) Run(ctx context.Context) error {
	if err := mistakes(checkGiven("--credentials", c.Credentials), checkGiven("--name", c.Name), member.CheckPeers(c.Name, c.Peers), checkGiven("--data", c.Data),
		checkListen("--listen", c.Listen), checkListen("--peer-listen", c.PeerListen), checkOps(c.Ops)); err != nil {
		return err
	}
	set, err := credentials.LoadRole(c.Credentials, credentials.Store)
	if err != nil {
		return err
	}
	if c.Found {
		slog.Warn("--found is ignored, and can be removed: a new store is founded with `lantern init`")
	}
	c.RunDir = cmp.Or(c.RunDir, os.Getenv("RUNTIME_DIRECTORY"), "/dev/shm")
	if c.RunDir == "none" {
		c.RunDir = ""
	}
	store.Tune(ctx)
	return store.Run(ctx, store.Config{
		Member: member.Config{
			Name: c.Name, Data: c.Data, RunDir: c.RunDir, PeerListen: c.PeerListen, Peers: c.Peers, ID: c.ID, Credentials: set,
		},
		Listen: c.Listen,
		Ops:    c.Ops,
	})
}
