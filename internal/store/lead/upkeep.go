package lead

import (
	"time"

	"github.com/lanternwork/lantern/internal/roomlog"
)

const (
	surveyEvery = time.Second
	// shortRetention is the least age at which a room is copied for lack of space.
	shortRetention = 500 * time.Millisecond
	// Stale rooms and large snapshots are written at about 13 MB/s at most.
	rewriteEvery = 10 * time.Millisecond
	rewriteSize  = 128 << 10
)

// survey lists the rooms that are past their retention. Where space is short it adds as many of the next oldest as free
// twice their size, so a disk that stays short costs little. It takes the log to have grown evenly.
func (t *Term) survey() (horizon int64, stale []roomlog.Stale) {
	clock := t.pendingBatch.Header.Time
	cutoff := clock - t.cfg.Retention.Microseconds()
	if t.space.Log <= 0 {
		return t.pendingBatch.Survey(cutoff)
	}
	horizon, old := t.pendingBatch.Survey(max(cutoff, clock-shortRetention.Microseconds()))
	var copied int64
	for i, room := range old {
		next := clock
		if i+1 < len(old) {
			next = old[i+1].Since
		}
		copied += int64(room.Size)
		freed := float64(t.space.Log) * float64(next-horizon) / float64(clock-horizon)
		if room.Since < cutoff || copied <= t.space.Spare && float64(2*copied) < freed {
			stale = old[:i+1]
		}
	}
	return horizon, stale
}

// upkeep paces the writes that nobody waits for: pieces of large snapshots, and
// copies of the rooms that keep old batches from being trimmed.
type upkeep struct {
	horizon                 int64
	stale                   []roomlog.Stale
	nextSurvey, nextRewrite time.Time
}

// run adds its share to a batch that has just begun.
func (u *upkeep) run(batch *roomlog.PendingBatch, now time.Time, survey func() (horizon int64, stale []roomlog.Stale)) {
	if len(u.stale) == 0 && !now.Before(u.nextSurvey) {
		u.nextSurvey = now.Add(surveyEvery)
		u.horizon, u.stale = survey()
	}
	if now.Before(u.nextRewrite) {
		return
	}
	for len(u.stale) > 0 && batch.Size() < rewriteSize && batch.Rewrite(u.stale[0].Name) {
		u.stale = u.stale[1:]
	}
	batch.ChunkedWrite()
	u.nextRewrite = now.Add(rewriteEvery * time.Duration(batch.Size()) / rewriteSize)
}
