package shards

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwork/lantern/internal/storeid"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// errOtherStore ends a link to a node that is not known to belong to the shard's store.
var errOtherStore = errors.New("it belongs to store")

// identity is the store that a process takes a shard for. It never changes once it is known.
//
// The settings should give it. If they give only addresses, the process takes the store that has most of
// those, so that no single stale address can mislead it, not even while its own store is down.
type identity struct {
	id atomic.Uint64
	// known is closed once id is set.
	known chan struct{}
	// refusal says why no store can be used, if most of the given addresses have answered and none of them is right.
	refusal atomic.Pointer[error]

	mu sync.Mutex
	// given has the addresses in the settings, and answers what each has said since its last failed dial.
	given   []string
	answers map[string]answer
	// met means that a node of the right store has answered at some time.
	met bool
}

// answer is what a node has said of its store.
type answer struct {
	store storeid.ID
	state *clusterpb.NodeState
}

func newIdentity(id storeid.ID, given []string) *identity {
	i := &identity{known: make(chan struct{}), given: given, answers: map[string]answer{}}
	if id != 0 {
		i.take(id)
	}
	return i
}

func (i *identity) get() storeid.ID { return storeid.ID(i.id.Load()) }

func (i *identity) take(id storeid.ID) {
	i.id.Store(uint64(id))
	close(i.known)
}

// check returns nil if the node at an address may be believed. A node that names no store passes: it is empty, and
// has nothing to say but that it has no quorum.
//
// While it is open which store is right, check waits a little for other nodes to settle that. Closing
// the link at once would make the right store take a worker for dead.
func (i *identity) check(ctx context.Context, address string, said answer) error {
	i.note(address, said)
	if said.store == 0 {
		return nil
	}
	if i.get() == 0 {
		select {
		case <-i.known:
			i.note(address, said)
		case <-ctx.Done():
		case <-time.After(dialLimit):
		}
	}
	switch own := i.get(); own {
	case said.store:
		return nil
	case 0:
		return i.refuse(fmt.Errorf("%w %s, which does not have most of the addresses in --store: correct them, or name the store as --store ID@ADDRESSES", errOtherStore, said.store))
	default:
		return i.refuse(fmt.Errorf("%w %s, and this process belongs to store %s", errOtherStore, said.store, own))
	}
}

// note records an answer, or with a zero one that an address gives none.
func (i *identity) note(address string, said answer) {
	i.mu.Lock()
	defer i.mu.Unlock()
	if slices.Contains(i.given, address) {
		i.answers[address] = said
	}
	for _, a := range i.answers {
		if i.get() == 0 && a.store != 0 && i.hasMost(a) {
			slog.Info("--store names no id, so this process takes the store that has most of its addresses, and keeps to it", "store", a.store)
			i.take(a.store)
		}
	}
	i.met = i.met || said.store != 0 && said.store == i.get()
	if i.met || !i.mostAreNamed() {
		i.refusal.Store(nil)
	}
}

// hasMost reports whether most of the given addresses belong to the store of an answer.
func (i *identity) hasMost(of answer) bool {
	count := 0
	for _, address := range i.given {
		listed := slices.ContainsFunc(of.state.GetOthers(), func(o *clusterpb.NodeAddress) bool { return o.GetAddress() == address })
		if a := i.answers[address]; a.store == of.store || a.store == 0 && listed {
			count++
		}
	}
	return 2*count > len(i.given)
}

// mostAreNamed reports whether most of the given addresses have named some store.
func (i *identity) mostAreNamed() bool {
	count := 0
	for _, a := range i.answers {
		if a.store != 0 {
			count++
		}
	}
	return 2*count > len(i.given)
}

// refuse returns its argument. It tells wrong settings from an outage: a process that has once
// reached its store goes on as in any outage, whatever answers at those addresses now.
func (i *identity) refuse(why error) error {
	i.mu.Lock()
	defer i.mu.Unlock()
	if !i.met && i.mostAreNamed() {
		i.refusal.Store(new(fmt.Errorf("%w: a node says that %w", ErrRefused, why)))
	}
	return why
}

// StoreID returns the id of a shard's store, or 0 until that is known.
func (s *Set) StoreID(shard int) storeid.ID { return s.shard(shard).identity.get() }
