package main

import (
	"fmt"

	"github.com/lanternwork/lantern/internal/shardlist"
)

// cellFlags are for the roles that a cell has.
type cellFlags struct {
	Cell shardlist.Cell `placeholder:"N" help:"Serve the rooms of the Nth --store, counting from 1, and help other shards only when they need it. By default the process serves all shards alike."`
}

func (f cellFlags) checkCell(stores shardFlags) error {
	if count := len(stores.Store); int(f.Cell) > count && count > 0 {
		return fmt.Errorf("--cell is %d, and there are only %d --store flags: each cell is one shard", f.Cell, count)
	}
	return nil
}
