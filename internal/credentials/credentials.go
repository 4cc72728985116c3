// Package credentials makes, loads and rotates a cluster's secrets. Each role
// has a folder that holds only what that role may have.
package credentials

import (
	"bytes"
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

// recorderDir is beside the roles' folders. A recorder has no certificate, but only a copy of the token keys.
const recorderDir = "recorder"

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
	s.logProblems(nil)
	setMetrics.sets.Store(held.role, s)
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
func (s *Set) current() *contents {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.checked) < recheckEvery {
		return s.held
	}
	s.checked = time.Now()
	text, last := folderText(s.dir), s.held
	if bytes.Equal(text, s.text) && s.checked.Before(last.identity.Leaf.NotAfter) {
		return last
	}
	s.held, s.text = reread(s.dir, last), nil
	if len(s.held.problems) == 0 && bytes.Equal(text, folderText(s.dir)) { // A problem may pass by itself, as with a clock that is set.
		s.text = text
	}
	s.logProblems(last.problems)
	return s.held
}

func (s *Set) logProblems(known []error) {
	for _, problem := range s.held.problems {
		if !slices.ContainsFunc(known, func(old error) bool { return old.Error() == problem.Error() }) {
			slog.Error("some credentials cannot be used", "dir", s.dir, "err", problem)
		}
	}
}

// folderText returns all of a folder's files together, with the reason for each that cannot be read.
func folderText(dir string) (all []byte) {
	for _, name := range []string{trustFile, identityFile, sealingFile, tokenFile, appKeysFile} {
		text, err := os.ReadFile(filepath.Join(dir, name))
		all = fmt.Appendln(append(all, text...), err)
	}
	return all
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
	return updateRecorderDir(dir)
}

// updateRecorderDir makes the folder if it is missing, and leaves its other files alone.
func updateRecorderDir(dir string) error {
	keys, err := readRing(filepath.Join(dir, string(Admin), tokenFile))
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Join(dir, recorderDir), 0o700); err != nil {
		return err
	}
	return disk.Replace(filepath.Join(dir, recorderDir, tokenFile), keys.text())
}

const byteOrderMark = "\uFEFF"

// readText reads a file that an editor may have given a byte-order mark.
func readText(path string) ([]byte, error) {
	text, err := os.ReadFile(path)
	return bytes.TrimPrefix(text, []byte(byteOrderMark)), err
}
