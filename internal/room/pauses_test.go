package room

import (
	"testing"

	"github.com/lanternwork/lantern/proto/logpb"
)

func TestAPauseInAnOlderBuildsSnapshotIsNotBelieved(t *testing.T) {
	for lineage, want := range map[uint64]bool{0: false, 7: true} {
		s := meeting()
		ask(s, moderator, parse(`mute {track: 5 muted: true}`))
		s.members[publisher].Progress = &logpb.Progress{Inbound: []*logpb.Inbound{{Mid: s.tracks[5].Mid, Paused: true}}}
		s.custody.lineage = lineage
		if got := viaSnapshot(s).Member(publisher).Progress.Inbound[0].Paused; got != want {
			t.Errorf("with the history %d, the mark is %v", lineage, got)
		}
	}
}
