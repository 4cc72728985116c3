package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/lanternwork/lantern/internal/shardlist"
	"github.com/lanternwork/lantern/internal/storeid"
)

// shardFlags name the store, for the roles that are its clients.
type shardFlags struct {
	Store []string `required:"" sep:";" placeholder:"[ID@]HOST:PORT,..." help:"A store shard: its id, and its nodes. Without the id, the process takes the store that has most of these addresses. Repeat it for each shard, in the same order everywhere."`
}

// shards returns each shard's addresses, and its id or 0.
func (f shardFlags) shards() (shards [][]string, ids []storeid.ID, err error) {
	ids = make([]storeid.ID, len(f.Store))
	for i, list := range f.Store {
		if id, addresses, named := strings.Cut(list, "@"); named {
			if ids[i], err = storeid.Parse(strings.TrimSpace(id)); err != nil {
				return nil, nil, fmt.Errorf("--store: %w", err)
			}
			list = addresses
		}
		var nodes []string
		for node := range strings.SplitSeq(list, ",") {
			node = strings.TrimSpace(node)
			if err := checkAddress("--store", node); err != nil {
				return nil, nil, err
			}
			nodes = append(nodes, node)
		}
		shards = append(shards, nodes)
	}
	return shards, ids, nil
}

// checkShards refuses an empty list, and a node or a store that is in two shards.
func (f shardFlags) checkShards() error {
	shards, ids, err := f.shards()
	if len(shards) > shardlist.MaxShards {
		return fmt.Errorf("--store: a cluster may have %d shards at most", shardlist.MaxShards)
	}
	for i, nodes := range shards {
		if ids[i] != 0 && slices.Contains(ids[:i], ids[i]) {
			return fmt.Errorf("--store: two shards have the id %s", ids[i])
		}
		for _, node := range slices.Concat(shards[:i]...) {
			if slices.Contains(nodes, node) {
				return fmt.Errorf("--store: %s is in two shards", node)
			}
		}
	}
	return cmp.Or(err, checkGiven("--store", strings.Join(f.Store, "")))
}

// Validate makes a bad address a usage error.
func (f shardFlags) Validate() error {
	_, _, err := f.shards()
	return err
}
