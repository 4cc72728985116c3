package main

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/cluster/clustertest"
	"github.com/lanternwork/lantern/internal/credentials"
)

func TestAnUpgradeIsNotFinishedWhileARecorderOfTheLastReleaseRuns(t *testing.T) {
	released, this := clustertest.Release(t, clustertest.LastRelease), clustertest.OwnBinary(t)
	d := &drill{T: t, cluster: clustertest.Start(t, cluster.Config{
		StoreNodes: 1, Gateways: 1, Workers: 1, Recorders: 1, Binary: released, Env: []string{"XDG_CACHE_HOME=" + t.TempDir()},
	})}
	install := func(role cluster.Role, binary string) {
		p := d.cluster.Processes(role)[0]
		p.SetBinary(binary)
		d.must(p.Kill())
		d.must(p.Restart(t.Context()))
	}
	lantern := func(command ...string) (string, error) {
		flags := []string{"--gateway", d.cluster.Processes(cluster.Gateway)[0].URL(), "--credentials", d.cluster.Credentials(credentials.Admin)}
		output, err := exec.CommandContext(t.Context(), this, append(command, flags...)...).CombinedOutput()
		return string(output), err
	}
	for _, role := range []cluster.Role{cluster.Store, cluster.Gateway, cluster.Worker} {
		install(role, this)
	}
	d.eventually("the status names the recorder", func() bool {
		output, _ := lantern("status")
		return strings.Contains(output, "recorder rec1")
	})
	d.eventually("the upgrade waits for it alone", func() bool {
		output, err := lantern("upgrade", "finish")
		if err == nil {
			t.Fatal(output)
		}
		return strings.HasSuffix(strings.TrimSpace(output), "first upgrade or stop recorder rec1")
	})
	install(cluster.Recorder, this)
	d.must(d.cluster.Processes(cluster.Recorder)[0].Ready(t.Context()))
	if output, err := lantern("upgrade", "finish"); err != nil {
		t.Fatalf("once the recorder is upgraded and ready: %s", output)
	}

	install(cluster.Recorder, released)
	d.eventually("an older recorder is refused", func() bool {
		return strings.Contains(get("http://"+d.cluster.Processes(cluster.Recorder)[0].Ops.String()+"/readyz"), "recorder rec1 is too old")
	})
}
