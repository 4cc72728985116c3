package room

import (
	"fmt"
	"testing"

	"github.com/lanternwork/lantern/proto/logpb"
)

func TestAMuteOrALostGrantEndsWhatMayBeResumed(t *testing.T) {
	s := meeting()
	progress := &logpb.Progress{
		Participant: publisher,
		Inbound:     []*logpb.Inbound{{OpenTrack: 5, OpenUs: 1}}, Slots: []*logpb.Slot{{Mapping: &logpb.Mapping{Track: 6}}},
	}
	s.members[publisher].Progress = progress
	for _, muted := range []bool{true, false} {
		ask(s, publisher, parse(fmt.Sprintf(`mute {track: 5 muted: %v}`, muted)))
	}
	if progress.Inbound[0].OpenTrack != 0 || progress.Slots[0].Mapping == nil {
		t.Errorf("after a mute the log has %v", progress)
	}
	for _, may := range []bool{false, true} {
		ask(s, moderator, parse(fmt.Sprintf(`grants {participant: %d subscribe: %v}`, publisher, may)))
	}
	if progress.Slots[0].Mapping != nil {
		t.Errorf("after a lost grant the log has %v", progress)
	}
}
