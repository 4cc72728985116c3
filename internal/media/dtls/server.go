package dtls

import (
	"slices"

	"golang.org/x/crypto/cryptobyte"
)

// The kinds of certificate that a client may show.
const rsaSign, ecdsaSign = 1, 64

// takeClientHello asks for no cookie. STUN has proved the address already, so that would only cost a round trip.
func (h *Handshake) takeClientHello(m message) error {
	if err := m.is(clientHello); err != nil {
		return err
	}
	hi, err := parseHello(m)
	if err != nil {
		return err
	}
	if err := h.choose(hi); err != nil {
		return err
	}
	h.answer(m)
	h.sendServerHello(hi)
	h.sendCertificate()
	if err := h.sendServerKeyExchange(); err != nil {
		return err
	}
	h.send(certificateRequest, func(b *cryptobyte.Builder) {
		addShort(b, ecdsaSign, rsaSign)
		addList(b, schemes...)
		b.AddUint16(0) // It names no authority.
	})
	h.send(serverHelloDone, func(*cryptobyte.Builder) {})
	h.expect = h.takeCertificateAnd(h.takeClientKeyExchange)
	return nil
}

func (h *Handshake) choose(hi hello) (err error) {
	if !slices.Contains(hi.suites, ecdsaSuite) {
		return mismatchError("the peer lacks TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256")
	}
	if h.profile, err = hi.profile(); err != nil {
		return err
	}
	offered := groups
	if hi.has(extGroups) {
		offered = list[group](hi.extensions[extGroups])
	}
	h.clientRandom = hi.random
	return h.makeShare(offered)
}

func (h *Handshake) sendServerHello(hi hello) {
	offered := func(extension uint16) bool {
		return hi.has(extension) || extension == extRenegotiation && slices.Contains(hi.suites, renegotiationSuite)
	}
	h.send(serverHello, func(b *cryptobyte.Builder) {
		b.AddUint16(version)
		b.AddBytes(h.serverRandom)
		addShort(b) // It has no session id.
		b.AddUint16(ecdsaSuite)
		b.AddUint8(0) // It has no compression.
		b.AddUint16LengthPrefixed(func(b *cryptobyte.Builder) { addCommonExtensions(b, []Profile{h.profile}, offered) })
	})
}

func (h *Handshake) sendServerKeyExchange() error {
	share := h.private.PublicKey().Bytes()
	parameters := append([]byte{namedCurve, byte(h.group >> 8), byte(h.group), byte(len(share))}, share...)
	signature, err := h.sign(append(h.randoms(), parameters...))
	h.send(serverKeyExchange, func(b *cryptobyte.Builder) { b.AddBytes(slices.Concat(parameters, signature)) })
	return err
}

func (h *Handshake) takeClientKeyExchange(m message) error {
	if err := m.is(clientKeyExchange); err != nil {
		return err
	}
	if !m.body.ReadUint8LengthPrefixed((*cryptobyte.String)(&h.peerShare)) {
		return m.malformed()
	}
	h.expect = h.takeCertificateVerify
	return h.deriveKeys()
}

func (h *Handshake) takeCertificateVerify(m message) error {
	if err := m.is(certificateVerify); err != nil {
		return err
	}
	h.expect = h.takeFinished
	return h.verify(h.transcript[:m.before], m.body)
}
