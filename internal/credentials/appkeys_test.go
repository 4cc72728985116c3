package credentials

import (
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/lanternwork/lantern/token"
)

func TestAnAppsKeyOutlastsRotationsUntilItIsRemoved(t *testing.T) {
	dir := newCluster(t)
	acme, err := AddAppKey(dir, "acme/*")
	must(t, err)
	for rooms, want := range map[string]string{"acme*": "would share", "acme/eu/*": "would share", "acme/": "one *", "a*b*": "one *", "a b*": "no space"} {
		if _, err := AddAppKey(dir, rooms); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("a key for %q gets %v", rooms, err)
		}
	}
	next, err := AddAppKey(dir, "acme/*")
	must(t, err)
	must(t, Add(dir, everything))
	must(t, Use(dir))
	_, err = Retire(dir, everything, func(string) bool { return false })
	must(t, err)
	own := frozen(t, dir, Admin).TokenKeys()[0]
	if got := frozen(t, dir, Gateway).VerifyingKeys(); !reflect.DeepEqual(got, []token.Key{own, acme, next}) {
		t.Errorf("after a rotation the keys are %q", got)
	}
	must(t, RemoveAppKey(dir, acme.ID))
	if got := frozen(t, dir, Gateway).VerifyingKeys(); !reflect.DeepEqual(got, []token.Key{own, next}) {
		t.Errorf("after a removal the keys are %q", got)
	}
	if RemoveAppKey(dir, acme.ID) == nil || RemoveAppKey(dir, "") == nil {
		t.Error("a key that is not there was removed")
	}
}

func TestAFileOfAppKeysIsReadAsTypedOrNamedByLine(t *testing.T) {
	dir, secret := newCluster(t), strings.Repeat("s", token.MinSecret)
	folder := filepath.Join(dir, string(Gateway))
	own := frozen(t, dir, Gateway).TokenKeys()[0].ID
	for text, want := range map[string]string{
		"\uFEFF# Ours\r\n\r\n  APIbroughtAlong\t" + secret + "  Übung/* \r\n": "",
		"# Ours\rAPIbroughtAlong " + secret + " Übung/* # For the course\r":   "",
		"# Ours\n\uFEFFAPIbroughtAlong " + secret + " Übung/*":                "",
		"APIbroughtAlong: " + secret + " *":                                   "colon",
		"\xff\xfeA\x00P\x00":                                                  "UTF-16",
		"# Cut short\nAPIbroughtAlong " + secret + " Üb":                      "app.keys:2: the rooms",
		"APIbroughtAlong " + secret:                                           "app.keys:1: want a name",
		"APIbroughtAlong short *":                                             "at least 32",
		own + " " + secret + " *":                                             "used twice",
	} {
		must(t, os.WriteFile(filepath.Join(folder, appKeysFile), []byte(text), 0o600))
		set := frozen(t, dir, Gateway)
		switch err := errors.Join(set.current().problems...); {
		case want != "":
			if err == nil || !strings.Contains(err.Error(), want) || len(set.VerifyingKeys()) != 1 {
				t.Errorf("%q gets %v, want %q", text, err, want)
			}
		case err != nil:
			t.Errorf("%q gets %v", text, err)
		case !reflect.DeepEqual(set.VerifyingKeys()[1], token.Key{ID: "APIbroughtAlong", Secret: []byte(secret), RoomPrefix: "Übung/"}):
			t.Errorf("%q is read as %q", text, set.VerifyingKeys())
		}
	}
}

func TestRemovingAKeyNamesAnotherWithItsSecret(t *testing.T) {
	dir, secret := newCluster(t), strings.Repeat("s", token.MinSecret)
	must(t, os.WriteFile(filepath.Join(dir, string(Gateway), appKeysFile), []byte("old "+secret+" *\ncopy "+secret+" *\n"), 0o600))
	if err := RemoveAppKey(dir, "old"); err == nil || !strings.Contains(err.Error(), "under the name copy") {
		t.Errorf("got %v", err)
	}
	must(t, RemoveAppKey(dir, "copy"))
}
