package knownbug_test

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/lanternwork/lantern/internal/knownbug"
)

const outcome = "TEST_MARKED_OUTCOME"

func TestOnlyTheExpectedFailurePasses(t *testing.T) {
	if failure, isSubject := os.LookupEnv(outcome); isSubject {
		knownbug.Expect(t, "the sky fell")
		if failure == "skip" {
			t.Skip()
		} else if failure != "" {
			t.Fatal(failure)
		}
		return
	}
	for failure, want := range map[string]string{"the sky fell": "--- SKIP", "skip": "--- SKIP", "": "remove its mark", "no cluster": "failed without"} {
		subject := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run", t.Name())
		subject.Env = append(os.Environ(), outcome+"="+failure, "TEST_KNOWN_BUGS=")
		output, err := subject.CombinedOutput()
		if !strings.Contains(string(output), want) || (err == nil) != (want == "--- SKIP") {
			t.Errorf("a marked test that says %q ended with %v, and without %q:\n%s", failure, err, want, output)
		}
	}
}
