package room

import (
	"compress/gzip"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// Commit 024a566 wrote these logs of joins, removals, guests, grants, attributes and keyed
// commands. In place of a snapshot each has the state that it computed for the whole log.
func TestLogsOfEarlierVersionsReplayAsTheyDid(t *testing.T) {
	for _, version := range []int{1, 2} {
		file := must(os.Open(fmt.Sprintf("testdata/version-%d.log.gz", version)))
		log, want := &logpb.Log{}, &logpb.State{}
		must(0, proto.Unmarshal(must(io.ReadAll(must(gzip.NewReader(file)))), log))
		must(0, file.Close())
		must(0, proto.Unmarshal(log.Snapshot, want))
		log.Snapshot = nil
		got := replay(log).Snapshot()
		// These were added later, and nothing else in a replay depends on them.
		got.BoundaryAt, got.BoundaryUs = 0, 0
		for _, command := range got.Commands {
			command.MeetingId = 0
		}
		if !proto.Equal(got, want) {
			t.Errorf("a log of version %d replays to a state of %d bytes, unlike the one of %d that it had", version, proto.Size(got), proto.Size(want))
		}
	}
}

func TestDecisionsAreRefusedOnceTheyCouldNotBeKept(t *testing.T) {
	s, value := meeting(), strings.Repeat("x", MaxAttributes-1)
	about := func(identity, change string) signalpb.Error_Code { return decideAbout(s, identity, parse(change)) }
	label, people := fmt.Sprintf(`attributes {values {key: "k" value: %q}}`, value), 0
	for ; join(s, fmt.Sprint(people), 10+people, nil) == accepted && about(fmt.Sprint(people), label) == accepted && people < 5000; people++ {
		s.Add(s.Dismiss(s.lastID, signalpb.Leave_REASON_LEFT))
	}
	s = viaSnapshot(s)
	if people < len(s.Snapshot().RecentlyDeparted)+1000 || about("guest", label) != limit || about("moderator", `grants {moderate: false}`) != accepted {
		t.Fatalf("after %d people, attributes should be refused and a demotion taken", people)
	}
	join(s, "0", 9, nil)
	if s.Identified("0").GetParticipant().GetAttributes()["k"] != value {
		t.Error("the first to leave has lost the attribute")
	}
}
