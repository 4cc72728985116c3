package clustertest

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// LastRelease is the commit that a cluster can be upgraded from under calls. The Makefile names it too, to build it before any test runs.
const LastRelease = "614bbe3f"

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
	return strings.TrimSpace(string(path))
}
