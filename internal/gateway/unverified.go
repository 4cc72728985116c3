package gateway

import (
	"github.com/golang-jwt/jwt/v5"

	"github.com/lanternwork/lantern/internal/gateway/session"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// A gateway passes on unverifiedRate such repeats a second, after unverifiedBurst. Anybody can send them, and the store remembers each.
const unverifiedRate, unverifiedBurst = 100, 1000

// joinUnverified takes a join whose token is no good here. If it is a repeat, another gateway may have accepted that token,
// as before its key was retired. So it goes on by its secret alone, as a resume does, and only the room's name is taken from the token.
func (c *client) joinUnverified(m *signalpb.Join, why error) (name string, hello session.Hello, problem *signalpb.Error) {
	problem = session.Failure(signalpb.Error_CODE_UNAUTHENTICATED, "%v", why)
	if !m.GetRetry() {
		return "", hello, problem
	}
	// Only the log can make the refusal certain, and it takes few of these.
	problem.Undecided, problem.Message = true, problem.Message+"; an earlier try of this join may still get in"
	claims := jwt.MapClaims{}
	_, _, err := jwt.NewParser().ParseUnverified(m.GetToken(), claims)
	name, _ = claims["room"].(string)
	if err != nil || c.checkHello(name, m.GetSecret()) != nil || !c.g.unverifiedRepeats.Allow() {
		return "", hello, problem
	}
	admission := &clusterpb.Admission{Retry: true, TakesMissed: m.AgeMs != nil}
	return name, session.Hello{Secret: m.GetSecret(), Admission: admission, Asked: c.accepted, CannotRejoin: m.AgeMs == nil, Unverified: problem}, nil
}
