package worker

import (
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/pion/dtls/v3"
	"github.com/pion/dtls/v3/pkg/protocol"
	"github.com/pion/transport/v5/packetio"

	"github.com/lanternwork/lantern/internal/media/index"
)

const (
	handshakeTimeout = 10 * time.Second
	// flightInterval is the first wait before a flight is sent again; it doubles.
	flightInterval = 200 * time.Millisecond
	// maxHandshakeBacklog is in datagrams.
	maxHandshakeBacklog = 32
)

// handshake runs pion's DTLS server beside the loop, for just long enough to
// export the SRTP keys. It is the net.PacketConn that pion talks through.
type handshake struct {
	peer   *peer
	input  *packetio.Buffer
	cancel context.CancelFunc

	mu         sync.Mutex
	lastFlight [][]byte
	endTurn    func()
}

// handshakeAttempts keeps a client whose handshakes fail from taking the turns of others.
type handshakeAttempts struct {
	count int
	last  time.Duration
}

func (a *handshakeAttempts) allow(now time.Duration) bool {
	const atOnce, spacing = 3, time.Second
	if a.count >= atOnce && now-a.last < spacing {
		return false
	}
	a.count, a.last = a.count+1, now
	return true
}

func (p *peer) receiveDTLS(datagram []byte) {
	switch {
	case p.member != nil:
		if protocol.ContentType(datagram[0]) == protocol.ContentTypeHandshake {
			p.sendLastFlight()
		}
		return
	case p.handshake != nil:
	case protocol.ContentType(datagram[0]) == protocol.ContentTypeHandshake && !p.partition.cut && p.handshakes.allow(p.partition.now()):
		p.handshake = startHandshake(p)
	default:
		return
	}
	_, _ = p.handshake.input.Write(datagram, nil) // If it is full, the client will repeat this.
}

func (p *peer) sendLastFlight() {
	for _, datagram := range p.lastFlight {
		p.sendCopy(datagram)
	}
}

func startHandshake(p *peer) *handshake {
	ctx, cancel := context.WithTimeout(context.Background(), handshakeTimeout)
	h := &handshake{peer: p, input: packetio.NewBuffer(), cancel: cancel}
	h.input.SetLimitCount(maxHandshakeBacklog)
	go func() {
		defer cancel()
		o := p.partition.owner
		keys, err := h.run(ctx, o.worker.certificate)
		h.passTurn(nil)
		if err != nil {
			if !errors.Is(err, context.Canceled) {
				o.log.Warn("handshake failed", "participant", p.id, "error", err)
			}
			p.partition.post(func() { p.handshake = nil })
			return
		}
		h.mu.Lock()
		defer h.mu.Unlock()
		lastFlight := h.lastFlight
		o.post(func() { o.handshaken(p, keys, lastFlight) })
	}()
	return h
}

func (h *handshake) run(ctx context.Context, certificate tls.Certificate) (*index.Keys, error) {
	conn, err := dtls.ServerWithOptions(h, h.LocalAddr(),
		dtls.WithCertificates(certificate),
		dtls.WithSRTPProtectionProfiles(dtls.SRTP_AEAD_AES_128_GCM),
		dtls.WithExtendedMasterSecret(dtls.RequireExtendedMasterSecret),
		dtls.WithClientAuth(dtls.RequireAnyClientCert),
		dtls.WithVerifyPeerCertificate(h.verify),
		// STUN has proved the address already, so a cookie would only cost a round trip.
		dtls.WithInsecureSkipVerifyHello(true),
		dtls.WithFlightInterval(flightInterval),
	)
	if err != nil {
		return nil, err
	}
	defer func() { _ = conn.Close() }()
	if err := conn.HandshakeContext(ctx); err != nil {
		return nil, err
	}
	state, _ := conn.ConnectionState()
	if _, agreed := conn.SelectedSRTPProtectionProfile(); !agreed {
		return nil, errors.New("the client does not offer SRTP_AEAD_AES_128_GCM")
	}
	material, err := state.ExportKeyingMaterial("EXTRACTOR-dtls_srtp", nil, index.KeysSize)
	if err != nil {
		return nil, err
	}
	return (*index.Keys)(material), nil
}

func (h *handshake) verify(certificates [][]byte, _ [][]*x509.Certificate) error {
	if len(certificates) > 0 {
		if sum := sha256.Sum256(certificates[0]); bytes.Equal(sum[:], h.peer.fingerprint) {
			return nil
		}
	}
	return errors.New("the certificate does not match the fingerprint in the join")
}

// ReadFrom gives pion a datagram and a turn to work on it, which lasts until it
// asks for the next one.
func (h *handshake) ReadFrom(b []byte) (int, net.Addr, error) {
	h.passTurn(nil)
	n, _, err := h.input.Read(b, nil)
	if err == nil {
		h.passTurn(h.peer.partition.owner.worker.admissionQueue.turn())
	}
	return n, h.LocalAddr(), err
}

// passTurn ends the turn that the handshake has, if any, and notes the next.
func (h *handshake) passTurn(next func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.endTurn != nil {
		h.endTurn()
	}
	h.endTurn = next
}

// WriteTo drops alerts, since a close_notify would end a browser's call. It
// holds back the last flight, so that a client whose handshake has finished can
// count on its keys being in the log.
func (h *handshake) WriteTo(b []byte, _ net.Addr) (int, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	datagram, kind := bytes.Clone(b), protocol.ContentType(b[0])
	switch {
	case kind == protocol.ContentTypeAlert:
	case kind == protocol.ContentTypeChangeCipherSpec || h.lastFlight != nil:
		h.lastFlight = append(h.lastFlight, datagram)
	default:
		h.peer.partition.post(func() { h.peer.sendCopy(datagram) })
	}
	return len(b), nil
}

func (h *handshake) Close() error                      { return h.input.Close() }
func (h *handshake) LocalAddr() net.Addr               { return &net.UDPAddr{} }
func (h *handshake) SetDeadline(t time.Time) error     { return h.input.SetReadDeadline(t) }
func (h *handshake) SetReadDeadline(t time.Time) error { return h.input.SetReadDeadline(t) }
func (h *handshake) SetWriteDeadline(time.Time) error  { return nil }
