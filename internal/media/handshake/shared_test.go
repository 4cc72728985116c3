package handshake

import (
	"bytes"
	"crypto/sha256"
	"testing"
)

func TestWorkersShareACertificateForAsLongAsTheyShareAKey(t *testing.T) {
	worker := func(key *byte) *Shared {
		return &Shared{MACs: func([]byte) [][sha256.Size]byte {
			return [][sha256.Size]byte{[sha256.Size]byte(bytes.Repeat([]byte{*key}, sha256.Size))}
		}}
	}
	var key, otherKey byte
	first, second := worker(&key), worker(&otherKey)
	if !bytes.Equal(first.Fingerprint(), second.Fingerprint()) {
		t.Error("one key gives two certificates")
	}
	key = 0xff
	if bytes.Equal(first.Fingerprint(), second.Fingerprint()) {
		t.Error("a certificate outlasts its key")
	}
}
