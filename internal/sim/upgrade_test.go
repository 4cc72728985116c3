//go:build faults

package sim_test

import (
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/lanternwork/lantern/internal/cluster/clustertest"
	"github.com/lanternwork/lantern/internal/sim"
	"github.com/lanternwork/lantern/internal/sim/check"
)

// upgradeToThisBuild returns the path of a scenario.
func upgradeToThisBuild(t *testing.T) string {
	dir := t.TempDir()
	path := filepath.Join(dir, "upgrade.yaml")
	text, err := os.ReadFile("testdata/upgrade.yaml")
	if err := errors.Join(err, os.WriteFile(path, text, 0o600), os.Symlink(clustertest.OwnBinary(t), filepath.Join(dir, "lantern"))); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestFaultsInTheUpgradeFromTheLastRelease(t *testing.T) {
	released := clustertest.Release(t, clustertest.LastRelease)
	cfg := configure(t, upgradeToThisBuild(t))
	cfg.Servers = released
	passed(t, sim.Run(t.Context(), cfg))
}

// The release's own simulator plays its own clients. It cannot discount a standstill of the
// machine, so the limits on time are left to the test above.
func TestFaultsInThatUpgradeKeepTheReleasedClients(t *testing.T) {
	t.Parallel()
	released, file := clustertest.Release(t, clustertest.LastRelease), filepath.Join(t.TempDir(), "report.json")
	output, _ := exec.CommandContext(t.Context(), released, "sim", upgradeToThisBuild(t), "--report", file).CombinedOutput() // The report has the verdict.
	t.Logf("%s", output)
	report := &sim.Report{Report: &check.Report{}}
	encoded, err := os.ReadFile(file)
	if err := errors.Join(err, json.Unmarshal(encoded, report)); err != nil {
		t.Fatal(err)
	}
	if report.Error != "" || !report.Safe() || report.Violations[check.CallDropped]+report.Violations[check.NeverRecovered]+report.Violations[check.RequestUnanswered] > 0 {
		t.Fatal("the run failed, broke a safety promise, dropped a call or left a request unanswered")
	}
	hit := 0
	for _, fault := range report.Faults {
		hit += len(fault.Hit)
	}
	if hit != 9 || report.PacketsPerS == 0 || report.ChangesPerS == 0 || report.MessagesAccepted == 0 || report.LogsAudited != 9 {
		t.Fatalf("the run had no load, or hit %d of 9 processes, or read %d of 9 logs back", hit, report.LogsAudited)
	}
	_ = os.RemoveAll(report.Logs) // They were kept if a limit on time was missed.
}
