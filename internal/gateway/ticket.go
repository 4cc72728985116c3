package gateway

import (
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/gateway/session"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// A ticket is a room's claim and a commit of the store, sealed with the room's name. It is no
// credential. It is sealed so that no client can point a gateway at an address of its choice, and
// so that it is a gateway's word, which may outlast every server, that the commit was made.
func (g *gateway) sealTicket(name string, claim *logpb.Claim) []byte {
	ticket := &clusterpb.Ticket{Epoch: claim.GetEpoch(), Owner: claim.GetOwner()}
	if c := g.store.Furthest(g.store.For(name)); c != nil {
		ticket.Commit = &clusterpb.LeaderHeartbeat{
			Term: c.Term, Progress: c.Progress, Store: c.Store, Era: c.Era, History: c.History, RaftTerm: c.RaftTerm,
		}
	}
	return g.credentials.Seal(session.Encode(ticket), []byte(name))
}

// openTicket holds the store to a ticket's commit, and returns its claim. It returns nil for a ticket
// that it cannot open. A call can outlive a sealing key, and with the store up a resume needs no ticket.
func (g *gateway) openTicket(name string, sealed []byte) (_ *logpb.Claim, foreign bool) {
	ticket := new(clusterpb.Ticket)
	plain, err := g.credentials.Open(sealed, []byte(name))
	if err != nil || proto.Unmarshal(plain, ticket) != nil {
		return nil, false
	}
	foreign = g.store.Testify(g.store.For(name), ticket.GetCommit())
	return &logpb.Claim{Epoch: ticket.GetEpoch(), Owner: ticket.GetOwner()}, foreign
}
