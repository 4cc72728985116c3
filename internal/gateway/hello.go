package gateway

import (
	"cmp"
	"errors"
	"time"

	"github.com/lanternwork/lantern/internal/gateway/delegate"
	"github.com/lanternwork/lantern/internal/gateway/session"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/storeid"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

// maxSSRCs is well above any transport's number of slots.
const maxSSRCs = 4 * room.MaxTiles

// hello checks a connection's first message, and returns the room that it is for.
func (c *client) hello(m *signalpb.ClientMessage) (name string, hello session.Hello, problem *signalpb.Error) {
	switch kind := m.GetKind().(type) {
	case *signalpb.ClientMessage_Join:
		return c.join(kind.Join)
	case *signalpb.ClientMessage_Withdrawal:
		kind.Withdrawal.Retry = true
		name, hello, problem = c.join(kind.Withdrawal)
		hello.Withdrawn = true
		return name, hello, cmp.Or(problem, hello.Unverified)
	case *signalpb.ClientMessage_Resume:
		name, hello, problem = c.resume(kind.Resume)
		// Clients of the first two releases state neither. A meeting that the first began has no meeting id.
		hello.CannotRejoin = kind.Resume.GetLife() == 0 && m.GetPosition() == 0
		return name, hello, problem
	}
	return "", hello, session.Failure(signalpb.Error_CODE_INVALID, "the first message must be a Join or a Resume")
}

// permit is what a join's token or pass allows.
type permit struct {
	room      string
	admission *clusterpb.Admission
	// meetingID is the one meeting that it is for, or 0.
	meetingID    uint64
	expectedSize uint32
	// expired is for a repeated join, which holds only if an earlier try has got in.
	expired bool
}

func (g *gateway) byToken(m *signalpb.Join) (*permit, error) {
	// A guest may wait for longer than a token lasts. Only the owner knows who is one.
	claims, expiry, err := g.verifyAnyAge(m.GetToken())
	expired := expiry != nil
	if expired && !m.GetRetry() {
		err = expiry
	}
	admission := &clusterpb.Admission{
		Participant: &signalpb.Participant{Identity: claims.Identity, Name: claims.Name, Attributes: claims.Attributes},
		Grants:      claims.Grants.Proto(), IssuedUs: issuedUs(claims), ExpiresUs: claims.Expires.UnixMicro(),
		EditableAttributes: claims.EditableAttributes, ExpectedSize: claims.ExpectedSize,
	}
	admission.Grants.MoveTo = claims.MoveTo
	return &permit{room: claims.Room, admission: admission, expectedSize: claims.ExpectedSize, expired: expired}, err
}

// issuedUs returns a token's iat, or 0 if it has none.
func issuedUs(claims token.Claims) int64 {
	if claims.Issued.IsZero() {
		return 0
	}
	return claims.Issued.UnixMicro()
}

func (c *client) join(m *signalpb.Join) (name string, hello session.Hello, problem *signalpb.Error) {
	// This comes before the token, which another cluster's keys may have signed.
	c.store = storeid.ID(m.GetStore())
	if c.g.isForeign(c.store) {
		return "", hello, passOver(c.store)
	}
	c.joiner.Store(&joiner{})
	check := c.g.byToken
	if len(m.GetPass()) > 0 {
		check = c.g.byTransferToken
	}
	p, err := check(m)
	if err != nil {
		return c.joinUnverified(m, err)
	}
	admission := p.admission
	if p.room == "" || admission.Participant.GetIdentity() == "" {
		return "", hello, session.Failure(signalpb.Error_CODE_FORBIDDEN, "a token that joins must name a room and an identity")
	}
	c.joiner.Store(&joiner{p.room, admission.Participant.Identity})
	if problem := c.checkHello(p.room, m.GetSecret()); problem != nil {
		return "", hello, problem
	}
	if problem := c.checkRole(m, p); problem != nil {
		return "", hello, problem
	}
	if err := room.CheckJoin(admission.Participant, m.GetTransport()); err != nil {
		return "", hello, session.Failure(signalpb.Error_CODE_INVALID, "%v", err)
	}
	if refusal := c.g.store.Refusal(); refusal != nil && !m.GetRetry() {
		return "", hello, session.Failure(signalpb.Error_CODE_UNAVAILABLE, "%v", refusal)
	}
	if c.g.health.overloaded.Load() && !m.GetRetry() {
		joinsBehind.Inc()
		return "", hello, session.Failure(signalpb.Error_CODE_UNAVAILABLE, "the gateway is overloaded")
	}
	admission.Transport, admission.Retry, admission.TakesMissed, admission.Previous = m.GetTransport(), m.GetRetry(), m.AgeMs != nil, m.GetPrevious()
	admission.Tracks = m.GetTracks()
	admission.DelayUs = (time.Duration(m.GetDelayMs()) * time.Millisecond).Microseconds()
	if m.GetAgeMs() != 0 || m.GetDelayMs() != 0 {
		admission.AskedSlackUs = time.Since(c.accepted).Microseconds()
	}
	if !p.expired {
		c.g.connections.prove(c.conn)
	}
	return p.room, session.Hello{
		Secret:       m.GetSecret(),
		MeetingID:    cmp.Or(p.meetingID, m.GetLife()),
		CannotRejoin: m.AgeMs == nil,
		Asked:        c.accepted.Add(-session.AgeOf(m)),
		Expired:      p.expired,
		Probe:        m.GetProbe(),
		ExpectedSize: p.expectedSize,
		Admission:    admission,
	}, nil
}

// resume leaves the secret to the room's owner, which alone can check it.
func (c *client) resume(m *signalpb.Resume) (name string, hello session.Hello, problem *signalpb.Error) {
	if problem := c.checkHello(m.GetRoom(), m.GetSecret()); problem != nil {
		return "", hello, problem
	}
	if m.GetParticipant() == 0 || len(m.GetSsrcs()) > maxSSRCs {
		return "", hello, session.Failure(signalpb.Error_CODE_INVALID, "a Resume needs a participant id, and no more SSRCs than slots")
	}
	if refusal := c.g.store.Refusal(); refusal != nil {
		return "", hello, session.Failure(signalpb.Error_CODE_RESUME, "%v", refusal)
	}
	if m.GetProbe() && !c.g.store.Available(c.g.rooms.needed(m.GetRoom())) {
		return "", hello, session.Failure(signalpb.Error_CODE_RESUME, cutOffMessage)
	}
	hello = session.Hello{
		Secret: m.GetSecret(), MeetingID: m.GetLife(), Participant: m.GetParticipant(), Position: m.GetPosition(),
		SSRCs: m.GetSsrcs(), Sequence: m.GetTransportSequence(), Probe: m.GetProbe(),
	}
	c.g.openTicket(m.GetRoom(), m.GetTicket(), &hello)
	if hello.Ticket != nil {
		c.g.connections.prove(c.conn)
	}
	// A client of the last release names its store only in its ticket.
	c.store = storeid.ID(cmp.Or(m.GetStore(), hello.StoreID))
	return m.GetRoom(), hello, nil
}

func (c *client) checkHello(name string, secret []byte) *signalpb.Error {
	if err := room.CheckName(name); err != nil {
		return session.Failure(signalpb.Error_CODE_INVALID, "%v", err)
	}
	if len(secret) != room.SecretSize || delegate.Reserved(secret) && !c.delegated {
		return session.Failure(signalpb.Error_CODE_INVALID, "the secret must be %d random bytes", room.SecretSize)
	}
	return nil
}

// enter gives the client a session, whose messages go to a recipient, or returns why it cannot have one.
func (c *client) enter(name string, hello session.Hello, recipient session.Client) (problem *signalpb.Error) {
	if hello.Admission != nil {
		hellos.WithLabelValues("join").Inc()
	} else {
		hellos.WithLabelValues("resume").Inc()
	}
	if problem := c.g.connections.checkShare(c.g.rooms.users(name), hello); problem != nil {
		return problem
	}
	r, shard, listed := c.g.rooms.acquire(name)
	if hello.Admission != nil && shard != c.g.store.For(name) {
		listed = nil // A later shard may have the room saved, which only a question shows.
	}
	r.assumeStore(hello.StoreID)
	if problem := r.checkStore(c.store); problem != nil {
		c.g.rooms.release(r)
		return problem
	}
	// Whoever finds the client's room posts to its session, so that is set once this action has its place, or has begun.
	defer c.room.Store(r)
	r.post(func(now time.Time, sessions *session.Room) {
		c.room.Store(r)
		r.noteClaim(shard, listed)
		sessions.Follow(now, listed)
		r.noteTicket(hello)
		if listed.GetOwner() != nil && !c.g.rooms.vouchedFor(name, shard) {
			sessions.LocateIfDue(now)
		}
		c.session = sessions.Enter(now, recipient, hello)
	})
	return nil
}

func (g *gateway) verify(signed string) (token.Claims, error) {
	return token.Verify(g.tokenKeys(), signed, time.Now())
}

func (g *gateway) verifyAnyAge(signed string) (token.Claims, *token.ExpiredError, error) {
	return verifyAnyAge(g.tokenKeys(), signed)
}

// verifyAnyAge also takes a token that has expired, and then says so.
func verifyAnyAge(keys []token.Key, signed string) (claims token.Claims, expiry *token.ExpiredError, err error) {
	claims, err = token.Verify(keys, signed, time.Now())
	expiry, expired := errors.AsType[*token.ExpiredError](err)
	if expired {
		claims, err = token.Verify(keys, signed, expiry.At.Add(-time.Microsecond))
	}
	return claims, expiry, err
}

func (g *gateway) tokenKeys() []token.Key { return g.credentials.VerifyingKeys() }
