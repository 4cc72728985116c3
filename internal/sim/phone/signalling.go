package phone

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/url"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/gateway/session"
	"github.com/lanternwork/lantern/proto/livekitpb"
)

// These are livekit-client's, and the two for pings are what a gateway asks for.
const (
	pingInterval, pingTimeout = 2 * time.Second, 5 * time.Second
	attemptTimeout            = 15 * time.Second
	mostAttempts              = 10
)

// A phone claims to be this release of the SDK for Android, which has that number and speaks that protocol.
const android, androidRelease, androidProtocol = 3, "2.24.0", 13

// retryDelay is livekit-client's wait before an attempt to resume.
func retryDelay(failures int) time.Duration {
	const firstJitter, step, longest = 500 * time.Millisecond, 300 * time.Millisecond, 7 * time.Second
	if failures == 0 {
		return rand.N(firstJitter)
	}
	delay := min(time.Duration(failures*failures)*step, longest)
	return delay/2 + rand.N(delay)
}

// signalling is a phone's WebSocket, through any number of gateways.
type signalling struct {
	p          *Phone
	token, sid string
	// conn is nil between connections, and attached says that it has brought the answer to its hello.
	conn     client.Conn
	attached bool
	failures int
	// The connection is given up at deadline.
	deadline, pingAt time.Duration
}

func (s *signalling) dial() {
	p := s.p
	claimed := &livekitpb.Hello_Client{Sdk: android, Version: androidRelease, Protocol: androidProtocol}
	hello := &livekitpb.Hello{Client: claimed, Settings: &livekitpb.Hello_Settings{}, Resume: s.sid != "", ParticipantSid: s.sid}
	packed := base64.URLEncoding.EncodeToString(session.Encode(&livekitpb.PackedHello{Hello: session.Encode(hello)}))
	path, deadline := "/rtc/v1?"+url.Values{"access_token": {s.token}, "join_request": {packed}}.Encode(), p.cfg.Now()+attemptTimeout
	go func() {
		ctx, cancel := context.WithTimeout(p.ctx, attemptTimeout)
		defer cancel()
		conn, err := p.cfg.Dial(ctx, path)
		if err != nil {
			p.do(func() { s.retry(err) })
			return
		}
		taken := false
		p.do(func() { s.conn, s.deadline, taken = conn, deadline, true })
		if !taken {
			_ = conn.Close()
		} else if polled, ok := conn.(client.PolledConn); ok {
			polled.OnReadable(func() { s.read(conn) })
		} else {
			s.read(conn)
		}
	}()
}

// read takes messages until there is none.
func (s *signalling) read(conn client.Conn) {
	for {
		encoded, err := conn.Read()
		if encoded == nil && err == nil {
			return
		}
		m := new(livekitpb.ToClient)
		err = errors.Join(err, proto.Unmarshal(encoded, m))
		s.p.do(func() {
			switch {
			case s.conn != conn:
			case err != nil:
				s.retry(err)
			default:
				s.take(m)
			}
		})
		if err != nil {
			return
		}
	}
}

func (s *signalling) take(m *livekitpb.ToClient) {
	p := s.p
	switch kind := m.Kind.(type) {
	case *livekitpb.ToClient_Joined:
		s.sid = kind.Joined.GetSelf().GetSid()
		s.attach()
		p.offers.meet(kind.Joined.GetOthers())
		p.sender.announce()
		p.offers.negotiate()
	case *livekitpb.ToClient_Resumed:
		s.attach()
		s.send(&livekitpb.FromClient{Kind: &livekitpb.FromClient_Sync{Sync: &livekitpb.Sync{Subscribe: p.offers.subscribed(), Received: p.channel.received()}}})
		p.sender.announce()
		p.channel.repeat(kind.Resumed.GetLastSequence())
		p.offers.restart()
	case *livekitpb.ToClient_Token:
		s.token = kind.Token
	case *livekitpb.ToClient_Pong:
		s.deadline = p.cfg.Now() + pingTimeout
	case *livekitpb.ToClient_Participants:
		p.offers.meet(kind.Participants.GetChanged())
	case *livekitpb.ToClient_SectionsWanted:
		p.offers.addSections(kind.SectionsWanted)
	case *livekitpb.ToClient_Answer:
		p.offers.takeAnswer(kind.Answer)
	case *livekitpb.ToClient_TrackAdded:
		p.sender.added(kind.TrackAdded)
	case *livekitpb.ToClient_Demand:
		p.sender.demand(kind.Demand)
	case *livekitpb.ToClient_TrackEnded:
		p.end(fmt.Errorf("the gateway has ended its track %s", kind.TrackEnded.GetSid()))
	case *livekitpb.ToClient_Leave:
		if why := fmt.Errorf("the gateway has said {%v}", kind.Leave); kind.Leave.GetNext() == livekitpb.Leave_NEXT_RESUME {
			s.retry(why)
		} else {
			p.end(why)
		}
	}
}

func (s *signalling) attach() {
	now := s.p.cfg.Now()
	s.attached, s.failures, s.deadline, s.pingAt = true, 0, now+pingTimeout, now+pingInterval
	s.p.cfg.OnAttached(s.conn, s.sid)
}

// retry gives the connection or the attempt up, and plans the next.
func (s *signalling) retry(why error) {
	s.hangUp()
	if s.sid != "" && s.failures == mostAttempts {
		s.p.end(fmt.Errorf("it could not resume: %w", why))
		return
	}
	s.p.cfg.AfterFunc(retryDelay(s.failures), func() { s.p.do(s.dial) })
	s.failures++
}

func (s *signalling) hangUp() {
	if conn := s.conn; conn != nil {
		go func() { _ = conn.Close() }() // That may wait for the reader.
	}
	s.conn, s.attached = nil, false
}

// send drops a message between connections. A resume repeats all that matters.
func (s *signalling) send(m *livekitpb.FromClient) {
	if s.attached {
		_ = s.conn.Write(session.Encode(m)) // The reader gets the reason.
	}
}

func (s *signalling) tick(now time.Duration) {
	switch {
	case s.conn == nil:
	case now > s.deadline:
		s.retry(errors.New("the gateway does not answer"))
	case s.attached && now >= s.pingAt:
		s.pingAt = now + pingInterval
		s.send(&livekitpb.FromClient{Kind: &livekitpb.FromClient_Ping{Ping: &livekitpb.Ping{RoundTripMs: s.p.path.roundTrip.Milliseconds()}}})
	}
}
