package sframe

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

const (
	// KeySize is the length of an application's key.
	KeySize = 32
	// MaxKeys is how many a participant may hold at once.
	MaxKeys = 256
)

// Keys are an application's keys. The first encrypts, and all of them decrypt. They never change.
type Keys struct {
	first uint32
	// byFingerprint finds a key by the high half of a KID, so the application need not number its keys.
	byFingerprint map[uint32][KeySize]byte
}

// NewKeys checks and copies keys.
func NewKeys(keys [][]byte) (*Keys, error) {
	if len(keys) == 0 || len(keys) > MaxKeys {
		return nil, fmt.Errorf("there must be 1 to %d encryption keys, not %d", MaxKeys, len(keys))
	}
	k := &Keys{byFingerprint: map[uint32][KeySize]byte{}}
	for _, key := range slices.Backward(keys) {
		if len(key) != KeySize {
			return nil, fmt.Errorf("an encryption key must have %d bytes, not %d", KeySize, len(key))
		}
		if [KeySize]byte(key) == [KeySize]byte{} {
			return nil, errors.New("an encryption key must be random, not all zeros")
		}
		k.first = binary.BigEndian.Uint32(derive(key, "lantern key fingerprint", 4))
		k.byFingerprint[k.first] = [KeySize]byte(key)
	}
	return k, nil
}

// SameFirst reports whether two sets of keys encrypt under the same one.
func (k *Keys) SameFirst(other *Keys) bool { return k.first == other.first }

// clearBytes returns how much of a frame's start stays readable, and is only authenticated. A worker needs
// an Opus packet's duration (RFC 6716, section 3.1), and a browser a VP8 frame's type and a keyframe's size
// (RFC 6386, section 9.1). It returns 0 for a frame that is too short to have them.
func clearBytes(frame []byte, video bool) int {
	size := 1
	switch {
	case len(frame) == 0:
	case video && frame[0]&1 == 0:
		size = 10
	case video:
		size = 3
	case frame[0]&3 == 3:
		size = 2
	}
	if size > len(frame) {
		return 0
	}
	return size
}

// Encryptable reports whether a VP8 or Opus frame is long enough to have its codec's header.
func Encryptable(frame []byte, video bool) bool { return clearBytes(frame, video) > 0 }

// Sender encrypts the frames of one track, over all its layers. The zero value is ready.
//
// Everybody in a room may have the same key, and nobody can be trusted to hand out numbers. So
// a Sender draws the low half of its KID, which gives it an AES key of its own, and its first counter.
type Sender struct {
	keys    *Keys
	context *context
	counter uint64
}

// Seal appends an Encryptable frame, encrypted under the first of some keys.
func (s *Sender) Seal(dst []byte, keys *Keys, frame []byte, video bool) []byte {
	if s.keys != keys {
		var drawn [12]byte
		rand.Read(drawn[:])
		key := keys.byFingerprint[keys.first]
		kid := uint64(keys.first)<<32 | uint64(binary.BigEndian.Uint32(drawn[:]))
		// It starts in the lower half, and so never wraps.
		*s = Sender{keys, newContext(key[:], kid), binary.BigEndian.Uint64(drawn[4:]) >> 1}
	}
	s.counter++
	n := clearBytes(frame, video)
	return s.context.seal(append(dst, frame[:n]...), s.counter, frame[:n], frame[n:])
}

// Receiver decrypts the frames of one slot, and is quickest while they are from one Sender. The zero value is ready.
type Receiver struct {
	keys    *Keys
	context *context
}

// Open appends a decrypted frame. It reports false if the frame is not authentic under any of the keys.
func (r *Receiver) Open(dst []byte, keys *Keys, frame []byte, video bool) ([]byte, bool) {
	n := clearBytes(frame, video)
	h, size := parseHeader(frame[n:])
	if n == 0 || size == 0 {
		return dst, false
	}
	if r.keys != keys || r.context.kid != h.kid {
		key, held := keys.byFingerprint[uint32(h.kid>>32)]
		if !held {
			return dst, false
		}
		*r = Receiver{keys, newContext(key[:], h.kid)}
	}
	opened, err := r.context.open(append(dst, frame[:n]...), frame[:n], frame[n:])
	if err != nil {
		return dst, false
	}
	return opened, true
}
