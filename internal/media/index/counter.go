package index

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha1" //nolint:gosec // The profile's MAC, which collisions do not weaken.
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"hash"
)

const (
	counterSaltSize = 14
	counterTagSize  = 10

	// CounterKeysSize is the length of CounterKeys.
	CounterKeysSize = 2 * (keySize + counterSaltSize)
)

// CounterKeys is Keys for AES_CM_128_HMAC_SHA1_80, the profile that every WebRTC
// stack has (RFC 8827 section 6.5). It costs several times as much as AES-GCM.
type CounterKeys [CounterKeysSize]byte

// Bytes implements Material.
func (k *CounterKeys) Bytes() []byte { return k[:] }

// Derive implements Material.
func (k *CounterKeys) Derive() *Ciphers {
	return deriveCiphers(k[:], func(derive deriver, label byte) session {
		c := &counterMode{
			block: must(aes.NewCipher(derive(label, keySize))), mac: hmac.New(sha1.New, derive(label+1, sha1.Size)),
			salt: [counterSaltSize]byte(derive(label+2, counterSaltSize)), rtcp: label == rtcpLabel,
		}
		return session{aead: c, tagLast: true}
	})
}

// counterMode is RFC 3711's default transform in the shape of an AEAD. Its session has no salt, so
// a nonce is the bare SSRC and index. An SRTCP packet's last word goes between the ciphertext and the tag.
type counterMode struct {
	block cipher.Block
	mac   hash.Hash
	salt  [counterSaltSize]byte
	rtcp  bool
	// Scratch, which would escape to the heap if it were on the stack.
	counter, stream [aes.BlockSize]byte
	sum             [sha1.Size]byte
}

var errForged = errors.New("the tag does not match")

func (*counterMode) NonceSize() int { return saltSize }

func (c *counterMode) Overhead() int {
	if c.rtcp {
		return rtcpTrailer + counterTagSize
	}
	return counterTagSize
}

func (c *counterMode) Seal(dst, nonce, plain, associated []byte) []byte {
	start := len(dst)
	dst = c.appendXOR(dst, nonce, plain)
	if c.rtcp {
		dst = append(dst, associated[rtcpHeader:]...)
	}
	return append(dst, c.tag(nonce, associated, dst[start:])...)
}

// Open needs at least Overhead bytes.
func (c *counterMode) Open(dst, nonce, sealed, associated []byte) ([]byte, error) {
	end := len(sealed) - counterTagSize
	if !hmac.Equal(sealed[end:], c.tag(nonce, associated, sealed[:end])) {
		return nil, errForged
	}
	return c.appendXOR(dst, nonce, sealed[:len(sealed)-c.Overhead()]), nil
}

// appendXOR follows section 4.1.1. The standard library's CTR would allocate for each packet.
func (c *counterMode) appendXOR(dst, nonce, text []byte) []byte {
	copy(c.counter[:], c.salt[:])
	subtle.XORBytes(c.counter[2:], c.counter[2:], nonce)
	dst = append(dst, text...)
	out := dst[len(dst)-len(text):]
	for at := 0; at < len(out); at += aes.BlockSize {
		binary.BigEndian.PutUint16(c.counter[counterSaltSize:], uint16(at/aes.BlockSize))
		c.block.Encrypt(c.stream[:], c.counter[:])
		subtle.XORBytes(out[at:], out[at:], c.stream[:])
	}
	return dst
}

// tag follows section 4.2. An RTP packet's also covers the rollover count.
func (c *counterMode) tag(nonce, associated, body []byte) []byte {
	header, rollovers := associated, nonce[6:10]
	if c.rtcp {
		header, rollovers = associated[:len(associated)-rtcpTrailer], nil
	}
	c.mac.Reset()
	c.mac.Write(header)
	c.mac.Write(body)
	c.mac.Write(rollovers)
	return c.mac.Sum(c.sum[:0])[:counterTagSize]
}
