package share

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/logpb"
)

// shardClocks turns the time of a claim, which is on its shard's clock, into this host's.
// Machines' clocks differ by as much as a takeover lasts, and a shard's may jump with a new leader.
type shardClocks struct {
	mu       sync.Mutex
	readings map[int][]clockReading // By shard, in order.
}

// clockReading is one moment on both clocks, in microseconds since 1970.
type clockReading struct{ shard, here int64 }

// follow takes readings until ctx ends.
func (c *shardClocks) follow(ctx context.Context, store logStore) {
	for more := true; more; more = Sleep(ctx, readTick) {
		c.mu.Lock()
		for shard := range store.Count() {
			if store.Prompt(shard) {
				c.readings[shard] = append(c.readings[shard], clockReading{store.Time(shard).Microseconds(), time.Now().UnixMicro()})
			}
		}
		c.mu.Unlock()
	}
}

// localize returns a copy of a claim, dated by the first reading after it or else by the newest.
func (c *shardClocks) localize(shard int, claim *logpb.Claim) *logpb.Claim {
	c.mu.Lock()
	defer c.mu.Unlock()
	readings := c.readings[shard]
	if claim == nil || len(readings) == 0 {
		return claim
	}
	i, _ := slices.BinarySearchFunc(readings, claim.GetTimeUs(), func(r clockReading, at int64) int { return cmp.Compare(r.shard, at) })
	reading := readings[min(i, len(readings)-1)]
	claim = proto.CloneOf(claim)
	claim.TimeUs += reading.here - reading.shard
	return claim
}

// localizeLog dates all of a log's claims by this host's clock. It changes no record, but replaces some.
func (c *shardClocks) localizeLog(shard int, log *logpb.Log) {
	log.Claim = c.localize(shard, log.GetClaim())
	for i, record := range log.GetRecords() {
		if claim := record.GetClaim(); claim != nil {
			log.Records[i] = &logpb.Record{Claim: c.localize(shard, claim)}
		}
	}
}
