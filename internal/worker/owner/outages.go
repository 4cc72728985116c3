package owner

import (
	"cmp"
	"sync/atomic"
	"time"
)

const (
	// No stream outruns what the log has of it in less than longOutage.
	longOutage = 2 * time.Second
	// An owner that outlives an outage by catchUpSpan has logged all its streams again.
	catchUpSpan = 10 * time.Second
	// One that has had the store for checkpointSpan has logged at least its SSRCs and its sequences.
	checkpointSpan = time.Second
)

// outage knows whether a shard's rooms may have told their clients of SSRCs and sequence numbers that their logs lack.
type outage struct {
	// began is when the present one did, or 0.
	began time.Duration
	// seen is the last moment of a long one, or 0.
	seen atomic.Int64
	// joined is when the worker first found the store available, or 0. It knows of no earlier outage.
	joined atomic.Int64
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
		o.joined.CompareAndSwap(0, int64(now))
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

// mayHaveMissed reports that a meeting's last owner may have died in an outage from before this worker's time, or just after one.
// crashed is the last time that that owner is known to have run, on the worker's clock, if known is set.
func (o *outage) mayHaveMissed(started, crashed time.Duration, known bool, now time.Duration) bool {
	joined := cmp.Or(time.Duration(o.joined.Load()), now)
	if started >= joined {
		return false
	}
	if known {
		return crashed < joined+checkpointSpan
	}
	return now < joined+catchUpSpan
}
