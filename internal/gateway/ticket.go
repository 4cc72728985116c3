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
//
// Shown is the furthest commit in the tickets of the room's clients. A gateway without the store has the claim from those.
func (g *gateway) sealTicket(name string, claim *logpb.Claim, shown *clusterpb.LeaderHeartbeat) []byte {
	ticket := &clusterpb.Ticket{Epoch: claim.GetEpoch(), Owner: claim.GetOwner()}
	if c := further(g.store.Furthest(g.store.For(name)), shown); c != nil {
		ticket.Commit = &clusterpb.LeaderHeartbeat{
			Term: c.Term, Progress: c.Progress, Store: c.Store, Era: c.Era, History: c.History, RaftTerm: c.RaftTerm,
		}
	}
	return g.credentials.Seal(session.Encode(ticket), []byte(name))
}

// further returns the later of two commits, or the first if they are of different stores. Either may be nil.
func further(a, b *clusterpb.LeaderHeartbeat) *clusterpb.LeaderHeartbeat {
	if a == nil || b.GetStore() == a.GetStore() && b.GetProgress() > a.GetProgress() {
		return b
	}
	return a
}

// openTicket holds the store to a ticket's commit, which it returns, and adds what it says to a hello. It ignores a ticket
// that it cannot open. A call can outlive a sealing key, and with the store up a resume needs no ticket.
func (g *gateway) openTicket(name string, sealed []byte, hello *session.Hello) *clusterpb.LeaderHeartbeat {
	ticket := new(clusterpb.Ticket)
	plain, err := g.credentials.Open(sealed, []byte(name))
	if err != nil || proto.Unmarshal(plain, ticket) != nil {
		return nil
	}
	hello.Ticket = &logpb.Claim{Epoch: ticket.GetEpoch(), Owner: ticket.GetOwner()}
	hello.Foreign = g.store.Testify(g.store.For(name), ticket.GetCommit())
	if commit := ticket.GetCommit(); commit.GetStore() != 0 {
		hello.FromThisShard = func() bool { return g.store.Furthest(g.store.For(name)).GetStore() == commit.GetStore() }
		if g.store.Count() > 1 {
			hello.Resharded = func() bool { return g.hasLeft(name, commit) }
		}
	}
	return ticket.GetCommit()
}

// hasLeft reports whether a room's name has gone from the shard of a commit, which has lost nothing since.
func (g *gateway) hasLeft(name string, commit *clusterpb.LeaderHeartbeat) bool {
	for shard := range g.store.Count() {
		if now := g.store.Furthest(shard); now.GetStore() == commit.GetStore() && now.GetEra() == commit.GetEra() {
			return shard != g.store.For(name)
		}
	}
	return false
}
