package clustertest

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

// Script writes a program that can be run at once, and returns its path. No process may be forked meanwhile:
// until its own exec it would hold the file open for writing, and running that would fail with "text file busy".
func Script(t testing.TB, folder, name, text string) string {
	t.Helper()
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	path := filepath.Join(folder, name)
	if err := os.WriteFile(path, []byte(text), 0o700); err != nil { //nolint:gosec // It is a program.
		t.Fatal(err)
	}
	return path
}
