package room

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// BenchmarkRush fills a room of 1,500, and encodes the roster for each join.
func BenchmarkRush(b *testing.B) {
	for name, roster := range map[string]func(*State) *signalpb.Roster{"afresh": (*State).Roster, "once": (*State).RosterToSend} {
		b.Run(name, func(b *testing.B) {
			var encoded []byte
			for b.Loop() {
				s := meeting()
				for i := range 1500 {
					who := &signalpb.Participant{Identity: fmt.Sprint(i), Attributes: map[string]string{"profile": strings.Repeat("x", 256)}}
					entries, _ := s.Admit(secretOf(10+i), &clusterpb.Admission{Participant: who, Transport: transport()})
					s.Add(entries[0])
					encoded = must(proto.MarshalOptions{}.MarshalAppend(encoded[:0], roster(s)))
				}
			}
		})
	}
}
