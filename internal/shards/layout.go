package shards

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/lanternwork/lantern/internal/actor"
	"github.com/lanternwork/lantern/internal/link"
	"github.com/lanternwork/lantern/internal/shardlist"
	"github.com/lanternwork/lantern/internal/storeid"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// layout holds a process to the list of shards that the store has committed. The process starts with the shards
// in its settings. If those are an earlier list, it takes the present one. If they never were the list, it uses no shard.
type layout struct {
	set *Set
	// agreed is set once every shard's leader has accepted the process.
	agreed atomic.Bool
	// refusal holds from an objection until that.
	refusal atomic.Pointer[error]

	mu sync.Mutex
	// accepted has the shards that have accepted the process, with their last heartbeats. It is nil after an objection.
	accepted map[*shard]*clusterpb.LeaderHeartbeat
	hangUp   context.CancelFunc
	doubted  doubted
}

// reset forgets who has accepted. HangUp closes the links that are about to be made.
func (l *layout) reset(hangUp context.CancelFunc) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.accepted, l.hangUp = map[*shard]*clusterpb.LeaderHeartbeat{}, hangUp
}

func (l *layout) list() *logpb.ShardList { return l.set.list.Load() }

// hear takes the list that a shard has committed.
func (l *layout) hear(from *shard, list *logpb.ShardList) {
	l.mu.Lock()
	defer l.mu.Unlock()
	own := l.set.stores()
	if takenOut := shardlist.Was(list, own) && !shardlist.Is(list, own); !takenOut || !l.mayBeRestored(list) {
		l.take(from, list)
	} else if from.index == 0 || l.doubted.list == nil {
		l.doubted = doubted{from, list}
	}
}

// take follows a shard's list, if that is the newest and fits the settings.
func (l *layout) take(from *shard, list *logpb.ShardList) {
	own := l.set.stores()
	// Only ids that are not known yet can make it both, and the shard that keeps silent may be one that was taken out.
	is, was := shardlist.Is(list, own), shardlist.Was(list, own)
	newer := list.GetVersion() > l.list().GetVersion() && (is || was)
	behind := list.GetVersion() < l.list().GetVersion() && shardlist.SameSeries(list, l.list()) // It takes this process's list at once.
	from.hasOtherList.Store(!is && !newer && !behind)
	switch {
	case newer:
		if was || l.list().GetPending() > 0 {
			l.set.adopt(list)
		}
		l.set.linkFor(list)
		l.set.list.Store(list)
		actor.Signal(l.set.adopted)
	case is, behind:
	case l.agreed.Load(), list.GetVersion() < l.list().GetVersion(): // Calls in the other shards go on.
		slog.Warn("a shard has another list of shards, and is not used until that changes", "shard", from.index, "its_list", describeStores(shardlist.Stores(list.GetShards())))
	default: // The links stay, since another shard may yet show a newer list, if this one has lost its disks.
		l.refuseLocked(l.mismatch(list))
	}
}

func (l *layout) mismatch(list *logpb.ShardList) error {
	return fmt.Errorf("%w: the cluster's shards are the stores %s, and --store names %s: give one --store flag for each, in that order",
		ErrRefused, describeStores(shardlist.Stores(list.GetShards())), describeStores(l.set.stores()))
}

func describeStores(stores []uint64) string {
	var ids []string
	for _, store := range stores {
		if store == 0 {
			ids = append(ids, "(no answer yet)")
		} else {
			ids = append(ids, storeid.ID(store).String())
		}
	}
	return strings.Join(ids, ", ")
}

// accept takes a leader's heartbeat, and reports whether its shard may be used.
func (l *layout) accept(sh *shard, leader *link.Conn, beat *clusterpb.LeaderHeartbeat) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.settleDoubt(sh, beat)
	switch own := l.set.stores(); {
	case shardlist.Repeats(own):
		l.hangUpLocked(fmt.Errorf("%w: --store names one store as several shards (%s): put all of a shard's nodes in one flag, with commas", ErrRefused, describeStores(own)))
	case l.list() != nil && !shardlist.Is(l.list(), own): // A shard that had yet to answer is another store.
		l.hangUpLocked(l.mismatch(l.list()))
	}
	if l.accepted == nil || !slices.Contains(l.set.all(), sh) {
		return false
	}
	agrees := !sh.hasOtherList.Load() && beat.GetListVersion() == l.list().GetVersion()
	if beat.GetListVersion() == 0 { // It has checked the place that the process gives it, unless that has a list to offer.
		agrees = l.list() == nil || !l.isServer()
	}
	agrees = agrees && (sh.index >= l.set.Count() || !l.doubtsPending())
	l.tellReadiness(sh, leader)
	if agrees {
		l.accepted[sh] = beat
	} else {
		delete(l.accepted, sh)
	}
	first := l.firstList()
	// Only the first shard is offered a first list, so that no two shards can begin with different ones.
	if first != nil && sh.index == 0 {
		l.offer(first, leader, beat)
	} else {
		l.offer(l.list(), leader, beat)
	}
	if !agrees || first != nil && !l.agreed.Load() {
		return false
	}
	all := l.set.all()[:l.set.Count()]
	everywhere := !slices.ContainsFunc(all, func(other *shard) bool { return l.set.Linked(other.index) && l.accepted[other] == nil })
	if everywhere {
		l.agreed.Store(true)
	}
	// A committed list outweighs an earlier objection, which may have come from a shard that is behind.
	if (everywhere || beat.GetListVersion() != 0) && l.refusal.Swap(nil) != nil {
		slog.Info("the store now accepts this process")
	}
	// A shard that knows its place need not wait for the others, which may be down. But only
	// a list shows whether a store which was founded for the place is the one that has it.
	placed := beat.GetListVersion() != 0 || int(beat.GetShards()) == len(all) && l.list() != nil
	return everywhere || placed && l.refusal.Load() == nil
}

// declines reports whether a shard's last heartbeat showed another list, so that its leader is not followed.
func (l *layout) declines(sh *shard) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return !l.set.cfg.alone && l.accepted[sh] == nil
}

// isServer reports whether the process is a worker or gateway. Tools leave lists alone.
func (l *layout) isServer() bool {
	return l.set.cfg.Hello.GetWorker() != nil || l.set.cfg.Hello.GetGateway() != ""
}

// offer gives a list to the shard of a heartbeat, if that lacks it. That completes a change whose command was interrupted,
// and tells a shard that was founded again. The shard takes no list that would move it from the place that a command gave it.
func (l *layout) offer(list *logpb.ShardList, leader *link.Conn, beat *clusterpb.LeaderHeartbeat) {
	if l.isServer() && beat.GetListVersion() < list.GetVersion() {
		leader.Send(&clusterpb.ToStore{Kind: &clusterpb.ToStore_StartList{StartList: &clusterpb.StartList{List: list}}})
	}
}

// firstList returns the process's shards as a list, if none of them has one, and each has accepted it for the place that it gives them.
func (l *layout) firstList() *logpb.ShardList {
	if l.list() != nil || !l.isServer() {
		return nil
	}
	var shards []*logpb.ShardList_Shard
	for _, sh := range l.set.all() {
		if l.accepted[sh] == nil || sh.identity.get() == 0 {
			return nil
		}
		shards = append(shards, sh.listing())
	}
	return &logpb.ShardList{Version: 1, Shards: shards, Series: rand.Uint64()}
}

// refuse closes the links to every shard.
func (l *layout) refuse(address, reason string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.hangUpLocked(fmt.Errorf("%w: %s: %s", ErrRefused, address, reason))
}

func (l *layout) hangUpLocked(why error) {
	l.refuseLocked(why)
	l.accepted = nil
	l.hangUp()
}

// refuseLocked has the process use no shard. A worker then sends no heartbeats, and so gets no rooms.
func (l *layout) refuseLocked(why error) {
	l.agreed.Store(false)
	if l.refusal.Swap(&why) == nil {
		slog.Error("this process serves nothing", "error", why)
	}
}

// EverHad reports whether a store is or was one of the cluster's shards.
func (s *Set) EverHad(id storeid.ID) bool {
	s.layout.mu.Lock()
	defer s.layout.mu.Unlock()
	return slices.Contains(s.stores(), uint64(id)) || shardlist.EverHad(s.list.Load(), uint64(id))
}
