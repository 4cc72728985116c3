package credentials

import (
	"cmp"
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

// appKeysFile is optional, and only gateways have it. Rotations leave its keys alone.
const appKeysFile = "app.keys"

const appKeysHeading = "# Each line is a key's name, its secret, and the rooms that it is for: a prefix and then *.\n"

// VerifyingKeys returns a gateway's token keys, of which the first signs, and then its apps' keys. The caller must not change them.
func (s *Set) VerifyingKeys() []token.Key { return s.current().verifying }

// readAppKeys leaves out the bad lines of a folder's file, and those that have the name of one of the cluster's own keys.
func readAppKeys(dir string, own ring) (keys []token.Key, bad []error, err error) {
	path := filepath.Join(dir, appKeysFile)
	text, err := readOptional(path)
	bad = takeLines(path, text, func(words []string) error {
		key, err := parseAppKey(words)
		switch {
		case err != nil:
			return err
		case own.index(key.ID) >= 0:
			return fmt.Errorf("the name %s is used twice, here and in %s", key.ID, tokenFile)
		}
		keys = append(keys, key)
		return nil
	})
	return keys, bad, err
}

func readOptional(path string) (string, error) {
	text, err := readText(path)
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	return string(text), err
}

// parseAppKey needs the star, so that a line which was cut short opens no more rooms than the whole one.
func parseAppKey(fields []string) (token.Key, error) {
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
	for _, other := range held.apps {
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
// It fails afterwards if another line has the same secret, whose holder then still has a key.
func RemoveAppKey(dir, name string) error {
	folder := filepath.Join(dir, string(Gateway))
	path := filepath.Join(folder, appKeysFile)
	text, err := readText(path)
	if err != nil {
		return err
	}
	var kept, removed []string
	for _, line := range lineEnd.Split(string(text), -1) {
		if words := wordsOn(line); len(words) > 0 && words[0] == name {
			removed = append(removed, words...)
		} else {
			kept = append(kept, line)
		}
	}
	if removed == nil {
		return fmt.Errorf("%s has no key named %q", path, name)
	}
	if err := disk.Replace(path, []byte(strings.Join(kept, cmp.Or(lineEnd.FindString(string(text)), "\n")))); err != nil {
		return err
	}
	left, _, err := readAppKeys(folder, nil)
	if i := slices.IndexFunc(left, func(k token.Key) bool { return slices.Contains(removed, string(k.Secret)) }); i >= 0 {
		return fmt.Errorf("%s is removed, but its secret still works under the name %s: remove that too", name, left[i].ID)
	}
	return err
}

// BadLines returns what is wrong with each line of a key that gateways will leave out, in their folder under dir.
func BadLines(dir string) ([]error, error) {
	held, err := readAnyAge(filepath.Join(dir, string(Gateway)))
	if err != nil {
		return nil, err
	}
	return held.problems, nil
}
