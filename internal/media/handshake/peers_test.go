package handshake

import (
	"bytes"
	"context"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pion/dtls/v3"
	curves "github.com/pion/dtls/v3/pkg/crypto/elliptic"
	"github.com/pion/dtls/v3/pkg/crypto/selfsign"
	"github.com/pion/transport/v5/packetio"

	"github.com/lanternwork/lantern/internal/media/index"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// meeting is a handshake with pion's, which may lose one datagram and move to another worker before one.
// Both are counted in the two directions together. It is the Session that pion is given.
type meeting struct {
	Session
	passive      bool
	key          crypto.Signer
	options      []dtls.Option
	loses, moves int

	mu         sync.Mutex
	passed     int
	start      func(*Progress)
	lastFlight [][]byte
}

func (m *meeting) passes() bool {
	m.passed++
	if m.passed == m.moves && m.lastFlight == nil {
		m.Cancel()
		m.start(new(m.Progress()))
	}
	return m.passed != m.loses
}

func (m *meeting) play(t *testing.T) {
	shared := &Shared{MACs: func([]byte) [][sha256.Size]byte { return make([][sha256.Size]byte, 1) }}
	certificate := must(selfsign.SelfSign(m.key))
	fingerprint := sha256.Sum256(certificate.Certificate[0])
	input, agreed := packetio.NewBuffer(), make(chan []byte, 2)
	socket := clientConn{input: input}
	send := func(datagrams ...[]byte) {
		for _, datagram := range datagrams {
			if m.passes() {
				_, _ = input.Write(datagram, nil)
			}
		}
	}
	m.start = func(begun *Progress) {
		m.Session = must(NewServer(func() func() { return func() {} })).Start(Client{
			Fingerprint: fingerprint[:], Passive: m.passive, Shared: shared, Begun: begun,
			Send: func(datagram []byte) { m.locked(func() { send(datagram) }) },
			Agreed: func(keys index.Material, lastFlight [][]byte) {
				m.locked(func() { m.lastFlight = lastFlight; send(lastFlight...) })
				agreed <- keys.Bytes()
			},
			Failed: func(err error) {
				if !errors.Is(err, context.Canceled) {
					t.Error(err)
					agreed <- nil
				}
			},
		})
	}
	socket.server = receiver{receive: func(datagram []byte) {
		m.locked(func() {
			if m.passes() {
				m.Receive(datagram)
				send(m.lastFlight...)
			}
		})
	}}
	m.locked(func() { m.start(nil) })
	conn := m.dial(socket, dtls.WithCertificates(certificate), dtls.WithSRTPProtectionProfiles(dtls.SRTP_AEAD_AES_128_GCM))
	defer func() { _ = conn.Close() }()
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	defer cancel()
	if err := conn.HandshakeContext(ctx); err != nil {
		t.Fatal(err)
	}
	state, _ := conn.ConnectionState()
	want := must(state.ExportKeyingMaterial("EXTRACTOR-dtls_srtp", nil, index.KeysSize))
	if m.passive {
		want = index.SwapSides(want)
	}
	if got := <-agreed; !bytes.Equal(got, want) {
		t.Errorf("the worker has the keys %x, and pion %x", got, want)
	}
}

func (m *meeting) locked(f func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	f()
}

func (m *meeting) dial(socket clientConn, options ...dtls.Option) *dtls.Conn {
	asClient, asServer := []dtls.ClientOption{dtls.WithInsecureSkipVerify(true)}, []dtls.ServerOption{dtls.WithClientAuth(dtls.RequireAnyClientCert)}
	for _, option := range append(options, m.options...) {
		asClient, asServer = append(asClient, option), append(asServer, option)
	}
	if m.passive {
		return must(dtls.ServerWithOptions(socket, socket.LocalAddr(), asServer...))
	}
	return must(dtls.ClientWithOptions(socket, socket.LocalAddr(), asClient...))
}

type receiver struct {
	Session
	receive func([]byte)
}

func (r receiver) Receive(datagram []byte) { r.receive(datagram) }

func inBothRoles(t *testing.T, name string, plan func() *meeting) {
	for _, passive := range []bool{false, true} {
		t.Run(fmt.Sprint(name, ", passive ", passive), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				m := plan()
				m.passive = passive
				m.play(t)
				time.Sleep(Timeout)
			})
		})
	}
}

func TestEveryKindOfKeyAndCurveAndSmallFragments(t *testing.T) {
	_, edwards, _ := ed25519.GenerateKey(rand.Reader)
	keys := []crypto.Signer{
		must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)), must(ecdsa.GenerateKey(elliptic.P384(), rand.Reader)), must(rsa.GenerateKey(rand.Reader, 2048)), edwards,
	}
	for _, key := range keys {
		for _, curve := range []curves.Curve{curves.P256, curves.P384, curves.X25519} {
			inBothRoles(t, fmt.Sprintf("%T on %v", key, curve), func() *meeting {
				return &meeting{key: key, options: []dtls.Option{dtls.WithEllipticCurves(curve), dtls.WithMTU(100)}}
			})
		}
	}
}

func TestAHandshakeOutlastsAnyLossAndAMoveAtAnyStep(t *testing.T) {
	const datagrams = 7
	key := must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	for loses := range datagrams {
		for moves := range datagrams {
			inBothRoles(t, fmt.Sprint("loss of ", loses, ", move before ", moves), func() *meeting { return &meeting{key: key, loses: loses, moves: moves} })
		}
	}
}

func TestASilentClientsHandshakeEndsInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began, failed, sent := time.Now(), make(chan error), 0
		must(NewServer(func() func() { return func() {} })).Start(Client{Passive: true, Send: func([]byte) { sent++ }, Failed: func(err error) { failed <- err }})
		if err := <-failed; !errors.Is(err, context.DeadlineExceeded) || time.Since(began) != Timeout || sent != 6 {
			t.Errorf("after %v and %d hellos it has failed with %v", time.Since(began), sent, err)
		}
	})
}

func TestADistantEncoderIsSentNothingOnceItIsDone(t *testing.T) {
	meetEncoder(t, func(lastFlight []byte) []byte { return lastFlight })
}

func TestAnEncodersMediaStandsInForItsLostLastFlight(t *testing.T) {
	meetEncoder(t, func([]byte) []byte { return []byte{0x80, 111, 0, 1} })
}

// meetEncoder has one datagram arrive once the encoder is done.
func meetEncoder(t *testing.T, arrives func(lastFlight []byte) []byte) {
	const roundTrip = 900 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		server, shared := must(NewServer(func() func() { return func() {} })), &Shared{MACs: func([]byte) [][sha256.Size]byte { return make([][sha256.Size]byte, 1) }}
		var worker, encoder Session
		var done atomic.Bool
		started := make(chan struct{})
		encoder = server.Start(Client{
			Fingerprint: shared.Fingerprint(), Failed: func(err error) { t.Error(err) },
			Send: func(datagram []byte) { worker.Receive(datagram) },
			Agreed: func(_ index.Material, lastFlight [][]byte) {
				done.Store(true)
				time.AfterFunc(roundTrip, func() { worker.Receive(arrives(lastFlight[0])) })
			},
		})
		worker = server.Start(Client{
			Fingerprint: server.Fingerprint, Passive: true, Shared: shared, Failed: func(err error) { t.Error(err) }, Agreed: func(index.Material, [][]byte) {},
			Send: func(datagram []byte) {
				<-started
				if done.Load() {
					t.Error("it is sent a flight again")
				}
				encoder.Receive(datagram)
			},
		})
		close(started)
		time.Sleep(Timeout)
		if server.Completed.Load() != 2 {
			t.Error("the handshake has not ended")
		}
	})
}

func TestAClientThatIsRefusedIsToldAtOnce(t *testing.T) {
	for _, passive := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			began, socket := time.Now(), clientConn{input: packetio.NewBuffer()}
			socket.server = must(NewServer(func() func() { return func() {} })).Start(Client{
				Fingerprint: []byte("another certificate's"), Passive: passive, Send: socket.Receive, Failed: func(error) {},
			})
			m := &meeting{passive: passive}
			conn := m.dial(socket, dtls.WithCertificates(must(selfsign.GenerateSelfSigned())), dtls.WithSRTPProtectionProfiles(dtls.SRTP_AEAD_AES_128_GCM))
			defer func() { _ = conn.Close() }()
			ctx, cancel := context.WithTimeout(t.Context(), Timeout)
			defer cancel()
			if err := conn.HandshakeContext(ctx); err == nil || time.Since(began) > 0 {
				t.Errorf("passive %v: after %v it has the error %v", passive, time.Since(began), err)
			}
		})
	}
}
