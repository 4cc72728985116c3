package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"math"
	"net"
	"sync/atomic"
	"time"

	"github.com/pion/dtls/v3"
	"github.com/pion/dtls/v3/pkg/crypto/selfsign"
	"github.com/pion/srtp/v3"
	"github.com/pion/transport/v5/packetio"
)

const (
	// handshakeTimeout ends a handshake whose retransmissions have backed off too far to be of use.
	handshakeTimeout = 8 * time.Second
	// maxHello is how many datagrams a ClientHello can take.
	maxHello = 2
	// failedHandshakePause keeps a handshake that can never work from filling the room's log.
	failedHandshakePause = time.Second
)

var errFingerprint = errors.New("the worker's certificate is not the one in the route")

func newCertificate() (*tls.Certificate, []byte, error) {
	certificate, err := selfsign.GenerateSelfSigned()
	if err != nil {
		return nil, nil, err
	}
	fingerprint := sha256.Sum256(certificate.Certificate[0])
	return &certificate, fingerprint[:], nil
}

// handshake is the net.PacketConn that DTLS runs over. It lasts only until the
// keys are exported, since no later owner could continue the DTLS session.
type handshake struct {
	*packetio.Buffer
	t      *transport
	worker net.Addr
	cancel context.CancelFunc
	over   atomic.Bool
	// deadline runs from the first STUN answer. Until then the trouble would be ICE's.
	deadline *time.Timer
	// hello holds the first datagrams until that answer, under the client's lock.
	hello    [][]byte
	answered bool
}

func (t *transport) startHandshake() {
	ctx, cancel := context.WithCancel(t.c.ctx)
	h := &handshake{Buffer: packetio.NewBuffer(), t: t, worker: net.UDPAddrFromAddrPort(t.ice.sendTo), cancel: cancel}
	attempt, giveUp := context.WithCancel(ctx)
	h.deadline = time.AfterFunc(math.MaxInt64, giveUp)
	h.SetLimitCount(64)
	certificate, fingerprint, retry := *t.certificate, t.ice.fingerprint, 100*time.Millisecond+cmp.Or(t.ice.rtt, t.c.signal.rtt)
	t.handshake, t.certificate = h, nil
	go func() {
		defer cancel()
		defer h.deadline.Stop()
		keys, err := h.run(attempt, certificate, fingerprint, retry)
		if err == nil {
			t.finishHandshake(keys)
			return
		}
		select {
		case <-ctx.Done():
		case <-time.After(failedHandshakePause):
			t.c.step(func(now time.Duration) {
				if !t.closed {
					t.c.setMedia(errors.Join(ErrUnreachable, err))
					t.c.reconnect(now)
				}
			})
		}
	}()
}

func (t *transport) finishHandshake(keys Keys) {
	c := t.c
	c.turn.Lock()
	defer c.turn.Unlock()
	c.mu.Lock()
	var early [][]byte
	t.handshake = nil
	if !t.closed {
		early = t.keyed(keys)
	}
	from := t.ice.sendTo
	c.runCallbacks()
	for _, d := range early {
		t.receiveInTurn(d, from)
	}
}

func (h *handshake) run(ctx context.Context, certificate tls.Certificate, fingerprint []byte, retry time.Duration) (Keys, error) {
	conn, err := dtls.ClientWithOptions(h, h.worker,
		dtls.WithCertificates(certificate),
		dtls.WithSRTPProtectionProfiles(dtls.SRTP_AEAD_AES_128_GCM),
		dtls.WithFlightInterval(retry),
		// The certificate is self-signed, and the route vouches for it.
		dtls.WithInsecureSkipVerify(true),
		dtls.WithVerifyPeerCertificate(func(chain [][]byte, _ [][]*x509.Certificate) error {
			if len(chain) > 0 {
				if sum := sha256.Sum256(chain[0]); bytes.Equal(sum[:], fingerprint) {
					return nil
				}
			}
			return errFingerprint
		}))
	if err != nil {
		return Keys{}, err
	}
	defer func() {
		h.over.Store(true) // Close would send an alert
		_ = conn.Close()
	}()
	if err := conn.HandshakeContext(ctx); err != nil {
		return Keys{}, err
	}
	state, _ := conn.ConnectionState()
	config := srtp.Config{Profile: srtp.ProtectionProfileAeadAes128Gcm}
	if err := config.ExtractSessionKeysFromDTLS(&state, true); err != nil {
		return Keys{}, err
	}
	k := config.Keys
	return Keys{ClientKey: k.LocalMasterKey, ClientSalt: k.LocalMasterSalt, WorkerKey: k.RemoteMasterKey, WorkerSalt: k.RemoteMasterSalt}, nil
}

// reached takes a STUN answer, and repeats the hello if the worker may have dropped it.
func (h *handshake) reached(repeat bool) {
	if h.answered {
		return
	}
	h.deadline.Reset(handshakeTimeout)
	if repeat {
		h.t.socket.Send(h.hello, h.t.ice.sendTo)
	}
	h.hello, h.answered = nil, true
}

func (h *handshake) push(d []byte) bool {
	_, err := h.Write(d, nil)
	return err == nil
}

func (h *handshake) ReadFrom(d []byte) (int, net.Addr, error) {
	n, _, err := h.Read(d, nil)
	return n, h.worker, err
}

func (h *handshake) WriteTo(d []byte, _ net.Addr) (int, error) {
	t := h.t
	t.c.mu.Lock()
	defer t.c.mu.Unlock()
	if !h.over.Load() && !t.closed {
		t.socket.Send([][]byte{d}, t.ice.sendTo)
	}
	if !h.answered && len(h.hello) < maxHello {
		h.hello = append(h.hello, bytes.Clone(d))
	}
	return len(d), nil
}

func (h *handshake) LocalAddr() net.Addr              { return &net.UDPAddr{} }
func (h *handshake) SetDeadline(at time.Time) error   { return h.SetReadDeadline(at) }
func (h *handshake) SetWriteDeadline(time.Time) error { return nil }
