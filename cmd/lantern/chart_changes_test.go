package main

import (
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
)

// chartOver returns a copy of the chart that looks objects up among these, and not in Kubernetes. Each is in YAML, under KIND/NAME.
func chartOver(t *testing.T, running map[string]string) (chart string) {
	t.Helper()
	if _, err := exec.LookPath("helm"); err != nil {
		t.Skip("this needs helm")
	}
	deploy := t.TempDir()
	chart = filepath.Join(deploy, "helm/lantern")
	if err := os.CopyFS(deploy, os.DirFS("../../deploy")); err != nil {
		t.Fatal(err)
	}
	files := map[string]string{
		"templates/_lookup.tpl": `{{- define "lookup" }}{{ .root.Files.Get (print .kind "-" .name) }}{{ end }}`,
	}
	for name, object := range running {
		files[strings.Replace(name, "/", "-", 1)] = object
	}
	lookup := regexp.MustCompile(`lookup "\S+" ("\w+") (\S*)\.Release\.Namespace (\S+)`)
	for _, name := range []string{"templates/store.yaml", "templates/_replicas.tpl"} {
		text, err := os.ReadFile(filepath.Join(chart, name))
		if err != nil {
			t.Fatal(err)
		}
		files[name] = lookup.ReplaceAllString(string(text), `(include "lookup" (dict "root" $$${2} "kind" $1 "name" $3) | fromYaml)`)
	}
	for name, text := range files {
		if err := os.WriteFile(filepath.Join(chart, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return chart
}

func renderChart(t *testing.T, chart string, flags ...string) ([]byte, error) {
	args := append([]string{"template", chart, "--kube-version", "1.34.0", "--api-versions", "keda.sh/v1alpha1/ScaledObject"}, flags...)
	helm := exec.CommandContext(t.Context(), "helm", args...)
	var complaint strings.Builder
	helm.Stderr = &complaint
	out, err := helm.Output()
	if err != nil {
		return []byte(complaint.String()), err
	}
	return out, nil
}

// Kubernetes sets a Deployment to one pod when an upgrade takes away a number of replicas that Helm has set.
func TestNoChangeOfAutoscalingStopsWorkers(t *testing.T) {
	const (
		scaled = "worker.autoscaling.prometheus=http://prometheus.example"
		cells  = ",store.laterShards={b.example:7000},cells[0].workers=4,cells[0].gateways=2,cells[1].workers=5,cells[1].gateways=2,cells[1].namespace=b"

		stated  = `annotations: {states-replicas: "true"}, `
		owned   = `managedFields: [{manager: helm, operation: Apply, fieldsV1: {"f:spec": {"f:replicas": {}}}}]`
		handed  = `managedFields: [{manager: helm, operation: Apply, fieldsV1: {"f:spec": {}}}]`
		patched = `managedFields: [{manager: helm, operation: Update, fieldsV1: {"f:spec": {}}}]`

		leftOut, refused = 0, -1
	)
	for when, c := range map[string]struct {
		metadata   string
		autoscaler bool
		settings   string
		want       int
	}{
		"it is switched on":                       {owned, false, scaled, 12},
		"it is switched on with a higher minimum": {owned, false, scaled + ",worker.replicas=20", 20},
		"the autoscaler has yet to act":           {stated + owned, true, scaled, 12},
		"the autoscaler owns the number":          {stated + handed, true, scaled, leftOut},
		"Helm patches from the client":            {stated + patched, true, scaled, 12},
		"the number was never stated":             {patched, true, scaled, leftOut},
		"it is switched off":                      {handed, true, "worker.replicas=3", refused},
		"it is switched off at the present size":  {handed, true, "worker.replicas=12", 12},
		"cells are set":                           {handed, true, scaled + cells, refused},
		"cells are set at the present size":       {handed, true, scaled + cells + ",worker.replicas=12", 12},
		"a fixed fleet is made smaller":           {owned, false, "worker.replicas=10", 10},
	} {
		t.Run(when, func(t *testing.T) {
			running := map[string]string{"Deployment/worker": "{metadata: {" + c.metadata + "}, spec: {replicas: 12}}"}
			if c.autoscaler {
				running["ScaledObject/worker"] = "{kind: ScaledObject}"
			}
			out, err := renderChart(t, chartOver(t, running), "--is-upgrade", "--set", c.settings)
			got := refused
			if err == nil {
				got = workloads(t, out)["Deployment/worker"].Spec.Replicas
			} else if !strings.Contains(string(out), "set its number to 12") {
				t.Fatalf("%v: %s", err, out)
			}
			if got != c.want {
				t.Errorf("the number of workers is %d, want %d", got, c.want)
			}
		})
	}
}

// jobArgs returns a Job's arguments as its pod gets them, with the variables of the ConfigMaps among some objects.
func jobArgs(job workload, objects map[string]workload) []string {
	container := job.Spec.Template.Spec.Containers[0]
	var pairs, args []string
	for _, source := range container.EnvFrom {
		for name, value := range objects["ConfigMap/"+source.ConfigMap.Name].Data {
			pairs = append(pairs, "$("+name+")", value)
		}
	}
	for _, arg := range container.Args {
		args = append(args, strings.NewReplacer(pairs...).Replace(arg))
	}
	return args
}

// A rollback makes again whatever the revision's manifest has, and leaves hooks as the last upgrade wrote them.
func TestTheJobsDoNothingAfterARollbackToTheFirstRevision(t *testing.T) {
	chart := chartOver(t, nil)
	render := func(flags ...string) map[string]workload {
		out, err := renderChart(t, chart, append(flags, "--set", "store.earlierShards={a.example:7000}")...)
		if err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		return workloads(t, out)
	}
	first, afterRollback := render("--no-hooks"), render("--is-upgrade")
	maps.Copy(afterRollback, first)
	for _, job := range []string{"Job/store-init", "Job/add-shard"} {
		var line commandLine
		status := -1
		parser := kong.Must(&line, kong.Writers(io.Discard, io.Discard), kong.Exit(func(code int) { status = code }))
		args := jobArgs(first[job], afterRollback)
		// The parser goes on, since this exit returns.
		_, _ = parser.Parse(append(args, "--config", "../../deploy/kubernetes/lantern.yaml"))
		if status != 0 {
			t.Errorf("%s runs %q", job, args)
		}
	}
}
