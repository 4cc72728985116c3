package room

import (
	"testing"

	"github.com/lanternwork/lantern/internal/knownbug"
	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/internal/room/joining"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestKeysOutliveALineageOnlyIfTheirOwnerVouchedForTheLog(t *testing.T) {
	const crash, drain, vouch = logpb.Claim_CAUSE_FAILED, logpb.Claim_CAUSE_DRAINED, logpb.Claim_CAUSE_UNSPECIFIED
	type step struct {
		cause   logpb.Claim_Cause
		lineage uint64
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
		served := s.Epoch() + 1
		s.Claim(&logpb.Claim{Epoch: uint64(served), Cause: crash, Lineage: 1})
		whole := s.Position()
		for _, step := range c.steps {
			if step.cause == vouch {
				s.Add(s.Vouch(step.lineage))
				if s.Epoch() == served {
					whole = s.Position()
				}
			} else {
				s.Claim(&logpb.Claim{Epoch: uint64(s.Epoch()) + 1, Cause: step.cause, Lineage: step.lineage})
			}
			s = viaSnapshot(s)
		}
		if kept := s.Member(id).SealedKeys != nil; kept != c.kept {
			t.Errorf("%s: keys kept: %t", name, kept)
		}
		if s.Lost(served, s.Position()) == c.kept || s.Lost(served, whole) || s.Lost(s.Epoch(), s.Position()) {
			t.Errorf("%s: the breaks are %v", name, s.custody.breaks)
		}
	}
}

func TestKeysSkipRangesInEachLineageUntilNoneIsLeft(t *testing.T) {
	const crash, drain = logpb.Claim_CAUSE_FAILED, logpb.Claim_CAUSE_DRAINED
	for _, c := range []struct {
		cause           logpb.Claim_Cause
		lineages, moves int
	}{
		{crash, 0, 1023}, {crash, 1, 15}, {crash, 3, 15}, {crash, 4, 0}, {crash, 40, 0},
		// A drain needs no range, so only the count of claims ends its keys.
		{drain, 0, 1023 + 255}, {drain, 1, 15 + 255}, {drain, 4, 255}, {drain, 40, 255},
	} {
		s := meeting()
		s.Add(s.Vouch(1))
		id := s.Members()[0].Participant.Id
		s.Add(&logpb.Entry{Detail: &logpb.Entry_Keys{Keys: &logpb.Keys{Participant: id, Sealed: []byte("keys")}}})
		for i := range c.lineages {
			s.Add(s.Vouch(uint64(i + 2)))
		}
		moves := -1
		for ; s.Member(id).SealedKeys != nil && moves < 2000; moves++ {
			s.Claim(&logpb.Claim{Epoch: uint64(s.Epoch()) + 1, Cause: c.cause})
		}
		if moves != c.moves {
			t.Errorf("after %d new histories the keys lasted for %d moves by %v, want %d", c.lineages, moves, c.cause, c.moves)
		}
	}
}

func TestKeysThatOnlyDrainsHaveKeptNeverGetARangeAgain(t *testing.T) {
	for drains := 16; drains < 50; drains++ {
		s := meeting()
		s.Add(s.Vouch(1))
		id := s.Members()[0].Participant.Id
		s.Add(&logpb.Entry{Detail: &logpb.Entry_Keys{Keys: &logpb.Keys{Participant: id, Sealed: []byte("keys")}}})
		s.Add(s.Vouch(2))
		for range drains {
			s.Claim(&logpb.Claim{Epoch: uint64(s.Epoch()) + 1, Cause: logpb.Claim_CAUSE_DRAINED})
		}
		rank := s.Member(id).Claims
		s.Add(s.Vouch(3))
		if rank != index.Rangeless(rank) || s.Member(id).Claims < rank {
			t.Fatalf("%d drains led to the count %d, and a new history to %d", drains, rank, s.Member(id).Claims)
		}
		s.Claim(&logpb.Claim{Epoch: uint64(s.Epoch()) + 1, Cause: logpb.Claim_CAUSE_FAILED})
		if s.Member(id).SealedKeys != nil {
			t.Fatalf("after %d drains, the keys outlived a crash", drains)
		}
	}
}

func TestKeysOutlastAnyNumberOfDrainsAfterANewLineage(t *testing.T) {
	knownbug.Expect(t, "has dropped the keys")
	s := meeting()
	s.Add(s.Vouch(1))
	id := s.Members()[0].Participant.Id
	s.Add(&logpb.Entry{Detail: &logpb.Entry_Keys{Keys: &logpb.Keys{Participant: id, Sealed: []byte("keys")}}})
	s.Add(s.Vouch(2))
	for drain := range 1000 {
		s.Claim(&logpb.Claim{Epoch: uint64(s.Epoch()) + 1, Cause: logpb.Claim_CAUSE_DRAINED})
		if s.Member(id).SealedKeys == nil {
			t.Fatalf("drain %d has dropped the keys", drain+1)
		}
	}
}

// An older gateway does not say who served her.
func TestSomebodyWhoWasKeyedAfterOneBreakIsNotHeldToItAtTheNext(t *testing.T) {
	s, secret := meeting(), []byte("secret")
	joined := &signalpb.Event{Kind: &signalpb.Event_Joined{Joined: &signalpb.Participant{Id: 99, Identity: "zoe"}}}
	s.Add(&logpb.Entry{Event: joined, Detail: &logpb.Entry_Credentials{Credentials: &logpb.Credentials{SecretHash: joining.HashSecret(secret)}}})
	s.Claim(&logpb.Claim{Epoch: uint64(s.Epoch()) + 1, Cause: logpb.Claim_CAUSE_FAILED})
	var read uint64
	for lineage := range uint64(2) {
		s.Add(&logpb.Entry{Detail: &logpb.Entry_Keys{Keys: &logpb.Keys{Participant: 99, Sealed: []byte("keys")}}})
		read = s.Position()
		s.Claim(&logpb.Claim{Epoch: uint64(s.Epoch()) + 1, Cause: logpb.Claim_CAUSE_FAILED, Lineage: lineage + 1})
	}
	s = viaSnapshot(s)
	if s.Forked(&clusterpb.Resumption{Secret: secret, Position: read}) || !s.Forked(&clusterpb.Resumption{Secret: secret, Position: read + 1}) {
		t.Errorf("she has read through %d, and the breaks are %v", read, s.custody.breaks)
	}
}
