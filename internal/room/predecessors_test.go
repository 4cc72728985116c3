package room

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestWhichEarlierOwnersAreRemembered(t *testing.T) {
	s := Restore(&logpb.State{})
	var last *logpb.Claim
	claim := func(cause logpb.Claim_Cause, worker uint64, after time.Duration) {
		last = &logpb.Claim{
			Epoch: last.GetEpoch() + 1, Cause: cause, Owner: &logpb.Worker{Id: worker}, Previous: last.GetOwner(), TimeUs: last.GetTimeUs() + after.Microseconds(),
		}
		s.Claim(last)
	}
	want := func(when string, overruled bool, epochs ...uint64) {
		t.Helper()
		var got []uint64
		for _, p := range Restore(s.Snapshot()).FailedOwners() {
			got = append(got, p.Epoch)
			if p.Overruled != overruled {
				t.Errorf("%s: %v", when, p)
			}
		}
		if !slices.Equal(got, epochs) {
			t.Errorf("%s: the epochs are %v, want %v", when, got, epochs)
		}
	}
	claim(logpb.Claim_CAUSE_CREATED, 1, 0)
	claim(logpb.Claim_CAUSE_DRAINED, 2, 0)
	want("during a drain", false)
	s.Add(Open(Version))
	claim(logpb.Claim_CAUSE_RELEASED, 2, 0)
	s.Add(&logpb.Entry{})
	claim(logpb.Claim_CAUSE_DRAINED, 3, 0)
	claim(logpb.Claim_CAUSE_RELEASED, 3, 0)
	s.Add(s.Dismiss(1, signalpb.Leave_REASON_TIMED_OUT))
	want("after a drain that failed, and a time-out", false, 3)
	for worker := range uint64(2 * rememberedPredecessors) {
		claim(logpb.Claim_CAUSE_DRAINED, 4+worker, 0)
	}
	s.Add(s.Dismiss(1, signalpb.Leave_REASON_REMOVED))
	want("after many drains, and a removal", true, 3)
	claim(logpb.Claim_CAUSE_DRAINED, 1, predecessorMemory)
	want("much later", false)
}
