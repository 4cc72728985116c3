//go:build linux

package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"

	"github.com/lanternwork/lantern/audit/growth"
	"github.com/lanternwork/lantern/audit/record"
)

// grow starts a cluster under dir, adds shards to it, and returns the exit status.
func (o options) grow(ctx context.Context, dir string) (int, error) {
	recorder := record.NewRecorder()
	servers, key, err := o.start(ctx, dir, rand.Text(), recorder)
	defer servers.Stop()
	if err != nil {
		return aborted, err
	}
	held, err := growth.Run(ctx, servers, key, recorder, o.Seed)
	servers.Stop()
	if err != nil {
		return aborted, err
	}
	if !held {
		fmt.Printf("\nBROKEN (seed %d)\n", o.Seed)
		return broken, nil
	}
	fmt.Printf("\nPASSED (seed %d)\n", o.Seed)
	if o.Keep {
		return passed, nil
	}
	return passed, os.RemoveAll(dir)
}
