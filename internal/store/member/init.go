package member

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/shardlist"
	"github.com/lanternwork/lantern/internal/storeid"
)

// Founding is what an operator says of a store that is to be founded.
type Founding struct {
	// Place is the store's among the cluster's shards.
	Place shardlist.Place `json:",omitzero"`
	// Version is the highest cluster version at which it may begin, or 0 for any.
	Version uint32 `json:",omitzero"`
}

// Init founds a store on nodes that are all up and all empty, and waits until each follows a leader.
// Without an id, the store gets the one that the nodes were started with, or else a new one.
// Only a store with a new id may leave out its place among the shards, and is then a cluster's only shard.
//
// It may be repeated: if the nodes already run the store, it changes nothing, and founded is false.
func Init(ctx context.Context, set *credentials.Set, addresses map[string]string, id storeid.ID, founding Founding) (store storeid.ID, founded bool, err error) {
	place := founding.Place
	p := newPeers(ctx, addresses, set)
	defer p.client.CloseIdleConnections()
	names := slices.Sorted(maps.Keys(addresses))
	for explainAt := time.Now().Add(explainEvery); ; {
		v := p.survey(ctx, "", nil)
		if other, ok := v.find(func(s status) bool { return s.store().Conflicts(id) }); ok {
			return 0, false, fmt.Errorf("%s belongs to store %s, and not to %s", other.Name, other.store(), id)
		}
		if leader, ok := v.find(func(s status) bool { return s.Leading && !s.Loading }); ok {
			return leader.store(), false, checkPlace(leader, place)
		}
		obstacle := checkComparable(v, names, ruling{})
		if obstacle == nil {
			if _, used := v.find(func(s status) bool { return s.Disk.Store != 0 || s.Disk.Damaged }); !used {
				id = cmp.Or(id, v.store())
				if id != 0 && place.Shards == 0 {
					return 0, false, fmt.Errorf("nothing was founded: store %s may have been one of several shards, so give its place: "+
						"--shard 1/1 if it is the cluster's only one, or for example --shard 2/3 for the second of three", id)
				}
				order := ruling{Found: cmp.Or(id, storeid.New()), Founding: Founding{cmp.Or(place, shardlist.Only), founding.Version}}
				return order.Found, true, found(ctx, p, order)
			}
			if _, err := compare(v, names, ruling{}, time.Now()); err != nil {
				return 0, false, fmt.Errorf("not every node is empty, so nothing was founded: %w", err)
			}
			obstacle = fmt.Errorf("the nodes have the data of store %s, and no leader yet", v.store())
		} else if missing := v.missing(names, ruling{}); len(missing) > 0 {
			obstacle = fmt.Errorf("no answer from %s at %s", missing[0], addresses[missing[0]])
		}
		if time.Now().After(explainAt) {
			slog.Info("waiting for every node to be up and empty", "because", obstacle)
			explainAt = time.Now().Add(explainEvery)
		}
		if !pause(ctx, pollEvery) {
			return 0, false, fmt.Errorf("nothing was founded: %w: %w", obstacle, ctx.Err())
		}
	}
}

// SetPlace says which place among the shards the store has committed.
func (m *Member) SetPlace(place shardlist.Place) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.self.Place = place
}

func checkPlace(leader status, wanted shardlist.Place) error {
	if wanted.Shards == 0 || leader.Place.Shards == 0 || leader.Place == wanted {
		return nil
	}
	return fmt.Errorf("nothing was changed: these nodes already run store %s, which is shard %s, and not %s; `lantern shards set` gives a store another place",
		leader.store(), leader.Place, wanted)
}

// found orders the nodes to found a store, and waits until each has followed its leader. The order ends
// as soon as one node has data, so that it cannot found the store a second time if the disks are then lost.
func found(ctx context.Context, p *peers, order ruling) error {
	id, path, followed := order.Found, rulingPath, map[string]bool{}
	for {
		for name := range p.addresses {
			s, _ := p.ask(ctx, answerTimeout, name, path, order) // A node that gives no answer is asked again.
			if s.store().Conflicts(id) {
				return fmt.Errorf("%s has joined store %s meanwhile", name, s.store())
			}
			if s.Disk.Store != 0 {
				path = statusPath
			}
			if s.Follows != 0 {
				followed[name] = true
			}
		}
		if len(followed) == len(p.addresses) {
			return nil
		}
		if !pause(ctx, pollEvery) {
			return fmt.Errorf("store %s does not run on every node yet; their logs say why: %w", id, ctx.Err())
		}
	}
}
