package gateway

import (
	"github.com/lanternwork/lantern/internal/gateway/session"
	"github.com/lanternwork/lantern/internal/livekit/model"
	"github.com/lanternwork/lantern/internal/room/recording"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// Rooms know recorders, bots and the second connections of LiveKit's clients by their identities and transports,
// and treat them unlike people. Callers choose both, so every join must show here that it has the role which they state.

// checkRole refuses a join that poses as one of those.
func (c *client) checkRole(m *signalpb.Join, p *permit) *signalpb.Error {
	identity, t := p.admission.GetParticipant().GetIdentity(), m.GetTransport()
	onlyForGateways := t.GetGatewayDtls() || t.GetReceivesFor() != 0 || t.GetJob() != 0
	switch {
	case onlyForGateways && !c.delegated:
		return session.Failure(signalpb.Error_CODE_FORBIDDEN, "only a gateway may set gateway_dtls, receives_for or job")
	case model.IsReceiver(identity) && t.GetReceivesFor() == 0, recording.IsRecorder(identity) && !c.isRecorder(m.GetToken(), p.room):
		return session.Failure(signalpb.Error_CODE_FORBIDDEN, "identities that begin as %.20q does are reserved", identity)
	}
	return nil
}

// isRecorder takes the claim only under the cluster's own keys. Those alone prove nothing, since apps
// use them too, and a gateway signs the claims of LiveKit's clients again.
func (c *client) isRecorder(signed, room string) bool {
	claims, _, err := verifyAnyAge(c.g.credentials.TokenKeys(), signed)
	mayBeOlder := !c.delegated && claims.Grants.Hidden && c.g.store.Version(c.g.store.For(room)) < version.RecorderClaim
	return err == nil && (claims.Recorder != 0 || mayBeOlder)
}
