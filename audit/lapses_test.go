//go:build linux && faults

package main

import (
	"slices"
	"testing"

	"github.com/lanternwork/lantern/internal/cluster/clustertest"
)

// The sleeper takes over 30 s, and is left to `make audit`.
func TestLapsesChangeNoOutcome(t *testing.T) {
	o := options{Lantern: clustertest.Binary(t), Seed: 1, People: 4, Lapses: true, Plays: []string{"kill-gateway", "kill-worker"}}
	r := perform(t, o)
	for _, breach := range r.Breaches {
		t.Error(breach.Text)
	}
	for _, lapse := range []string{"late-join", "late-request", "late-call", "repeated-join", "lost-grant", "absent-guest"} {
		if !slices.Contains(r.Lapses, lapse) {
			t.Errorf("no %s came to its check", lapse)
		}
	}
}
