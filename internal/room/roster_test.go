package room

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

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
