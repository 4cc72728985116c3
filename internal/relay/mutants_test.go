//go:build mutants

package relay

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/lanternwork/lantern/internal/mutate"
)

// Each mutant is the relay with one rule left out, and the test, here or in package flows, that must then fail.
var mutants = []struct {
	rule, test string
	edit       mutate.Edit
}{
	{"a client proves its password", "TestNothingOfAStrangerReachesAWorker", mutate.True("relay-password")},
	{"an old epoch's announcement is ignored", "TestASilentClientFollowsItsOwnersAndNeverHearsAnOldOneAgain", mutate.False("relay-epoch")},
	{"an old owner is told", "TestAnOldOwnerIsShutOut", mutate.False("relay-tells-zombie")},
	{"an announcement counts once", "TestAReplayedAnnouncementRedirectsNothing", mutate.False("relay-sequence")},
	{"a packet has the newest flow id", "TestAPacketNeedsTheOwnersFlowAndAddress", mutate.False("relay-flow")},
	{"a packet comes from the owner", "TestAPacketNeedsTheOwnersFlowAndAddress", mutate.False("relay-owner")},
	{"an address in use is held", "TestAnAddressStaysWithTheFlowThatUsesIt", mutate.False("relay-held")},
	{"addresses are learned from owners", "TestAnUpgradeLosesNoPacketAndNeverClosesThePort", mutate.Skip("relay-learns")},
	{"a stopping relay goes on sending", "TestAnUpgradeLosesNoPacketAndNeverClosesThePort", mutate.Skip("relay-hand-over")},
	{"sockets are emptied before a switch", "TestADrainedOwnersLastPacketsGoOutBeforeTheSwitch", mutate.False("relay-catch-up")},
	{"a successor uses its predecessor's relay", "TestOnlyTheRelayThatTheOldOwnerUsedAnswersItsSuccessor", mutate.True("relay-same-port")},
	{"a search knows the flow's id", "TestASearchIsAnsweredOnlyForTheNewestOwner", mutate.False("relay-search")},
	{"a worker that has lost the store does not search", "TestOnlyARelayOfTheSameMachineStandsInForASilentOne", mutate.True("search-in-touch")},
	{"a new relay listens first", "TestANewRelayHearsEveryOwnerBeforeItSends", mutate.Value("relay-settle", "time.After(0)")},
	{"so does one that has stalled", "TestARelayThatHasStalledListensBeforeItSends", mutate.Skip("relay-stall")},
}

func markedSource(t *testing.T) *mutate.Source {
	source, err := mutate.Load("./...")
	if err != nil {
		t.Fatal(err)
	}
	return source
}

func TestEveryMutantApplies(t *testing.T) {
	source := markedSource(t)
	var all []mutate.Edit
	for _, m := range mutants {
		if err := source.Check([]mutate.Edit{m.edit}); err != nil {
			t.Errorf("the mutant of %q: %v", m.rule, err)
		}
		all = append(all, m.edit)
	}
	for _, marker := range source.Unused(all) {
		t.Errorf("%s: no mutant uses this marker", marker)
	}
}

func TestEachRuleIsNeeded(t *testing.T) {
	source := markedSource(t)
	for _, m := range mutants {
		t.Run(m.rule, func(t *testing.T) {
			t.Parallel()
			overlay, err := source.Overlay(t.TempDir(), []mutate.Edit{m.edit})
			if err != nil {
				t.Fatal(err)
			}
			out, _ := exec.Command("go", "test", "-vet=off", "-overlay", overlay, "-run", "^"+m.test+"$", "./...").CombinedOutput()
			if !strings.Contains(string(out), "--- FAIL: "+m.test) {
				t.Errorf("%s should fail:\n%s", m.test, out)
			}
		})
	}
}
