package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// shardFlags name the store, for the roles that are its clients.
type shardFlags struct {
	Store []string `required:"" sep:";" placeholder:"HOST:PORT,..." help:"The nodes of a store shard. Repeat it for each shard, in the same order everywhere."`
}

func (f shardFlags) shards() ([][]string, error) {
	var shards [][]string
	for _, list := range f.Store {
		var nodes []string
		for node := range strings.SplitSeq(list, ",") {
			node = strings.TrimSpace(node)
			if err := checkAddress("--store", node); err != nil {
				return nil, err
			}
			nodes = append(nodes, node)
		}
		shards = append(shards, nodes)
	}
	return shards, nil
}

// checkShards refuses an empty list, and a node that is in two shards.
func (f shardFlags) checkShards() error {
	shards, err := f.shards()
	for i, nodes := range shards {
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
	_, err := f.shards()
	return err
}
