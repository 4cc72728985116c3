package plane

import (
	"bytes"
	"context"
	"errors"
	"time"

	"github.com/pion/dtls/v3/pkg/protocol"
	"golang.org/x/time/rate"

	"github.com/lanternwork/lantern/internal/media/handshake"
	"github.com/lanternwork/lantern/internal/media/index"
)

// keying is a peer's DTLS handshake, which runs on a goroutine of its own.
type keying struct {
	// session is nil unless a handshake is in progress, or its keys have yet to commit.
	session handshake.Session
	// lastFlight is kept to answer a client that did not get it.
	lastFlight [][]byte
	// early is the media that came while the keys had yet to commit.
	early [][]byte
	// passed limits the DTLS that goes on to a gateway. It is nil until some has.
	passed *rate.Limiter
	// restarted is when that gateway last said that the client restarts ICE, or 0.
	restarted time.Duration
}

// maxEarly is in datagrams, and holds the keyframe of an HD stream.
const maxEarly = 256

// callPassiveClient begins the handshake of a client that waits for that, once it has passed a check.
func (p *peer) callPassiveClient() {
	if p.handle.Transport.Passive && p.member == nil && p.keying.session == nil && p.mayHandshake() {
		p.keying.session = p.startHandshake()
	}
}

// keepEarly takes media that cannot be decrypted yet. A passive client has the handshake's last word, so it cannot be
// made to wait for the log. What it sends first is a keyframe, and an encoder makes no other on request.
func (p *peer) keepEarly(datagram []byte) {
	if k := &p.keying; p.handle.Transport.Passive && k.session != nil && len(k.early) < maxEarly {
		k.early = append(k.early, bytes.Clone(datagram))
	}
}

// newHandshakeLimit keeps a participant from taking the turns of others. All of its transports share one.
func newHandshakeLimit() *rate.Limiter { return rate.NewLimiter(1, 3) }

func (p *peer) receiveDTLS(datagram []byte) {
	k, flight := &p.keying, protocol.ContentType(datagram[0]) == protocol.ContentTypeHandshake
	switch {
	case p.handle.Transport.GatewayDTLS:
		p.passDTLS(datagram)
	case p.member != nil:
		if flight {
			p.sendLastFlight()
		}
	case k.session != nil:
		k.session.Receive(datagram)
	case flight && !p.handle.Transport.Passive && p.mayHandshake():
		k.session = p.startHandshake()
		k.session.Receive(datagram)
	}
}

func (p *peer) mayHandshake() bool {
	return !p.partition.cut && p.handle.handshakes.AllowN(time.Time{}.Add(p.partition.now()), 1)
}

func (p *peer) startHandshake() handshake.Session {
	part, id := p.partition, p.handle.transport()
	var shared *handshake.Shared
	if p.handle.Transport.Unsignalled {
		shared = part.plane.Certificate
	}
	return part.plane.handshaker.Start(handshake.Client{
		Shared:      shared,
		Fingerprint: p.handle.Transport.Fingerprint,
		Passive:     p.handle.Transport.Passive,
		Send:        func(datagram []byte) { part.post(toPeer{id, sendFlight{datagram}}) },
		Agreed: func(keys index.Material, lastFlight [][]byte) {
			part.Owner.Notify(Handshaken{p.handle, keys, lastFlight, part.plane.now()})
		},
		Failed: func(err error) {
			if !errors.Is(err, context.Canceled) {
				part.Log.Warn("handshake failed", "participant", p.id, "error", err)
			}
			part.post(toPeer{id, endHandshake{}})
		},
	})
}

// The commands of a handshake's goroutine.
type (
	sendFlight   struct{ datagram []byte }
	endHandshake struct{}
)

func (c sendFlight) apply(p *peer) { p.sendCopy(c.datagram) }
func (endHandshake) apply(p *peer) { p.keying.session = nil }

func (p *peer) sendLastFlight() {
	for _, datagram := range p.keying.lastFlight {
		p.sendCopy(datagram)
	}
}
