package owner

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/room/replica"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestMovesDoNotPutSnapshotsOff(t *testing.T) {
	const epochSpan = 5 * time.Second
	for _, name := range []string{"a", "b", "c", "d", "e", "f"} {
		snapshots := 0
		for claimed := time.Hour; claimed < time.Hour+2*SnapshotInterval; claimed += epochSpan {
			if firstSnapshotDue(name, &logpb.Claim{TimeUs: claimed.Microseconds()}) <= epochSpan {
				snapshots++
			}
		}
		if snapshots != 2 {
			t.Errorf("room %s had %d snapshots in two intervals", name, snapshots)
		}
	}
}

func TestHistoryIsKeptFromTheFirstWebhookOwed(t *testing.T) {
	log := &logpb.Log{First: 1, Records: slices.Repeat([]*logpb.Record{{}}, 100)}
	var now time.Duration
	loaded, err := replica.New(log, nil, replica.InTurn)
	if err != nil {
		t.Fatal(err)
	}
	j := &journal{Writer: &replica.Writer{Replica: loaded}}
	h := &retention{ownership: &ownership{host: &Host{Now: func() time.Duration { return now }}}, journal: j}
	for i := range uint64(9) {
		now = time.Duration(i) * time.Minute
		h.trim(10*(i+1), need{since: now - RetentionWindow, after: 29})
	}
	if j.First() != 21 {
		t.Errorf("with position 30 owed, history starts at %d", j.First())
	}
	now = time.Hour
	h.trim(100, need{since: time.Hour - RetentionWindow, after: 100})
	if j.First() != 91 {
		t.Errorf("with nothing owed, history starts at %d", j.First())
	}
}

func TestAStateThatSeemsFullIsMeasuredAgain(t *testing.T) {
	loaded, err := replica.New(&logpb.Log{First: 1, Records: []*logpb.Record{{Claim: &logpb.Claim{Epoch: 1}}}}, nil, replica.InTurn)
	if err != nil {
		t.Fatal(err)
	}
	j := &journal{Writer: &replica.Writer{Replica: loaded}}
	shared := &ownership{host: &Host{Now: func() time.Duration { return 0 }}, state: loaded.State()}
	h := &retention{ownership: shared, journal: j, position: 1, size: room.MaxState - 1}
	message := &signalpb.AppMessage{Data: make([]byte, worthMeasuring)}
	if err := j.Propose(&logpb.Entry{Event: &signalpb.Event{Kind: &signalpb.Event_Message{Message: message}}}, 0); err != nil {
		t.Fatal(err)
	}
	if size := h.space().Size; size > 1000 {
		t.Errorf("an empty room is taken to have %d bytes", size)
	}
}
