package room

import (
	"slices"

	"github.com/lanternwork/lantern/proto/logpb"
)

// Epoch numbers a room's owners. For one name it only rises, from meeting to meeting too.
type Epoch uint64

// eraShift puts an era's epochs above those of all earlier eras.
const eraShift = 32

// FirstEpoch is where an era's epochs start.
func FirstEpoch(era uint32) Epoch { return Epoch(era) << eraShift }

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
