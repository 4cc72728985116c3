package main

import (
	"context"
	"errors"
	"net/netip"
	"runtime"
	"slices"

	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/webhook"
	"github.com/lanternwork/lantern/internal/worker"
)

type workerCommand struct {
	Credentials string `required:"" placeholder:"DIR" help:"The worker folder from 'lantern credentials init'."`
	Name        string `required:"" help:"A name for logs and for operators."`
	shardFlags  `embed:""`
	Listen      string `required:"" placeholder:"HOST:PORT" help:"Where to serve gateways and other workers."`
	Advertise   string `placeholder:"HOST:PORT" help:"The address that they dial, if it is not --listen."`
	Ops         string `placeholder:"HOST:PORT" help:"Where to serve /livez, /readyz, /metrics and profiles."`

	Media          netip.AddrPort `required:"" placeholder:"IP:PORT" help:"The first UDP port for media. Each further loop takes the next."`
	MediaAdvertise []netip.Addr   `placeholder:"IP" help:"The addresses that clients send media to, if they are not that of --media."`
	Loops          int            `placeholder:"N" help:"Forwarding loops. The default is one for each core."`
	Capacity       uint16         `default:"5000" help:"The most participants to take."`

	Host string `help:"The machine, so that spare capacity is kept for its loss."`
	Zone string `help:"The machine's zone. With several, spare capacity is kept for the loss of one."`

	WebhookURL        string `and:"webhook" placeholder:"URL" help:"Where to post room, participant and track events. Give every worker the same."`
	WebhookSecretFile string `and:"webhook" placeholder:"FILE" help:"Holds the secret that signs them."`
}

func (c *workerCommand) Validate() error {
	switch {
	case c.Capacity == 0:
		return errors.New("--capacity must be at least 1")
	case c.Loops < 0:
		return errors.New("--loops must be at least 1")
	case c.Media.IsValid() && !c.Media.Addr().IsUnspecified() && len(c.MediaAdvertise) == 0 && unreachable(c.Media.Addr()):
		return errors.New("--media must be an address that clients can send to, unless --media-advertise is")
	case slices.ContainsFunc(c.MediaAdvertise, unreachable):
		return errors.New("--media-advertise must be an address that clients can send to")
	case c.Advertise != "":
		if err := checkAddress("--advertise", c.Advertise); err != nil {
			return err
		}
	}
	return c.shardFlags.Validate()
}

func (c *workerCommand) Run(ctx context.Context) (err error) {
	cfg := worker.Config{
		Name: c.Name, Host: c.Host, Zone: c.Zone, Build: version(), Listen: c.Listen, Advertise: c.Advertise, Ops: c.Ops,
		Media: c.Media, MediaAdvertise: c.MediaAdvertise, Loops: c.Loops, Capacity: int(c.Capacity),
	}
	if cfg.Loops == 0 {
		cfg.Loops = runtime.GOMAXPROCS(0)
	}
	if err := errors.Join(checkName(c.Name), checkMediaPorts(c.Media.Port(), cfg.Loops)); err != nil {
		return err
	}
	if cfg.Shards, err = c.shards(); err != nil {
		return err
	}
	if cfg.Credentials, err = credentials.LoadRole(c.Credentials, credentials.Worker); err != nil {
		return err
	}
	if c.WebhookURL != "" {
		if cfg.Webhooks, err = webhook.NewSender(c.WebhookURL, c.WebhookSecretFile); err != nil {
			return err
		}
	}
	return worker.Run(ctx, cfg)
}
