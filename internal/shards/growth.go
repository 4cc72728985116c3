package shards

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/link"
	"github.com/lanternwork/lantern/internal/shardlist"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// A shard is added in two steps. The first list makes it pending, so that every worker and gateway links to it.
// The second gives it names, for good. The first shard commits that by itself, once all have it in their own settings and hear it.

const (
	// linkTimeout is how long workers and gateways have to link to a pending shard.
	linkTimeout = 10 * time.Second
	linkRecheck = 100 * time.Millisecond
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
		err = c.awaitLinks(ctx, list)
	}
	for _, later := range c.wanted[1:] {
		if err == nil && list.GetPending() > 0 {
			err = later.inspect(ctx) // It names its unready workers.
		}
	}
	if err == nil {
		err = c.copyCordons(ctx)
	}
	if err != nil {
		return nil, fmt.Errorf("%w\nCalls go on. Mend that, and repeat this command. While 'lantern status' says that a shard is pending, the old list takes that out again", err)
	}
	return list, nil
}

// inSettings reports whether the process's own settings have the shard at a position of its list.
func (s *Set) inSettings(position int) bool {
	if position >= len(s.given) {
		return false
	}
	given, sh := s.given[position], s.shard(position)
	if given == sh || given.identity.get() != 0 {
		return given.identity.get() == sh.identity.get()
	}
	// The list came before the shard's first answer, and replaced the link by which the settings would have learnt its id.
	listed := s.list.Load().GetShards()[position].GetAddresses()
	return slices.ContainsFunc(given.addresses, func(address string) bool { return slices.Contains(listed, address) })
}

// pendingPositions returns those of the shards that have no names yet.
func (s *Set) pendingPositions() (positions []int) {
	for position := s.Count(); position < len(s.all()); position++ {
		positions = append(positions, position)
	}
	return positions
}

// SendToPending is Send for each of those.
func (s *Set) SendToPending(m *clusterpb.ToStore) {
	for _, position := range s.pendingPositions() {
		s.Send(position, m)
	}
}

// doubtsPending reports whether a gateway's settings have a pending shard that it has yet to hear. That may
// have had names for long, if the first shard was restored. Gateways alone ask for rooms to be made.
func (l *layout) doubtsPending() bool {
	s := l.set
	unheard := func(position int) bool {
		unnamed := position < len(s.given) && s.given[position].identity.get() == 0
		return (unnamed || s.inSettings(position)) && s.shard(position).heardUs.Load() == 0
	}
	return s.cfg.Hello.GetGateway() != "" && slices.ContainsFunc(s.pendingPositions(), unheard) //mutant:hear-pending-shards
}

// tellReadiness tells a shard's leader whether this server is ready for the pending shards, if there are any and it asks.
func (l *layout) tellReadiness(to *shard, leader *link.Conn) {
	s, pending := l.set, l.set.pendingPositions()
	isGateway := s.cfg.Hello.GetGateway() != ""
	asks := to.index == 0 || to.index < s.Count() && !isGateway
	if len(pending) == 0 || !l.isServer() || !asks {
		return
	}
	unready := func(position int) bool {
		sh := s.shard(position)
		unheard := s.Linked(position) && (l.accepted[sh] == nil || sh.promptFor() == 0)
		return !s.inSettings(position) || unheard
	}
	ready := l.list().GetVersion()
	if slices.ContainsFunc(pending, unready) {
		ready = 0
	}
	awaitsWorkers := func(sh *shard) bool {
		return sh.promptFor() > 0 && (l.accepted[sh] == nil || l.accepted[sh].GetAwaitsWorkers())
	}
	othersAwait := isGateway && slices.ContainsFunc(s.all()[1:s.Count()], awaitsWorkers)
	leader.Send(&clusterpb.ToStore{ReadyForList: &ready, OthersAwaitWorkers: othersAwait})
}

// unreadyServers returns those for which any shard has said that the pending ones wait.
func (c *change) unreadyServers() (names []string) {
	for _, l := range c.wanted {
		names = append(names, l.state.GetUnready()...)
	}
	slices.Sort(names)
	return slices.Compact(names)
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
			if time.Since(began) > linkTimeout {
				return fmt.Errorf("store %s gets no rooms yet, because these do not reach it at %s: %s",
					pending.set.StoreID(0), strings.Join(pending.listing().GetAddresses(), ","), strings.Join(missing, ", "))
			}
			pause(ctx, linkRecheck)
		}
	}
	return nil
}
