package gateway

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwork/lantern/internal/gateway/directory"
	"github.com/lanternwork/lantern/internal/gateway/session"
	"github.com/lanternwork/lantern/internal/room/epochs"
	"github.com/lanternwork/lantern/internal/shardlist"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// rooms holds the rooms that have clients here, and keeps them with the owners
// that the store's directories name.
type rooms struct {
	g *gateway
	// eraStart is the first epoch of each shard's present era, or 0 if that is not known.
	eraStart [shardlist.MaxShards]atomic.Uint64
	// firstEra is the first of each shard that the gateway heard of.
	firstEra [shardlist.MaxShards]atomic.Uint32

	// visited is a shardlist.Positions. It changes only under mu.
	visited atomic.Uint64

	mu     sync.Mutex
	shards [shardlist.MaxShards]*directory.Shard
	// asked has the shards whose last Sync asked for the directory.
	asked     shardlist.Positions
	visitedAt [shardlist.MaxShards]time.Time
	local     map[string]*localRoom
	// settling has the names that two shards list.
	settling map[string]bool
	// quarantinesEnd is the latest time until which any room was said to be held back.
	quarantinesEnd time.Time
}

func newRooms(g *gateway) *rooms {
	rs := &rooms{g: g, local: map[string]*localRoom{}, settling: map[string]bool{}}
	for shard := range rs.shards {
		rs.shards[shard] = directory.New()
	}
	return rs
}

// relist takes a newer list of shards. It forgets the stores that some positions had, and looks again for the rooms that cannot be where they were.
func (rs *rooms) relist(replaced []int) {
	rs.mu.Lock()
	for _, shard := range replaced {
		rs.forgetDirectory(shard)
		rs.eraStart[shard].Store(0)
		rs.firstEra[shard].Store(0)
	}
	rs.mu.Unlock()
	for _, r := range rs.all() {
		if shard := int(r.found.Load()); slices.Contains(replaced, shard) || !slices.Contains(rs.g.store.Chain(r.name), shard) {
			r.post(func(now time.Time, sessions *session.Room) { sessions.Locate(now) })
		}
	}
}

func (rs *rooms) synced(shard int) bool {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	return rs.shards[shard].Complete()
}

// acquire returns a room, which lasts until its release, and its shard and claim if that is listed.
func (rs *rooms) acquire(name string) (*localRoom, int, *logpb.Claim) {
	rs.mu.Lock()
	r := rs.local[name]
	if r == nil {
		r = newLocalRoom(rs.g, name)
		rs.local[name] = r
		roomsGauge.Inc()
	}
	r.users++
	shard, listed := rs.find(name)
	rs.mu.Unlock()
	return r, shard, rs.claim(listed)
}

// users counts a room's clients on this gateway.
func (rs *rooms) users(name string) int {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if r := rs.local[name]; r != nil {
		return r.users
	}
	return 0
}

func (rs *rooms) release(r *localRoom) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	r.users--
	if r.users == 0 {
		delete(rs.local, r.name)
		roomsGauge.Dec()
	}
}

func (rs *rooms) all() []*localRoom {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	return slices.Collect(maps.Values(rs.local))
}

// noteQuarantine records that some room is held back until a time.
func (rs *rooms) noteQuarantine(until time.Time) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if until.After(rs.quarantinesEnd) {
		rs.quarantinesEnd = until
	}
}

// anyQuarantined reports whether any room here may be held back.
func (rs *rooms) anyQuarantined(now time.Time) bool {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	return now.Before(rs.quarantinesEnd)
}

// epoch returns a room's listed epoch, or 0.
func (rs *rooms) epoch(name string) uint64 {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	_, listed := rs.find(name)
	return listed.Epoch
}

func (rs *rooms) claim(o directory.Owner) *logpb.Claim {
	return &logpb.Claim{Epoch: o.Epoch, Owner: rs.g.fleet.named(o.Worker)}
}

func (rs *rooms) noteEra(shard int, era uint32) {
	if era != 0 {
		rs.firstEra[shard].CompareAndSwap(0, era)
		rs.eraStart[shard].Store(uint64(epochs.FirstEpoch(era)))
	}
}

// sync asks a shard's leader for what its directory has gained.
func (rs *rooms) sync(shard int) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	rs.syncLocked(shard)
}

func (rs *rooms) syncLocked(shard int) {
	if rs.follows(shard) {
		rs.asked = rs.asked.With(shard)
		rs.g.store.Send(shard, rs.shards[shard].Sync())
		return
	}
	rs.asked = rs.asked.Without(shard)
	rs.noteEra(shard, rs.g.store.LastHeartbeat(shard).GetEra())
	rs.g.store.Send(shard, &clusterpb.ToStore{Kind: &clusterpb.ToStore_Sync{Sync: &clusterpb.Sync{WithoutDirectory: true}}})
}

// update applies a shard's news, and moves the clients whose rooms have moved.
func (rs *rooms) update(shard int, m *clusterpb.Directory) {
	u, moves := rs.apply(shard, m)
	if u.Gap {
		rs.sync(shard)
	}
	for _, move := range moves {
		claim := rs.claim(move.to)
		move.room.post(func(now time.Time, sessions *session.Room) {
			switch {
			case shard < int(move.room.found.Load()):
				sessions.Locate(now) // The name had passed on from this shard, so its news may be old.
			case claim.GetOwner() != nil:
				move.room.noteClaim(shard, claim)
				sessions.Follow(now, claim)
			case move.to.Epoch != 0 && move.to.Worker == 0:
				sessions.Deleted(now, move.to.Epoch)
			default:
				// A room that is not listed may be newer than the list, or of an earlier era.
				sessions.Locate(now)
			}
		})
	}
}

type move struct {
	room *localRoom
	to   directory.Owner
}

// apply updates the directory, and returns what that means for the local rooms, in order.
func (rs *rooms) apply(shard int, m *clusterpb.Directory) (u directory.Update, moves []move) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if !rs.asked.Has(shard) {
		return u, nil
	}
	d := rs.shards[shard]
	u = d.Apply(m)
	directoryEntries.Add(float64(len(m.GetRooms())))
	rs.noteEra(shard, d.Era())
	// Under the lock, so that nobody finds a room whose worker is still unknown.
	rs.g.fleet.update(shard, u.Listed, u.Unlisted)
	for _, entry := range u.Rooms {
		if r := rs.local[entry.GetRoom()]; rs.reconcile(entry.GetRoom()) <= shard && r != nil {
			moves = append(moves, move{r, directory.Owner{Epoch: entry.GetEpoch(), Worker: entry.GetWorker()}})
		}
	}
	if u.Replaced {
		for name, r := range rs.local {
			if r.shard() == shard && d.Owner(name) == (directory.Owner{}) {
				moves = append(moves, move{room: r})
			}
		}
	}
	return u, moves
}
