package room

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// BenchmarkRush fills a room of 1,500, and encodes what each join is sent of the roster.
func BenchmarkRush(b *testing.B) {
	var version RosterVersion
	for name, roster := range map[string]func(*State) proto.Message{
		"afresh": func(s *State) proto.Message { return s.Roster() },
		"whole":  func(s *State) proto.Message { return s.RosterToSend() },
		"update": func(s *State) (update proto.Message) {
			update, version = s.RosterUpdate(version)
			return update
		},
	} {
		b.Run(name, func(b *testing.B) {
			var encoded []byte
			for b.Loop() {
				s := meeting()
				version = 0
				for i := range 1500 {
					who := &signalpb.Participant{Identity: fmt.Sprint(i), Attributes: map[string]string{"profile": strings.Repeat("x", 256)}}
					entries, _ := s.Admit(secretOf(10+i), &clusterpb.Admission{Participant: who, Transport: transport()}, 0)
					s.Add(entries[0])
					encoded = must(proto.MarshalOptions{}.MarshalAppend(encoded[:0], roster(s)))
				}
			}
		})
	}
}

func TestUpdatesKeepACopyOfTheRosterExact(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		l, s := drawLog(t), replay(nil)
		// One copy is updated often and the other seldom.
		copies, versions := [2]map[uint32][]byte{{}, {}}, [2]RosterVersion{}
		for i := range l.log {
			follow(s, l.log[i])
			for c, every := range []int{2, 40} {
				if i%every != 0 {
					continue
				}
				update, version := s.RosterUpdate(versions[c])
				versions[c] = version
				if update.Whole {
					clear(copies[c])
				}
				for _, id := range update.Removed {
					delete(copies[c], id)
				}
				for _, item := range update.Items {
					copies[c][item.Id] = item.Encoded
				}
				roster := s.RosterHead()
				for _, id := range slices.Sorted(maps.Keys(copies[c])) {
					_ = proto.UnmarshalOptions{Merge: true}.Unmarshal(copies[c][id], roster)
				}
				if !proto.Equal(roster, s.Roster()) {
					t.Fatalf("the copy is %v, and the roster %v", roster, s.Roster())
				}
			}
		}
	})
}
