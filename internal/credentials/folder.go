package credentials

import (
	"crypto/cipher"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/lanternwork/lantern/token"
)

// contents is one reading of a folder. What it has read never changes.
type contents struct {
	*certificates
	sealing, tokens ring
	// ciphers has one for each sealing key.
	ciphers []cipher.AEAD
	// These are set for a gateway. Verifying has its token keys, and then those of apps.
	apps, verifying []token.Key
	// problems has one for each line that was left out, and each file whose last good reading is still in force.
	problems []error
}

// certificates are a role's own, and those of the authorities that it trusts.
type certificates struct {
	role     Role
	identity tls.Certificate
	trusted  *x509.CertPool
	// verified has the encoded certificates that trusted has accepted, as keys.
	verified sync.Map
}

// read returns a folder's credentials if they can be used now.
func read(dir string) (*contents, error) {
	c, err := readAnyAge(dir)
	if err != nil {
		return nil, err
	}
	return c, c.checkAge(dir)
}

// readAnyAge takes expired credentials too, so that they can be rotated.
func readAnyAge(dir string) (*contents, error) {
	own, err := readCertificates(dir)
	if err != nil {
		return nil, err
	}
	c := &contents{certificates: own}
	return c, errors.Join(c.readKeys(dir)...)
}

// reread takes each file that can be used. One that is damaged or half copied holds back no other, since that may have lost a key.
func reread(dir string, last *contents) *contents {
	c := *last
	c.problems = nil
	own, err := readCertificates(dir)
	if err == nil && own.role != last.role {
		c.problems = []error{fmt.Errorf("the role changed from %s to %s, so all the old credentials stay in force", last.role, own.role)}
		return &c
	}
	if err == nil {
		err = own.checkAge(dir)
	}
	failures := c.readKeys(dir)
	if err == nil {
		c.certificates = own
	} else {
		failures = append(failures, err)
	}
	for _, failure := range failures {
		c.problems = append(c.problems, fmt.Errorf("%w; what was last read from there stays in force", failure))
	}
	return &c
}

// readKeys replaces the keys of each of the role's files that can be read, and returns why the others cannot.
func (c *contents) readKeys(dir string) (failures []error) {
	usable := func(bad []error, err error) bool {
		if err != nil {
			failures = append(failures, err)
		}
		c.problems = append(c.problems, bad...)
		return err == nil
	}
	if slices.Contains(sealers, c.role) {
		if keys, bad, err := readRingLines(filepath.Join(dir, sealingFile)); usable(bad, err) {
			c.sealing, c.ciphers = keys, nil
			for _, k := range keys {
				c.ciphers = append(c.ciphers, k.aead())
			}
		}
	}
	if slices.Contains(signers, c.role) {
		if keys, bad, err := readRingLines(filepath.Join(dir, tokenFile)); usable(bad, err) {
			c.tokens = keys
		}
	}
	if c.role == Gateway {
		if keys, bad, err := readAppKeys(dir, c.tokens); usable(bad, err) {
			c.apps = keys
		}
		c.verifying = append(c.tokens.tokenKeys(), c.apps...)
	}
	return failures
}

func readCertificates(dir string) (*certificates, error) {
	c := &certificates{trusted: x509.NewCertPool()}
	path := filepath.Join(dir, trustFile)
	text, err := readText(path)
	if err != nil {
		return nil, err
	}
	if !c.trusted.AppendCertsFromPEM(text) {
		return nil, fmt.Errorf("%s holds no certificate", path)
	}

	path = filepath.Join(dir, identityFile)
	if text, err = readText(path); err != nil {
		return nil, err
	}
	if c.identity, err = tls.X509KeyPair(text, text); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	c.role = roleOf(c.identity.Leaf)
	if c.role == "" {
		return nil, fmt.Errorf("%s names no role", path)
	}
	if _, err := c.identity.Leaf.Verify(x509.VerifyOptions{Roots: c.trusted, CurrentTime: c.identity.Leaf.NotAfter}); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return c, nil
}

func (c *certificates) checkAge(dir string) error {
	path, leaf := filepath.Join(dir, identityFile), c.identity.Leaf
	if time.Now().After(leaf.NotAfter) {
		return fmt.Errorf("%s expired on %s: run `lantern credentials rotate add` and then `use`, and copy the folders again", path, leaf.NotAfter.Format(time.DateOnly))
	}
	if err := c.verify([]*x509.Certificate{leaf}); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}
