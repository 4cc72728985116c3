package main

import (
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/alecthomas/kong"

	"github.com/lanternwork/lantern/internal/cluster/clustertest"
)

func TestTheChartAddsStoreNodesOnlyOnceTheOthersKnowThem(t *testing.T) {
	for _, c := range []struct {
		when, peers, status string
		refused             bool
	}{
		{"before the first step", "3", "updatedReplicas: 3, readyReplicas: 3", true},
		{"during the roll", "5", "updatedReplicas: 1, readyReplicas: 3", true},
		{"after the roll", "5", "updatedReplicas: 3, readyReplicas: 3", false},
		{"when all have restarted, and wait for the new nodes", "5", "currentReplicas: 3", false},
	} {
		store := `{metadata: {annotations: {peers: "` + c.peers + `"}}, spec: {replicas: 3}, status: {` + c.status + `}}`
		out, err := renderChart(t, chartOver(t, map[string]string{"StatefulSet/store": store}), "--set", "store.peers=5,store.replicas=5")
		if refused := strings.Contains(string(out), "first set only store.peers=5"); refused != c.refused || refused != (err != nil) {
			t.Errorf("%s: %v\n%.300s", c.when, err, out)
		}
	}
}

// shrinkingStore stands in for kubectl. Three of five pods stay, $DEAD is unready, and so the budget refuses each eviction.
const shrinkingStore = `#!/bin/sh
case "$*" in
*annotations.peers*) echo 3 ;;
*"get statefulset"* | *"get pod "*) echo 2 ;;
*"get pods"*) for i in 0 1 2 3 4; do [ store-$i = "$DEAD" ] && echo False:store-$i || echo True:store-$i; done ;;
*/"$DEAD"/eviction*) ;;
*/eviction*) exit 1 ;;
*"delete pod"*) echo "deleted $5" >&2 ;;
esac
`

func TestTheRollPassesOverTheBudgetOnlyForPodsThatAreLeaving(t *testing.T) {
	tools := t.TempDir()
	clustertest.Script(t, tools, "kubectl", shrinkingStore)
	clustertest.Script(t, tools, "sleep", "#!/bin/sh\n")
	for dead, want := range map[string]int{"store-4": 3, "store-1": 0} {
		roll := exec.CommandContext(t.Context(), "sh", "../../deploy/kubernetes/roll-store.sh")
		roll.Env = append(os.Environ(), "PATH="+tools+":"+os.Getenv("PATH"), "DEAD="+dead)
		out, err := roll.CombinedOutput()
		if deleted := strings.Count(string(out), "deleted store-"); deleted != want || (err == nil) != (want > 0) {
			t.Errorf("with %s dead, it deleted %d pods: %v\n%s", dead, deleted, err, out)
		}
	}
}

func TestAnAddedShardOnKubernetesIsAStoreAndAJobThatAddsIt(t *testing.T) {
	shard := func(namespace string) string {
		return strings.ReplaceAll("store-0.X,store-1.X,store-2.X", "X", "store."+namespace+".svc.cluster.local.:7000")
	}
	want := []string{shard("lantern"), shard("lantern-2")}
	render := func(t *testing.T, program string, args ...string) map[string]workload {
		if _, err := exec.LookPath(program); err != nil {
			t.Skip("this needs", program)
		}
		out, err := exec.CommandContext(t.Context(), program, args...).Output()
		if err != nil {
			t.Fatalf("%s %q: %v", program, args, err)
		}
		return workloads(t, out)
	}
	helm := []string{"template", "../../deploy/helm/lantern", "--kube-version", "1.34.0"}
	for program, args := range map[string][]string{
		"helm":    slices.Concat(helm, []string{"-n", "lantern-2", "--set-json", `store.earlierShards=["` + want[0] + `"]`}),
		"kubectl": {"kustomize", "../../deploy/kubernetes-shard"},
	} {
		t.Run(program, func(t *testing.T) {
			objects := render(t, program, args...)
			for name := range objects {
				if strings.Contains(name, "worker") || strings.Contains(name, "gateway") {
					t.Errorf("it has %s", name)
				}
			}
			var line commandLine
			_, err := kong.Must(&line).Parse(jobArgs(objects["Job/add-shard"], objects))
			if err != nil || !slices.Equal(line.Shards.Set.Store, want) || objects["StatefulSet/store"].Spec.Replicas != 3 {
				t.Errorf("the job names %q: %v", line.Shards.Set.Store, err)
			}
		})
	}
	t.Run("the first release names it", func(t *testing.T) {
		objects := render(t, "helm", slices.Concat(helm, []string{"--set-json", `store.laterShards=["` + want[1] + `"]`})...)
		for _, role := range []string{"worker", "gateway"} {
			if config := objects["ConfigMap/lantern-"+role].Data["lantern.yaml"]; !strings.Contains(config, ":7000\n  - "+want[1]) {
				t.Errorf("the %s has:\n%s", role, config)
			}
		}
	})
}
