package gateway

import (
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/gateway/session"
	"github.com/lanternwork/lantern/internal/room/joining"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

// passContext is no room's name, so no ticket can be taken for a pass.
var passContext = []byte("\x00pass")

// Pass implements session.Host.
func (r *localRoom) Pass(pass *logpb.Pass) []byte {
	pass.From, pass.ExpiresUs = r.name, time.Now().Add(joining.PassLife).UnixMicro()
	return r.g.credentials.Seal(session.Encode(pass), passContext)
}

// byPass is byToken for somebody who has been moved. Long after that she may have to join again, and have a
// token only for her first room. An expired pass is good for that, with a token to show that she is still welcome.
func (g *gateway) byPass(m *signalpb.Join) (*permit, error) {
	pass := new(logpb.Pass)
	if plain, err := g.credentials.Open(m.GetPass(), passContext); err != nil || proto.Unmarshal(plain, pass) != nil {
		if m.GetPrevious().GetLife() != 0 { // Her token may do, and her last stay keeps her out of any other meeting.
			return g.byToken(m)
		}
		return nil, errors.New("the pass is not one of this cluster's, or its key was retired")
	}
	hasToken := false
	if previous := m.GetPrevious(); previous.GetLife() != 0 && previous.GetParticipant() != 0 {
		claims, err := g.verify(m.GetToken())
		hasToken = err == nil && claims.Identity == pass.Participant.GetIdentity()
	}
	// The rooms' logs decide how long a pass lasts, unless it is of version 5.
	p := &permit{expired: pass.UntilUs == 0 && !hasToken && time.Now().UnixMicro() >= pass.ExpiresUs}
	if p.expired && !m.GetRetry() {
		return nil, errors.New("the pass that came with the move has expired")
	}
	if m.GetTurnBack() || pass.To == "" {
		pass.To = pass.From
	}
	if pass.To == pass.From && m.GetPrevious() == nil {
		p.life = pass.FromLife
	}
	p.room, p.admission = pass.To, joining.AdmissionBy(pass)
	p.admission.HasToken = hasToken
	switch claims, found := g.newerToken(m, pass); {
	case !found:
	case claims.Room == pass.To:
		return g.byToken(m)
	default: // A token for another room gives nothing here.
		p.admission.Limit = &logpb.Credentials{Grants: claims.Grants.Proto(), IssuedUs: issuedUs(claims)}
	}
	return p, nil
}

// newerToken returns what the app has said of a pass's holder since her first token, if she joins again and shows that. It may have expired.
func (g *gateway) newerToken(m *signalpb.Join, pass *logpb.Pass) (_ token.Claims, found bool) {
	if m.GetPrevious() == nil {
		return token.Claims{}, false
	}
	claims, _, err := g.verifyAnyAge(m.GetToken())
	newer := claims.Issued.IsZero() || claims.Issued.UnixMicro() > pass.Decided.GetIssuedUs()
	return claims, err == nil && newer && claims.Identity == pass.Participant.GetIdentity()
}
