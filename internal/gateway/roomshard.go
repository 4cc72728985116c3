package gateway

import (
	"log/slog"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/gateway/directory"
	"github.com/lanternwork/lantern/internal/gateway/session"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// Once shards have been added, a name alone does not say which shard has its room: any of its chain may.
// So a room takes the shard of the claim that it follows, whether that came from a directory, an answer or a ticket.

const noShard = -1

// shard returns the one whose clock, era and history the room's sessions go by.
func (r *localRoom) shard() int {
	if found := int(r.found.Load()); found != noShard && found < r.g.store.Count() {
		return found
	}
	return r.g.store.Chain(r.name)[0]
}

// needed returns the shard whose outage is the room's. It needs the room's lock.
func (r *localRoom) needed() int {
	if r.sessions.Claim().GetOwner() != nil {
		return r.shard()
	}
	chain := r.g.store.Chain(r.name)
	if slices.Contains(chain, r.awaited) {
		return r.awaited
	}
	return chain[max(slices.IndexFunc(chain, r.g.store.Available), 0)] // It may be saved there.
}

// noteClaim precedes the offer of a claim to the sessions, which follow it if it is news. It needs the room's lock.
func (r *localRoom) noteClaim(shard int, claim *logpb.Claim) {
	if claim.GetOwner() != nil && claim.GetEpoch() > r.sessions.Claim().GetEpoch() {
		r.findIn(shard)
	}
}

// findIn needs the room's lock.
func (r *localRoom) findIn(shard int) {
	if int(r.found.Swap(int32(shard))) != shard {
		r.g.rooms.visit(shard)
	}
}

func (r *localRoom) noteTicket(hello session.Hello) {
	for shard := range r.g.store.Count() {
		if hello.StoreID != 0 && uint64(r.g.store.StoreID(shard)) == hello.StoreID {
			r.noteClaim(shard, hello.Ticket)
		}
	}
}

func (r *localRoom) EraStart(store uint64) uint64 {
	for shard := range r.g.store.Count() {
		if uint64(r.g.store.StoreID(shard)) == store {
			return r.g.rooms.eraStart[shard].Load()
		}
	}
	return 0
}

// find returns the last shard whose directory lists a room, or noShard. It needs the lock of all rooms.
func (rs *rooms) find(name string) (int, directory.Owner) {
	for _, shard := range slices.Backward(rs.g.store.Chain(name)) {
		if owner := rs.shards[shard].Owner(name); owner != (directory.Owner{}) {
			return shard, owner
		}
	}
	return noShard, directory.Owner{}
}

// needed returns the shard that lists a room. One that none lists may need its whole chain, and then this is the worst of those.
func (rs *rooms) needed(name string) int {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if shard, _ := rs.find(name); shard != noShard {
		return shard
	}
	return slices.MinFunc(rs.g.store.Chain(name), func(a, b int) int { return int(rs.g.store.Health(a) - rs.g.store.Health(b)) })
}

// isListedTwice holds if a directory lags, or if a shard's disks were restored. It needs the lock of all rooms.
func (rs *rooms) isListedTwice(name string) bool {
	last, _ := rs.find(name)
	return slices.ContainsFunc(rs.g.store.Chain(name), func(shard int) bool { return shard < last && rs.shards[shard].Owner(name) != (directory.Owner{}) })
}

// reconcile returns the last shard that lists a room, and has the shards settle it if another does too. It needs the lock of all rooms.
func (rs *rooms) reconcile(name string) int {
	last, _ := rs.find(name)
	if last > 0 && !rs.settling[name] && rs.isListedTwice(name) {
		slog.Warn("two shards list a room, so the earlier one must yield it if the later still has it", "room", name, "later", last)
		rs.settling[name] = true
		go rs.settle(name)
	}
	return last
}

// settleEvery paces the questions about a room that two shards list.
const settleEvery = time.Second

// settle asks for a room until one shard lists it. An answer from the later shard has the earlier one yield.
// Its directory is no such proof, since that shard may have been restored too.
func (rs *rooms) settle(name string) {
	for unsettled := true; unsettled; {
		_, _, _ = rs.g.store.Ask(rs.g.ctx, &clusterpb.ToStore{Kind: &clusterpb.ToStore_Locate{Locate: &clusterpb.Locate{Room: name}}})
		select {
		case <-time.After(settleEvery):
		case <-rs.g.ctx.Done():
			return
		}
		rs.mu.Lock()
		unsettled = rs.isListedTwice(name)
		if !unsettled {
			delete(rs.settling, name)
		}
		rs.mu.Unlock()
	}
}
