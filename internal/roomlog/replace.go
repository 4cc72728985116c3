package roomlog

import (
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/room/epochs"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/logpb"
)

// Written returns the epoch and the position at which the log ends, without the claims that no entry has followed.
func (r *Room) Written() (epoch, position uint64) {
	epoch = r.epoch
	for position = r.End; r.Keeps(position); position-- {
		record := &logpb.Record{}
		if proto.Unmarshal(firstClaim(r.from(position)), record) != nil || record.GetClaim() == nil {
			break
		}
		epoch = uint64(epochs.Before(record.GetClaim()))
	}
	return epoch, position
}

// Replace makes a worker's copy the log of its room, and claims that again for that worker, which is its owner or its standby.
// The copy's snapshot must be of its last position. The claim outranks the log that is replaced too.
func (d *PendingBatch) Replace(log *logpb.Log, traits Traits, from *logpb.Worker, lineage uint64) error {
	name, last, records := log.GetRoom(), log.GetClaim(), encode(&logpb.Log{Records: log.GetRecords()})
	switch {
	case last == nil || log.GetFirst() == 0 || log.GetFirst()+uint64(len(log.GetRecords())) != log.GetSnapshotPosition()+1:
		return ErrPosition
	case len(log.GetSnapshot())+len(records) > MaxRoomSize:
		return ErrTooLarge
	}
	replaced := d.head(name)
	if replaced.claim != nil {
		d.op(opDelete, name, replaced)
	}
	h := head{claim: last, epoch: last.GetEpoch(), end: log.GetFirst() - 1, traits: traits, added: -replaced.recordsSize}
	d.putRecords(name, h, uint64(len(log.GetRecords())), content{bytes: records})
	d.putSnapshot(name, d.heads[name], log.GetSnapshotPosition(), log.GetFirst(), content{bytes: log.GetSnapshot()})

	claim := &logpb.Claim{Owner: from, Cause: logpb.Claim_CAUSE_FAILED, Lineage: lineage}
	if from.GetId() == last.GetOwner().GetId() {
		claim.Cause, claim.LastRanUs = logpb.Claim_CAUSE_RELEASED, d.Header.Time
	} else { // A standby's copy lacks the last few seconds.
		claim.AfterLoss = d.Header.Version() >= version.DoubtedSessions
	}
	if era := epochs.EraOf(last); era < d.Header.Era {
		claim.Cause, claim.PreviousEra = logpb.Claim_CAUSE_FAILED, era
	}
	d.claimAbove(name, claim, replaced.epoch)
	return nil
}
