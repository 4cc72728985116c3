package owner

import (
	"sync/atomic"
	"time"
)

const (
	// No stream outruns what the log has of it in less than longOutage.
	longOutage = 2 * time.Second
	// An owner that outlives an outage by catchUpSpan has logged all its streams again.
	catchUpSpan = 10 * time.Second
)

// outage knows whether a shard's rooms may have told their clients of SSRCs and sequence numbers that their logs lack.
type outage struct {
	// began is when the present one did, or 0.
	began time.Duration
	// seen is the last moment of a long one, or 0.
	seen atomic.Int64
}

// NoteOutages is to be called every few heartbeats, by one goroutine.
func (h *Host) NoteOutages() {
	now := h.Now()
	for shard := range h.Store.Count() {
		h.outages[shard].note(h.Store.Available(shard), now)
	}
}

func (o *outage) note(available bool, now time.Duration) {
	switch {
	case available:
		o.began = 0
	case o.began == 0:
		o.began = now
	case now-o.began > longOutage:
		o.seen.Store(int64(now))
	}
}

// met reports that a meeting, which started at some time on the worker's clock, has only just come through a long outage.
func (o *outage) met(started, now time.Duration) bool {
	seen := time.Duration(o.seen.Load())
	return seen != 0 && started <= seen && now < seen+catchUpSpan
}
