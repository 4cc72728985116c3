package owner

import (
	"sync/atomic"
	"time"

	"github.com/lanternwork/lantern/internal/shardlist"
)

const (
	// No stream outruns what the log has of it in less than longOutage.
	longOutage = 2 * time.Second
	// An owner that outlives an outage by catchUpSpan has logged all its streams again.
	catchUpSpan = 10 * time.Second
)

// outages knows whether a shard's rooms may have told their clients of SSRCs and sequence numbers that their logs lack.
type outages [shardlist.MaxShards]struct {
	// began is when the present one did, or 0.
	began time.Duration
	until atomic.Int64
}

// NoteOutages is to be called every few heartbeats, by one goroutine.
func (h *Host) NoteOutages() {
	now := h.Now()
	for shard := range h.Store.Count() {
		switch o := &h.outages[shard]; {
		case h.Store.Available(shard):
			o.began = 0
		case o.began == 0:
			o.began = now
		case now-o.began > longOutage:
			o.until.Store(int64(now + catchUpSpan))
		}
	}
}

func (o *outages) recent(shard int, now time.Duration) bool {
	return now < time.Duration(o[shard].until.Load())
}
