package handshake

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"io"
	"math/big"
	"sync"
	"time"

	"github.com/lanternwork/lantern/internal/media/dtls"
)

// serialSize is in bytes. RFC 5280 allows 20.
const serialSize = 16

// Shared is the certificate that all workers show to a client which can be told of no other, so that
// any of them can make its handshake. It follows their key in use, and is safe for concurrent use.
type Shared struct {
	// MACs returns a message's code under each of the workers' keys, the one in use first.
	MACs func(message []byte) [][sha256.Size]byte

	mu       sync.Mutex
	seed     [sha256.Size]byte
	identity dtls.Identity
}

// Fingerprint returns the SHA-256 of the certificate.
func (s *Shared) Fingerprint() []byte { return fingerprintOf(s.current()) }

func fingerprintOf(identity dtls.Identity) []byte {
	sum := sha256.Sum256(identity.Certificate)
	return sum[:]
}

func (s *Shared) current() dtls.Identity {
	seed := s.MACs([]byte("dtls\x00"))[0]
	s.mu.Lock()
	defer s.mu.Unlock()
	if seed != s.seed || s.identity.Key == nil {
		s.seed, s.identity = seed, identityOf(seed)
	}
	return s.identity
}

// identityOf returns the same bytes in every process.
func identityOf(seed [sha256.Size]byte) dtls.Identity {
	seed[0] = seed[0]>>2 | 1 // It is then above 0 and below the curve's order.
	key, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), seed[:])
	if err != nil {
		panic(err)
	}
	// Firefox refuses a certificate with the issuer and serial number of another that it still holds.
	serial := sha256.Sum256(seed[:])
	template := &x509.Certificate{
		SerialNumber: new(big.Int).SetBytes(serial[:serialSize]), Subject: pkix.Name{CommonName: "lantern"},
		NotBefore: time.Unix(0, 0), NotAfter: time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC), // RFC 5280 section 4.1.2.5
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), steadySigner{key})
	if err != nil {
		panic(err)
	}
	return dtls.Identity{Certificate: encoded, Key: key}
}

// steadySigner signs with no randomness, as in RFC 6979.
type steadySigner struct{ *ecdsa.PrivateKey }

func (s steadySigner) Sign(_ io.Reader, digest []byte, options crypto.SignerOpts) ([]byte, error) {
	return s.PrivateKey.Sign(nil, digest, options)
}
