package gateway

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/gateway/session"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// A ticket is a room's claim, sealed with the room's name, and says which store and history that was in. It is
// no credential. It is sealed so that no client can point a gateway at an address of its choice.
// A gateway that does not know its store names the one that the room's first ticket did.
func (g *gateway) sealTicket(name string, shard int, claim *logpb.Claim, assumedStore uint64) []byte {
	ticket := &clusterpb.Ticket{Epoch: claim.GetEpoch(), Owner: claim.GetOwner(), Commit: &clusterpb.LeaderHeartbeat{
		Store: cmp.Or(uint64(g.store.StoreID(shard)), assumedStore), Lineage: g.store.LastHeartbeat(shard).GetLineage(),
	}}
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
	hello.StoreID, hello.Lineage = ticket.GetCommit().GetStore(), ticket.GetCommit().GetLineage()
}
