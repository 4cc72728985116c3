package room

import (
	"slices"

	"github.com/lanternwork/lantern/proto/logpb"
)

// Epochs returns the epoch under which each of a log's records was written.
// The claim behind the first ones may have been trimmed, but each claim adds
// one, so they can be counted back from the newest.
func Epochs(log *logpb.Log) []uint64 {
	epochs, epoch := make([]uint64, len(log.GetRecords())), log.GetClaim().GetEpoch()
	for i, record := range slices.Backward(log.GetRecords()) {
		epochs[i] = epoch
		if record.GetClaim() != nil {
			epoch--
		}
	}
	return epochs
}
