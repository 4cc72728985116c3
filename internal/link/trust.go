package link

import (
	"cmp"
	"crypto"
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/asn1"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/lanternwork/lantern/internal/actor"
)

// A link outlives the certificates of its handshake, so each end goes on checking the other's. A closed link is
// evidence against a worker, so a rotation must close none: an end that gets a new certificate proves that on the link.

const (
	// renewalProtocol is agreed in the handshake. An older build would take a renewal for an oversized message.
	renewalProtocol = "lantern-renewal"
	// renewalBit marks a frame's header as a renewal's.
	renewalBit = 1 << 31

	trustEvery = time.Second
	// trustGrace is how many checks in a row a peer may fail. It may read its files a little later than this end.
	trustGrace = 3
)

// ErrRetired ends a link whose peer has no certificate that is still trusted.
var ErrRetired = errors.New("link: the peer's certificate has been retired")

// renewal is a certificate, and its key's signature of a secret that only this link's ends share.
type renewal struct{ Certificate, Signature []byte }

// trust is one end's part in that.
type trust struct {
	config *tls.Config
	server bool
	// shown and proved are this end's newest certificate on the link, and the peer's. Only checkTrust uses them and failures.
	shown, proved *x509.Certificate
	failures      int
	// offered is the last whose key the peer has shown that it holds.
	offered atomic.Pointer[x509.Certificate]
}

// identity returns this end's certificate as it is now, or nil.
func (t *trust) identity() (own *tls.Certificate) {
	if t.server && t.config.GetCertificate != nil {
		own, _ = t.config.GetCertificate(nil) // Without one there is nothing to prove.
	} else if !t.server && t.config.GetClientCertificate != nil {
		own, _ = t.config.GetClientCertificate(nil)
	}
	return own
}

func verify(config *tls.Config, peer *x509.Certificate) error {
	if config.VerifyConnection == nil {
		return nil
	}
	return config.VerifyConnection(tls.ConnectionState{PeerCertificates: []*x509.Certificate{peer}})
}

// retired spares a certificate that has only expired, since a cluster is better off running while that is mended.
func retired(config *tls.Config, peer *x509.Certificate) bool {
	return errors.As(verify(config, peer), new(x509.UnknownAuthorityError))
}

// checkTrust repeats until the link ends or becomes a stream. What that carries has a handshake of its own.
func (c *Conn) checkTrust() {
	select {
	case <-c.done:
		return
	default:
	}
	t, state := c.trust, c.State()
	if c.streaming.Load() || len(state.PeerCertificates) == 0 {
		return
	}
	if own := t.identity(); own != nil && !own.Leaf.Equal(t.shown) && state.NegotiatedProtocol == renewalProtocol {
		t.shown = own.Leaf
		c.enqueue(0, func(q *Queue) error { return addRenewal(q, own, binding(state, t.server)) })
	}
	// A renewal counts only once it has passed all that a handshake asks.
	if offered := t.offered.Load(); offered != nil && verify(t.config, offered) == nil {
		t.proved = offered
	}
	t.failures++
	if !retired(t.config, cmp.Or(t.proved, state.PeerCertificates[0])) {
		t.failures = 0
	}
	if t.failures > trustGrace {
		warnRetired(c.conn)
		_ = c.fail(ErrRetired)
		return
	}
	time.AfterFunc(actor.UntilNext(trustEvery), c.checkTrust)
}

func warnRetired(conn *tls.Conn) {
	slog.Warn("closing a connection that was made with a retired certificate", "peer", conn.RemoteAddr())
}

// binding returns what one end of a link signs. It is of no use on another link, or to the other end.
func binding(state tls.ConnectionState, server bool) []byte {
	secret, _ := state.ExportKeyingMaterial(renewalProtocol, fmt.Append(nil, server), 32) // It cannot fail in TLS 1.3.
	return secret
}

func addRenewal(q *Queue, own *tls.Certificate, binding []byte) error {
	signature, err := own.PrivateKey.(crypto.Signer).Sign(rand.Reader, binding, crypto.SHA256)
	if err != nil {
		return err
	}
	encoded, err := asn1.Marshal(renewal{own.Leaf.Raw, signature})
	if err == nil {
		q.addMarked(renewalBit, encoded)
	}
	return err
}

// takeRenewal leaves it to checkTrust whether the certificate's authority is trusted.
func (c *Conn) takeRenewal(encoded []byte) error {
	var r renewal
	if _, err := asn1.Unmarshal(encoded, &r); err != nil {
		return err
	}
	renewed, err := x509.ParseCertificate(r.Certificate)
	if err != nil {
		return err
	}
	state := c.State()
	key, isECDSA := renewed.PublicKey.(*ecdsa.PublicKey)
	if !isECDSA || renewed.Subject.CommonName != state.PeerCertificates[0].Subject.CommonName || !ecdsa.VerifyASN1(key, binding(state, !c.trust.server), r.Signature) {
		return errors.New("link: the peer has not proved that its new certificate is its own")
	}
	c.trust.offered.Store(renewed)
	return nil
}

// CloseWhenRetired is for a connection over a socket that is no link, and that its user can make again at little cost.
func CloseWhenRetired(conn *tls.Conn, config *tls.Config) {
	raw, isSocket := conn.NetConn().(syscall.Conn)
	if !isSocket {
		return
	}
	socket, err := raw.SyscallConn()
	if err != nil {
		return
	}
	go func() {
		for failures := 0; failures <= trustGrace; {
			time.Sleep(trustEvery)
			if socket.Control(func(uintptr) {}) != nil {
				return // It has been closed.
			}
			if peers := conn.ConnectionState().PeerCertificates; len(peers) > 0 && retired(config, peers[0]) {
				failures++
			}
		}
		warnRetired(conn)
		_ = conn.NetConn().Close()
	}()
}

// Outdated reports that the other end is a build of the first two releases. Only later ones agree to renewals in the handshake.
func (c *Conn) Outdated() bool { return c.State().NegotiatedProtocol != renewalProtocol }
