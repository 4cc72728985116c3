package clustertest

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// The commits that were released. The Makefile lists them too, to build them before any test runs.
const (
	FirstRelease  = "9036f28"
	SecondRelease = "024a566"
)

// Release returns the lantern command of a released commit, built from this repository's history.
// It skips the test if the history lacks that commit.
func Release(t testing.TB, commit string) string {
	t.Helper()
	module, err := exec.CommandContext(t.Context(), "go", "env", "GOMOD").Output()
	if err != nil {
		t.Fatal(err)
	}
	var complaints strings.Builder
	build := exec.CommandContext(t.Context(), filepath.Join(filepath.Dir(strings.TrimSpace(string(module))), ".ci", "build-release"), commit)
	build.Stderr = &complaints
	path, err := build.Output()
	if err != nil {
		t.Fatalf("building %s: %v\n%s", commit, err, &complaints)
	}
	if len(path) == 0 {
		t.Skip(complaints.String())
	}
	// Or the second release's gateway does not start before Linux 6.17. It is this build's default, so it may stay.
	if err := os.Setenv("GODEBUG", "multipathtcp=0"); err != nil {
		t.Fatal(err)
	}
	return strings.TrimSpace(string(path))
}
