package index

import (
	"fmt"

	"github.com/pion/srtp/v3"
)

const (
	keySize  = 16
	saltSize = 12

	// KeysSize is the length of a transport's keying material.
	KeysSize = 2 * (keySize + saltSize)
)

// Keys is the material that DTLS exports for AEAD_AES_128_GCM: the client's
// key, the server's, then their salts (RFC 5764 section 4.2).
type Keys [KeysSize]byte

type side int

const (
	clientSide side = iota
	serverSide
)

func (k *Keys) context(s side) *srtp.Context {
	key := k[int(s)*keySize:][:keySize]
	salt := k[2*keySize+int(s)*saltSize:][:saltSize]
	context, err := srtp.CreateContext(key, salt, srtp.ProtectionProfileAeadAes128Gcm)
	if err != nil {
		// Only a wrong length fails, and the type fixes the lengths.
		panic(fmt.Errorf("index: %w", err))
	}
	return context
}
