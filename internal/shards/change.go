package shards

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/room/epochs"
	"github.com/lanternwork/lantern/internal/shardlist"
	"github.com/lanternwork/lantern/internal/storeid"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// One commit in the first shard decides each list, and after it anybody who knows the list may pass it on. So a command
// that is interrupted can always be repeated. Adding shards takes two lists, as growth.go says. Any other change of the
// stores moves most names, so it first seals every shard, old or new, which works only if that is empty.

var errOvertaken = errors.New("another command has changed the list meanwhile")

// listed is a link to one shard, whatever list that has, with what the shard last said of itself.
type listed struct {
	set   *Set
	state *clusterpb.Shard
}

// dialAlone links to a shard, with the credentials of a Config, and asks how it stands.
func dialAlone(ctx context.Context, cfg Config, id storeid.ID, addresses []string) (*listed, error) {
	l := &listed{set: Dial(ctx, Config{Shards: [][]string{addresses}, IDs: []storeid.ID{id}, TLS: cfg.TLS, Hello: cfg.Hello, alone: true})}
	return l, l.inspect(ctx)
}

func (l *listed) inspect(ctx context.Context) error {
	return l.call(ctx, &clusterpb.ToStore{Kind: &clusterpb.ToStore_Inspect{Inspect: &clusterpb.Inspect{}}})
}

func (l *listed) listing() *logpb.ShardList_Shard { return l.set.shard(0).listing() }

func (l *listed) call(ctx context.Context, m *clusterpb.ToStore) error {
	reply, err := l.set.Call(ctx, 0, m)
	if err == nil && reply.GetObstacle() != "" {
		err = errors.New(reply.GetObstacle())
	}
	l.state = cmp.Or(reply.GetShard(), l.state)
	if err != nil {
		return fmt.Errorf("the shard at %s: %w", strings.Join(l.listing().GetAddresses(), ","), err)
	}
	return nil
}

func (l *listed) seal(ctx context.Context, m *clusterpb.SealShard) error {
	return l.call(ctx, &clusterpb.ToStore{Kind: &clusterpb.ToStore_SealShard{SealShard: m}})
}

func (l *listed) start(ctx context.Context, list *logpb.ShardList, seal uint64) error {
	return l.call(ctx, &clusterpb.ToStore{Kind: &clusterpb.ToStore_StartList{StartList: &clusterpb.StartList{List: list, Seal: seal}}})
}

// change is one attempt to change the list.
type change struct {
	// from is the newest list that a shard had at the start.
	from *logpb.ShardList
	// wanted has the new list's shards, and involved those and then the ones that it leaves out.
	wanted, involved []*listed
}

// SetList makes the shards of a Config the cluster's. It returns the list, and the servers for which its pending shards wait. It needs admin credentials, and every
// shard of both lists that has names or is to get any. Given the shards that have names, it undoes an interrupted change.
func SetList(ctx context.Context, cfg Config) (_ *logpb.ShardList, unready []string, _ error) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	c := &change{}
	list, err := c.make(ctx, cfg)
	if err != nil {
		return nil, nil, err
	}
	return list, c.unreadyServers(), nil
}

func (c *change) make(ctx context.Context, cfg Config) (*logpb.ShardList, error) {
	if err := c.dial(ctx, cfg); err != nil {
		return nil, fmt.Errorf("nothing was changed: %w", err)
	}
	if err := c.passOn(ctx, c.from, c.members()); err != nil {
		return nil, fmt.Errorf("the last change is not complete: %w", err)
	}
	if shardlist.Keeps(c.from, listings(c.wanted)) {
		return c.grow(ctx)
	}
	list, err := c.rehash(ctx)
	if err != nil {
		if stuck := c.unseal(ctx); stuck != nil {
			return nil, fmt.Errorf("%w\nRooms may be refused until this command is repeated, with either list: %w", err, stuck)
		}
		return nil, fmt.Errorf("nothing was changed: %w", err)
	}
	if err := c.passOn(ctx, list, c.involved); err != nil {
		return nil, fmt.Errorf("the list has changed, and workers and gateways will tell the shards that have yet to hear of it: %w", err)
	}
	if err := c.copyCordons(ctx); err != nil {
		return nil, fmt.Errorf("the list has changed; repeat this command to give every shard the cordons: %w", err)
	}
	return list, nil
}

// dial links to the shards of both lists.
func (c *change) dial(ctx context.Context, cfg Config) error {
	ids := make([]storeid.ID, len(cfg.Shards))
	copy(ids, cfg.IDs)
	for i, addresses := range cfg.Shards {
		l, err := dialAlone(ctx, cfg, ids[i], addresses)
		if err != nil {
			return err
		}
		c.wanted = append(c.wanted, l)
		if shardlist.Repeats(shardlist.Stores(listings(c.wanted))) {
			return fmt.Errorf("store %s is named twice", l.set.StoreID(0))
		}
	}
	c.involved = slices.Clone(c.wanted)
	for _, l := range c.wanted {
		list := l.state.GetList()
		if list.GetVersion() > c.from.GetVersion() {
			c.from = list
		}
		if list != nil && list.GetShards()[0].GetStore() != c.wanted[0].listing().GetStore() {
			return fmt.Errorf("store %s is in a list that begins with store %s, and a cluster's first shard must stay its first", l.set.StoreID(0), storeid.ID(list.GetShards()[0].GetStore()))
		}
	}
	c.from = cmp.Or(c.from, c.offered())
	if c.from == nil {
		return errors.New("these shards have no list yet: they get one from the cluster's workers and gateways. If one was founded in the wrong place, name the same shards as those do")
	}
	for _, shard := range shardlist.Serving(c.from) {
		if !slices.Contains(shardlist.Stores(listings(c.wanted)), shard.GetStore()) {
			l, err := dialAlone(ctx, cfg, storeid.ID(shard.GetStore()), shard.GetAddresses())
			if err != nil {
				return fmt.Errorf("store %s must show that it is empty before it is taken out: %w", storeid.ID(shard.GetStore()), err)
			}
			c.involved = append(c.involved, l)
		}
	}
	return nil
}

// offered returns the list that the servers have, if it is of the wanted shards. A shard that was founded in the wrong place takes that only from a command.
func (c *change) offered() *logpb.ShardList {
	for _, l := range c.wanted {
		if list := l.state.GetOfferedList(); list != nil && shardlist.Is(list, shardlist.Stores(listings(c.wanted))) {
			return list
		}
	}
	return nil
}

func listings(shards []*listed) (all []*logpb.ShardList_Shard) {
	for _, l := range shards {
		all = append(all, l.listing())
	}
	return all
}

// members returns the shards of the list that is being replaced.
func (c *change) members() []*listed {
	return slices.DeleteFunc(slices.Clone(c.involved), func(l *listed) bool {
		return !slices.Contains(shardlist.Stores(c.from.GetShards()), l.listing().GetStore())
	})
}

// passOn gives a list that has been decided to some shards.
func (c *change) passOn(ctx context.Context, list *logpb.ShardList, to []*listed) (err error) {
	for _, l := range to {
		err = errors.Join(err, l.start(ctx, list, 0))
	}
	return err
}

// rehash decides a list of a new series.
func (c *change) rehash(ctx context.Context) (*logpb.ShardList, error) {
	var seal, floor uint64
	for _, l := range c.involved {
		if err := l.seal(ctx, &clusterpb.SealShard{Seal: seal}); err != nil {
			return nil, err
		}
		seal, floor = cmp.Or(seal, l.state.GetSeal()), max(floor, l.state.GetFloor())
	}
	next := shardlist.Next(c.from, listings(c.wanted), floor)
	return next, c.decide(ctx, next, seal)
}

// decide has the first shard commit the list that follows its own.
func (c *change) decide(ctx context.Context, next *logpb.ShardList, seal uint64) error {
	first := c.wanted[0]
	next.Generation = epochs.Epoch(max(first.state.GetFloor(), next.GetFloor())).Generation() // The shard takes the list's floor.
	if err := first.start(ctx, next, seal); err != nil {
		return err
	}
	if !proto.Equal(first.state.GetList(), next) {
		return errOvertaken
	}
	return nil
}

// unseal lifts the seals that the shards have told of. It begins with the first shard, which can then no longer decide that change.
func (c *change) unseal(ctx context.Context) error {
	undo := &clusterpb.SealShard{Undo: true}
	for _, l := range c.involved {
		undo.Seal = max(undo.Seal, l.state.GetSeal())
	}
	for _, l := range c.involved {
		if err := l.seal(ctx, undo); err != nil {
			return err
		}
		if c.wanted[0].state.GetList().GetVersion() != c.from.GetVersion() {
			return errors.New("the list has changed after all")
		}
	}
	return nil
}
