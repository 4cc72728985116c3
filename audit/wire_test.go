//go:build linux && faults

package main

import (
	"testing"

	"github.com/lanternwork/lantern/audit/judge"
	"github.com/lanternwork/lantern/internal/cluster/clustertest"
)

// A change of the protocol must meet the judge here, and not first in the full audit.
func TestEveryKindOfPacketKeepsThePromises(t *testing.T) {
	o := options{Lantern: clustertest.Binary(t), Seed: 1, People: 4, Distant: true, Plays: []string{"lose-gateways", "distant-handoffs"}}
	verdict := judge.Judge(perform(t, o))
	requireSafety(t, verdict)
	for _, what := range []string{
		"routes in the media", "packets of VP9", "silences of DTX", "voices after a silence",
		"parity packets", "parity packets from clients", "packets rebuilt from parity", "packets of LiveKit's clients",
	} {
		if verdict.Tally(what) == 0 {
			t.Errorf("the record has no %s", what)
		}
	}
	if t.Failed() || testing.Verbose() {
		verdict.Print(t.Output())
	}
}
