package credentials

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/lanternwork/lantern/internal/disk"
	"github.com/lanternwork/lantern/token"
)

// appKeysFile is optional, and only gateways have it. Its keys verify tokens, sign none, and are left alone by rotations.
const appKeysFile = "app.keys"

const appKeysHeading = "# Each line is a key's name, its secret, and the rooms that it is for: a prefix and then *.\n"

// VerifyingKeys returns a gateway's token keys, of which the first signs, and then its apps' keys. The caller must not change them.
func (s *Set) VerifyingKeys() []token.Key { return s.current().verifying }

// readAppKeys returns the cluster's own keys, followed by those in a folder's file.
func readAppKeys(dir string, own ring) ([]token.Key, error) {
	path := filepath.Join(dir, appKeysFile)
	text, err := readOptional(path)
	if err != nil {
		return nil, err
	}
	keys, names := own.tokenKeys(), map[string]bool{}
	for _, k := range keys {
		names[k.ID] = true
	}
	for i, line := range strings.Split(text, "\n") {
		if nameOn(line) == "" {
			continue
		}
		key, err := parseAppKey(line)
		if err == nil && names[key.ID] {
			err = fmt.Errorf("the name %s is used twice, here or in %s", key.ID, tokenFile)
		}
		if err != nil {
			return nil, fmt.Errorf("%s:%d: %w", path, i+1, err)
		}
		keys, names[key.ID] = append(keys, key), true
	}
	return keys, nil
}

func readOptional(path string) (string, error) {
	text, err := readText(path)
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	return string(text), err
}

// nameOn returns the name of a line's key, or "" if the line is empty or a comment.
func nameOn(line string) string {
	if fields := strings.Fields(line); len(fields) > 0 && !strings.HasPrefix(fields[0], "#") {
		return fields[0]
	}
	return ""
}

// parseAppKey needs the star, so that a line which was cut short opens no more rooms than the whole one.
func parseAppKey(line string) (token.Key, error) {
	fields := strings.Fields(line)
	if len(fields) != 3 || len(fields[1]) < token.MinSecret {
		return token.Key{}, fmt.Errorf("want a name, a secret of at least %d characters, and rooms such as acme/* or *, with spaces between them", token.MinSecret)
	}
	prefix, err := parseRooms(fields[2])
	return token.Key{ID: fields[0], Secret: []byte(fields[1]), RoomPrefix: prefix}, err
}

func parseRooms(pattern string) (prefix string, err error) {
	prefix, starred := strings.CutSuffix(pattern, "*")
	isPlain := utf8.ValidString(prefix) && !strings.Contains(prefix, "*") && !strings.ContainsFunc(prefix, unicode.IsSpace)
	if !starred || !isPlain {
		return "", fmt.Errorf("the rooms %q must be a prefix with no space, and then one *, as in acme/*", pattern)
	}
	return prefix, nil
}

// AddAppKey makes a key for the rooms that match a pattern, in the gateways' folder under dir.
func AddAppKey(dir, rooms string) (token.Key, error) {
	prefix, err := parseRooms(rooms)
	if err != nil {
		return token.Key{}, err
	}
	folder := filepath.Join(dir, string(Gateway))
	held, err := readAnyAge(folder)
	if err != nil {
		return token.Key{}, fmt.Errorf("want the folder from `lantern credentials init`: %w", err)
	}
	for _, other := range held.verifying {
		if overlap(prefix, other.RoomPrefix) {
			return token.Key{}, fmt.Errorf("%s would share some rooms with %s*, which the key %s has: end each prefix with a separator, as in acme/*", rooms, other.RoomPrefix, other.ID)
		}
	}
	path, made := filepath.Join(folder, appKeysFile), newKey()
	text, err := readOptional(path)
	if err != nil {
		return token.Key{}, err
	}
	if text == "" {
		text = appKeysHeading
	}
	text = fmt.Sprintf("%s\n%s %s %s\n", strings.TrimRight(text, "\r\n"), made.id, made.secret, rooms)
	return token.Key{ID: made.id, Secret: []byte(made.secret), RoomPrefix: prefix}, disk.Replace(path, []byte(text))
}

// overlap reports two customers' prefixes of which one begins the other. Equal ones are one customer's old and new keys.
func overlap(a, b string) bool {
	areDistinct := a != b && a != "" && b != ""
	return areDistinct && (strings.HasPrefix(a, b) || strings.HasPrefix(b, a))
}

// RemoveAppKey deletes a key from the gateways' folder under dir, and keeps the file's other lines as they are.
func RemoveAppKey(dir, name string) error {
	path := filepath.Join(dir, string(Gateway), appKeysFile)
	text, err := readText(path)
	if err != nil {
		return err
	}
	lines := strings.SplitAfter(string(text), "\n")
	kept := slices.DeleteFunc(slices.Clone(lines), func(line string) bool { return name != "" && nameOn(line) == name })
	if len(kept) == len(lines) {
		return fmt.Errorf("%s has no key named %q", path, name)
	}
	return disk.Replace(path, []byte(strings.Join(kept, "")))
}
