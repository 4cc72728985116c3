package index

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"fmt"
	"slices"
)

const (
	keySize  = 16
	saltSize = 12
	tagSize  = 16

	// KeysSize is the length of a transport's keying material.
	KeysSize = 2 * (keySize + saltSize)

	// An SRTCP packet leaves its first header in the clear, and ends in a word
	// with a flag and its index (RFC 7714 section 9).
	rtcpHeader, rtcpTrailer = 8, 4
	rtcpEncrypted           = 1 << 31
)

// Keys is the material that DTLS exports for AEAD_AES_128_GCM: the client's
// key, the server's, then their salts (RFC 5764 section 4.2).
type Keys [KeysSize]byte

type side int

const (
	clientSide side = iota
	serverSide
)

// The labels of the session keys; the next two are of each one's MAC and salt
// (RFC 3711 section 4.3.1).
const (
	rtpLabel  = 0
	rtcpLabel = 3
)

// session is a cipher under one session key, as SRTP uses AES-GCM (RFC 7714). It
// keeps no record of streams: the caller gives the exact index of each packet.
type session struct {
	aead cipher.AEAD
	salt [saltSize]byte
	// tagLast says that the cipher itself puts an SRTCP packet's last word ahead of the tag.
	tagLast bool
	// Scratch, which would escape to the heap if it were on the stack.
	nonce, associated [saltSize]byte
}

// Ciphers are a transport's session keys, for one Sender and one Receiver. Deriving them is
// much of a takeover's work, and can be done ahead, since alone they encrypt nothing.
type Ciphers struct{ send, sendRTCP, receive, receiveRTCP session }

// Material is a transport's keys, under either profile.
type Material interface {
	Derive() *Ciphers
	// Bytes returns what Parse takes.
	Bytes() []byte
}

// Parse tells the profile of keying material by its length.
func Parse(material []byte) (Material, error) {
	switch len(material) {
	case KeysSize:
		return (*Keys)(material), nil
	case CounterKeysSize:
		return (*CounterKeys)(material), nil
	}
	return nil, fmt.Errorf("no SRTP profile has keys of %d bytes", len(material))
}

// SwapSides reorders the material of a handshake in which the worker was the DTLS client, so that its keys stand where the server's do.
func SwapSides(material []byte) []byte {
	keys, salts := material[:2*keySize], material[2*keySize:]
	return slices.Concat(keys[keySize:], keys[:keySize], salts[len(salts)/2:], salts[:len(salts)/2])
}

// Bytes implements Material.
func (k *Keys) Bytes() []byte { return k[:] }

// Derive implements Material.
func (k *Keys) Derive() *Ciphers {
	return deriveCiphers(k[:], func(derive deriver, label byte) session {
		return session{aead: must(cipher.NewGCM(must(aes.NewCipher(derive(label, keySize))))), salt: [saltSize]byte(derive(label+2, saltSize))}
	})
}

// deriver returns the key of a label (RFC 3711 section 4.3).
type deriver func(label byte, size int) []byte

func deriveCiphers(material []byte, open func(derive deriver, label byte) session) *Ciphers {
	saltSize := len(material)/2 - keySize
	sessions := func(s side) (rtp, rtcp session) {
		master := must(aes.NewCipher(material[int(s)*keySize:][:keySize]))
		derive := func(label byte, size int) []byte {
			key := make([]byte, 2*aes.BlockSize)
			for at := 0; at < size; at += aes.BlockSize {
				block := key[at:][:aes.BlockSize]
				copy(block, material[2*keySize+int(s)*saltSize:][:saltSize])
				block[7], block[15] = block[7]^label, byte(at/aes.BlockSize)
				master.Encrypt(block, block)
			}
			return key[:size]
		}
		return open(derive, rtpLabel), open(derive, rtcpLabel)
	}
	c := &Ciphers{}
	c.send, c.sendRTCP = sessions(serverSide)
	c.receive, c.receiveRTCP = sessions(clientSide)
	return c
}

// must is for calls that fail only on a wrong length, which the types rule out.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// nonceFor is the salt XOR two zero bytes, the SSRC and the 48-bit index.
func (s *session) nonceFor(ssrc uint32, index uint64) []byte {
	binary.BigEndian.PutUint32(s.nonce[:], binary.BigEndian.Uint32(s.salt[:])^ssrc>>16)
	binary.BigEndian.PutUint64(s.nonce[4:], binary.BigEndian.Uint64(s.salt[4:])^uint64(ssrc)<<48^index)
	return s.nonce[:]
}

// seal encrypts all after the header in place, and appends the tag.
func (s *session) seal(ssrc uint32, index uint64, packet []byte, header int, associated []byte) []byte {
	return s.aead.Seal(packet[:header], s.nonceFor(ssrc, index), packet[header:], associated)
}

// rtcpAssociated is what an SRTCP packet authenticates without encrypting.
func (s *session) rtcpAssociated(packet []byte, trailer uint32) []byte {
	copy(s.associated[:rtcpHeader], packet)
	binary.BigEndian.PutUint32(s.associated[rtcpHeader:], trailer)
	return s.associated[:]
}

// headerSize returns the length of an RTP header with its CSRCs and extension,
// which may be more than the packet has. The packet has at least 12 bytes.
func headerSize(packet []byte) int {
	const extension = 0x10
	size := 12 + 4*int(packet[0]&0x0f)
	if packet[0]&extension == 0 {
		return size
	}
	if len(packet) < size+4 {
		return size + 4
	}
	return size + 4 + 4*int(binary.BigEndian.Uint16(packet[size+2:]))
}
