package credentials

import (
	"bytes"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/lanternwork/lantern/internal/disk"
)

// A rotation has three steps, on the folder that Init made: Add, Use and Retire.
// Each must reach every process before the next begins, so that nobody presents
// what somebody else does not accept. Each is safe to repeat.

// Kind is something that can be rotated on its own.
type Kind string

// The kinds.
const (
	Certificates Kind = "certificates"
	Sealing      Kind = "sealing"
	Tokens       Kind = "tokens"
)

// nextDir holds a second set of role folders, between Add and Use. It is made and deleted as draftDir.
const nextDir, draftDir = "next", "next.tmp"

// maxSealingKeys bounds the workers' ring. A relay is told of a password under each key, for every client, in one datagram.
const maxSealingKeys = 32

type keyFile struct {
	kind  Kind
	name  string
	roles []Role
}

var keyFiles = []keyFile{{Sealing, sealingFile, sealers}, {Tokens, tokenFile, signers}}

// Add makes new credentials, which every role then accepts and none yet uses.
func Add(dir string, kinds []Kind) error {
	if err := checkFolders(dir); err != nil {
		return err
	}
	next := filepath.Join(dir, nextDir)
	if _, err := os.Stat(next); errors.Is(err, fs.ErrNotExist) {
		if err := checkRingHasRoom(dir, kinds); err != nil {
			return err
		}
		draft := filepath.Join(dir, draftDir)
		if err := errors.Join(os.RemoveAll(draft), Init(draft)); err != nil {
			return err
		}
		if err := errors.Join(os.Rename(draft, next), disk.SyncDir(dir)); err != nil {
			return err
		}
	}
	if slices.Contains(kinds, Certificates) {
		for _, role := range roles {
			path := filepath.Join(dir, string(role), trustFile)
			current, err := readText(path)
			added, nextErr := readText(filepath.Join(next, string(role), trustFile))
			if err = errors.Join(err, nextErr); err == nil && !bytes.Contains(current, added) {
				err = disk.Replace(path, slices.Concat(current, []byte("\n"), added))
			}
			if err != nil {
				return err
			}
		}
	}
	return editRings(dir, kinds, func(file string, _ Role, current ring) (ring, error) {
		added, err := readRing(filepath.Join(next, file))
		if err != nil || current.index(added[0].id) >= 0 {
			return current, err
		}
		return append(current, added[0]), nil
	})
}

func checkRingHasRoom(dir string, kinds []Kind) error {
	keys, err := readRing(filepath.Join(dir, string(Worker), sealingFile))
	if slices.Contains(kinds, Sealing) && len(keys) >= maxSealingKeys {
		return fmt.Errorf("workers have %d sealing keys, and can take no more: run `lantern credentials rotate retire` first, or pass --only certificates,tokens", len(keys))
	}
	return err
}

// Use switches to whatever Add added. The old credentials are still accepted.
func Use(dir string) error {
	if err := checkFolders(dir); err != nil {
		return err
	}
	next := filepath.Join(dir, nextDir)
	if _, err := os.Stat(next); err != nil {
		return fmt.Errorf("nothing new to use in %s: the newest credentials are already in use, and `lantern credentials rotate add` makes others", dir)
	}
	if err := useCertificates(dir, next); err != nil {
		return err
	}
	err := editRings(dir, []Kind{Sealing, Tokens}, func(file string, _ Role, current ring) (ring, error) {
		added, err := readRing(filepath.Join(next, file))
		if err != nil || current.index(added[0].id) < 0 {
			return current, err
		}
		return append(added, slices.DeleteFunc(current, func(k key) bool { return k == added[0] })...), nil
	})
	if err != nil {
		return err
	}
	// A crash must leave all of it under that name, or nothing.
	spent := filepath.Join(dir, draftDir)
	if err := errors.Join(os.RemoveAll(spent), os.Rename(next, spent), disk.SyncDir(dir)); err != nil {
		return err
	}
	return os.RemoveAll(spent)
}

// useCertificates switches only if every role trusts the new authority.
func useCertificates(dir, next string) error {
	identities := map[Role][]byte{}
	for _, role := range roles {
		current, err := readAnyAge(filepath.Join(dir, string(role)))
		added, nextErr := read(filepath.Join(next, string(role)))
		if err := errors.Join(err, nextErr); err != nil {
			return err
		}
		if trusted := current.verify([]*x509.Certificate{added.identity.Leaf}) == nil; !trusted {
			return nil
		}
		if identities[role], err = readText(filepath.Join(next, string(role), identityFile)); err != nil {
			return err
		}
	}
	for role, identity := range identities {
		if err := disk.Replace(filepath.Join(dir, string(role), identityFile), identity); err != nil {
			return err
		}
	}
	return nil
}

// Retire stops accepting all but the credentials in use, and the workers' sealing
// keys that held names: a call's keys stay sealed under the key that was in use then, and
// without that the call would not survive its worker. It returns the names of
// the keys that it kept for that reason.
func Retire(dir string, kinds []Kind, held func(id string) bool) (kept []string, err error) {
	if err := checkFolders(dir); err != nil {
		return nil, err
	}
	if _, err := os.Stat(filepath.Join(dir, nextDir)); err == nil {
		return nil, errors.New("new credentials were added and are not yet in use: `lantern credentials rotate use` comes first")
	}
	if slices.Contains(kinds, Certificates) {
		for _, role := range roles {
			if err := retireAuthorities(filepath.Join(dir, string(role))); err != nil {
				return nil, err
			}
		}
	}
	err = editRings(dir, kinds, func(file string, role Role, current ring) (ring, error) {
		switch {
		case filepath.Base(file) == tokenFile:
			return current[:1], nil
		case role == Worker:
			remaining := slices.DeleteFunc(slices.Clone(current), func(k key) bool { return k != current[0] && !held(k.id) })
			for _, k := range remaining[1:] {
				kept = append(kept, k.id)
			}
			return remaining, nil
		case len(kept) > 0: // The same calls hold tickets from gateways, which come after workers.
			return current, nil
		}
		return current[:1], nil
	})
	return kept, err
}

// retireAuthorities keeps the one that signed the folder's own certificate.
func retireAuthorities(folder string) error {
	current, err := readAnyAge(folder)
	if err != nil {
		return err
	}
	path := filepath.Join(folder, trustFile)
	text, err := readText(path)
	if err != nil {
		return err
	}
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if authority, err := x509.ParseCertificate(block.Bytes); err == nil && current.identity.Leaf.CheckSignatureFrom(authority) == nil {
			return disk.Replace(path, encodePEM(block.Type, block.Bytes))
		}
	}
	return fmt.Errorf("%s did not sign %s", path, identityFile)
}

// editRings rewrites each ring of the given kinds. file is relative to dir.
func editRings(dir string, kinds []Kind, edit func(file string, role Role, current ring) (ring, error)) error {
	for _, f := range keyFiles {
		if !slices.Contains(kinds, f.kind) {
			continue
		}
		for _, role := range f.roles {
			file := filepath.Join(string(role), f.name)
			keys, err := readRing(filepath.Join(dir, file))
			if err != nil {
				return err
			}
			if keys, err = edit(file, role, keys); err != nil {
				return err
			}
			if err := disk.Replace(filepath.Join(dir, file), keys.text()); err != nil {
				return err
			}
		}
	}
	return updateRecorderDir(dir)
}

func checkFolders(dir string) error {
	for _, role := range roles {
		held, err := readAnyAge(filepath.Join(dir, string(role)))
		if err != nil {
			return fmt.Errorf("want the folder from `lantern credentials init`, with every role in it: %w", err)
		}
		if err := errors.Join(held.problems...); err != nil {
			return fmt.Errorf("nothing was changed: first mend or delete these lines: %w", err)
		}
	}
	return nil
}
