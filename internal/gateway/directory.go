package gateway

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// directory is the store's word on who owns each room, and the rooms that have
// clients here.
type directory struct {
	g *gateway
	// eraStart is the first epoch of each shard's present era, or 0 if that is not known.
	eraStart []atomic.Uint64

	mu sync.Mutex
	// owners has a table for each shard, which is nil until the shard has been heard.
	owners         []map[string]ownership
	local          map[string]*localRoom
	quarantinesEnd time.Time
}

type ownership struct{ epoch, worker uint64 }

func newDirectory(g *gateway, shards int) *directory {
	return &directory{g: g, eraStart: make([]atomic.Uint64, shards), owners: make([]map[string]ownership, shards), local: map[string]*localRoom{}}
}

func (d *directory) synced(shard int) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.owners[shard] != nil
}

// acquire returns a room, which lasts until its release, and its claim if that is listed.
func (d *directory) acquire(name string) (*localRoom, *logpb.Claim) {
	d.mu.Lock()
	r := d.local[name]
	if r == nil {
		r = &localRoom{g: d.g, name: name, shard: d.g.store.For(name), clientSessions: map[*clientSession]struct{}{}}
		d.local[name] = r
		roomsGauge.Inc()
	}
	r.users++
	listed := d.owners[r.shard][name]
	d.mu.Unlock()
	return r, d.claim(listed)
}

func (d *directory) release(r *localRoom) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if r.users--; r.users == 0 {
		delete(d.local, r.name)
		roomsGauge.Dec()
	}
}

func (d *directory) rooms() []*localRoom {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Collect(maps.Values(d.local))
}

// noteQuarantine records that some room is held back until a time.
func (d *directory) noteQuarantine(until time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if until.After(d.quarantinesEnd) {
		d.quarantinesEnd = until
	}
}

// quarantines reports whether any room here may be held back.
func (d *directory) quarantines(now time.Time) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return now.Before(d.quarantinesEnd)
}

// epoch returns a room's listed epoch, or 0.
func (d *directory) epoch(name string) uint64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.owners[d.g.store.For(name)][name].epoch
}

func (d *directory) claim(o ownership) *logpb.Claim {
	return &logpb.Claim{Epoch: o.epoch, Owner: d.g.fleet.named(o.worker)}
}

func (d *directory) noteEra(shard int, era uint32) {
	if era != 0 {
		d.eraStart[shard].Store(uint64(era) << 32)
	}
}

// update applies a shard's news, and moves the clients whose rooms have moved.
func (d *directory) update(shard int, m *clusterpb.Directory) {
	d.noteEra(shard, m.GetEra())
	for _, c := range d.record(shard, m) {
		r, claim := c.room, d.claim(c.ownership)
		r.mu.Lock()
		switch {
		case claim.GetOwner() != nil:
			r.follow(claim)
		case c.epoch != 0 && c.worker == 0:
			r.deleted(c.epoch)
		default:
			// A room that is not listed may be newer than the list, or of an earlier era.
			r.locate()
		}
		r.mu.Unlock()
	}
}

type change struct {
	room *localRoom
	ownership
}

// record updates the table, and returns what that means for the local rooms, in order.
func (d *directory) record(shard int, m *clusterpb.Directory) (changes []change) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if m.GetWhole() || d.owners[shard] == nil {
		d.owners[shard] = make(map[string]ownership, len(m.GetRooms()))
	}
	owners := d.owners[shard]
	for _, entry := range m.GetRooms() {
		name, o := entry.GetRoom(), ownership{entry.GetEpoch(), entry.GetWorker()}
		if owners[name] = o; o.worker == 0 {
			delete(owners, name)
		}
		if r := d.local[name]; r != nil {
			changes = append(changes, change{r, o})
		}
	}
	if m.GetWhole() {
		for name, r := range d.local {
			if _, listed := owners[name]; !listed && r.shard == shard {
				changes = append(changes, change{room: r})
			}
		}
	}
	return changes
}
