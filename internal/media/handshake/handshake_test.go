package handshake

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/pion/dtls/v3"
	"github.com/pion/dtls/v3/pkg/crypto/selfsign"
	"github.com/pion/transport/v5/packetio"

	"github.com/lanternwork/lantern/internal/media/index"
)

// clientConn is a client's socket.
type clientConn struct {
	net.PacketConn
	input  *packetio.Buffer
	server Session
}

func (c clientConn) Receive(datagram []byte)           { _, _ = c.input.Write(datagram, nil) }
func (c clientConn) Close() error                      { return c.input.Close() }
func (c clientConn) LocalAddr() net.Addr               { return &net.UDPAddr{} }
func (c clientConn) SetReadDeadline(t time.Time) error { return c.input.SetReadDeadline(t) }
func (c clientConn) SetWriteDeadline(time.Time) error  { return nil }

func (c clientConn) ReadFrom(b []byte) (int, net.Addr, error) {
	n, _, err := c.input.Read(b, nil)
	return n, c.LocalAddr(), err
}

func (c clientConn) WriteTo(b []byte, _ net.Addr) (int, error) {
	c.server.Receive(b)
	return len(b), nil
}

func TestAClientGetsTheBestProfileThatItOffers(t *testing.T) {
	const gcm, counter, short = dtls.SRTP_AEAD_AES_128_GCM, dtls.SRTP_AES128_CM_HMAC_SHA1_80, dtls.SRTP_AES128_CM_HMAC_SHA1_32
	for name, c := range map[string]struct {
		offered []dtls.SRTPProtectionProfile
		size    int
	}{
		"a browser":       {[]dtls.SRTPProtectionProfile{counter, gcm}, index.KeysSize},
		"a stock stack":   {[]dtls.SRTPProtectionProfile{counter}, index.CounterKeysSize},
		"only short tags": {[]dtls.SRTPProtectionProfile{short}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			server, err := NewServer(func() func() { return func() {} })
			certificate, failure := selfsign.GenerateSelfSigned()
			if err != nil || failure != nil {
				t.Fatal(err, failure)
			}
			socket, agreed := clientConn{input: packetio.NewBuffer()}, make(chan []byte, 1)
			fingerprint := sha256.Sum256(certificate.Certificate[0])
			socket.server = server.Start(Client{
				Fingerprint: fingerprint[:], Send: socket.Receive,
				Agreed: func(keys index.Material, lastFlight [][]byte) {
					for _, datagram := range lastFlight {
						socket.Receive(datagram)
					}
					agreed <- keys.Bytes()
				},
				Failed: func(error) { agreed <- nil; _ = socket.Close() },
			})
			client, err := dtls.ClientWithOptions(socket, socket.LocalAddr(),
				dtls.WithCertificates(certificate), dtls.WithInsecureSkipVerify(true), dtls.WithSRTPProtectionProfiles(c.offered...))
			if err != nil {
				t.Fatal(err)
			}
			defer func() { _ = client.Close() }()
			var want []byte
			if client.HandshakeContext(t.Context()) == nil {
				state, _ := client.ConnectionState()
				want, _ = state.ExportKeyingMaterial("EXTRACTOR-dtls_srtp", nil, c.size)
			}
			if got := <-agreed; len(got) != c.size || !bytes.Equal(got, want) {
				t.Errorf("the server has the keys %x, and the client %x", got, want)
			}
		})
	}
}

// ffmpeg waits for a ClientHello, and version 8.0 draws its certificate's serial number from all 32-bit integers.
func TestAPassiveClientWithANegativeSerialNumberAgreesKeys(t *testing.T) {
	server, err := NewServer(func() func() { return func() {} })
	certificate, failure := selfsign.GenerateSelfSigned()
	if err != nil || failure != nil {
		t.Fatal(err, failure)
	}
	encoded := certificate.Certificate[0]
	// The number follows the version, its own tag and its length. Nobody checks the signature.
	encoded[bytes.Index(encoded, []byte{0xa0, 3, 2, 1, 2})+7] = 0x90
	socket, agreed := clientConn{input: packetio.NewBuffer()}, make(chan []byte, 1)
	fingerprint := sha256.Sum256(encoded)
	socket.server = server.Start(Client{
		Fingerprint: fingerprint[:], Passive: true, Send: socket.Receive,
		Agreed: func(keys index.Material, _ [][]byte) { agreed <- keys.Bytes() },
		Failed: func(err error) { t.Error(err); _ = socket.Close() },
	})
	client, err := dtls.ServerWithOptions(socket, socket.LocalAddr(),
		dtls.WithCertificates(certificate), dtls.WithSRTPProtectionProfiles(dtls.SRTP_AES128_CM_HMAC_SHA1_80))
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = client.Close() }()
	if err := client.HandshakeContext(t.Context()); err != nil {
		t.Fatal(err)
	}
	state, _ := client.ConnectionState()
	m, _ := state.ExportKeyingMaterial("EXTRACTOR-dtls_srtp", nil, index.CounterKeysSize)
	if got, want := <-agreed, slices.Concat(m[16:32], m[:16], m[46:], m[32:46]); !bytes.Equal(got, want) {
		t.Errorf("the worker has the keys %x, want the client's first: %x", got, want)
	}
}

// A handshake keeps all that it has been sent.
func TestAHandshakeThatIsSentTooMuchEndsAtOnce(t *testing.T) {
	for _, c := range []struct{ datagrams, size int }{{50, 1400}, {200, 25}} {
		server, err := NewServer(func() func() { return func() {} })
		if err != nil {
			t.Fatal(err)
		}
		failed := make(chan error, 1)
		session := server.Start(Client{Send: func([]byte) {}, Failed: func(err error) { failed <- err }})
		for range c.datagrams {
			session.Receive(append([]byte{22}, make([]byte, c.size-1)...))
		}
		select {
		case err := <-failed:
			if errors.Is(err, context.Canceled) {
				t.Errorf("it failed with no reason for the log: %v", err)
			}
		case <-time.After(Timeout / 2):
			t.Errorf("it goes on after %d datagrams of %d bytes", c.datagrams, c.size)
		}
	}
}
