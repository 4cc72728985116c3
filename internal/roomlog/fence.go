package roomlog

import (
	"maps"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/room/epochs"
	"github.com/lanternwork/lantern/internal/shardlist"
	"github.com/lanternwork/lantern/proto/logpb"
)

const (
	// generationShift is where an epoch's upper half begins.
	generationShift = 32
	// minLeap is more claims than a lost lineage can have made for one name.
	minLeap = 1 << 16
)

// Fence returns a term's first batch. It changes no room, unless the era is new. Then the log may lack changes
// that were acknowledged, so it claims every room again, for the same owner, under the era's first epoch.
func Fence(t *Table, era uint32, time int64) []byte { return fence(t, t.header, era, time, 0) }

// FenceLineage is Fence for the first batch of a lineage, which is what follows a comparison of the nodes' logs.
// Nothing shows whether the log has gone back, so the batch assumes that it has: it lifts the floor
// above any epoch that was lost, and has the app told to read its rooms again.
func FenceLineage(t *Table, era uint32, time int64, lineage uint64) []byte {
	return fence(t, t.header, era, time, lineage)
}

// FirstFence is FenceLineage for a shard's very first batch. It commits the place and the cluster version that the shard was founded for.
func FirstFence(t *Table, era uint32, time int64, lineage uint64, place shardlist.Place, version uint32) []byte {
	return fence(t, Header{version: version, Shard: place.Shard, Shards: place.Shards}, era, time, lineage)
}

// leap returns how far epochs move on in a lineage. Two lineages that begin from the same copy leap differently.
func leap(lineage uint64) uint64 { return minLeap + lineage%minLeap }

// liftedFloor returns where new rooms' epochs start in a new lineage.
func liftedFloor(t *Table, timeUs int64, lineage uint64) uint64 {
	highest := t.header.Floor
	for _, r := range t.rooms {
		highest = max(highest, r.epoch)
	}
	// The clock outranks generations that the log has lost.
	generation := max(highest>>generationShift+1, uint64(epochs.GenerationAt(time.UnixMicro(timeUs))))
	return generation<<generationShift + leap(lineage)
}

// nextEpoch returns the epoch of a claim that follows another. The low half always rises, since packets carry only that.
func nextEpoch(last, claim *logpb.Claim, floor uint64) uint64 {
	epoch := last.GetEpoch() + 1
	if claim.GetLineage() != last.GetLineage() {
		epoch += leap(claim.GetLineage()) //mutant:epoch-leap
	}
	// A drain's packets reach clients before they are told of its epoch, whose upper half they must then guess.
	if claim.GetCause() == logpb.Claim_CAUSE_DRAINED {
		return epoch
	}
	return max(epoch, floor>>generationShift<<generationShift|uint64(uint32(epoch)))
}

func fence(t *Table, header Header, era uint32, time int64, lineage uint64) []byte {
	d := &PendingBatch{table: t, Header: header, format: plainFormat}
	d.Header.Time = max(time, t.header.Time+1)
	d.Header.Silent = t.LastRanOfOwners() // The term may end before it has heard anybody.
	if lineage != 0 && !header.RollCallOwed {
		d.Header.RollCallOwed, d.Header.KeptGeneration = true, header.Generation()
	}
	if era != t.header.Era {
		era = max(era, uint32(t.header.Floor>>generationShift)+1)
		d.Header.Era, d.Header.EraBegan, d.Header.Floor = era, d.Header.Time, uint64(era)<<generationShift
		d.Header.NoticeOwed, d.Header.Founded = true, t.header.Era == 0
		if t.SavedCount() > 0 { //mutant:era-keeps-saved
			d.format = newEraFormat
		}
		for _, name := range slices.Sorted(maps.Keys(t.rooms)) {
			d.claimInNewEra(name, lineage)
		}
	} else if lineage != 0 { //mutant:lift-floor
		d.Header.Floor, d.Header.NoticeOwed = liftedFloor(t, d.Header.Time, lineage), true
	}
	if d.Header.Generation() != header.Generation() {
		d.Header.GenerationBegan = d.Header.Time
	}
	return append(d.Header.appendTo(nil, d.format), d.ops...)
}

func (d *PendingBatch) claimInNewEra(name string, lineage uint64) {
	h := d.head(name)
	d.format = newEraFormat
	d.op(opClaim, name, h)
	claim := &logpb.Claim{
		Epoch: d.Header.Floor + 1, PreviousEpoch: h.epoch, Cause: logpb.Claim_CAUSE_FAILED,
		Owner: h.claim.GetOwner(), Previous: h.claim.GetOwner(), TimeUs: d.Header.Time,
		Era: d.Header.Era, PreviousEra: d.table.header.Era, Lineage: lineage,
	}
	d.ops = appendString(d.ops, encode(claim))
}
