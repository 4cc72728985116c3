package main

import (
	"context"
	"fmt"
	"net"
	"time"

	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/gateway"
	"github.com/lanternwork/lantern/internal/ops"
)

type gatewayCommand struct {
	Credentials string `required:"" placeholder:"DIR" help:"The gateway folder from 'lantern credentials init'."`
	Name        string `required:"" help:"A name for logs."`
	shardFlags  `embed:""`
	cellFlags   `embed:""`
	Listen      string `required:"" placeholder:"HOST:PORT" help:"Where to serve clients, the admin API and the meeting page."`
	Ops         string `placeholder:"HOST:PORT" help:"Where to serve /livez, /readyz, /metrics and profiles."`

	TLSCert string `name:"tls-cert" nonempty:"" and:"tls" placeholder:"FILE" help:"Serve --listen over TLS with this PEM certificate chain. A renewed file is picked up."`
	TLSKey  string `name:"tls-key" nonempty:"" and:"tls" placeholder:"FILE" help:"The certificate's PEM key."`

	TurnURL        []string      `name:"turn-url" and:"turn" placeholder:"URL" help:"A TURN server for clients without UDP, such as turns:relay.example.com:443?transport=tcp."`
	TurnSecretFile string        `and:"turn" placeholder:"FILE" help:"Holds the TURN server's static-auth-secret."`
	TurnLifetime   time.Duration `default:"15m" placeholder:"DURATION" help:"How long TURN credentials last. Make it 24h for a TURN server that ends an allocation with its credentials."`
}

func (c *gatewayCommand) Validate() error {
	for _, url := range c.TurnURL {
		if err := checkTurnURL(url); err != nil {
			return err
		}
	}
	return c.shardFlags.Validate()
}

func (c *gatewayCommand) Run(ctx context.Context) (err error) {
	cfg := gateway.Config{Name: c.Name, Build: ops.Version(), Ops: c.Ops, Cell: c.Cell}
	if err := mistakes(checkGiven("--credentials", c.Credentials), checkName(c.Name), c.checkShards(), c.checkCell(c.shardFlags),
		checkListen("--listen", c.Listen), checkOps(c.Ops)); err != nil {
		return err
	}
	if cfg.Shards, cfg.StoreIDs, err = c.shards(); err != nil {
		return err
	}
	if len(c.TurnURL) > 0 {
		if cfg.TURN, err = gateway.NewTURN(c.TurnURL, c.TurnSecretFile, c.TurnLifetime); err != nil {
			return secretError(err)
		}
	}
	if cfg.Credentials, err = credentials.LoadRole(c.Credentials, credentials.Gateway); err != nil {
		return err
	}
	if c.TLSCert != "" {
		if cfg.TLS, err = credentials.SiteTLS(c.TLSCert, c.TLSKey); err != nil {
			return err
		}
	}
	if cfg.Listener, err = new(net.ListenConfig).Listen(ctx, "tcp", c.Listen); err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	return gateway.Run(ctx, cfg)
}
