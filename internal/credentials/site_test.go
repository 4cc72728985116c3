package credentials

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
)

func TestASiteCertificateMayBeginWithAByteOrderMark(t *testing.T) {
	file := filepath.Join(newCluster(t), string(Gateway), identityFile)
	text, err := os.ReadFile(file)
	must(t, err)
	must(t, os.WriteFile(file, bytes.Replace(text, []byte("# lantern\n"), []byte("\uFEFF"), 1), 0o600))
	_, err = SiteTLS(file, file)
	must(t, err)
}
