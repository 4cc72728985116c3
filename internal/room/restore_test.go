package room

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

func TestABackupsRemovalsHoldInAnyLogButTheirOwn(t *testing.T) {
	began := time.Hour.Microseconds()
	for name, c := range map[string]struct {
		backedUp int64
		holds    bool
	}{
		"the same log":                   {began, false},
		"a later log":                    {began - 1, true},
		"a later log, with a slow clock": {began + time.Minute.Microseconds(), true},
	} {
		s, opened := replay(nil), Open(Version)
		opened.TimeUs = began
		s.Add(opened)
		command := &clusterpb.Command{Id: 1, Restore: &clusterpb.RestoreLog{LogId: c.backedUp, Removals: []*logpb.Removal{{Identity: "eve"}}}}
		for _, entry := range s.Decide(command, func([]*logpb.Entry) {}) {
			s.Add(entry)
		}
		if holds := s.Removal("eve") != nil; holds != c.holds {
			t.Errorf("in %s the removal holds: %t", name, holds)
		}
	}
}
