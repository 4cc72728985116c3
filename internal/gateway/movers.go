package gateway

import (
	"context"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// invite asks a room to take the people whom another wants to move there, and brings that one the answer.
// A failure needs no report, since the first room asks again.
func (g *gateway) invite(question *clusterpb.Invite) {
	ctx, cancel := context.WithTimeout(g.ctx, courierTimeout)
	defer cancel()
	reply, _ := g.command(ctx, &clusterpb.Command{Room: question.GetTo(), Invite: question}, nil)
	answer := reply.GetInvited()
	if full := reply.GetOutcome().GetRejected(); full != nil {
		answer = room.RefuseMovers(question, full)
	}
	if answer != nil {
		_, _ = g.command(ctx, &clusterpb.Command{Room: question.GetFrom(), Invited: answer}, nil)
	}
}
