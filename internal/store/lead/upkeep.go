package lead

import (
	"time"

	"github.com/lanternwork/lantern/internal/roomlog"
)

const (
	surveyEvery = time.Second
	// Stale rooms and large snapshots are written at about 13 MB/s at most.
	rewriteEvery = 10 * time.Millisecond
	rewriteSize  = 128 << 10
)

// upkeep paces the writes that nobody waits for: pieces of large snapshots, and
// copies of the rooms that keep old batches from being trimmed.
type upkeep struct {
	horizon                 int64
	stale                   []string
	nextSurvey, nextRewrite time.Time
}

// run adds its share to a batch that has just begun. Rooms that need a batch from before cutoff are stale.
func (u *upkeep) run(batch *roomlog.PendingBatch, now time.Time, cutoff int64) {
	if len(u.stale) == 0 && !now.Before(u.nextSurvey) {
		u.nextSurvey = now.Add(surveyEvery)
		u.horizon, u.stale = batch.Survey(cutoff)
	}
	if now.Before(u.nextRewrite) {
		return
	}
	for len(u.stale) > 0 && batch.Size() < rewriteSize && batch.Rewrite(u.stale[0]) {
		u.stale = u.stale[1:]
	}
	batch.ChunkedWrite()
	u.nextRewrite = now.Add(rewriteEvery * time.Duration(batch.Size()) / rewriteSize)
}
