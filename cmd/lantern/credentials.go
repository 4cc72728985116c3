package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/room/replica"
	"github.com/lanternwork/lantern/internal/shards"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

type credentialsCommand struct {
	Init   credentialsInitCommand `cmd:"" help:"Make a new cluster's credentials."`
	Rotate struct {
		Add    rotateAddCommand    `cmd:"" help:"Step 1: make new credentials, which are accepted but not yet used."`
		Use    rotateUseCommand    `cmd:"" help:"Step 2: switch to the new credentials."`
		Retire rotateRetireCommand `cmd:"" help:"Step 3: stop accepting the old credentials."`
	} `cmd:"" help:"Replace credentials without dropping a call, in three steps."`
	AddKey    addKeyCommand    `cmd:"" help:"Make a key for one app or customer, which may be limited to some rooms."`
	RemoveKey removeKeyCommand `cmd:"" help:"Stop accepting such a key."`
}

type credentialsInitCommand struct {
	Dir string `arg:"" help:"Where to put a folder for each role."`
}

func (c *credentialsInitCommand) Run() error {
	if err := credentials.Init(c.Dir); err != nil {
		return err
	}
	fmt.Printf("Made store, worker, gateway, recorder and admin in %s. Give each machine only its role's folder.\n", c.Dir)
	return nil
}

type rotateUseCommand struct {
	Dir string `arg:"" help:"The folder from 'lantern credentials init'."`
}

func (c *rotateUseCommand) Run() error {
	if err := credentials.Use(c.Dir); err != nil {
		return err
	}
	fmt.Println("Switched. Copy each role's folder to its machines, and any new token key to your apps.")
	fmt.Println("Once the old tokens have expired, run `lantern credentials rotate retire`.")
	return nil
}

type rotateAddCommand struct {
	Dir  string             `arg:"" help:"The folder from 'lantern credentials init'."`
	Only []credentials.Kind `nonempty:"" enum:"certificates,sealing,tokens" default:"certificates,sealing,tokens" help:"Which of these to act on: ${enum}."`
}

func (c *rotateAddCommand) Run() error {
	if err := credentials.Add(c.Dir, c.Only); err != nil {
		return err
	}
	fmt.Println("Added. Copy each role's folder to its machines. Once all have it, run `lantern credentials rotate use`.")
	return nil
}

type rotateRetireCommand struct {
	rotateAddCommand
	Store []string `sep:";" placeholder:"HOST:PORT,..." help:"Each store shard, as workers have it. Needed for sealing keys, to find those that calls still hold."`
}

func (c *rotateRetireCommand) Run(ctx context.Context) error {
	var holders map[string]map[string]bool
	if slices.Contains(c.Only, credentials.Sealing) {
		var err error
		if holders, err = c.sealingKeyHolders(ctx); err != nil {
			return err
		}
	}
	kept, err := credentials.Retire(c.Dir, c.Only, func(id string) bool { return len(holders[id]) > 0 })
	if err != nil {
		return err
	}
	for _, id := range kept {
		rooms := slices.Sorted(maps.Keys(holders[id]))
		fmt.Printf("Kept sealing key %s for the calls in %d room(s). Run this again once they are over.\n", id, len(rooms))
		for _, name := range rooms {
			fmt.Printf("  %q\n", name)
		}
	}
	fmt.Println("Retired. Copy each role's folder to its machines.")
	return nil
}

// sealingKeyHolders reads every room, and returns the rooms that each key has sealed something in.
func (c *rotateRetireCommand) sealingKeyHolders(ctx context.Context) (map[string]map[string]bool, error) {
	if len(c.Store) == 0 {
		return nil, errors.New("--store is needed to retire sealing keys, since calls may still hold them; or pass --only certificates,tokens")
	}
	addresses, ids, err := shardFlags{Store: c.Store}.shards()
	if err != nil {
		return nil, err
	}
	admin, err := credentials.Load(filepath.Join(c.Dir, string(credentials.Admin)))
	if err != nil {
		return nil, err
	}
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(32)
	store := shards.Dial(ctx, shards.Config{Shards: addresses, IDs: ids, TLS: admin.ClientTLS(credentials.Store), Hello: &clusterpb.Hello{}})
	var mu sync.Mutex
	holders := map[string]map[string]bool{}
	for shard := 0; shard < store.Count(); shard++ { //nolint:intrange // The first answer may bring a newer list of shards.
		reply, err := callPatiently(ctx, store, shard, &clusterpb.ToStore{Kind: &clusterpb.ToStore_Inspect{Inspect: &clusterpb.Inspect{WithRooms: true}}})
		if err != nil {
			return nil, fmt.Errorf("listing the rooms of shard %d: %w", shard, errors.Join(err, reads.Wait()))
		}
		for _, w := range reply.GetShard().GetWorkers() {
			if known := int(w.GetHello().GetShards()); known > store.Count() && reply.GetShard().GetList() == nil {
				return nil, fmt.Errorf("--store must name every shard, since calls in any may hold a key: worker %s has %d shards, and this has %d",
					w.GetHello().GetWorker().GetName(), known, store.Count())
			}
		}
		for _, r := range reply.GetShard().GetRooms() {
			reads.Go(func() error {
				ids, err := sealingKeysOf(ctx, store, shard, r.GetRoom())
				mu.Lock()
				defer mu.Unlock()
				for _, id := range ids {
					if holders[id] == nil {
						holders[id] = map[string]bool{}
					}
					holders[id][r.GetRoom()] = true
				}
				return err
			})
		}
	}
	return holders, reads.Wait()
}

func sealingKeysOf(ctx context.Context, store *shards.Set, shard int, name string) ([]string, error) {
	reply, err := callPatiently(ctx, store, shard, &clusterpb.ToStore{Kind: &clusterpb.ToStore_Read{Read: &clusterpb.Read{Room: name, WithSnapshot: true}}})
	switch failure := reply.GetFailure(); {
	case failure == clusterpb.Reply_FAILURE_WRONG_SHARD:
		return nil, shards.ErrWrongShard
	case err != nil, failure == clusterpb.Reply_FAILURE_NOT_FOUND, failure == clusterpb.Reply_FAILURE_PASSED_ON, failure == clusterpb.Reply_FAILURE_NOT_CLEARED:
		return nil, err
	}
	state, err := replica.Load(reply.GetLog())
	if err != nil {
		return nil, fmt.Errorf("room %q: %w", name, err)
	}
	var ids []string
	for _, member := range state.Snapshot().GetMembers() {
		ids = append(ids, credentials.SealedUnder(member.GetSealedKeys()))
	}
	// A client that resumes is sent the private messages that it missed.
	for _, record := range reply.GetLog().GetRecords() {
		var entry logpb.Entry
		if proto.Unmarshal(record.GetEntry(), &entry) == nil && entry.GetSealedMessage() != nil {
			ids = append(ids, credentials.SealedUnder(entry.GetSealedMessage()))
		}
	}
	return ids, nil
}

// callPatiently waits out a busy store, whose empty answer would read as no key being held.
func callPatiently(ctx context.Context, store *shards.Set, shard int, m *clusterpb.ToStore) (*clusterpb.Reply, error) {
	for {
		reply, err := store.Call(ctx, shard, proto.CloneOf(m))
		if reply.GetFailure() != clusterpb.Reply_FAILURE_BUSY {
			return reply, err
		}
		time.Sleep(time.Second)
	}
}
