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
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// keying is a peer's DTLS handshake, which computes outside the loops.
type keying struct {
	// session is nil unless a handshake is in progress, or its keys have yet to commit.
	session handshake.Session
	// lastFlight is kept to answer a client that did not get it.
	lastFlight [][]byte
	// early is the media that came while the keys had yet to commit.
	early [][]byte
	// inherited is what the old owner of a drain has said of it, until the room runs.
	inherited *clusterpb.Handshake
	// passed limits the DTLS that goes on to a gateway. It is nil until some has.
	passed *rate.Limiter
	// restarted is when that gateway, or a confirmation in a check, last showed that the client restarts ICE, or 0.
	restarted time.Duration
}

// maxEarly is in datagrams, and holds the keyframe of an HD stream.
const maxEarly = 256

// callPassiveClient begins the handshake of a client that waits for that, once it has passed a check.
func (p *peer) callPassiveClient() {
	if p.handle.Transport.Passive && p.member == nil && p.keying.session == nil && p.mayHandshake() {
		p.keying.session = p.startHandshake(nil)
	}
}

// keepEarly takes media that cannot be decrypted yet. A passive client has the handshake's last word, so it cannot be
// made to wait for the log. What it sends first is a keyframe, and an encoder makes no other on request.
func (p *peer) keepEarly(datagram []byte) {
	k := &p.keying
	if !p.handle.Transport.Passive || k.session == nil || len(k.early) == maxEarly {
		return
	}
	if len(k.early) == 0 {
		k.session.Receive(datagram)
	}
	k.early = append(k.early, bytes.Clone(datagram))
}

// newHandshakeLimit keeps a participant from taking the turns of others. All of its transports share one.
func newHandshakeLimit() *rate.Limiter { return rate.NewLimiter(1, 3) }

// isDTLS goes by RFC 7983.
func isDTLS(datagram []byte) bool { return datagram[0] >= 20 && datagram[0] < 64 }

func (p *peer) receiveDTLS(datagram []byte) {
	k, flight := &p.keying, protocol.ContentType(datagram[0]) == protocol.ContentTypeHandshake
	switch {
	case p.handle.Transport.GatewayDTLS:
		p.passDTLS(datagram)
	case p.partition.cut && p.handle.Transport.Unsignalled:
		p.partition.toNext.add(p.id, datagram)
	case p.member != nil:
		if flight {
			p.sendLastFlight()
		}
	case k.session != nil:
		k.session.Receive(datagram)
	case flight && !p.handle.Transport.Passive && p.mayHandshake():
		k.session = p.startHandshake(nil)
		k.session.Receive(datagram)
	}
}

func (p *peer) mayHandshake() bool {
	return !p.partition.cut && p.handle.handshakes.AllowN(time.Time{}.Add(p.partition.now()), 1)
}

func (p *peer) startHandshake(begun *handshake.Progress) handshake.Session {
	part, id, keyed := p.partition, p.handle.transport(), p.member != nil
	var shared *handshake.Shared
	if p.handle.Transport.Unsignalled {
		shared = part.plane.Certificate
	}
	return part.plane.handshaker.Start(handshake.Client{
		Shared:      shared,
		Begun:       begun,
		Fingerprint: p.handle.Transport.Fingerprint,
		Passive:     p.handle.Transport.Passive,
		Send:        func(datagram []byte) { part.post(toPeer{id, sendFlight{datagram}}) },
		Agreed: func(keys index.Material, lastFlight [][]byte) {
			// To log the same keys again would begin their indexes afresh.
			if keyed { //mutant:keys-logged-once
				part.post(toPeer{id, repeatLastFlight{lastFlight}})
				return
			}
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
	sendFlight       struct{ datagram []byte }
	endHandshake     struct{}
	repeatLastFlight struct{ datagrams [][]byte }
)

func (c sendFlight) apply(p *peer) { p.sendCopy(c.datagram) }
func (endHandshake) apply(p *peer) { p.keying.session = nil }

func (c repeatLastFlight) apply(p *peer) {
	p.keying.session, p.keying.lastFlight = nil, c.datagrams
	p.sendLastFlight()
}

func (p *peer) sendLastFlight() {
	for _, datagram := range p.keying.lastFlight {
		p.sendCopy(datagram)
	}
}
