package gateway

import (
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/gateway/session"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// A ticket is a room's claim, sealed with the room's name, and says which store and history that was in. It is
// no credential. It is sealed so that no client can point a gateway at an address of its choice.
func (g *gateway) sealTicket(name string, claim *logpb.Claim) []byte {
	ticket := &clusterpb.Ticket{Epoch: claim.GetEpoch(), Owner: claim.GetOwner()}
	if leader := g.store.LastHeartbeat(g.store.For(name)); leader != nil {
		ticket.Commit = &clusterpb.LeaderHeartbeat{Store: leader.GetStore(), History: leader.GetHistory()}
	}
	return g.credentials.Seal(session.Encode(ticket), []byte(name))
}

// openTicket adds what a ticket says to a hello. It ignores a ticket that it cannot
// open. A call can outlive a sealing key, and with the store up a resume needs no ticket.
func (g *gateway) openTicket(name string, sealed []byte, hello *session.Hello) {
	ticket := new(clusterpb.Ticket)
	plain, err := g.credentials.Open(sealed, []byte(name))
	if err != nil || proto.Unmarshal(plain, ticket) != nil {
		return
	}
	hello.Ticket = &logpb.Claim{Epoch: ticket.GetEpoch(), Owner: ticket.GetOwner()}
	hello.StoreID, hello.History = ticket.GetCommit().GetStore(), ticket.GetCommit().GetHistory()
}
