//go:build mutants

package seeded

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/lanternwork/lantern/internal/mutate"
)

// unitMutants leave out rules that no schedule can reach, such as those between cores. Each fails a test of a package under internal.
var unitMutants = []struct {
	rule, pkg, test string
	edits           edits
}{
	{"a partition's packets leave within its turn", "media/plane", "TestAPartitionsPacketsLeaveBeforeAnotherLoopCanTakeIt", edits{mutate.Skip("flush-before-release")}},
	{"a partition has one turn at a time", "media/plane", "TestCamerasThatComeOnLateAreServedByAllCores", edits{mutate.Statement("one-turn-at-a-time", "first = true")}},
	{"a partition is its owner's until it starts", "media/plane", "TestNoLoopTakesAPartitionThatItsOwnerStillHas", edits{mutate.Skip("owners-turn")}},
	{"a partition that waits gets another loop", "media/plane", "TestCamerasThatComeOnLateAreServedByAllCores", edits{mutate.False("recruit")}},
	{"a stall empties the sockets", "media/plane", "TestNoCoreSendsAfterAStallUntilItHearsFromAClient", edits{mutate.Skip("stalled-socket")}},
	{"a stall empties the inboxes", "media/plane", "TestNoCoreSendsAfterAStallUntilItHearsFromAClient", edits{mutate.Value("stalled-inbox", "part.closed")}},

	{"an unsignalled client keeps its SSRCs", "media", "TestAnUnsignalledClientGetsOnlyTheSSRCsOfItsAnswerThroughTwentyCrashes", edits{mutate.Skip("fixed-ssrcs")}},
	{"a slot that the answer lacks is not probed", "media", "TestAnUnsignalledClientGetsOnlyTheSSRCsOfItsAnswerThroughTwentyCrashes", edits{mutate.Skip("unused-slots")}},
	{"a player that is out of reach is given up", "media", "TestAnUnsignalledViewerWhoHasMissedTooManyJumpsRotates", edits{mutate.True("stranded")}},
	{"media waits for a passive client's keys", "media/plane", "TestAPassiveClientIsCalledAndItsFirstKeyframeWaitsForItsKeys", edits{mutate.Skip("early-media")}},
	{"standard clients wait for the upgrade", "room", "TestStandardClientsWaitForTheUpgrade", edits{mutate.False("standard-clients")}},
}

func TestEachRuleIsNeededInItsPackage(t *testing.T) {
	source := markedSource(t)
	for _, m := range unitMutants {
		t.Run(m.rule, func(t *testing.T) {
			t.Parallel()
			overlay, err := source.Overlay(t.TempDir(), m.edits)
			if err != nil {
				t.Fatal(err)
			}
			// It is meant to fail.
			out, _ := exec.Command("go", "test", "-count=1", "-vet=off", "-overlay", overlay, "-run=^"+m.test+"$", "../"+m.pkg).CombinedOutput()
			if !strings.Contains(string(out), "--- FAIL: "+m.test) && !strings.Contains(string(out), "panic: ") {
				t.Fatalf("%s should fail:\n%s", m.test, out)
			}
			t.Logf("%.400s", out)
		})
	}
}
