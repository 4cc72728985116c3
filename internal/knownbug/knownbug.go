// Package knownbug marks the tests of bugs that are still open.
package knownbug

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// unmarked names the variable that makes marked tests run as any other.
const unmarked = "TEST_KNOWN_BUGS"

// Expect says that a test fails, with symptom in its output. It must be the test's first
// statement, after any t.Parallel. The test then runs in a process of its own. If it passes
// there, or fails in another way, it fails here. Otherwise it is skipped.
// Set TEST_KNOWN_BUGS=1 to see the failure itself.
func Expect(t *testing.T, symptom string) {
	t.Helper()
	if os.Getenv(unmarked) != "" {
		return
	}
	only := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", only, "-test.v", "-test.timeout", "10m")
	// A test that fails keeps its logs in the temporary folder, and this one is meant to fail.
	child.Env = append(os.Environ(), unmarked+"=1", "TMPDIR="+t.TempDir())
	switch output, err := child.CombinedOutput(); {
	case err == nil && strings.Contains(string(output), "--- SKIP: "+t.Name()+" "):
		t.Skipf("the test of a known bug cannot run here:\n%s", output)
	case err == nil:
		t.Fatal("the test of a known bug has passed: remove its mark, and its entry in docs/known-issues.md")
	case !strings.Contains(string(output), symptom):
		t.Fatalf("the test of a known bug failed without %q: %v\n%s", symptom, err, output)
	}
	t.Skipf("expected failure: %s", symptom)
}
