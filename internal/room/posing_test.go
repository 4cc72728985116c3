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

func TestAGatewaysClientExtendsItsTransport(t *testing.T) {
	s := newDatedRoom(Version, nil).State
	id, _ := joinWith(s, "ada", func(t *signalpb.Transport) { t.GatewayDtls, t.Vp9PayloadType = true, 0 })
	if refusal := s.decide(s.Member(id), s.Member(id).Credentials.Grants, parse(`extend{vp9_payload_type:98}`)).Event.GetRejected(); refusal != nil {
		t.Errorf("she gets %v", refusal)
	}
}

func TestOnlyAGatewaySaysThatItsClientIsAnAgent(t *testing.T) {
	for _, byGateway := range []bool{false, true} {
		s := newDatedRoom(Version, nil).State
		id, _ := joinWith(s, "eve", func(t *signalpb.Transport) { t.GatewayDtls = byGateway })
		change := parse(`attributes{values{key:"livekit.client" value:'{"kind":4}'}}`)
		if refusal := s.decide(s.Member(id), &signalpb.Grants{Moderate: true}, change).Event.GetRejected(); (refusal == nil) != byGateway {
			t.Errorf("through a gateway: %t; she gets %v", byGateway, refusal)
		}
	}
}
