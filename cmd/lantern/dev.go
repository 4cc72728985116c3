package main

import (
	"context"
	"os"

	"github.com/lanternwork/lantern/internal/dev"
)

type devCommand struct {
	Port uint16 `help:"Serve the meeting page on this port of 127.0.0.1. By default, a free one. With a port, links and tokens outlast a restart."`

	WebhookURL        string `placeholder:"URL" help:"Where to post room, participant and track events."`
	WebhookSecretFile string `placeholder:"FILE" help:"Holds the secret that signs them. By default, one is made."`
}

func (c *devCommand) Run(ctx context.Context) error {
	muteStoreClient()
	return dev.Run(ctx, dev.Config{Port: c.Port, WebhookURL: c.WebhookURL, WebhookSecretFile: c.WebhookSecretFile, Out: os.Stdout})
}
