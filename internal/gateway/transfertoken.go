package gateway

import (
	"errors"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/gateway/session"
	"github.com/lanternwork/lantern/internal/room/joining"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

// transferTokenContext is no room's name, so no ticket can be taken for a transfer token.
var transferTokenContext = []byte("\x00pass")

// TransferToken implements session.Host.
func (r *localRoom) TransferToken(transferToken *logpb.TransferToken) []byte {
	transferToken.From = r.name
	return r.g.credentials.Seal(session.Encode(transferToken), transferTokenContext)
}

// byTransferToken is byToken for somebody who has been moved. Long after that she may have to join again, and have a
// token only for her first room. An expired transfer token is good for that, with a token to show that she is still welcome.
func (g *gateway) byTransferToken(m *signalpb.Join) (*permit, error) {
	transferToken := new(logpb.TransferToken)
	if plain, err := g.credentials.Open(m.GetPass(), transferTokenContext); err != nil || proto.Unmarshal(plain, transferToken) != nil {
		if m.GetPrevious().GetLife() != 0 { // Her token may do, and her last session keeps her out of any other meeting.
			return g.byToken(m)
		}
		return nil, errors.New("the pass is not one of this cluster's, or its key was retired")
	}
	hasToken := false
	if previous := m.GetPrevious(); previous.GetLife() != 0 && previous.GetParticipant() != 0 {
		claims, err := g.verify(m.GetToken())
		hasToken = err == nil && claims.Identity == transferToken.Participant.GetIdentity()
	}
	p := &permit{} // The rooms' logs decide how long a transfer token lasts.
	if m.GetTurnBack() || transferToken.To == "" {
		transferToken.To = transferToken.From
	}
	if transferToken.To == transferToken.From && m.GetPrevious() == nil {
		p.meetingID = transferToken.FromMeetingId
	}
	p.room, p.admission = transferToken.To, joining.AdmissionBy(transferToken)
	p.admission.HasToken = hasToken
	switch claims, found := g.newerToken(m, transferToken); {
	case !found:
	case claims.Room == transferToken.To:
		return g.byToken(m)
	default: // A token for another room gives nothing here.
		p.admission.Limit = &logpb.Credentials{Grants: claims.Grants.Proto(), IssuedUs: issuedUs(claims)}
	}
	return p, nil
}

// newerToken returns what the app has said of a transfer token's holder since her first token, if she joins again and shows that. It may have expired.
func (g *gateway) newerToken(m *signalpb.Join, transferToken *logpb.TransferToken) (_ token.Claims, found bool) {
	if m.GetPrevious() == nil {
		return token.Claims{}, false
	}
	claims, _, err := g.verifyAnyAge(m.GetToken())
	newer := claims.Issued.IsZero() || claims.Issued.UnixMicro() > transferToken.Decided.GetIssuedUs()
	return claims, err == nil && newer && claims.Identity == transferToken.Participant.GetIdentity()
}
