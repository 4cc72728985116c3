package lead

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

func TestWhereSpaceIsShortTheRoomsThatPinTheLogAreCopiedIfThatPays(t *testing.T) {
	const busy = 100 << 10
	s := newService(t)
	batch := roomlog.NewPendingBatch(s.table)
	for i, name := range []string{"idle", "busy"} {
		batch.Begin(s.now.UnixMicro())
		w := roomlog.Writer{Room: name, Epoch: batch.Claim(name, &logpb.Worker{Id: 9}, logpb.Claim_CAUSE_CREATED).GetEpoch(), Worker: 9}
		if _, err := batch.Append(w, 2, [][]byte{make([]byte, i*busy)}, roomlog.Traits{}); err != nil {
			t.Fatal(err)
		}
		if err := s.table.Apply(batch.Batch()); err != nil {
			t.Fatal(err)
		}
		s.now = s.now.Add(20 * time.Second)
	}
	s.elect()
	for name, c := range map[string]struct {
		space Space
		want  []string
	}{
		"with plenty":                 {Space{}, nil},
		"for a large gain":            {Space{Log: 3 * busy, Spare: 2 * busy}, []string{"idle", "busy"}},
		"for a small gain":            {Space{Log: 2 * busy, Spare: 2 * busy}, []string{"idle"}},
		"with no space for the whole": {Space{Log: 3 * busy, Spare: busy / 2, Refuses: true}, []string{"idle"}},
	} {
		s.term.SetSpace(c.space)
		if _, stale := s.term.survey(); !slices.EqualFunc(stale, c.want, func(s roomlog.Stale, name string) bool { return s.Name == name }) {
			t.Errorf("%s, %v are copied", name, stale)
		}
	}
}

func TestNoHistoryGivesWayToFullDisks(t *testing.T) {
	const records = 8
	s, w, _, _ := withRoom(t)
	s.keep(w)
	for i := range uint64(records) {
		s.append(w, 1, 2+i, make([]byte, 512<<10))
		s.commit()
	}
	s.term.SetSpace(Space{Refuses: true, Sheds: true})
	s.term.Handle(w, &clusterpb.ToStore{Kind: &clusterpb.ToStore_Snapshot{Snapshot: &clusterpb.Snapshot{Room: "r", Epoch: 1, Position: records + 1, KeepFrom: 1}}})
	s.commit()
	if s.table.Room("r").SnapshotPosition() != records+1 || s.table.Room("r").First() != 1 {
		t.Errorf("the room keeps its history from %d", s.table.Room("r").First())
	}
}

func TestAFullStoreStillTakesWhatCallsNeed(t *testing.T) {
	s, w, _, _ := withRoom(t)
	s.term.SetSpace(Space{Refuses: true, Sheds: true})
	ceilings := appending(1, 2, make([]byte, 100<<10))
	ceilings.GetAppend().Essential = true
	s.term.Handle(w, ceilings)
	s.commit("w1: ack r@2")
}

func TestRunningMeetingsTakeNoMoreThanTheDisksHave(t *testing.T) {
	s, w, _, _ := withRoom(t)
	s.keep(w)
	space, before := Space{Refuses: true, Sheds: true, Spare: 1 << 10}, s.table.Size()
	s.term.SetSpace(space)
	s.append(w, 1, 2, make([]byte, 100<<10))
	s.commit()
	if int64(s.table.Size()-before) > space.Spare {
		t.Errorf("a room grew by %d, with %d bytes to spare", s.table.Size()-before, space.Spare)
	}
}
