package knownbug_test

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/lanternwork/lantern/internal/knownbug"
)

const outcome = "TEST_MARKED_OUTCOME"

func TestOnlyTheExpectedFailurePasses(t *testing.T) {
	const symptom, skipped, other = "the sky fell", "--- SKIP", "and nothing else"
	subjects := map[string]struct {
		run  func()
		want string
	}{
		"shows its bug":         {func() { t.Fatal("at noon\n", symptom) }, skipped},
		"shows it in a subtest": {func() { t.Run("sub", func(t *testing.T) { t.Error(symptom) }) }, skipped},
		"explains it":           {func() { t.Error(symptom); fmt.Fprintln(t.Output(), "see the logs") }, skipped},
		"cannot run":            {func() { t.Skip() }, skipped},
		"passes":                {func() {}, "remove its mark"},
		"fails otherwise":       {func() { t.Fatal("no cluster") }, other},
		"fails otherwise too":   {func() { t.Error(symptom); t.Error("no cluster") }, other},
		"then panics":           {func() { t.Error(symptom); panic(symptom) }, other},
	}
	if name, isSubject := os.LookupEnv(outcome); isSubject {
		knownbug.Expect(t, symptom)
		subjects[name].run()
		return
	}
	for name, subject := range subjects {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run", t.Name())
		child.Env = append(os.Environ(), outcome+"="+name, "TEST_KNOWN_BUGS=")
		output, err := child.CombinedOutput()
		if !strings.Contains(string(output), subject.want) || (err == nil) != (subject.want == skipped) {
			t.Errorf("a marked test that %s ended with %v, and without %q:\n%s", name, err, subject.want, output)
		}
	}
}
