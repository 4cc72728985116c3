// Package dtls is the DTLS 1.2 handshake that WebRTC needs (RFC 6347, 5764 and 8827), in either role.
//
// It is pure: all that a handshake sends follows from its Config and the datagrams that it is given. So another
// process can take one over by giving it the same. It has one kind of cipher suite, ECDHE with AES-128-GCM and the
// extended master secret, and no resumption, renegotiation or application data. journal/join-cost.md says why it is not a library's.
package dtls

import (
	"bytes"
	"crypto"
	"crypto/ecdh"
	"crypto/ecdsa"
	"crypto/hmac"
	"errors"
	"fmt"

	"golang.org/x/crypto/cryptobyte"
)

// Profile is an SRTP protection profile.
type Profile uint16

// The profiles that a handshake can agree.
const (
	CounterProfile Profile = 0x0001 // SRTP_AES128_CM_HMAC_SHA1_80
	GCMProfile     Profile = 0x0007 // SRTP_AEAD_AES_128_GCM
)

// profiles are in order of preference.
var profiles = []Profile{GCMProfile, CounterProfile}

// Identity is a certificate, and its key on P-256.
type Identity struct {
	Certificate []byte
	Key         *ecdsa.PrivateKey
}

// Config describes one end of a handshake.
type Config struct {
	Identity
	// Client says that this end begins.
	Client bool
	// Fingerprint is the SHA-256 of the certificate that the peer must show.
	Fingerprint []byte
	// Seed gives all of this end's secrets. It must be drawn at random for each peer.
	Seed [32]byte
	// Moves counts the processes that have had the handshake before. Each numbers its records above theirs.
	Moves uint32
}

// Handshake is one end of a handshake. After an error only Refusal may be called.
type Handshake struct {
	cfg Config
	in  inbound
	out outbound
	// expect takes the peer's next message. It is nil once the keys are agreed.
	expect func(message) error
	// transcript has all messages so far, each as if it had been one fragment.
	transcript []byte
	// answered is the number of the message that the present flight answers, or -1. Due says that the flight is to be sent.
	answered int
	due      bool

	clientRandom, serverRandom []byte
	profile                    Profile
	group                      group
	private                    *ecdh.PrivateKey
	// peerKey signs, and peerShare is the peer's half of the key exchange.
	peerKey   crypto.PublicKey
	peerShare []byte
	// wantsCertificate says that the server has asked for the client's.
	wantsCertificate bool
	master           []byte
	records          RecordKeys
}

// New begins a handshake. A client's first Flight is then ready.
func New(cfg Config) *Handshake {
	h := &Handshake{cfg: cfg, answered: -1, out: newOutbound(uint64(cfg.Moves))}
	random := prf(cfg.Seed[:], "hello random", nil, randomSize)
	if cfg.Client {
		h.clientRandom = random
		h.sendClientHello(nil)
	} else {
		h.serverRandom, h.expect = random, h.takeClientHello
	}
	return h
}

// Receive takes a datagram, and may keep parts of it. It reports whether Flight should now be sent, because that is new or was lost.
// What is no part of a handshake is ignored.
func (h *Handshake) Receive(datagram []byte) (send bool, err error) {
	h.due = false
	repeated, err := h.in.add(datagram, h.answered)
	for err == nil && !h.Done() {
		m, found := h.in.next()
		if !found {
			break
		}
		err = h.take(m)
	}
	return h.due || repeated && !h.Done(), err
}

// Done reports that the keys are agreed. A server must still send its last Flight.
func (h *Handshake) Done() bool { return h.expect == nil }

// Finishing reports that this end has said all, so that the peer may be done.
func (h *Handshake) Finishing() bool { return h.cfg.Client && h.master != nil }

// Conclude ends a handshake that is Finishing without the peer's last flight, as in RFC 7918. The peer has signed its share,
// and the keys cover the transcript, so nobody else has them.
func (h *Handshake) Conclude() {
	if h.Finishing() {
		h.expect = nil
	}
}

// Flight returns a datagram with this end's latest messages, or nil if it has none.
func (h *Handshake) Flight() []byte { return h.out.datagram() }

// mismatchError is about what the peer is or offers, so that no new try could do better.
type mismatchError string

func (e mismatchError) Error() string { return string(e) }

// Refusal returns the alert that tells the peer of an error of Receive's, or nil. An alert ends the peer's
// handshake for good, so there is none for what a stray datagram could have caused.
func (h *Handshake) Refusal(err error) []byte {
	if !errors.As(err, new(mismatchError)) {
		return nil
	}
	return appendRecord(nil, alert, h.out.clear, fatalAlert, handshakeFailure)
}

func (h *Handshake) take(m message) error {
	if m.sealed != (m.kind == finished) {
		return fmt.Errorf("message %d has come in the wrong epoch", m.kind)
	}
	m.before = len(h.transcript)
	h.transcript = m.appendTo(h.transcript)
	return h.expect(m)
}

// answer begins a flight. The peer's next messages follow from that, so any that have come already are of another handshake.
func (h *Handshake) answer(m message) {
	clear(h.in.partial[:])
	h.out.flight, h.answered, h.due = nil, int(m.number), true
}

// send adds a message to the flight.
func (h *Handshake) send(kind messageKind, write cryptobyte.BuilderContinuation) {
	b := cryptobyte.NewBuilder(make([]byte, 0, 128))
	write(b)
	m := message{kind: kind, number: h.out.sent, sealed: kind == finished, body: b.BytesOrPanic()} // No field can outgrow its length.
	h.out.flight, h.out.sent = append(h.out.flight, m), h.out.sent+1
	h.transcript = m.appendTo(h.transcript)
}

func (h *Handshake) sendFinished() {
	h.send(finished, func(b *cryptobyte.Builder) { b.AddBytes(h.verifyData(h.cfg.Client, h.transcript)) })
}

func (h *Handshake) takeFinished(m message) error {
	if err := m.is(finished); err != nil {
		return err
	}
	if !hmac.Equal(m.body, h.verifyData(!h.cfg.Client, h.transcript[:m.before])) {
		return errors.New("the peer has seen another handshake")
	}
	if !h.cfg.Client {
		h.answer(m)
		h.sendFinished()
	}
	h.expect = nil
	return nil
}

// randoms returns the client's and then the server's.
func (h *Handshake) randoms() []byte { return append(bytes.Clone(h.clientRandom), h.serverRandom...) }
