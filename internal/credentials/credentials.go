// Package credentials makes, loads and rotates a cluster's secrets. Each role
// has a folder that holds only what that role may have.
package credentials

import (
	"bytes"
	"crypto/cipher"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/lanternwork/lantern/internal/disk"
	"github.com/lanternwork/lantern/token"
)

// Role is what a certificate entitles its holder to be.
type Role string

// The roles. Each is also the name of a folder.
const (
	Store   Role = "store"
	Worker  Role = "worker"
	Gateway Role = "gateway"
	Admin   Role = "admin"
)

var roles = []Role{Store, Worker, Gateway, Admin}

// The files in a role's folder. A certificate shares a file with its key, so
// that the two cannot be replaced apart.
const (
	trustFile    = "ca.pem"
	identityFile = "identity.pem"
	sealingFile  = "sealing.keys"
	tokenFile    = "token.keys"
)

// recheckEvery is how long a change to the files may go unnoticed.
const recheckEvery = time.Second

// Set is one role's credentials. It follows changes to their files, and is
// safe for concurrent use.
type Set struct {
	dir string

	mu      sync.Mutex
	held    *contents
	text    []byte // What held was parsed from, or nil. Parsing checks signatures, which is most of a reading's cost.
	checked time.Time
	failure string // The last failure to reload, so that it is logged once.
}

// contents is one reading of a folder. What it has read never changes.
type contents struct {
	role     Role
	identity tls.Certificate
	trusted  *x509.CertPool
	sealing  ring
	tokens   ring
	// verifying is set for a gateway.
	verifying []token.Key
	// ciphers has one for each sealing key.
	ciphers []cipher.AEAD
	// verified has the encoded certificates that trusted has accepted, as keys.
	verified sync.Map
}

// Load reads one role's folder.
func Load(dir string) (*Set, error) {
	held, err := read(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("credentials: %w (want one role's folder, such as DIR/worker, from `lantern credentials init DIR`)", err)
	}
	if err != nil {
		return nil, fmt.Errorf("credentials: %w", err)
	}
	s := &Set{dir: dir, held: held, checked: time.Now()}
	expiryMetric.sets.Store(held.role, s)
	return s, nil
}

// LoadRole is Load for a process that can use only one role's folder.
func LoadRole(dir string, want Role) (*Set, error) {
	s, err := Load(dir)
	if err == nil && s.Role() != want {
		return nil, fmt.Errorf("credentials: %s is for the %s role, not %s", dir, s.Role(), want)
	}
	return s, err
}

// Role returns the role that the set's certificate names.
func (s *Set) Role() Role { return s.current().role }

// current rereads the folder on use, not on a timer, so a Set needs no closing.
// A folder that is damaged or half copied leaves the last good reading in force.
func (s *Set) current() *contents {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.checked) < recheckEvery {
		return s.held
	}
	s.checked = time.Now()
	text := folderText(s.dir)
	if bytes.Equal(text, s.text) && s.checked.Before(s.held.identity.Leaf.NotAfter) {
		s.failure = ""
		return s.held
	}
	fresh, err := read(s.dir)
	if err == nil && fresh.role != s.held.role {
		err = fmt.Errorf("the role changed from %s to %s", s.held.role, fresh.role)
	}
	if err == nil {
		s.held, s.text, s.failure = fresh, nil, ""
		if bytes.Equal(text, folderText(s.dir)) {
			s.text = text
		}
	} else if err.Error() != s.failure {
		s.failure = err.Error()
		slog.Error("cannot reload credentials; keeping the old ones", "dir", s.dir, "err", err)
	}
	return s.held
}

// folderText returns all of a folder's files together.
func folderText(dir string) (all []byte) {
	for _, name := range []string{trustFile, identityFile, sealingFile, tokenFile, appKeysFile} {
		text, _ := os.ReadFile(filepath.Join(dir, name)) // Not every role has every file.
		all = append(append(all, text...), 0)
	}
	return all
}

// read returns a folder's credentials if they can be used now.
func read(dir string) (*contents, error) {
	c, err := readAnyAge(dir)
	if err != nil {
		return nil, err
	}
	path, leaf := filepath.Join(dir, identityFile), c.identity.Leaf
	if time.Now().After(leaf.NotAfter) {
		return nil, fmt.Errorf("%s expired on %s: run `lantern credentials rotate add` and then `use`, and copy the folders again", path, leaf.NotAfter.Format(time.DateOnly))
	}
	if err := c.verify([]*x509.Certificate{leaf}); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return c, nil
}

// readAnyAge takes expired credentials too, so that they can be rotated.
func readAnyAge(dir string) (*contents, error) {
	c := &contents{trusted: x509.NewCertPool()}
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

	if slices.Contains(sealers, c.role) {
		if c.sealing, err = readRing(filepath.Join(dir, sealingFile)); err != nil {
			return nil, err
		}
		for _, k := range c.sealing {
			c.ciphers = append(c.ciphers, k.aead())
		}
	}
	if slices.Contains(signers, c.role) {
		if c.tokens, err = readRing(filepath.Join(dir, tokenFile)); err != nil {
			return nil, err
		}
	}
	if c.role == Gateway {
		if c.verifying, err = readAppKeys(dir, c.tokens); err != nil {
			return nil, err
		}
	}
	return c, nil
}

// Init makes a new cluster's credentials in a folder for each role under dir.
// It never replaces existing ones.
func Init(dir string) error {
	for _, role := range roles {
		if _, err := os.Stat(filepath.Join(dir, string(role))); err == nil {
			return fmt.Errorf("%s already holds credentials; `lantern credentials rotate` replaces them safely", dir)
		}
	}
	authority, identities, err := issue(time.Now())
	if err != nil {
		return err
	}
	tokens := ring{newKey()}
	for _, role := range roles {
		files := map[string][]byte{trustFile: authority, identityFile: identities[role]}
		if slices.Contains(sealers, role) {
			files[sealingFile] = ring{newKey()}.text()
		}
		if slices.Contains(signers, role) {
			files[tokenFile] = tokens.text()
		}
		folder := filepath.Join(dir, string(role))
		if err := os.MkdirAll(folder, 0o700); err != nil {
			return err
		}
		for name, text := range files {
			if err := disk.Replace(filepath.Join(folder, name), text); err != nil {
				return err
			}
		}
	}
	return nil
}

// readText reads a file that an editor may have given a byte-order mark.
func readText(path string) ([]byte, error) {
	text, err := os.ReadFile(path)
	return bytes.TrimPrefix(text, []byte("\uFEFF")), err
}
