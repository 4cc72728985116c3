//go:build faults

package sim_test

import (
	"context"
	"io"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/lanternwork/lantern/internal/sim"
)

// A run of ten minutes is cut short at its first fault. Host 0 plays half of the people, and host 1 the rest.
func TestFaultsOfARunThatIsCutShortLeaveItsReport(t *testing.T) {
	const path = "testdata/cut-short.yaml"
	for i, c := range []struct {
		name string
		// signal goes to host 1, with its controls.
		signal       syscall.Signal
		interrupt    bool
		participants int
		lacks        string
	}{
		{"both hosts are interrupted", syscall.SIGTERM, true, 8, ""},
		{"the other host is interrupted", syscall.SIGINT, false, 8, ""},
		{"the other host is killed", syscall.SIGKILL, false, 4, "the people, who are in no figure, of hosts [1]"},
		{"the other host is silent at the interruption", syscall.SIGSTOP, true, 4, "the people, who are in no figure, of hosts [1]"},
	} {
		t.Run(c.name, func(t *testing.T) {
			cfg := configure(t, path)
			hosts := spread(t, &cfg, 7200+100*i, "store+gateway+worker+clients", "clients")
			other := exec.CommandContext(t.Context(), cfg.Binary, "sim", path, "--index", "1",
				"--hosts", strings.Join(hosts, ","), "--first-port", strconv.Itoa(cfg.FirstPort), "--credentials", cfg.Credentials)
			other.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
			other.Env = append(os.Environ(), "TMPDIR="+t.TempDir())
			other.Cancel = func() error { return syscall.Kill(-other.Process.Pid, syscall.SIGKILL) }
			if err := other.Start(); err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { _ = other.Wait() })
			ctx, interrupt := context.WithCancel(t.Context())
			defer interrupt()
			cfg.Progress = io.MultiWriter(cfg.Progress, cue{" is back", sync.OnceFunc(func() {
				if err := syscall.Kill(-other.Process.Pid, c.signal); err != nil {
					t.Error(err)
				}
				if c.interrupt {
					interrupt()
				}
			})})

			report := sim.Run(ctx, cfg)
			t.Log(report.Summary())
			_ = os.RemoveAll(report.Logs)
			if report.ExitCode() != 1 || report.Error == "" || report.Report == nil {
				t.Fatal("the run did not fail, or has no figures")
			}
			if !report.Safe() || report.Participants != c.participants || len(report.Faults) != 1 || report.Faults[0].Affected == 0 || report.PacketsPerS == 0 {
				t.Errorf("want a safe run of %d people, with media and its first fault alone", c.participants)
			}
			unchecked := strings.Join(report.NotChecked, "\n")
			if !strings.Contains(unchecked, "with 1 of its 2 faults") || !strings.Contains(unchecked, c.lacks) || c.lacks == "" && strings.Contains(unchecked, "of hosts") {
				t.Errorf("it says that it did not check %q", report.NotChecked)
			}
		})
	}
}
