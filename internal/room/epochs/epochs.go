package epochs

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternwork/lantern/proto/logpb"
)

// Epoch numbers a room's owners. For one name it only rises, from meeting to meeting too.
//
// Its upper half is a generation. The store begins one whenever its log may have gone back, so that all
// epochs from then on outrank any that were lost. An era is a generation that also ends every meeting.
type Epoch uint64

const generationShift = 32

// FirstEpoch is where a generation's epochs start.
func FirstEpoch(generation uint32) Epoch { return Epoch(generation) << generationShift }

// Generation returns the epoch's upper half.
func (e Epoch) Generation() uint32 { return uint32(e >> generationShift) }

// generationZero is the time from which generations count, in seconds.
var generationZero = time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)

// Elapsed returns how long generations have been counting at a time.
func Elapsed(now time.Time) time.Duration { return max(0, now.Sub(generationZero)) }

// GenerationAt returns the lowest generation, or era, that a store begins at a time.
func GenerationAt(now time.Time) uint32 { return uint32(Elapsed(now) / time.Second) }

// StartOfEra returns about when an era began, by the wall clock of the node that began it.
func StartOfEra(era uint32) time.Time { return generationZero.Add(time.Duration(era) * time.Second) }

// EraOf returns the era in which a claim was made. Earlier builds named it only in a log's first claim.
func EraOf(claim *logpb.Claim) uint32 {
	return cmp.Or(claim.GetEra(), Epoch(claim.GetEpoch()).Generation())
}

// startsEra reports whether a claim takes its room into a new era. Earlier builds leapt for no other reason, and then named no era.
func startsEra(claim *logpb.Claim) bool {
	return claim.GetPreviousEra() != 0 || claim.GetPreviousEpoch() != 0 && claim.GetEra() == 0
}

// NextMayLeap reports whether the claim after this one may leap over epochs that were lost before the store's present lineage.
func NextMayLeap(claim *logpb.Claim, lineage uint64) bool {
	return claim.GetLineage() != lineage || claim.GetCause() == logpb.Claim_CAUSE_DRAINED
}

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

// Eras returns the era in which each of a log's records was written. They are counted back as in Epochs.
func Eras(log *logpb.Log) []uint32 {
	eras, era := make([]uint32, len(log.GetRecords())), EraOf(log.GetClaim())
	for i, record := range slices.Backward(log.GetRecords()) {
		eras[i] = era
		if claim := record.GetClaim(); startsEra(claim) {
			era = cmp.Or(claim.PreviousEra, Before(claim).Generation())
		}
	}
	return eras
}
