package handshake

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"io"
	"math/big"
	"sync"
	"time"
)

// Shared is the certificate that all workers show to a client which can be told of no other, so that
// any of them can make its handshake. It follows their key in use, and is safe for concurrent use.
type Shared struct {
	// MACs returns a message's code under each of the workers' keys, the one in use first.
	MACs func(message []byte) [][sha256.Size]byte

	mu          sync.Mutex
	seed        [sha256.Size]byte
	certificate tls.Certificate
}

// Fingerprint returns the SHA-256 of the certificate.
func (s *Shared) Fingerprint() []byte {
	sum := sha256.Sum256(s.current().Certificate[0])
	return sum[:]
}

func (s *Shared) current() tls.Certificate {
	seed := s.MACs([]byte("dtls\x00"))[0]
	s.mu.Lock()
	defer s.mu.Unlock()
	if seed != s.seed || s.certificate.PrivateKey == nil {
		s.seed, s.certificate = seed, certificateOf(seed)
	}
	return s.certificate
}

// certificateOf returns the same bytes in every process.
func certificateOf(seed [sha256.Size]byte) tls.Certificate {
	seed[0] = seed[0]>>2 | 1 // It is then above 0 and below the curve's order.
	key, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), seed[:])
	if err != nil {
		panic(err)
	}
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1), Subject: pkix.Name{CommonName: "lantern"},
		NotBefore: time.Unix(0, 0), NotAfter: time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC), // RFC 5280 section 4.1.2.5
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), steadySigner{key})
	if err != nil {
		panic(err)
	}
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key}
}

// steadySigner signs with no randomness, as in RFC 6979.
type steadySigner struct{ *ecdsa.PrivateKey }

func (s steadySigner) Sign(_ io.Reader, digest []byte, options crypto.SignerOpts) ([]byte, error) {
	return s.PrivateKey.Sign(nil, digest, options)
}
