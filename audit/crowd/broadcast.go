package crowd

import (
	"context"

	"github.com/lanternwork/lantern/audit/broadcast"
	"github.com/lanternwork/lantern/token"
)

// Broadcast starts one in a room. It lasts until ctx ends.
func (c *Crowd) Broadcast(ctx context.Context, room string) (*broadcast.Broadcast, error) {
	return broadcast.Start(ctx, broadcast.Config{
		Recorder: c.Recorder, Gateway: c.Gateways[0], Local: c.Local,
		EncoderToken: c.sign(token.Claims{Room: room, Identity: "encoder", Grants: token.Grants{Publish: true}}),
		PlayerToken:  c.sign(token.Claims{Room: room, Identity: "player", Grants: token.Grants{Subscribe: true}}),
	})
}
