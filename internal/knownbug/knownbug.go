// Package knownbug marks the tests of bugs that are still open.
package knownbug

import (
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// unmarked names the variable that makes marked tests run as any other.
const unmarked = "TEST_KNOWN_BUGS"

// report matches whatever a test says through Error, Fatal or Log. A data race is reported in the same way.
var report = regexp.MustCompile(`(?m)^ {4}\S+\.go:\d+: (.*(?:\n {8}.*)*)`)

// Expect says that a test fails for one bug alone. It must be the test's first statement, after any t.Parallel.
// The test then runs in a process of its own, and is skipped here if each of its reports has the symptom.
// If it passes, panics, hangs or reports anything else, it fails here. Go prints Log like Error,
// so a marked test writes what is no failure to t.Output. Set TEST_KNOWN_BUGS=1 to see the failure itself.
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
	case child.ProcessState.ExitCode() != 1 || !onlyReports(string(output), symptom): // A panic exits with 2.
		t.Fatalf("the test of a known bug must report %q and nothing else, not even through t.Log: %v\n%s", symptom, err, output)
	}
	t.Skipf("expected failure: %s", symptom)
}

func onlyReports(output, symptom string) bool {
	reports := report.FindAllStringSubmatch(output, -1)
	isOther := func(match []string) bool { return !strings.Contains(match[1], symptom) }
	return len(reports) > 0 && !slices.ContainsFunc(reports, isOther)
}
