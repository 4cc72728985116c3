package credentials

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lanternwork/lantern/token"
)

// accepted returns the names of the keys that a running gateway verifies with, once it has looked at its files again.
func accepted(s *Set) (names []string) {
	s.checked = time.Time{}
	for _, k := range s.VerifyingKeys() {
		names = append(names, k.ID)
	}
	return names
}

func editFile(t *testing.T, path string, edit func(string) string) {
	t.Helper()
	text, err := os.ReadFile(path)
	must(t, err)
	must(t, os.WriteFile(path, []byte(edit(string(text))), 0o600))
}

func TestABadLineKeepsNoRemovedKeyWorking(t *testing.T) {
	secret := strings.Repeat("s", token.MinSecret)
	for _, line := range []string{"birch " + secret, "birch " + secret + " 'birch/*'", "devkey secret *", "Name Secret Rooms", "b\x00i\x00r\x00"} {
		dir := newCluster(t)
		acme, err := AddAppKey(dir, "acme/*")
		must(t, err)
		gateway := frozen(t, dir, Gateway)
		editFile(t, filepath.Join(dir, string(Gateway), appKeysFile), func(text string) string { return text + line + "\noak " + secret + "x oak/*\n" })
		must(t, RemoveAppKey(dir, acme.ID))
		if names := accepted(gateway); !slices.Equal(names[1:], []string{"oak"}) {
			t.Errorf("with %q, the apps' keys are %q", line, names[1:])
		}
		if names := accepted(frozen(t, dir, Gateway)); !slices.Equal(names[1:], []string{"oak"}) {
			t.Errorf("with %q, a gateway starts with %q", line, names[1:])
		}
	}
}

func TestADamagedFileHoldsNoOtherFileBack(t *testing.T) {
	for _, damaged := range []string{trustFile, identityFile, sealingFile, appKeysFile} {
		dir := newCluster(t)
		gateway, next := frozen(t, dir, Gateway), ring{newKey()}
		path := filepath.Join(dir, string(Gateway), damaged)
		must(t, os.RemoveAll(path))
		must(t, os.Mkdir(path, 0o700)) // Not even root can read that as a file.
		must(t, os.WriteFile(filepath.Join(dir, string(Gateway), tokenFile), next.text(), 0o600))
		if names := accepted(gateway); !slices.Equal(names, []string{next[0].id}) {
			t.Errorf("without %s, the retired key works: %q", damaged, names)
		}
		if _, err := gateway.Open(gateway.Seal(nil, nil), nil); err != nil || gateway.Role() != Gateway {
			t.Errorf("without %s, the last good reading is gone: %v", damaged, err)
		}
	}
}

func TestAKeyThatIsCommentedOutStopsWorking(t *testing.T) {
	for _, mark := range []string{"#", ";", "//", "; ", "-- ", "--", "'", "\uFEFF#"} {
		dir := newCluster(t)
		must(t, Add(dir, []Kind{Tokens}))
		app, err := AddAppKey(dir, "*")
		must(t, err)
		gateway := frozen(t, dir, Gateway)
		own := gateway.TokenKeys()
		for file, name := range map[string]string{appKeysFile: app.ID, tokenFile: own[1].ID} {
			editFile(t, filepath.Join(dir, string(Gateway), file), func(text string) string { return strings.Replace(text, name, mark+name, 1) })
		}
		if names := accepted(gateway); !slices.Equal(names, []string{own[0].ID}) {
			t.Errorf("with %q before two keys, the gateway has %q", mark, names)
		}
	}
}

func TestAFirstFileOfAppKeysThatCannotBeReadIsCounted(t *testing.T) {
	dir := newCluster(t)
	gateway, path := frozen(t, dir, Gateway), filepath.Join(dir, string(Gateway), appKeysFile)
	problems := func() float64 {
		gateway.checked = time.Time{}
		families, err := prometheus.DefaultGatherer.Gather()
		must(t, err)
		for _, family := range families {
			for _, metric := range family.GetMetric() {
				if family.GetName() == "lantern_credentials_problems" && metric.GetLabel()[0].GetValue() == string(Gateway) {
					return metric.GetGauge().GetValue()
				}
			}
		}
		return -1
	}
	before := problems()
	must(t, os.Mkdir(path, 0o700))
	during := problems()
	must(t, os.Remove(path))
	if after := problems(); before != 0 || during != 1 || after != 0 {
		t.Errorf("the metric is %v, then %v, and then %v", before, during, after)
	}
}
