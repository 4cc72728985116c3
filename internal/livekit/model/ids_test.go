package model

import (
	"testing"

	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestARoomsCountsLeaveProgramsOut(t *testing.T) {
	roster := &signalpb.Roster{Participants: []*signalpb.Participant{{Id: 1}}}
	for i, kind := range []livekitpb.ParticipantInfo_Kind{livekitpb.ParticipantInfo_STANDARD, livekitpb.ParticipantInfo_AGENT, livekitpb.ParticipantInfo_EGRESS} {
		id := uint32(i + 2)
		roster.Participants = append(roster.Participants, &signalpb.Participant{Id: id, Attributes: map[string]string{ClientKey: Client{Kind: kind}.String()}})
		roster.Tracks = append(roster.Tracks, &signalpb.Track{Participant: id})
	}
	if room := (Meeting{}).Room(roster); room.NumParticipants != 2 || room.NumPublishers != 1 {
		t.Errorf("it counts %d participants and %d publishers", room.NumParticipants, room.NumPublishers)
	}
}
