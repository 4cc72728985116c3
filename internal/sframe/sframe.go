// Package sframe encrypts Opus and VP8 frames end to end, by SFrame (RFC 9605). Only clients use it.
// This file has the RFC's part, and frames.go has what the RFC leaves to an application.
// sdk/js/src/sframe does the same in a browser.
package sframe

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
)

const (
	// suite is AES_128_GCM_SHA256_128.
	suite              = 4
	keySize, nonceSize = 16, 12
	// extended is the bit of a header's four-bit field which says that the rest is a length, and not the value.
	extended = 8
)

// header names the key and the nonce of one ciphertext (section 4.3).
type header struct{ kid, counter uint64 }

func (h header) append(b []byte) []byte {
	at := len(b)
	b = append(b, 0)
	for _, value := range [...]uint64{h.kid, h.counter} {
		field := byte(value)
		if value >= extended {
			size := (bits.Len64(value) + 7) / 8
			field = extended | byte(size-1)
			for i := size - 1; i >= 0; i-- {
				b = append(b, byte(value>>(8*i)))
			}
		}
		b[at] = b[at]<<4 | field
	}
	return b
}

// parseHeader returns the header at the start of a ciphertext and its size, which is 0 if it is cut short.
func parseHeader(b []byte) (h header, size int) {
	if len(b) == 0 {
		return header{}, 0
	}
	values, size := [...]uint64{uint64(b[0] >> 4), uint64(b[0] & 0xf)}, 1
	for i, field := range values {
		if field < extended {
			continue
		}
		end := size + int(field-extended) + 1
		if end > len(b) {
			return header{}, 0
		}
		for values[i] = 0; size < end; size++ {
			values[i] = values[i]<<8 | uint64(b[size])
		}
	}
	return header{values[0], values[1]}, size
}

// context has the key and the salt of one KID (section 4.4.2). It is not safe for concurrent use.
type context struct {
	kid  uint64
	aead cipher.AEAD
	salt [nonceSize]byte
	// These spare each frame two allocations.
	nonce [nonceSize]byte
	aad   []byte
}

func newContext(baseKey []byte, kid uint64) *context {
	label := string(binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(nil, kid), suite))
	block := must(aes.NewCipher(derive(baseKey, "SFrame 1.0 Secret key "+label, keySize)))
	return &context{kid: kid, aead: must(cipher.NewGCM(block)), salt: [nonceSize]byte(derive(baseKey, "SFrame 1.0 Secret salt "+label, nonceSize))}
}

func derive(baseKey []byte, label string, size int) []byte {
	return must(hkdf.Key(sha256.New, baseKey, nil, label, size))
}

// must is for calls that fail only for a wrong size, where every size is a constant.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (c *context) prepare(counter uint64, header, metadata []byte) {
	c.nonce = c.salt
	binary.BigEndian.PutUint64(c.nonce[4:], binary.BigEndian.Uint64(c.salt[4:])^counter)
	c.aad = append(append(c.aad[:0], header...), metadata...)
}

// seal appends a ciphertext (section 4.4.3).
func (c *context) seal(dst []byte, counter uint64, metadata, plaintext []byte) []byte {
	start := len(dst)
	dst = header{c.kid, counter}.append(dst)
	c.prepare(counter, dst[start:], metadata)
	return c.aead.Seal(dst, c.nonce[:], plaintext, c.aad)
}

// open appends the plaintext of a ciphertext (section 4.4.4).
func (c *context) open(dst, metadata, ciphertext []byte) ([]byte, error) {
	h, size := parseHeader(ciphertext)
	c.prepare(h.counter, ciphertext[:size], metadata)
	return c.aead.Open(dst, c.nonce[:], ciphertext[size:], c.aad)
}
