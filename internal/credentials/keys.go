package credentials

import (
	"cmp"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/lanternwork/lantern/token"
)

const (
	keyIDSize     = 8
	minSecretSize = 32
)

var (
	// sealers each have a sealing ring of their own.
	sealers = []Role{Worker, Gateway}
	// signers share one ring of token keys.
	signers = []Role{Gateway, Admin}
)

// ErrSealed means that sealed bytes were altered, are for another context, or
// were sealed under a key that this process does not have.
var ErrSealed = errors.New("credentials: cannot open the sealed bytes")

// TokenKeys returns the keys of a gateway or an admin. The first signs, and all
// verify. Ask at each use: they change when they are rotated. A secret is the text
// in the file, byte for byte, so that it can be pasted into any JWT library.
func (s *Set) TokenKeys() []token.Key { return s.current().tokens.tokenKeys() }

// ReadTokenKeys reads a token.keys file by itself, for a process that needs no certificate.
// It leaves out bad lines, and returns what is wrong with them.
func ReadTokenKeys(path string) (keys []token.Key, bad []error, err error) {
	r, bad, err := readRingLines(path)
	return r.tokenKeys(), bad, err
}

func (r ring) tokenKeys() []token.Key {
	var keys []token.Key
	for _, k := range r {
		keys = append(keys, token.Key{ID: k.id, Secret: []byte(k.secret)})
	}
	return keys
}

// Seal encrypts plain so that only this role can open it, and only with the same
// context. It is for workers and gateways: no other role has a sealing key.
func (s *Set) Seal(plain, context []byte) []byte {
	c := s.current()
	nonce := make([]byte, chacha20poly1305.NonceSizeX)
	rand.Read(nonce)
	return c.ciphers[0].Seal(append([]byte(c.sealing[0].id), nonce...), nonce, plain, context)
}

// SealingKeyID returns the name of the key that Seal now uses.
func (s *Set) SealingKeyID() string { return s.current().sealing[0].id }

// Open reverses Seal, under any key of the ring.
func (s *Set) Open(sealed, context []byte) ([]byte, error) {
	const header = keyIDSize + chacha20poly1305.NonceSizeX
	c := s.current()
	i := c.sealing.index(SealedUnder(sealed))
	if i < 0 || len(sealed) < header {
		return nil, ErrSealed
	}
	plain, err := c.ciphers[i].Open(nil, sealed[keyIDSize:header], sealed[header:], context)
	if err != nil {
		return nil, ErrSealed
	}
	return plain, nil
}

// MACs returns a code that only this role can make for a message, under each key of the ring. The first is in use.
func (s *Set) MACs(message []byte) (codes [][sha256.Size]byte) {
	for _, k := range s.current().sealing {
		// HMAC hashes a long key, which without the prefix would then be the one that seals.
		mac := hmac.New(sha256.New, []byte("mac "+k.secret))
		mac.Write(message)
		codes = append(codes, [sha256.Size]byte(mac.Sum(nil)))
	}
	return codes
}

// SealedUnder returns the name of the key that sealed some bytes.
func SealedUnder(sealed []byte) string {
	return string(sealed[:min(keyIDSize, len(sealed))])
}

type key struct{ id, secret string }

func newKey() key {
	return key{id: strings.ToLower(rand.Text()[:keyIDSize]), secret: rand.Text() + rand.Text()}
}

// aead has nonces long enough to draw at random, however many workers share the key.
func (k key) aead() cipher.AEAD {
	sum := sha256.Sum256([]byte(k.secret))
	aead, _ := chacha20poly1305.NewX(sum[:]) // Only a wrong key size can fail.
	return aead
}

// ring is a list of keys. The first is in use, and all are accepted.
type ring []key

func (r ring) index(id string) int {
	return slices.IndexFunc(r, func(k key) bool { return k.id == id })
}

func (r ring) text() []byte {
	text := []byte("# Each line is a key's name and its secret. The first is in use; all are accepted.\n")
	for _, k := range r {
		text = fmt.Appendf(text, "%s %s\n", k.id, k.secret)
	}
	return text
}

// cutShort matches a file that ends within a line of newKey's, whose secret has 52 characters and then a newline.
var cutShort = regexp.MustCompile(`(?m)^([a-z2-7]{1,8}|[a-z2-7]{8} [A-Z2-7]{0,51})\z`)

// readRing takes only a file with no bad line, as suits whoever will write it again.
func readRing(path string) (ring, error) {
	r, bad, err := readRingLines(path)
	return r, cmp.Or(err, errors.Join(bad...))
}

// readRingLines leaves out the bad lines. It refuses a file that has no key, or that may be in the middle of being copied.
func readRingLines(path string) (r ring, bad []error, err error) {
	text, err := readText(path)
	if err != nil {
		return nil, nil, err
	}
	bad = takeLines(path, string(text), func(words []string) error {
		if len(words) != 2 || len(words[0]) != keyIDSize || len(words[1]) < minSecretSize {
			return fmt.Errorf("want a name of %d characters and a secret of at least %d", keyIDSize, minSecretSize)
		}
		r = append(r, key{id: words[0], secret: words[1]})
		return nil
	})
	switch {
	case cutShort.Match(text):
		return nil, nil, fmt.Errorf("%s seems to have been cut short in its last key: copy it again, or end the line if the key is whole", path)
	case len(r) == 0:
		return nil, nil, cmp.Or(errors.Join(bad...), fmt.Errorf("%s holds no key", path))
	}
	return r, bad, nil
}
