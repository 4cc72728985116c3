package main

import (
	"os/exec"
	"testing"

	"github.com/lanternwork/lantern/internal/knownbug"
)

// releaseManifest renders what Helm keeps for a revision. Hooks are no part of that.
func releaseManifest(t *testing.T, flags ...string) map[string]workload {
	t.Helper()
	if _, err := exec.LookPath("helm"); err != nil {
		t.Skip("this needs helm")
	}
	args := append([]string{"template", "../../deploy/helm/lantern", "--kube-version", "1.34.0", "--no-hooks"}, flags...)
	out, err := exec.CommandContext(t.Context(), "helm", args...).Output()
	if err != nil {
		t.Fatalf("helm %q: %v", args, err)
	}
	return workloads(t, out)
}

// Bug 4121. Kubernetes sets a Deployment to one pod when an upgrade takes its number of replicas away.
func TestSwitchingAutoscalingOnKeepsTheWorkers(t *testing.T) {
	knownbug.Expect(t, "leaves out the workers' replicas")
	objects := releaseManifest(t, "--is-upgrade", "--set", "worker.replicas=12,monitoring.enabled=true,worker.autoscaling.prometheus=http://prometheus.example")
	workers, found := objects["Deployment/worker"]
	if !found {
		t.Fatal("the chart has no workers")
	}
	if workers.Spec.Replicas == 0 {
		t.Error("the upgrade leaves out the workers' replicas, so 11 of 12 would stop")
	}
}

// Bug 4121. A rollback makes again whatever the revision's manifest has.
func TestARollbackToTheFirstRevisionFoundsNoStore(t *testing.T) {
	knownbug.Expect(t, "keeps the Job that founds the store")
	if _, founds := releaseManifest(t)["Job/store-init"]; founds {
		t.Error("the first revision keeps the Job that founds the store")
	}
}
