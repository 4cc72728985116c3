package worker

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/proto/logpb"
)

func TestMovesDoNotPutSnapshotsOff(t *testing.T) {
	const epochSpan = 5 * time.Second
	for _, name := range []string{"a", "b", "c", "d", "e", "f"} {
		snapshots := 0
		for claimed := time.Hour; claimed < time.Hour+2*snapshotInterval; claimed += epochSpan {
			if newJournal(&logpb.Log{Room: name, Claim: &logpb.Claim{TimeUs: claimed.Microseconds()}}).snapshotDue <= epochSpan {
				snapshots++
			}
		}
		if snapshots != 2 {
			t.Errorf("room %s had %d snapshots in two intervals", name, snapshots)
		}
	}
}
