package owner

import (
	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// toGateway passes on a datagram from a client whose DTLS ends in its gateway. Either end repeats what is dropped.
func (t *transports) toGateway(p *person, datagram []byte) {
	for _, s := range p.sessions {
		if !s.LinkFull() {
			s.send(t.forClient(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Dtls{Dtls: datagram}}))
		}
	}
}

// fromGateway takes a datagram for such a client, or the keys that it has agreed.
func (t *transports) fromGateway(p *person, m *clusterpb.Dtls) {
	if !p.peer.Transport.GatewayDTLS { //mutant:gateway-keys-only
		return
	}
	if datagram := m.GetDatagram(); len(datagram) > 0 {
		p.peer.SendDTLS(datagram)
		return
	}
	if m.GetRestart() {
		p.peer.ExpectRestart()
		return
	}
	// Logged a second time, the same keys would start their indexes again.
	fresh := t.state.Member(p.id).GetSealedKeys() == nil //mutant:gateway-keys-once
	if keys, err := index.Parse(m.GetKeys()); err == nil && fresh {
		t.handshaken(p, p.peer.Agreed(keys))
	}
}

// renew gives fresh SSRCs to slots of such a client, which cannot be told of one SSRC twice.
func (t *transports) renew(p *person, spent []uint32) {
	if p.peer.Transport.GatewayDTLS && len(spent) > 0 && len(spent) <= len(p.ssrcs) {
		p.peer.Renew(spent)
	}
}
