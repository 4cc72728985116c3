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
	{"a report takes no index of a rotated control slot", "media", "TestAPlayersSenderReportsComeAloneAndNeverShareAnIndex", edits{mutate.Value("report-index", "s.unused")}},
	{"standard clients wait for the upgrade", "room", "TestStandardClientsWaitForTheUpgrade", edits{mutate.False("standard-clients")}},

	// Relays.
	{"a drain's successor waits for the relay", "media/plane", "TestADrainsSuccessorKeepsItsPacketsUntilARelayAnswers", edits{mutate.False("keep-for-relay")}},
	{"only fresh media moves a relayed client", "media/plane", "TestACheckMovesARelayedClientOnlyUntilItHasSentMedia", edits{mutate.True("fresh-address")}},

	// Resuming media.
	{"only a client that can resend safely is asked", "media", "TestNothingIsFetchedFromAClientThatDoesNotResume", edits{mutate.Value("fetch-only-if-safe", "true")}},
	{"only an open track is fetched", "media", "TestOnlyWhatWasAskedForIsTakenFromBeforeATakeover", edits{mutate.False("fetch-only-if-open")}},
	{"nothing older than the request is taken", "media", "TestOnlyWhatWasAskedForIsTakenFromBeforeATakeover", edits{mutate.Value("fetch-span", "true")}},
	{"only a resumed slot takes what is fetched", "media", "TestAClientThatDoesNotResumeIsSentNothingTwice", edits{mutate.False("fetched-only-if-resumed")}},
	{"a newcomer is not resumed", "media", "TestANewcomerIsSentNothingFromBeforeSheCame", edits{mutate.False("resume-only-if-entitled")}},
	{"a mute ends what may be fetched", "room", "TestAMuteOrALostGrantEndsWhatMayBeResumed", edits{mutate.False("mute-shuts-fetch")}},
	{"a lost grant ends what may be resumed", "room", "TestAMuteOrALostGrantEndsWhatMayBeResumed", edits{mutate.True("grant-ends-resuming")}},
	{"resumed sound is heard once", "../client", "TestResumedSoundIsHeardOnce", edits{mutate.False("hear-once")}},
	{"resumed video must follow on", "../client", "TestResumedVideoIsPlayedOnlyIfItFollowsOn", edits{mutate.False("resumed-follows")}},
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
