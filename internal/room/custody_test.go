package room

import (
	"testing"

	"github.com/lanternwork/lantern/proto/logpb"
)

func TestKeysOutliveAHistoryOnlyIfTheirOwnerVouchedForTheLog(t *testing.T) {
	const crash, drain, vouch = logpb.Claim_CAUSE_FAILED, logpb.Claim_CAUSE_DRAINED, logpb.Claim_CAUSE_UNSPECIFIED
	type step struct {
		cause   logpb.Claim_Cause
		history uint64
	}
	for name, c := range map[string]struct {
		steps []step
		kept  bool
	}{
		"the same history":             {[]step{{crash, 1}}, true},
		"an older store":               {[]step{{crash, 0}}, true},
		"the owner vouched":            {[]step{{vouch, 2}, {drain, 2}, {crash, 2}}, true},
		"the owner died first":         {[]step{{crash, 2}}, false},
		"it vouched in another":        {[]step{{vouch, 2}, {crash, 3}}, false},
		"a drain came before its word": {[]step{{drain, 2}, {vouch, 3}, {crash, 3}}, false},
	} {
		s := meeting()
		s.Add(s.Vouch(1))
		id := s.Members()[0].Participant.Id
		s.Add(&logpb.Entry{Detail: &logpb.Entry_Keys{Keys: &logpb.Keys{Participant: id, Sealed: []byte("keys")}}})
		served := s.epoch + 1
		s.Claim(&logpb.Claim{Epoch: uint64(served), Cause: crash, History: 1})
		for _, step := range c.steps {
			if step.cause == vouch {
				s.Add(s.Vouch(step.history))
			} else {
				s.Claim(&logpb.Claim{Epoch: uint64(s.epoch) + 1, Cause: step.cause, History: step.history})
			}
			s = viaSnapshot(s)
		}
		if kept := s.Member(id).SealedKeys != nil; kept != c.kept {
			t.Errorf("%s: keys kept: %t", name, kept)
		}
		if s.Lost(served, s.Position()) == c.kept || s.Lost(served, s.Position()-1) || s.Lost(s.epoch, s.Position()) {
			t.Errorf("%s: the breaks are %v", name, s.custody.breaks)
		}
	}
}

func TestKeysSkipRangesInEachHistoryUntilNoneIsLeft(t *testing.T) {
	s := meeting()
	s.Add(s.Vouch(1))
	id := s.Members()[0].Participant.Id
	s.Add(&logpb.Entry{Detail: &logpb.Entry_Keys{Keys: &logpb.Keys{Participant: id, Sealed: []byte("keys")}}})
	history := uint64(2)
	for ; s.Member(id).SealedKeys != nil; history++ {
		before := s.Member(id).Claims
		if history%2 == 0 {
			s.Add(s.Vouch(history))
		}
		s.Claim(&logpb.Claim{Epoch: uint64(s.epoch) + 1, Cause: logpb.Claim_CAUSE_DRAINED, History: history})
		if claims := s.Member(id).Claims; claims < before+1000 || s.Member(id).SealedKeys != nil && claims >= 1<<20-256 {
			t.Fatalf("in history %d the claims went from %d to %d", history, before, claims)
		}
	}
	if history < 200 {
		t.Errorf("the keys lasted for %d histories", history)
	}
}
