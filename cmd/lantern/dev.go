package main

import (
	"context"
	"os"

	"github.com/lanternwork/lantern/internal/dev"
)

type devCommand struct {
	Port uint16 `help:"Serve the meeting page on this port of 127.0.0.1. By default, a free one."`
}

func (c *devCommand) Run(ctx context.Context) error {
	muteStoreClient()
	return dev.Run(ctx, dev.Config{Port: c.Port, Out: os.Stdout})
}
