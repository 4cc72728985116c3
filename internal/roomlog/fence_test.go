package roomlog

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/room/epochs"
	"github.com/lanternwork/lantern/internal/shardlist"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/logpb"
)

// copyOfALog returns a shard with one room, "kept", in a lineage that begins some days after the copy was made.
func copyOfALog(t *testing.T, upgraded bool, lineage uint64, days int) (claim func(room string, cause logpb.Claim_Cause) *logpb.Claim, table *Table) {
	table = NewTable()
	now := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	apply := func(batch []byte) {
		if err := table.Apply(batch); err != nil {
			t.Fatal(err)
		}
	}
	current := uint64(1)
	claim = func(room string, cause logpb.Claim_Cause) *logpb.Claim {
		batch := NewPendingBatch(table)
		batch.Begin(now.UnixMicro())
		made := batch.PutClaim(room, &logpb.Claim{Owner: &logpb.Worker{Id: 1}, Cause: cause, Lineage: current})
		apply(batch.Batch())
		return made
	}
	apply(FirstFence(table, epochs.GenerationAt(now), now.UnixMicro(), current, shardlist.Place{}, version.Current))
	if !upgraded {
		table.header.version = 0
	}
	claim("kept", logpb.Claim_CAUSE_CREATED)
	if days > 0 {
		now, current, table.header.NoticeOwed = now.AddDate(0, 0, days), lineage, false
		apply(FenceLineage(table, table.header.Era, now.UnixMicro(), current))
	}
	return claim, table
}

// Webhooks' ids begin with the epoch, and a client takes nothing from an epoch below its last.
func TestEpochsAfterARestoreOutrankThoseThatWereLost(t *testing.T) {
	for _, upgraded := range []bool{false, true} {
		lose, _ := copyOfALog(t, upgraded, 1, 0)
		var lost uint64
		for range 1000 {
			lost = max(lose("kept", logpb.Claim_CAUSE_FAILED).Epoch, lose("other", logpb.Claim_CAUSE_FAILED).Epoch)
		}
		for _, cause := range []logpb.Claim_Cause{logpb.Claim_CAUSE_FAILED, logpb.Claim_CAUSE_DRAINED} {
			claim, table := copyOfALog(t, upgraded, 2, 1)
			before := table.Room("kept").Claim
			kept, other := claim("kept", cause), claim("other", logpb.Claim_CAUSE_CREATED)
			if kept.Epoch <= lost || other.Epoch <= lost || uint32(kept.Epoch) <= uint32(lost) || !table.Header().NoticeOwed {
				t.Errorf("after epoch %x was lost come %v and %v, under %+v", lost, kept, other, table.Header())
			}
			if epochs.Before(kept) != epochs.Epoch(before.Epoch) || epochs.EraOf(kept) != before.Era || epochs.EraOf(other) != before.Era {
				t.Errorf("%v and %v follow %v", kept, other, before)
			}
			if rose := kept.Epoch>>generationShift > before.Epoch>>generationShift; rose != (cause != logpb.Claim_CAUSE_DRAINED) {
				t.Errorf("upgraded %v, %v: the epoch went from %x to %x", upgraded, cause, before.Epoch, kept.Epoch)
			}
			if next := claim("kept", logpb.Claim_CAUSE_FAILED); uint32(next.Epoch) != uint32(kept.Epoch)+1 || next.Epoch>>generationShift != other.Epoch>>generationShift {
				t.Errorf("after %x comes %x, beside a new room's %x", kept.Epoch, next.Epoch, other.Epoch)
			}
		}
	}
}

func TestASecondRestoreOfOneCopyOutranksTheFirst(t *testing.T) {
	first, _ := copyOfALog(t, true, minLeap-1, 1)
	second, _ := copyOfALog(t, true, minLeap, 2)
	for name, cause := range map[string]logpb.Claim_Cause{"kept": logpb.Claim_CAUSE_FAILED, "other": logpb.Claim_CAUSE_CREATED} {
		if lost, next := first(name, cause).Epoch, second(name, cause).Epoch; next <= lost {
			t.Errorf("room %s has epoch %x after %x", name, next, lost)
		}
	}
}

func TestOnlyAnEraOnEmptyDisksIsFounded(t *testing.T) {
	_, table := copyOfALog(t, true, 2, 1)
	founded := table.Header().Founded
	if err := table.Apply(FenceLineage(table, table.Header().Era+1, 0, 3)); err != nil || !founded || table.Header().Founded {
		t.Errorf("the first era is founded: %v, and the next: %v; %v", founded, table.Header().Founded, err)
	}
}
