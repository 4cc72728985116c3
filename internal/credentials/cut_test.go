package credentials

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAKeyThatWasCutShortIsRefused(t *testing.T) {
	whole, path := ring{newKey()}, filepath.Join(t.TempDir(), "sealing.keys")
	for size := range len(whole.text()) {
		if err := os.WriteFile(path, whole.text()[:size], 0o600); err != nil {
			t.Fatal(err)
		}
		lacksOnlyNewline := size == len(whole.text())-1
		if _, err := readRing(path); (err == nil) != lacksOnlyNewline {
			t.Errorf("with %d of %d bytes: got %v", size, len(whole.text()), err)
		}
	}
}
