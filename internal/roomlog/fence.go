package roomlog

import (
	"maps"
	"slices"

	"github.com/lanternwork/lantern/proto/logpb"
)

const (
	// eraShift starts an era's epochs above those of all earlier eras.
	eraShift = 32
	// eraVersion is the first version of the worker that ends a room's meeting at a
	// claim in a new era. An older one would go on with keys and index ceilings that
	// the log may have lost.
	eraVersion = 2
)

// Fence returns a batch that changes no room, unless era is new. Then the log may
// lack changes that were acknowledged, so it claims every room again, for the same
// owner, under the era's first epoch.
func Fence(t *Table, era uint32, time int64) []byte {
	return FenceCopy(t, era, time, era != t.header.Era)
}

// FenceCopy is Fence for a caller that knows whether the log may have gone back to where it ends now. A witness
// can show that much later, when rooms have been deleted that passed the epochs of those which were lost.
func FenceCopy(t *Table, era uint32, time int64, copyEnds bool) []byte {
	return fence(t, era, time, copyEnds, func(string, *logpb.Claim) {})
}

// LateFence starts an era after the log has grown over what it lost. It has each room's claim completed by the caller.
func LateFence(t *Table, era uint32, time int64, complete func(room string, claim *logpb.Claim)) []byte {
	return fence(t, era, time, false, complete)
}

func fence(t *Table, era uint32, time int64, copyEnds bool, complete func(string, *logpb.Claim)) []byte {
	d := &PendingBatch{table: t, Header: t.header, format: plainFormat}
	d.Header.Time = max(time, t.header.Time+1)
	if t.header.Time == 0 { // A new shard has no older build to stay readable for.
		d.Header.Upgrade()
	}
	if copyEnds && uint32(t.header.Floor) != 0 { // Otherwise it is where an era's epochs start, and no room's.
		d.Header.EndedThrough = t.header.Floor
	}
	if era != t.header.Era {
		era = max(era, uint32(t.header.Floor>>eraShift)+1) // A change of shards lifts the floor past its era.
		if d.Header.Notice = NoticeOwed; t.header.Era == 0 {
			d.Header.Notice = NoticeIfWitnessed
		}
		d.Header.Era, d.Header.Floor = era, uint64(era)<<eraShift
		if t.SavedCount() > 0 {
			d.format = newEraFormat
		}
		for _, name := range slices.Sorted(maps.Keys(t.rooms)) {
			d.claimInNewEra(name, complete)
		}
	}
	return append(d.Header.appendTo(nil, d.format), d.ops...)
}

func (d *PendingBatch) claimInNewEra(room string, complete func(string, *logpb.Claim)) {
	h := d.head(room)
	h.traits.Version = max(h.traits.Version, eraVersion)
	d.format = newEraFormat
	d.op(opClaim, room, h)
	claim := &logpb.Claim{
		Epoch: d.Header.Floor + 1, PreviousEpoch: h.epoch, Cause: logpb.Claim_CAUSE_FAILED,
		Owner: h.claim.GetOwner(), Previous: h.claim.GetOwner(), TimeUs: d.Header.Time,
	}
	complete(room, claim)
	d.ops = appendString(d.ops, encode(claim))
}
