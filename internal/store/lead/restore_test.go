package lead

import (
	"testing"

	"github.com/lanternwork/lantern/internal/knownbug"
)

// Webhooks' ids begin with the epoch. Each service stands for the same copy of the disks, in a history of its own.
func TestEpochsRiseAfterARestoreThatNobodyWitnessed(t *testing.T) {
	knownbug.Expect(t, "is given out again")
	var epochs [2]uint64
	for history := range epochs {
		s, w1, w2, _ := withRoom(t)
		s.elect()
		s.term.cfg.History = uint64(history + 1)
		s.keep(w1)
		s.keep(w2)
		s.term.Placer.Release(s.now, "r", false)
		for range 5 {
			s.commit()
		}
		if epochs[history] = s.table.Room("r").Claim.GetEpoch(); epochs[history] == 1 {
			t.Fatal("the room has not moved")
		}
	}
	if epochs[1] <= epochs[0] {
		t.Errorf("epoch %d is given out again", epochs[1])
	}
}

// Nothing tells this store from a cluster's first, whose app must be told of no loss.
func TestAFoundingAfterALossThatNobodyWitnessedIsAnnounced(t *testing.T) {
	knownbug.Expect(t, "is told of no loss")
	announced := func(era uint32) bool {
		s := newService(t)
		s.enterEras(era)
		k := s.keep(s.worker())
		s.commit()
		if s.term.TellStandings(); k.last().GetStanding().GetEra() != era {
			t.Fatalf("the worker is told %v", k.last())
		}
		return k.last().GetStanding().GetNewEra()
	}
	if announced(7) {
		t.Fatal("a first founding is announced")
	}
	if !announced(8) {
		t.Error("the app knew an earlier store, and is told of no loss")
	}
}
