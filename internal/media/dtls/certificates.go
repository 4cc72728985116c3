package dtls

import (
	"bytes"
	"crypto"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"
)

const (
	// ownScheme is ECDSA with SHA-256, which every WebRTC stack must have.
	ownScheme = 0x0403
	// maxRSABits bounds the work that a peer can ask for.
	maxRSABits = 8192
)

// algorithms has the signature schemes that a peer may use, and schemes their numbers.
var (
	algorithms = map[uint16]x509.SignatureAlgorithm{
		ownScheme: x509.ECDSAWithSHA256, 0x0503: x509.ECDSAWithSHA384, 0x0603: x509.ECDSAWithSHA512, 0x0807: x509.PureEd25519,
		0x0401: x509.SHA256WithRSA, 0x0501: x509.SHA384WithRSA, 0x0601: x509.SHA512WithRSA,
		0x0804: x509.SHA256WithRSAPSS, 0x0805: x509.SHA384WithRSAPSS, 0x0806: x509.SHA512WithRSAPSS,
	}
	schemes = slices.Sorted(maps.Keys(algorithms))
)

func (h *Handshake) sendCertificate() {
	h.send(certificate, func(b *cryptobyte.Builder) {
		b.AddUint24LengthPrefixed(func(b *cryptobyte.Builder) {
			b.AddUint24LengthPrefixed(func(b *cryptobyte.Builder) { b.AddBytes(h.cfg.Certificate) })
		})
	})
}

// takeCertificateAnd checks the fingerprint, since no authority signs a peer's certificate.
func (h *Handshake) takeCertificateAnd(then func(message) error) func(message) error {
	return func(m message) (err error) {
		if err := m.is(certificate); err != nil {
			return err
		}
		var chain, first cryptobyte.String
		shown := m.body.ReadUint24LengthPrefixed(&chain) && chain.ReadUint24LengthPrefixed(&first)
		if sum := sha256.Sum256(first); !shown || !bytes.Equal(sum[:], h.cfg.Fingerprint) {
			return mismatchError("the certificate does not match the fingerprint in the join")
		}
		h.expect = then
		h.peerKey, err = publicKeyOf(first)
		return err
	}
}

// publicKeyOf reads nothing else of a certificate. Some stacks get the rest wrong, as ffmpeg 8.0 does the serial number.
func publicKeyOf(der cryptobyte.String) (crypto.PublicKey, error) {
	var fields, info cryptobyte.String
	ok := der.ReadASN1(&fields, asn1.SEQUENCE) && fields.ReadASN1(&fields, asn1.SEQUENCE) &&
		fields.SkipOptionalASN1(asn1.Tag(0).Constructed().ContextSpecific()) && fields.SkipASN1(asn1.INTEGER)
	for range [...]string{"signature", "issuer", "validity", "subject"} {
		ok = ok && fields.SkipASN1(asn1.SEQUENCE)
	}
	if !ok || !fields.ReadASN1Element(&info, asn1.SEQUENCE) {
		return nil, errors.New("the certificate is malformed")
	}
	key, err := x509.ParsePKIXPublicKey(info)
	if large, isRSA := key.(*rsa.PublicKey); isRSA && large.N.BitLen() > maxRSABits {
		return nil, fmt.Errorf("the certificate's key has over %d bits", maxRSABits)
	}
	return key, err
}

// sign returns a signature after its scheme and length. It uses no randomness, as in RFC 6979.
func (h *Handshake) sign(data []byte) ([]byte, error) {
	digest := sha256.Sum256(data)
	signature, err := h.cfg.Key.Sign(nil, digest[:], crypto.SHA256)
	return append(binary.BigEndian.AppendUint32(nil, ownScheme<<16|uint32(len(signature))), signature...), err
}

// verify takes a signature of the peer's, in the form that sign returns.
func (h *Handshake) verify(data []byte, signed cryptobyte.String) error {
	var scheme uint16
	var signature cryptobyte.String
	if !signed.ReadUint16(&scheme) || !signed.ReadUint16LengthPrefixed(&signature) {
		return errors.New("the peer's signature is malformed")
	}
	if err := (&x509.Certificate{PublicKey: h.peerKey}).CheckSignature(algorithms[scheme], data, signature); err != nil {
		return fmt.Errorf("the peer does not hold its certificate's key: %w", err)
	}
	return nil
}
