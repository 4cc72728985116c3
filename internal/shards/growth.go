package shards

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/actor"
	"github.com/lanternwork/lantern/internal/shardlist"
	"github.com/lanternwork/lantern/internal/storeid"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// A shard is added in two steps. The first list makes it pending, so that every worker and gateway links to it.
// The second gives it names, for good, and follows only once they all have. So a wrong address or firewall turns nobody away.

const (
	// linkPatience is how long workers and gateways have to link to a pending shard.
	linkPatience = 10 * time.Second
	linkRecheck  = 100 * time.Millisecond
)

// grow brings the list to the wanted shards, which keep all that have names. Another command may be doing the same.
func (c *change) grow(ctx context.Context) (*logpb.ShardList, error) {
	if err := c.upgradeAdded(ctx); err != nil {
		return nil, err
	}
	if err := c.liftSeals(ctx); err != nil {
		return nil, fmt.Errorf("an interrupted change could not be undone: %w", err)
	}
	list := c.from
	var err error
	if !c.isWanted(list) {
		list, err = c.advance(ctx, shardlist.Extend(list, listings(c.wanted)))
	}
	if err == nil && list.GetPending() > 0 {
		if err = c.awaitLinks(ctx, list); err == nil {
			list, err = c.advance(ctx, shardlist.Activate(list))
		}
	}
	if err == nil {
		err = c.copyCordons(ctx)
	}
	if err != nil {
		return nil, fmt.Errorf("%w\nCalls go on. Repeat this command to finish. While 'lantern status' says that a shard is pending, the old list takes that out again", err)
	}
	return list, nil
}

// upgradeAdded brings the stores that are being added to the cluster's version. No upgrade reaches a store that is in no list.
func (c *change) upgradeAdded(ctx context.Context) error {
	serving := len(shardlist.Serving(c.from))
	unfinished := slices.ContainsFunc(c.wanted[:serving], func(l *listed) bool { return l.state.GetVersion() < version.Current })
	for _, added := range c.wanted[serving:] {
		if unfinished { // The added store would begin at this build's version, and so close the rollback.
			return errors.New("a shard can be added only after 'lantern upgrade finish'")
		}
		if err := added.call(ctx, &clusterpb.ToStore{Kind: &clusterpb.ToStore_FinishUpgrade{FinishUpgrade: &clusterpb.FinishUpgrade{}}}); err != nil {
			return err
		}
		if added.state.GetVersion() < version.Current {
			return fmt.Errorf("store %s runs an earlier release: upgrade its nodes first", added.set.StoreID(0))
		}
	}
	return nil
}

// copyCordons gives the later shards those of the first. One that has too many of its own goes without.
func (c *change) copyCordons(ctx context.Context) error {
	err := c.wanted[0].inspect(ctx)
	for _, id := range c.wanted[0].state.GetCordons() {
		for _, l := range c.wanted[1:] {
			err = errors.Join(err, l.call(ctx, &clusterpb.ToStore{Kind: &clusterpb.ToStore_Drain{Drain: &clusterpb.Drain{CordonId: id}}}))
		}
	}
	return err
}

func (c *change) liftSeals(ctx context.Context) error {
	if !slices.ContainsFunc(c.involved, func(l *listed) bool { return l.state.GetSeal() != 0 }) {
		return nil
	}
	return c.unseal(ctx)
}

func (c *change) isWanted(list *logpb.ShardList) bool {
	return proto.Equal(&logpb.ShardList{Shards: listings(c.wanted)}, &logpb.ShardList{Shards: list.GetShards()})
}

// advance proposes a list, and gives every shard the one that the first then has, if that names the wanted shards.
func (c *change) advance(ctx context.Context, next *logpb.ShardList) (*logpb.ShardList, error) {
	err := c.decide(ctx, next, 0)
	list := c.wanted[0].state.GetList()
	if err != nil && (!errors.Is(err, errOvertaken) || !c.isWanted(list)) {
		return nil, err
	}
	return list, c.passOn(ctx, list, c.wanted)
}

// awaitLinks returns once each pending shard serves every worker and gateway that the first shard does.
func (c *change) awaitLinks(ctx context.Context, list *logpb.ShardList) error {
	first, began := c.wanted[0], time.Now()
	for _, pending := range c.wanted[len(shardlist.Serving(list)):] {
		for {
			if err := errors.Join(pending.inspect(ctx), first.inspect(ctx)); err != nil {
				return err
			}
			if !c.isWanted(first.state.GetList()) || !c.isWanted(pending.state.GetList()) {
				return errOvertaken
			}
			missing := slices.DeleteFunc(first.state.GetLinked(), func(name string) bool { return slices.Contains(pending.state.GetLinked(), name) })
			if len(missing) == 0 {
				break
			}
			if time.Since(began) > linkPatience {
				return fmt.Errorf("store %s gets no rooms yet, because these do not reach it at %s: %s",
					pending.set.StoreID(0), strings.Join(pending.listing().GetAddresses(), ","), strings.Join(missing, ", "))
			}
			pause(ctx, linkRecheck)
		}
	}
	return nil
}

// Remind offers a list to each leader of its first shard, on behalf of an added one. It returns when ctx ends.
func Remind(ctx context.Context, config *tls.Config, list *logpb.ShardList) {
	first, led := list.GetShards()[0], make(chan struct{}, 1)
	set := Dial(ctx, Config{
		Shards: [][]string{first.GetAddresses()}, IDs: []storeid.ID{storeid.ID(first.GetStore())}, TLS: config, Hello: new(clusterpb.Hello),
		OnLeader: func(int) { actor.Signal(led) }, alone: true,
	})
	for {
		select {
		case <-led:
			set.Send(0, &clusterpb.ToStore{Kind: &clusterpb.ToStore_StartList{StartList: &clusterpb.StartList{List: list, OnlyAdds: true}}})
		case <-ctx.Done():
			return
		}
	}
}
