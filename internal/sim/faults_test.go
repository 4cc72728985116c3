//go:build faults

// These tests hold real processes to real deadlines, so they run apart from the others.

package sim_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/cluster/clustertest"
	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/sim"
	"github.com/lanternwork/lantern/internal/sim/check"
	"github.com/lanternwork/lantern/internal/sim/scenario"
	"github.com/lanternwork/lantern/internal/sim/share"
	"github.com/lanternwork/lantern/internal/sim/standstill"
)

func configure(t *testing.T, path string) sim.Config {
	t.Helper()
	played, err := scenario.Load(path)
	if err != nil {
		t.Fatal(err)
	}
	return sim.Config{
		Scenario: played, Binary: clustertest.OwnBinary(t), Servers: clustertest.Binary(t), Progress: t.Output(),
	}
}

// passed also checks that the run put the servers to the test.
func passed(t *testing.T, report *sim.Report) {
	t.Helper()
	t.Log(report.Summary())
	if report.ExitCode() != 1 && report.Noise != "" && (report.Void != "" || report.PausedTileS > 0) {
		_ = os.RemoveAll(report.Logs)
		t.Skipf(standstill.NotJudged+"%s: safety held, but %s. Missed: %v; tiles paused for %v s", t.Name(), report.Noise, report.Unjudged, report.PausedTileS)
	}
	if report.ExitCode() != 0 {
		t.Fatalf("the exit status is %d", report.ExitCode())
	}
	if report.PacketsPerS == 0 || report.ChangesPerS == 0 || report.CPU["worker"] == 0 || report.RSS["clients"] == 0 {
		t.Error("the report shows no load")
	}
	// Every link here is clean and wide, so even a pause that is too short to count as a gap is wrong.
	if report.PausedTileS > 0 {
		t.Errorf("tiles were paused for %v s in all", report.PausedTileS)
	}
	for _, fault := range report.Faults {
		if len(fault.Hit) == 0 || fault.Do != scenario.Add && fault.Gap.Count == 0 {
			t.Errorf("%s %s hit %v, and measured %d gaps", fault.Do, fault.Target, fault.Hit, fault.Gap.Count)
		}
	}
}

// coresEach keeps scenarios that are played side by side from disturbing each other.
const coresEach = 8

func TestFaults(t *testing.T) {
	turns := make(chan struct{}, max(runtime.NumCPU()/coresEach, 1))
	paths, _ := filepath.Glob("testdata/faults/*.yaml") // The pattern is well formed.
	for _, path := range paths {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".yaml"), func(t *testing.T) {
			t.Parallel()
			turns <- struct{}{}
			defer func() { <-turns }()
			passed(t, sim.Run(t.Context(), configure(t, path)))
		})
	}
}

// The scenarios of TestFaults fit on two cores, and this one does not.
func TestFaultsOfAWholeZone(t *testing.T) {
	if runtime.NumCPU() < coresEach {
		t.Skip("this needs", coresEach, "cores")
	}
	passed(t, sim.Run(t.Context(), configure(t, "../../scenarios/zone-cut.yaml")))
}

// A race ends its process, and so the run. The detector slows the servers about
// tenfold, so of the promises only those that no slowness can break are checked.
func TestFaultsUnderTheRaceDetector(t *testing.T) {
	cfg := configure(t, "testdata/races.yaml")
	cfg.Servers = clustertest.RaceBinary(t)
	report := sim.Run(t.Context(), cfg)
	t.Log(report.Summary())
	if report.Error != "" || !report.Safe() || report.PacketsPerS == 0 || report.ChangesPerS == 0 || report.MessagesAccepted == 0 {
		t.Fatal("the run failed, broke a safety promise or had no load")
	}
	_ = os.RemoveAll(report.Logs) // They were kept if a limit on time was missed.
}

// Servers that stand still for over a second cannot keep the limits on time, but they must keep every call.
func TestFaultsAmongStarvedServersDropNoCall(t *testing.T) {
	report := sim.Run(t.Context(), configure(t, "testdata/starved.yaml"))
	t.Log(report.Summary())
	if report.Error != "" || report.PacketsPerS == 0 || report.ChangesPerS == 0 {
		t.Fatal("the run failed, or had no load")
	}
	for _, kind := range []check.Kind{check.CallDropped, check.NeverRecovered, check.RequestUnanswered} {
		if n := report.Violations[kind]; n > 0 {
			t.Fatalf("%s was found %d times", kind, n)
		}
	}
	_ = os.RemoveAll(report.Logs) // They were kept if a limit on time was missed.
}

// The longest gap lies on either side of 2 s from run to run, so that limit can be neither required nor marked here.
// The seeded tests of a falling uplink in internal/media hold it.
func TestFaultsOfAFallingUplinkAreSafe(t *testing.T) {
	report := sim.Run(t.Context(), configure(t, "testdata/falling-uplink.yaml"))
	t.Log(report.Summary())
	if report.Error != "" || !report.Safe() || report.PacketsPerS == 0 {
		t.Fatal("the run failed, broke a safety promise or had no load")
	}
}

func TestFaultsRunBehindADelayBothWays(t *testing.T) {
	cfg := configure(t, "testdata/far.yaml")
	report := sim.Run(t.Context(), cfg)
	passed(t, report)
	roundTrip := 2 * cfg.Scenario.Groups[0].Network.Delay
	if report.ChangeAck.P50 < float64(roundTrip.Milliseconds()) {
		t.Errorf("changes took %v ms at p50, under the round trip of %v", report.ChangeAck.P50, roundTrip)
	}
}

func TestFaultsOfEverydayMeetingsShowInTheReport(t *testing.T) {
	report := sim.Run(t.Context(), configure(t, "testdata/everyday.yaml"))
	passed(t, report)
	groups := report.Groups
	for what, shown := range map[string]bool{
		"two viewers of a screen":      groups["screen"].PayloadMbitPerS > 0.4,
		"each viewer's first picture":  groups["late-cameras"].FirstPicture.Count == 3,
		"two cameras within 300 kbit":  groups["thin-uplink"].PayloadMbitPerS > 0.2 && groups["thin-uplink"].PayloadMbitPerS < 0.6,
		"speech that bursts took away": groups["wifi"].SpeechLost.Max >= 60,
		"a worker whose CPU is stolen": report.Faults[0].Affected == report.Participants,
	} {
		if !shown {
			t.Errorf("the report lacks %s: %+v", what, groups)
		}
	}
}

// spread gives a run one host for each of the roles, and returns them as --hosts spells them.
func spread(t *testing.T, cfg *sim.Config, firstPort int, hostRoles ...string) (spelled []string) {
	t.Helper()
	cfg.Credentials, cfg.FirstPort = filepath.Join(t.TempDir(), "credentials"), firstPort
	if err := credentials.Init(cfg.Credentials); err != nil {
		t.Fatal(err)
	}
	for i, roles := range hostRoles {
		// Linux answers on all of 127.0.0.0/8. The process id keeps two runs of this test apart.
		spelled = append(spelled, fmt.Sprintf("127.%d.%d.%d=%s", 1+os.Getpid()/256%250, os.Getpid()%256, i+1, roles))
		host, err := sim.ParseHost(t.Context(), spelled[i])
		if err != nil {
			t.Fatal(err)
		}
		cfg.Hosts = append(cfg.Hosts, host)
	}
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has many loopback addresses")
	}
	return spelled
}

// cue calls a function when a line of progress has some text.
type cue struct {
	text string
	then func()
}

func (c cue) Write(line []byte) (int, error) {
	if strings.Contains(string(line), c.text) {
		c.then()
	}
	return len(line), nil
}

func TestFaultsOfAHostThatIsStartedAgain(t *testing.T) {
	t.Parallel()
	const path = "testdata/reboot.yaml"
	cfg := configure(t, path)
	hosts, data := spread(t, &cfg, 7100, "clients+gateway+worker@a", "store"), t.TempDir()
	power, cut := context.WithCancel(t.Context())
	cfg.Progress = io.MultiWriter(cfg.Progress, cue{"may now be cut off", cut})
	var host sync.WaitGroup
	t.Cleanup(host.Wait)
	host.Go(func() {
		for _, life := range []context.Context{power, t.Context()} {
			output, err := exec.CommandContext(life, cfg.Binary, "sim", path, "--servers", cfg.Servers, "--index", "1", "--data", data,
				"--hosts", strings.Join(hosts, ","), "--first-port", "7100", "--credentials", cfg.Credentials).CombinedOutput()
			t.Logf("the store's host ended with %v: %s", err, output)
			share.Sleep(t.Context(), time.Second)
		}
	})
	report := sim.Run(t.Context(), cfg)
	passed(t, report)
	if report.LogsAudited != 4 || report.ChangesRefused == 0 {
		t.Errorf("%d of 4 logs were read back, and %d changes were refused in the outage", report.LogsAudited, report.ChangesRefused)
	}
}

func TestFaultsOnSeveralHosts(t *testing.T) {
	t.Parallel()
	cfg := configure(t, "testdata/hosts.yaml")
	spread(t, &cfg, 7000, "store+clients", "worker+gateway", "worker+clients")
	reports := make([]*sim.Report, len(cfg.Hosts))
	var shares sync.WaitGroup
	for cfg.Host = range cfg.Hosts {
		own := cfg
		shares.Go(func() { reports[own.Host] = sim.Run(t.Context(), own) })
	}
	shares.Wait()
	passed(t, reports[0])
	if reports[0].Participants != 24 || reports[1].ExitCode() != 0 || reports[2].ExitCode() != 0 {
		t.Errorf("%d of 24 people took part; the other hosts say:%s%s", reports[0].Participants, reports[1].Summary(), reports[2].Summary())
	}

	// Other people's tools read these keys.
	encoded, err := json.Marshal(reports[0])
	if err != nil {
		t.Fatal(err)
	}
	for key := range strings.FieldsSeq(`ok participants rooms violations raw_violations discounted_ratio stale_epoch_dropped faults do target hit at_ms
		affected bystander_moves gap_ms audio_gap_ms video_gap_ms frozen_ms bystander_gap_ms bystander_ack_ms
		bystander_join_ms slots_rolled join_ms change_ack_ms calm_ack_ms forward_ms changes_per_s changes_offered_per_s
		changes_refused joins_refused packets_per_s delivery_ratio keyframes_per_s cpu_s peak_rss_mb groups
		goodput settle_ms messages_accepted messages_refused signalling_packets_per_s audio_usable_ratio first_tile_usable_ratio
		freezes freeze_ms people_with_freezes speech_lost_ms bitrate_back_ms first_picture_ms control_gap_ms bystanders
		count p50 p99 p999 max worker gateway store clients`) {
		if !strings.Contains(string(encoded), `"`+key+`":`) {
			t.Errorf("the report lacks %q", key)
		}
	}
}
