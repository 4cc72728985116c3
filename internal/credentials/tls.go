package credentials

import (
	"cmp"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"slices"
	"time"
)

const (
	lifetime = 5 * 365 * 24 * time.Hour
	// backdating lets a machine whose clock is behind accept a new certificate.
	backdating = 24 * time.Hour
)

// ServerTLS requires a client certificate from the cluster's authority, and for
// one of the given roles if there are any. Like ClientTLS, it uses the files as
// they are at each handshake.
func (s *Set) ServerTLS(clients ...Role) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		ClientAuth: tls.RequireAnyClientCert,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			return &s.current().identity, nil
		},
		VerifyConnection: func(state tls.ConnectionState) error {
			return s.accept(state, clients...)
		},
	}
}

// ClientTLS accepts a server that has the given role, whatever its address.
func (s *Set) ClientTLS(server Role) *tls.Config {
	return &tls.Config{
		MinVersion:         tls.VersionTLS13,
		InsecureSkipVerify: true, // VerifyConnection checks the chain, against roots that can change.
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &s.current().identity, nil
		},
		VerifyConnection: func(state tls.ConnectionState) error {
			return s.accept(state, server)
		},
	}
}

func (s *Set) accept(state tls.ConnectionState, want ...Role) error {
	if err := s.current().verify(state.PeerCertificates); err != nil {
		return err
	}
	if role := PeerRole(state); len(want) > 0 && !slices.Contains(want, role) {
		return fmt.Errorf("the peer's role is %q, not %q", role, want)
	}
	return nil
}

// Trusted returns the authorities whose certificates are accepted now.
func (s *Set) Trusted() *x509.CertPool { return s.current().trusted }

// PeerRole returns the role of the other end of a connection that was made with
// ServerTLS or ClientTLS.
func PeerRole(state tls.ConnectionState) Role {
	if len(state.PeerCertificates) == 0 {
		return ""
	}
	return roleOf(state.PeerCertificates[0])
}

func roleOf(certificate *x509.Certificate) Role {
	if role := Role(certificate.Subject.CommonName); slices.Contains(roles, role) {
		return role
	}
	return ""
}

// verify checks a chain's first certificate. There are no intermediates. Every open link
// asks each second, so it remembers those that have passed. An unknown authority outranks an expiry.
func (c *certificates) verify(chain []*x509.Certificate) error {
	leaf, now := chain[0], time.Now()
	if _, passed := c.verified.Load(string(leaf.Raw)); passed && now.Before(leaf.NotAfter) {
		return nil
	}
	_, err := leaf.Verify(x509.VerifyOptions{Roots: c.trusted})
	if err == nil {
		c.verified.Store(string(leaf.Raw), nil)
	} else if now.After(leaf.NotAfter) {
		_, worse := leaf.Verify(x509.VerifyOptions{Roots: c.trusted, CurrentTime: leaf.NotAfter})
		err = cmp.Or(worse, err)
	}
	return err
}

// issue makes an authority and has it sign one certificate for each role. The
// authority's key is then forgotten, so there is none to guard or to steal.
func issue(now time.Time) (authority []byte, identities map[Role][]byte, err error) {
	signer, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	parent := &x509.Certificate{
		Subject:               pkix.Name{CommonName: "lantern " + rand.Text()},
		NotBefore:             now.Add(-backdating),
		NotAfter:              now.Add(lifetime),
		KeyUsage:              x509.KeyUsageCertSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
	}
	der, err := x509.CreateCertificate(rand.Reader, parent, parent, signer.Public(), signer)
	if err != nil {
		return nil, nil, err
	}
	identities = make(map[Role][]byte)
	for _, role := range roles {
		if identities[role], err = issueIdentity(role, parent, signer); err != nil {
			return nil, nil, err
		}
	}
	return encodePEM("CERTIFICATE", der), identities, nil
}

func issueIdentity(role Role, parent *x509.Certificate, signer *ecdsa.PrivateKey) ([]byte, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	der, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{
		Subject:     pkix.Name{CommonName: string(role)},
		DNSNames:    []string{string(role)},
		NotBefore:   parent.NotBefore,
		NotAfter:    parent.NotAfter,
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}, parent, key.Public(), signer)
	if err != nil {
		return nil, err
	}
	private, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, err
	}
	return append(encodePEM("CERTIFICATE", der), encodePEM("PRIVATE KEY", private)...), nil
}

// encodePEM starts with a comment, which parsers skip, so that an editor's
// byte-order mark cannot land on the line that begins the block.
func encodePEM(kind string, der []byte) []byte {
	return append([]byte("# lantern\n"), pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der})...)
}
