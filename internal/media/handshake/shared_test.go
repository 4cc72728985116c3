package handshake

import (
	"bytes"
	"crypto/sha256"
	"crypto/x509"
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

// Firefox refuses a certificate with the issuer and serial number of another that it still holds.
func TestNoTwoCertificatesShareASerialNumber(t *testing.T) {
	serial := func(seed byte) string {
		certificate, err := x509.ParseCertificate(identityOf([sha256.Size]byte{1: seed}).Certificate)
		if err != nil {
			t.Fatal(err)
		}
		return certificate.SerialNumber.String()
	}
	if serial(1) == serial(2) {
		t.Errorf("both have %s", serial(1))
	}
}
