package dtls

import (
	"slices"

	"golang.org/x/crypto/cryptobyte"
)

var suites = []uint16{ecdsaSuite, rsaSuite}

// srtpAnswerSize holds one profile and no master key identifier, since none was offered (RFC 5764 section 4.1).
const srtpAnswerSize = 5

var errSRTPAnswer = mismatchError("the peer has chosen more than one SRTP profile, or a master key identifier")

// sendClientHello begins the transcript afresh, since a hello that has only fetched a cookie is no part of it.
func (h *Handshake) sendClientHello(cookie []byte) {
	h.transcript, h.expect = nil, h.takeServerHello
	h.send(clientHello, func(b *cryptobyte.Builder) {
		b.AddUint16(version)
		b.AddBytes(h.clientRandom)
		addShort(b) // It has no session id.
		addShort(b, cookie...)
		addList(b, suites...)
		addShort(b, 0) // It has no compression.
		b.AddUint16LengthPrefixed(func(b *cryptobyte.Builder) {
			addExtension(b, extGroups, func(b *cryptobyte.Builder) { addList(b, groups...) })
			addExtension(b, extSignatures, func(b *cryptobyte.Builder) { addList(b, schemes...) })
			addCommonExtensions(b, profiles, func(uint16) bool { return true })
		})
	})
}

func (h *Handshake) takeServerHello(m message) error {
	if m.kind == helloVerifyRequest {
		var cookie cryptobyte.String
		if !m.body.Skip(2) || !m.body.ReadUint8LengthPrefixed(&cookie) {
			return m.malformed()
		}
		h.answer(m)
		h.sendClientHello(cookie)
		return nil
	}
	if err := m.is(serverHello); err != nil {
		return err
	}
	hi, err := parseHello(m)
	if err != nil {
		return err
	}
	if !slices.Contains(suites, hi.suites[0]) {
		return mismatchError("the peer has chosen a cipher suite that it was not offered")
	}
	if len(hi.extensions[extSRTP]) > srtpAnswerSize {
		return errSRTPAnswer
	}
	h.serverRandom, h.expect = hi.random, h.takeCertificateAnd(h.takeServerKeyExchange)
	h.profile, err = hi.profile()
	return err
}

func (h *Handshake) takeServerKeyExchange(m message) error {
	if err := m.is(serverKeyExchange); err != nil {
		return err
	}
	var kind uint8
	var chosen uint16
	rest := m.body
	if !rest.ReadUint8(&kind) || kind != namedCurve || !rest.ReadUint16(&chosen) || !rest.ReadUint8LengthPrefixed((*cryptobyte.String)(&h.peerShare)) {
		return m.malformed()
	}
	parameters := m.body[:len(m.body)-len(rest)]
	if err := h.verify(append(h.randoms(), parameters...), rest); err != nil {
		return err
	}
	h.expect = h.takeServerHelloDone
	return h.makeShare([]group{group(chosen)})
}

func (h *Handshake) takeServerHelloDone(m message) error {
	if m.kind == certificateRequest && !h.wantsCertificate {
		h.wantsCertificate = true
		return nil
	}
	if err := m.is(serverHelloDone); err != nil {
		return err
	}
	h.answer(m)
	if h.wantsCertificate {
		h.sendCertificate()
	}
	h.send(clientKeyExchange, func(b *cryptobyte.Builder) { addShort(b, h.private.PublicKey().Bytes()...) })
	if err := h.deriveKeys(); err != nil {
		return err
	}
	if h.wantsCertificate {
		signature, err := h.sign(h.transcript)
		if err != nil {
			return err
		}
		h.send(certificateVerify, func(b *cryptobyte.Builder) { b.AddBytes(signature) })
	}
	h.sendFinished()
	h.expect = h.takeFinished
	return nil
}
