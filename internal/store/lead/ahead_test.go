package lead

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// afterComparison returns a service in a new lineage, whose log has two records of a room that w1 owns under epoch 1.
// Reclaimed is what is sent if the room is claimed again, which is under the epoch next.
func afterComparison(t *testing.T) (s *service, w1, g *Peer, next string, reclaimed []string) {
	s, w1, _, g = withRoom(t)
	s.append(w1, 1, 2, nil)
	s.commit("w1: ack r@2")
	if err := s.table.Apply(roomlog.FenceLineage(s.table, 0, s.now.UnixMicro(), 5)); err != nil {
		t.Fatal(err)
	}
	s.term = New(s.now, s.table, Config{Retention: time.Minute, Lineage: 5})
	s.term.Begin(s.now, s.now.UnixMicro())
	next = fmt.Sprint("w1/", 1<<32+2+1<<16+5)
	return s, w1, g, next, []string{"w1: revoke r/1 for " + next, "w1: assign r " + next + " CAUSE_RELEASED, 3 records", "w1: standbys r " + next + ">w2"}
}

func TestARoomIsClaimedAgainOnlyIfItsOwnerIsAheadOfItsLog(t *testing.T) {
	for name, c := range map[string]struct {
		position uint64
		ahead    bool
	}{
		"the log has all":        {2, false},
		"the log has more":       {1, false},
		"the log lacks a record": {3, true},
	} {
		t.Run(name, func(t *testing.T) {
			s, w1, _, next, reclaimed := afterComparison(t)
			s.sync(w1, &clusterpb.Holding{Room: "r", Epoch: 1, Position: c.position})
			if c.ahead {
				s.commit(append(reclaimed, "w1: revoke r/1 for "+next, "w1: all standbys r "+next+">w2", "w1: synced")...)
			} else {
				s.commit("w1: all standbys r w1/1>w2", "w1: synced")
			}
		})
	}
}

func TestAnEarlierHistorysClaimIsNeverAssigned(t *testing.T) {
	s, w1, _, next, reclaimed := afterComparison(t)
	s.sync(w1)
	s.commit(append(reclaimed, "w1: all standbys r "+next+">w2", "w1: synced")...)
}

func TestATicketForALostClaimHasItsRoomClaimedAgainOnce(t *testing.T) {
	s, w1, g, next, reclaimed := afterComparison(t)
	s.sync(w1, &clusterpb.Holding{Room: "r", Epoch: 1, Position: 2})
	s.commit("w1: all standbys r w1/1>w2", "w1: synced")
	show := func(epoch uint64) {
		s.term.Handle(g, &clusterpb.ToStore{Kind: &clusterpb.ToStore_Locate{Locate: &clusterpb.Locate{Room: "r", KnownEpoch: epoch}}})
	}
	show(1)
	s.commit("g: reply w1/1")
	s.commit()
	show(2)
	s.commit("g: reply w1/1")
	s.commit(reclaimed...)
	show(1 << 40)
	s.commit("g: reply " + next)
	s.commit()
}

func TestACursorFromAnotherLineageGetsACopy(t *testing.T) {
	s, _, _, _, _ := afterComparison(t)
	for lineage, want := range map[uint64]bool{4: false, 5: true} {
		if got := s.term.directory.knows(&clusterpb.DirectoryCursor{Revision: s.table.Revision(), Lineage: lineage}); got != want {
			t.Errorf("the changes since a cursor of history %d are known: %v", lineage, got)
		}
	}
}

// Nothing tells a founding after a total loss from a cluster's first, or a restore from a power cut.
func TestEveryFoundingAndEveryComparisonIsAnnounced(t *testing.T) {
	founded := newService(t)
	founded.enterEras(7)
	compared, _, _, _, _ := afterComparison(t)
	for name, s := range map[string]*service{"a founding": founded, "a comparison": compared} {
		k := s.keep(s.worker())
		s.commit()
		s.term.TellStandings()
		if !k.last().GetStanding().GetNoticeOwed() || k.last().GetStanding().GetLineage() != s.term.cfg.Lineage {
			t.Errorf("after %s the worker is told %v", name, k.last())
		}
	}
}

func TestAServersGenerationAndRevisionAreComparedAsOnePair(t *testing.T) {
	for name, c := range map[string]struct {
		generation       uint32
		revision         uint64
		lost, writtenOff bool
	}{
		"the kept log's end":                {7, 100, false, false},
		"a later revision":                  {7, 101, true, false},
		"a later generation, a shorter log": {8, 3, true, false},
		"an earlier one, a longer log":      {6, 500, false, true},
	} {
		s := newService(t)
		s.term.pendingBatch.Header.RollCallOwed, s.term.pendingBatch.Header.KeptGeneration = true, 7
		s.term.pendingBatch.Header.Upgrade()
		if err := s.table.Apply(s.term.Seal(nil, 1, true)); err != nil {
			t.Fatal(err)
		}
		term, server := New(s.now, s.table, Config{Lineage: 5, RollCall: true, KeptOf: func(uint64) uint64 { return 100 }}), &Peer{}
		term.Greet(server, &clusterpb.LeaderHeartbeat{Lineage: 4, Generation: c.generation, Era: 2, Progress: 2<<32 + c.revision})
		if term.roll.loss != c.lost || server.heardLost != c.lost || server.writtenOff != c.writtenOff {
			t.Errorf("with %s the server has heard of a loss: %v, and is written off: %v", name, server.heardLost, server.writtenOff)
		}
	}
}
