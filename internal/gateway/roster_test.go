package gateway

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func welcome(people int) *clusterpb.FromWorker {
	roster := &signalpb.Roster{Position: 77, Metadata: "agenda", Life: 5}
	for id := range uint32(people) {
		roster.Participants = append(roster.Participants, &signalpb.Participant{
			Id: id + 1, Identity: fmt.Sprint("person", id), Attributes: map[string]string{"profile": strings.Repeat("x", 256)},
		})
		roster.Tracks = append(roster.Tracks, &signalpb.Track{Id: id + 1, Participant: id + 1, Layers: []*signalpb.Layer{{}}})
	}
	attached := &signalpb.Attached{Room: "r", Participant: 3, Roster: roster, Route: &signalpb.Route{IceUfrag: "ufrag"}}
	message := &signalpb.ServerMessage{Epoch: 9, Kind: &signalpb.ServerMessage_Attached{Attached: attached}}
	return &clusterpb.FromWorker{Sessions: []uint64{1}, Kind: &clusterpb.FromWorker_Message{Message: message}}
}

func TestAMessageIsPassedOnWholeWithItsRosterUnparsed(t *testing.T) {
	large := &clusterpb.FromWorker{Kind: &clusterpb.FromWorker_Delivery{Delivery: &clusterpb.Delivery{Event: make([]byte, 5000)}}}
	resume := welcome(0)
	resume.GetMessage().GetAttached().Roster, resume.GetMessage().GetAttached().Worker = nil, strings.Repeat("w", 5000)
	for i, sent := range []*clusterpb.FromWorker{welcome(1), welcome(1500), large, resume} {
		var held, received clusterpb.FromWorker
		if err := decode(encode(sent), &held); err != nil {
			t.Fatal(err)
		}
		roster := held.GetMessage().GetAttached().GetRoster()
		if roster.GetPosition() != sent.GetMessage().GetAttached().GetRoster().GetPosition() || len(roster.GetParticipants()) > 1 {
			t.Errorf("message %d: the gateway has position %d, and parsed %d people", i, roster.GetPosition(), len(roster.GetParticipants()))
		}
		if err := proto.Unmarshal(encode(&held), &received); err != nil || !proto.Equal(&received, sent) {
			t.Errorf("message %d has changed on its way (%v)", i, err)
		}
	}
}

// BenchmarkRoster is the gateway's share of one join to a room of 1,500.
func BenchmarkRoster(b *testing.B) {
	encoded := encode(welcome(1500))
	for name, parse := range map[string]func([]byte, *clusterpb.FromWorker) error{
		"parsed":    func(encoded []byte, m *clusterpb.FromWorker) error { return proto.Unmarshal(encoded, m) },
		"passed on": decode,
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			var m clusterpb.FromWorker
			for b.Loop() {
				if err := parse(encoded, &m); err != nil {
					b.Fatal(err)
				}
				encode(m.GetMessage())
			}
		})
	}
}
