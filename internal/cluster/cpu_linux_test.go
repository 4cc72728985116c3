package cluster

import (
	"context"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestConfinedProcessesHaveCoresOfTheirOwn(t *testing.T) {
	all, err := usableCores()
	if err != nil || len(all) < 2 {
		t.Skip("it takes two cores")
	}
	c := &Cluster{cfg: Config{Workers: 1, Hosts: []Host{{Roles: []Role{Worker}}}, Cores: map[Role]int{Worker: 1}}}
	divided, err := c.divideCores()
	own := divided.of(Worker, 0)
	if err != nil || len(own) != 1 || !slices.Equal(slices.Concat(divided.of(Gateway, 0), own), all) {
		t.Fatalf("%v was divided into %+v: %v", all, divided, err)
	}
	var seen []byte
	err = onCores(own, func() (err error) {
		seen, err = exec.Command("nproc").Output()
		return err
	})
	if err != nil || strings.TrimSpace(string(seen)) != "1" {
		t.Errorf("a confined process sees %s cores: %v", seen, err)
	}
	c.cfg.Added = map[Role]int{Worker: len(all) - 1}
	if _, err := c.divideCores(); err == nil {
		t.Error("the workers that will be added took the last core")
	}
}

func TestAThrottleHoldsABusyProcessToItsShare(t *testing.T) {
	const cores, lasts = 0.2, 2 * time.Second
	spin := exec.CommandContext(t.Context(), "/bin/sh", "-c", "while :; do :; done")
	if err := spin.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = spin.Wait() })
	ctx, cancel := context.WithTimeout(t.Context(), lasts)
	defer cancel()
	if err := (&Process{run: &run{os: spin.Process}}).Throttle(ctx, cores); err != nil {
		t.Fatal(err)
	}
	// A busy machine may give it less, or delay the last stop.
	if used, err := cpuTime(spin.Process.Pid); err != nil || used < lasts/20 || used > lasts*3/10 {
		t.Errorf("in %v at %v cores it used %v: %v", lasts, cores, used, err)
	}
}
