package lead

import (
	"time"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/proto/logpb"
)

// Between a restore and the witness who starts its era, somebody may begin a meeting under the name of one that was lost.
// That is the lost one's heir, as it would be after the era, unless the name has had an end in between.

// heirs knows which logs have been deleted since the nodes compared theirs. Only the first term after that can.
type heirs struct {
	// comparedUs is on the shard's clock, and 0 in any other term.
	comparedUs int64
	until      time.Time
	deleted    map[string]bool
}

// FollowComparison says that the term's fence is the first batch since the nodes compared logs.
func (t *Term) FollowComparison(now time.Time) {
	t.heirs = heirs{comparedUs: t.table.Header().Time, until: now.Add(room.LostMeetingLife), deleted: map[string]bool{}}
}

func (h *heirs) noteDeleted(now time.Time, name string) {
	if now.Before(h.until) {
		h.deleted[name] = true
	} else {
		h.until, h.deleted = time.Time{}, nil
	}
}

// LateFence returns the batch that starts an era for a witness, and so ends the term.
func (t *Term) LateFence(era uint32, now time.Time, clock int64) []byte {
	return roomlog.LateFence(t.table, era, clock, func(name string, claim *logpb.Claim) {
		if claim.ComparedUs = t.heirs.comparedUs; now.Before(t.heirs.until) && !t.heirs.deleted[name] {
			claim.HeirFrom = t.table.Header().EndedThrough + 1
		}
	})
}
