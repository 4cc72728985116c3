package storage

import (
	"os"
	"path/filepath"
	"testing"
)

func TestASecretIsReadWholeAndAfresh(t *testing.T) {
	path := filepath.Join(t.TempDir(), "keys")
	keys := newKeyFile(path)
	for written, want := range map[string]string{
		"Winter#2027":            "Winter#2027",
		";a;b\\":                 ";a;b\\",
		"plain  # For backups.":  "plain",
		`"quoted" ; For backups`: "quoted",
		`"quoted#1"`:             "quoted#1",
	} {
		text := "\uFEFF# Ours\r\n[default]\r\naws_access_key_id = a\r\naws_secret_access_key = " + written + "\r\n"
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if got, err := keys.GetWithContext(nil); err != nil || got.AccessKeyID != "a" || got.SecretAccessKey != want {
			t.Errorf("%s is read as %q: %v", written, got.SecretAccessKey, err)
		}
	}
}
