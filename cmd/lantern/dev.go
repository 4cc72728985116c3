package main

import (
	"context"
	"os"

	"github.com/lanternwork/lantern/internal/dev"
)

type devCommand struct {
	Port uint16 `help:"Serve the meeting page on this port of 127.0.0.1. By default, a free one. With a port, links and tokens outlast a restart."`

	Recordings string `placeholder:"DIR" help:"Keep recordings in this folder. By default they are removed at the end."`

	WebhookURL        string `placeholder:"URL" help:"Where to post room, participant and track events."`
	WebhookSecretFile string `placeholder:"FILE" help:"Holds the secret that signs them. By default, one is made."`
	WebhookFormat     string `enum:"lantern,livekit" default:"lantern" help:"lantern, or livekit for that product's receivers."`
}

func (c *devCommand) Run(ctx context.Context) error {
	muteStoreClient()
	return dev.Run(ctx, dev.Config{
		Port: c.Port, Recordings: c.Recordings, Out: os.Stdout,
		WebhookURL: c.WebhookURL, WebhookSecretFile: c.WebhookSecretFile, LiveKitWebhooks: c.WebhookFormat == "livekit",
	})
}
