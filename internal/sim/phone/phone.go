// Package phone is a simulated client of LiveKit's protocol, cheap enough for thousands to run in one process.
//
// It has one peer connection, hears every microphone, and watches the videos that it is told to. It resumes as livekit-client
// does, but keeps its socket through an ICE restart, and repeats packets only once new keys have cost it its SCTP association.
// Its SCTP and SRTP are pion's.
package phone

import (
	"context"
	"errors"
	"net/netip"
	"sync"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/livekit/access"
	"github.com/lanternwork/lantern/internal/media/handshake"
	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/token"
)

// tick is how often a phone looks at its deadlines, and reports what has arrived.
const tick = 100 * time.Millisecond

// ErrClosed is what OnClose brings after Close or Leave.
var ErrClosed = errors.New("the phone has hung up")

// Config describes a phone. Every field is required. Callbacks run under its lock, and must not call it.
type Config struct {
	// Dial opens a WebSocket to some gateway, given the path and query.
	Dial      func(ctx context.Context, path string) (client.Conn, error)
	Listen    func(client.Receiver) (client.Socket, error)
	AfterFunc func(time.Duration, func()) client.Timer
	// Now dates a datagram by its arrival, on any scale.
	Now   func() time.Duration
	Token string

	// OnAttached follows the join and each resume.
	OnAttached func(conn client.Conn, sid string)
	// OnKeys brings the server's SRTP key and salt, whenever a handshake has ended.
	OnKeys func(key, salt []byte)
	// OnParticipant brings each state of another's.
	OnParticipant func(*livekitpb.ParticipantInfo)
	// OnSubscribed says that the gateway knows the phone to be ready for a track.
	OnSubscribed func(sid string)
	OnPacket     func(Packet)
	// OnData brings reliable packets, less those that an SDK takes for copies.
	OnData func(*livekitpb.DataPacket)
	// OnClose is the last callback. A phone that would have to join again ends instead.
	OnClose func(error)
}

// Phone is safe for concurrent use.
type Phone struct {
	cfg    Config
	ctx    context.Context
	cancel func()

	mu       sync.Mutex
	timer    client.Timer
	signal   signalling
	offers   offers
	path     path
	channel  channel
	sender   sender
	receiver receiver
}

// certificate is that of all phones in a process.
var certificate = sync.OnceValues(func() (*handshake.Server, error) {
	return handshake.NewServer(func() func() { return func() {} })
})

// Token returns one with which somebody may do all that a phone does in a room.
func Token(key token.Key, room, identity string, life time.Duration) (string, error) {
	now := time.Now()
	return access.Sign(key, access.Claims{
		RegisteredClaims: jwt.RegisteredClaims{Subject: identity, NotBefore: jwt.NewNumericDate(now), ExpiresAt: jwt.NewNumericDate(now.Add(life))},
		Video:            access.Grants{Room: room, RoomJoin: true},
	})
}

// New returns a phone that has yet to join.
func New(cfg Config) (*Phone, error) {
	p := &Phone{cfg: cfg}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	p.signal = signalling{p: p, token: cfg.Token}
	p.offers = offers{p: p, watched: map[string]watch{}, listed: map[string]bool{}}
	p.path.p, p.sender.p, p.receiver.p = p, p, p
	p.channel = channel{p: p, numbers: map[string]uint32{}}
	var err error
	if p.path.certificate, err = certificate(); err != nil {
		return nil, err
	}
	p.path.socket, err = cfg.Listen(func(datagram []byte, from netip.AddrPort) { p.do(func() { p.path.receive(datagram, from) }) })
	return p, err
}

// Join keeps trying until the phone is in, or is closed. It does not wait.
func (p *Phone) Join() {
	p.do(func() {
		p.timer = p.cfg.AfterFunc(tick, func() { p.do(p.tick) })
		p.signal.dial()
	})
}

// Leave tells the gateway, and ends the phone.
func (p *Phone) Leave() {
	p.do(func() {
		p.signal.send(&livekitpb.FromClient{Kind: &livekitpb.FromClient_Leave{Leave: &livekitpb.Leave{}}})
		p.end(ErrClosed)
	})
}

// Close ends the phone without a word.
func (p *Phone) Close() { p.do(func() { p.end(ErrClosed) }) }

// do runs f under the lock, unless the phone has ended.
func (p *Phone) do(f func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.ctx.Err() == nil {
		f()
	}
}

func (p *Phone) tick() {
	now := p.cfg.Now()
	p.timer.Reset(tick)
	p.signal.tick(now)
	p.path.tick(now)
	p.receiver.tick(now)
}

func (p *Phone) end(why error) {
	if p.ctx.Err() != nil {
		return
	}
	p.cancel()
	p.signal.hangUp()
	p.path.close()
	p.cfg.OnClose(why)
}
