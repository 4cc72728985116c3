package room

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestANewTransportGivesNobodyAGatewaysRole(t *testing.T) {
	s := newDatedRoom(Version, nil).State
	id, _ := joinWith(s, "eve", func(*signalpb.Transport) {})
	for _, claimed := range []bool{false, true} {
		transport := proto.CloneOf(s.Member(id).Credentials.Transport)
		transport.Fingerprint[0]++
		transport.GatewayDtls = claimed
		entry := s.decide(s.Member(id), s.Member(id).Credentials.Grants, &signalpb.Change{Kind: &signalpb.Change_Reconnect{Reconnect: transport}})
		if refusal := entry.Event.GetRejected(); (refusal != nil) != claimed {
			t.Errorf("with gateway_dtls %t, she gets %v", claimed, refusal)
		}
	}
}
