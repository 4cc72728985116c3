package room

import (
	"slices"
	"time"

	"github.com/lanternwork/lantern/proto/logpb"
)

// Epoch numbers a room's owners. For one name it only rises, from meeting to meeting too.
type Epoch uint64

// eraShift puts an era's epochs above those of all earlier eras.
const eraShift = 32

// FirstEpoch is where an era's epochs start.
func FirstEpoch(era uint32) Epoch { return Epoch(era) << eraShift }

// eraZero is the time from which eras count, in seconds.
var eraZero = time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)

// EraAt returns the lowest era that a store begins at a time.
func EraAt(now time.Time) uint32 { return uint32(max(0, now.Sub(eraZero)/time.Second)) }

// LostMeetingLife is how long into an era a meeting that the store has lost may be taken up again. If
// it had been kept, it would have ended by then. Later, a room that is missing has more likely ended since.
const LostMeetingLife = 10 * time.Minute

// Early reports whether the epoch's era is young enough for lost meetings, at a time on the shard's clock.
func (e Epoch) Early(now time.Duration) bool {
	return e.Era() >= EraAt(time.Unix(0, int64(now-LostMeetingLife)))
}

// Covers reports whether a meeting without a log has ended, if this was the highest epoch of any deleted room when an era began.
// The era before may have lost meetings itself, which have their time too.
func (e Epoch) Covers(life Epoch, now time.Duration) bool {
	return life <= e && (life.Era() == e.Era() || !e.Early(now))
}

// Era is the incarnation of the store that issued the epoch.
func (e Epoch) Era() uint32 { return uint32(e >> eraShift) }

// Before returns the epoch that a claim replaced.
func Before(claim *logpb.Claim) Epoch {
	if previous := claim.GetPreviousEpoch(); previous != 0 {
		return Epoch(previous)
	}
	return Epoch(claim.GetEpoch() - 1)
}

// Epochs returns the epoch under which each of a log's records was written.
// The claim behind the first ones may have been trimmed, so they are counted
// back from the newest.
func Epochs(log *logpb.Log) []uint64 {
	epochs, epoch := make([]uint64, len(log.GetRecords())), log.GetClaim().GetEpoch()
	for i, record := range slices.Backward(log.GetRecords()) {
		epochs[i] = epoch
		if claim := record.GetClaim(); claim != nil {
			epoch = uint64(Before(claim))
		}
	}
	return epochs
}
