package dtls

import (
	"encoding/binary"
	"fmt"
	"slices"

	"golang.org/x/crypto/cryptobyte"
)

type messageKind uint8

const (
	clientHello        messageKind = 1
	serverHello        messageKind = 2
	helloVerifyRequest messageKind = 3
	certificate        messageKind = 11
	serverKeyExchange  messageKind = 12
	certificateRequest messageKind = 13
	serverHelloDone    messageKind = 14
	certificateVerify  messageKind = 15
	clientKeyExchange  messageKind = 16
	finished           messageKind = 20
)

// The extensions of a hello.
const (
	extGroups               = 10
	extPointFormats         = 11
	extSignatures           = 13
	extSRTP                 = 14
	extExtendedMasterSecret = 23
	extRenegotiation        = 0xff01
)

const (
	// version is DTLS 1.2. Later ones have lower numbers.
	version    = 0xfefd
	randomSize = 32

	ecdsaSuite = 0xc02b // TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256
	rsaSuite   = 0xc02f // TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256
	// renegotiationSuite stands for an empty extRenegotiation (RFC 5746).
	renegotiationSuite = 0x00ff
)

// message is a whole handshake message.
type message struct {
	kind   messageKind
	number uint16
	// sealed says that it travels in epoch 1, under the new keys.
	sealed bool
	body   cryptobyte.String
	// before is the length of the transcript without it.
	before int
}

func (m message) appendTo(b []byte) []byte {
	length := uint32(len(m.body))
	b = binary.BigEndian.AppendUint32(b, uint32(m.kind)<<24|length)
	b = binary.BigEndian.AppendUint64(b, uint64(m.number)<<48|uint64(length))
	return append(b, m.body...)
}

func (m message) is(kind messageKind) error {
	if m.kind != kind {
		return fmt.Errorf("message %d has come in place of %d", m.kind, kind)
	}
	return nil
}

func (m message) malformed() error { return fmt.Errorf("message %d is malformed", m.kind) }

// hello is what either end's first message offers or chooses.
type hello struct {
	random []byte
	suites []uint16
	// extensions has the contents of each by its type.
	extensions map[uint16]cryptobyte.String
}

func parseHello(m message) (hello, error) {
	var offered uint16
	var ignored, suites, extensions cryptobyte.String
	s, hi := m.body, hello{extensions: map[uint16]cryptobyte.String{}}
	ok := s.ReadUint16(&offered) && s.ReadBytes(&hi.random, randomSize) && s.ReadUint8LengthPrefixed(&ignored)
	if m.kind == clientHello { // It has a cookie, and lists its suites and its kinds of compression.
		ok = ok && s.ReadUint8LengthPrefixed(&ignored) && s.ReadUint16LengthPrefixed(&suites) && s.ReadUint8LengthPrefixed(&ignored)
	} else {
		ok = ok && s.ReadBytes((*[]byte)(&suites), 2) && s.Skip(1)
	}
	ok = ok && (s.Empty() || s.ReadUint16LengthPrefixed(&extensions))
	for ok && !extensions.Empty() {
		var kind uint16
		var contents cryptobyte.String
		ok = extensions.ReadUint16(&kind) && extensions.ReadUint16LengthPrefixed(&contents)
		hi.extensions[kind] = contents
	}
	hi.suites = numbers[uint16](suites)
	switch {
	case !ok:
		return hi, m.malformed()
	case offered > version:
		return hi, mismatchError("the peer lacks DTLS 1.2")
	case !hi.has(extExtendedMasterSecret):
		return hi, mismatchError("the peer lacks the extended master secret of RFC 7627")
	}
	return hi, nil
}

func (hi hello) has(extension uint16) bool {
	_, found := hi.extensions[extension]
	return found
}

// list returns the numbers that an extension begins with, or none if it is malformed.
func list[T ~uint16](extension cryptobyte.String) []T {
	var items cryptobyte.String
	extension.ReadUint16LengthPrefixed(&items)
	return numbers[T](items)
}

func numbers[T ~uint16](s cryptobyte.String) (all []T) {
	for n := uint16(0); s.ReadUint16(&n); {
		all = append(all, T(n))
	}
	return all
}

// best returns the first of this end's choices that the peer has too.
func best[T comparable](own, peers []T) (choice T, found bool) {
	if i := slices.IndexFunc(own, func(each T) bool { return slices.Contains(peers, each) }); i >= 0 {
		return own[i], true
	}
	return choice, false
}

func (hi hello) profile() (Profile, error) {
	if profile, found := best(profiles, list[Profile](hi.extensions[extSRTP])); found {
		return profile, nil
	}
	return 0, mismatchError("the peer offers neither SRTP_AEAD_AES_128_GCM nor SRTP_AES128_CM_HMAC_SHA1_80")
}

func addList[T ~uint16](b *cryptobyte.Builder, items ...T) {
	b.AddUint16(uint16(2 * len(items)))
	for _, item := range items {
		b.AddUint16(uint16(item))
	}
}

// addShort adds up to 255 bytes, after their length.
func addShort(b *cryptobyte.Builder, contents ...byte) {
	b.AddUint8(uint8(len(contents)))
	b.AddBytes(contents)
}

func addExtension(b *cryptobyte.Builder, kind uint16, write cryptobyte.BuilderContinuation) {
	b.AddUint16(kind)
	b.AddUint16LengthPrefixed(write)
}

// addCommonExtensions adds those that both ends send, if the peer may be sent them.
func addCommonExtensions(b *cryptobyte.Builder, offer []Profile, allowed func(extension uint16) bool) {
	const uncompressed = 0
	addExtension(b, extExtendedMasterSecret, func(*cryptobyte.Builder) {})
	addExtension(b, extSRTP, func(b *cryptobyte.Builder) {
		addList(b, offer...)
		addShort(b) // It has no master key identifier.
	})
	if allowed(extPointFormats) {
		addExtension(b, extPointFormats, func(b *cryptobyte.Builder) { addShort(b, uncompressed) })
	}
	if allowed(extRenegotiation) {
		addExtension(b, extRenegotiation, func(b *cryptobyte.Builder) { addShort(b) })
	}
}
