// Package handshake agrees a client's SRTP keys by DTLS (RFC 5764).
package handshake

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pion/dtls/v3"
	"github.com/pion/dtls/v3/pkg/crypto/selfsign"
	"github.com/pion/dtls/v3/pkg/protocol"
	"github.com/pion/transport/v5/packetio"

	"github.com/lanternwork/lantern/internal/media/index"
)

const (
	// Timeout is the longest that a handshake may take.
	Timeout = 10 * time.Second
	// flightInterval is the first wait before a flight is sent again; it doubles.
	flightInterval = 200 * time.Millisecond
	// maxBacklog is in datagrams.
	maxBacklog = 32
	// maxInput bounds the bytes of a handshake, where a datagram counts as at least minDatagram,
	// since pion parses all of them again for each. A client's flights take 2 to 4 KB, and are repeated.
	maxInput, minDatagram = 64 << 10, 512
)

var errTooMuchInput = errors.New("the client has sent more than a handshake needs")

// Client is the other end of a handshake. Its functions are called from any goroutine, and must not block.
type Client struct {
	// Fingerprint is the SHA-256 of the certificate that it must show.
	Fingerprint []byte
	// Passive says that it waits for the worker to begin. It then sends the last flight itself.
	Passive bool
	// Shared is the certificate to show it, or nil for the Server's own.
	Shared *Shared
	Send   func(datagram []byte)
	// One of these is called at the end. The last flight has not been sent.
	Agreed func(keys index.Material, lastFlight [][]byte)
	Failed func(error)
	// Lasting is for a client that has data channels, and is otherwise nil. It is called before Agreed.
	Lasting func(RecordKeys)
}

// Session is a handshake in progress. Its methods do not block.
type Session interface {
	// Receive takes a datagram, and does not keep it.
	Receive(datagram []byte)
	Cancel()
}

// Server is a worker's or a gateway's end of handshakes.
type Server struct {
	// Fingerprint is the SHA-256 of its certificate.
	Fingerprint []byte
	// Completed counts the handshakes that have agreed keys.
	Completed   atomic.Int64
	certificate tls.Certificate
	turn        func() (end func())
}

// NewServer makes a certificate. No successor needs it, as that takes the SRTP keys
// from the log. A handshake computes only between a call of turn and its end.
func NewServer(turn func() (end func())) (*Server, error) {
	certificate, err := selfsign.GenerateSelfSigned()
	if err != nil {
		return nil, err
	}
	fingerprint := sha256.Sum256(certificate.Certificate[0])
	return &Server{Fingerprint: fingerprint[:], certificate: certificate, turn: turn}, nil
}

// handshake runs pion's DTLS for just long enough to export the
// keys. It is the net.PacketConn that pion talks through.
type handshake struct {
	server *Server
	client Client
	input  *packetio.Buffer
	cancel context.CancelCauseFunc
	// received belongs to the caller of Receive.
	received int

	mu         sync.Mutex
	conn       *dtls.Conn
	lastFlight [][]byte
	endTurn    func()
}

// Start runs a handshake on a goroutine of its own.
func (s *Server) Start(client Client) Session {
	ctx, cancel := context.WithCancelCause(context.Background())
	h := &handshake{server: s, client: client, input: packetio.NewBuffer(), cancel: cancel}
	h.input.SetLimitCount(maxBacklog)
	context.AfterFunc(ctx, h.closeConn)
	go func() {
		ctx, stop := context.WithTimeout(ctx, Timeout)
		defer stop()
		certificate := s.certificate
		if client.Shared != nil {
			certificate = client.Shared.current()
		}
		keys, err := h.run(ctx, certificate)
		h.closeConn()
		h.passTurn(nil)
		if err != nil {
			client.Failed(cmp.Or(context.Cause(ctx), err))
			return
		}
		s.Completed.Add(1)
		h.mu.Lock()
		defer h.mu.Unlock()
		client.Agreed(keys, h.lastFlight)
	}()
	return h
}

// Receive drops a datagram if too many wait. The client will repeat it.
func (h *handshake) Receive(datagram []byte) {
	h.received += max(len(datagram), minDatagram)
	if h.received > maxInput {
		h.cancel(errTooMuchInput)
		return
	}
	_, _ = h.input.Write(datagram, nil)
}

func (h *handshake) Cancel() { h.cancel(nil) }

func (h *handshake) closeConn() {
	h.mu.Lock()
	conn := h.conn
	h.mu.Unlock()
	if conn != nil {
		_ = conn.Close()
	}
}

func (h *handshake) run(ctx context.Context, certificate tls.Certificate) (index.Material, error) {
	conn, err := h.open(certificate)
	if err != nil {
		return nil, err
	}
	h.mu.Lock()
	h.conn = conn
	h.mu.Unlock()
	if err := conn.HandshakeContext(ctx); err != nil {
		return nil, err
	}
	state, _ := conn.ConnectionState()
	size := index.KeysSize
	switch profile, agreed := conn.SelectedSRTPProtectionProfile(); {
	case !agreed:
		return nil, errors.New("the client offers neither SRTP_AEAD_AES_128_GCM nor SRTP_AES128_CM_HMAC_SHA1_80")
	case profile == dtls.SRTP_AES128_CM_HMAC_SHA1_80:
		size = index.CounterKeysSize
	}
	material, err := state.ExportKeyingMaterial("EXTRACTOR-dtls_srtp", nil, size)
	if err != nil {
		return nil, err
	}
	if h.client.Lasting != nil {
		keys, err := recordKeys(&state)
		if err != nil {
			return nil, err
		}
		h.client.Lasting(keys)
	}
	if h.client.Passive {
		material = index.SwapSides(material)
	}
	return index.Parse(material)
}

func (h *handshake) open(certificate tls.Certificate) (*dtls.Conn, error) {
	// No authority signs a client's certificate, so its fingerprint is checked instead.
	asClient := []dtls.ClientOption{dtls.WithInsecureSkipVerify(true)}
	// STUN has proved the address already, so a cookie would only cost a round trip.
	asServer := []dtls.ServerOption{dtls.WithClientAuth(dtls.RequireAnyClientCert), dtls.WithInsecureSkipVerifyHello(true)}
	options := []dtls.Option{
		dtls.WithCertificates(certificate),
		dtls.WithSRTPProtectionProfiles(dtls.SRTP_AEAD_AES_128_GCM, dtls.SRTP_AES128_CM_HMAC_SHA1_80),
		dtls.WithExtendedMasterSecret(dtls.RequireExtendedMasterSecret),
		dtls.WithVerifyPeerCertificate(h.verify),
		dtls.WithFlightInterval(flightInterval),
	}
	if h.client.Lasting != nil {
		options = append(options, dtls.WithCipherSuites(dtls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256, dtls.TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256))
	}
	for _, option := range options {
		asClient, asServer = append(asClient, option), append(asServer, option)
	}
	if h.client.Passive {
		return dtls.ClientWithOptions(h, h.LocalAddr(), asClient...)
	}
	return dtls.ServerWithOptions(h, h.LocalAddr(), asServer...)
}

func (h *handshake) verify(certificates [][]byte, _ [][]*x509.Certificate) error {
	if len(certificates) > 0 {
		if sum := sha256.Sum256(certificates[0]); bytes.Equal(sum[:], h.client.Fingerprint) {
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
		h.passTurn(h.server.turn())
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
	case kind == protocol.ContentTypeChangeCipherSpec && !h.client.Passive || h.lastFlight != nil:
		h.lastFlight = append(h.lastFlight, datagram)
	default:
		h.client.Send(datagram)
	}
	return len(b), nil
}

func (h *handshake) Close() error                      { return h.input.Close() }
func (h *handshake) LocalAddr() net.Addr               { return &net.UDPAddr{} }
func (h *handshake) SetDeadline(t time.Time) error     { return h.input.SetReadDeadline(t) }
func (h *handshake) SetReadDeadline(t time.Time) error { return h.input.SetReadDeadline(t) }
func (h *handshake) SetWriteDeadline(time.Time) error  { return nil }
