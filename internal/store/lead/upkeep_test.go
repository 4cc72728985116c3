package lead

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/roomlog"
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
		if _, stale := s.term.survey(); !slices.Equal(stale, c.want) {
			t.Errorf("%s, %v are copied", name, stale)
		}
	}
}
