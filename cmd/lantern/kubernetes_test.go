package main

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
	"go.yaml.in/yaml/v3"
)

func TestKubernetesNamesNeverReachPublicDNS(t *testing.T) {
	t.Setenv("LANTERN_NAME", "store-0")
	var addresses []string
	for _, args := range [][]string{{"store"}, {"gateway"}, {"worker", "--listen", "127.0.0.1:7100"}, {"recover", "--gone", "store-2"}} {
		var line commandLine
		if _, err := kong.Must(&line).Parse(append(args, "--config", "../../deploy/kubernetes/lantern.yaml")); err != nil {
			t.Errorf("%s: %v", args[0], err)
		}
		addresses = slices.AppendSeq(slices.AppendSeq(addresses, maps.Values(line.Store.Peers)), maps.Values(line.Recover.Peers))
		for _, shard := range slices.Concat(line.Gateway.Store, line.Worker.Store) {
			addresses = append(addresses, strings.Split(shard, ",")...)
		}
	}
	for _, address := range addresses {
		if host, _, _ := net.SplitHostPort(address); !strings.HasSuffix(host, ".svc.cluster.local.") {
			t.Errorf("%s is not fully qualified", address)
		}
	}
	if len(addresses) != 12 {
		t.Errorf("got %d addresses, want 3 for each command", len(addresses))
	}
}

// The StatefulSet controller heeds neither the other pods nor the budget when it updates a Parallel set.
func TestOnlyEvictionsReplaceStorePods(t *testing.T) {
	file, err := os.Open("../../deploy/kubernetes/store.yaml")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	type spec struct {
		UpdateStrategy struct{ Type string } `yaml:"updateStrategy"`
		MaxUnavailable int                   `yaml:"maxUnavailable"`
	}
	specs := map[string]spec{}
	for decoder := yaml.NewDecoder(file); ; {
		var object struct {
			Kind string
			Spec spec
		}
		if decoder.Decode(&object) != nil {
			break
		}
		specs[object.Kind] = object.Spec
	}
	if strategy, budget := specs["StatefulSet"].UpdateStrategy.Type, specs["PodDisruptionBudget"].MaxUnavailable; strategy != "OnDelete" || budget != 1 {
		t.Errorf("the update strategy is %q, and the budget allows %d", strategy, budget)
	}
}

// workload is as much of a Deployment, StatefulSet or ConfigMap as the tests read.
type workload struct {
	Kind     string
	Metadata struct {
		Name        string
		Annotations map[string]string
	}
	Data map[string]string
	Spec struct {
		Replicas int
		Least    int `yaml:"minReplicaCount"`
		Template struct {
			Metadata struct{ Annotations map[string]string }
			Spec     struct {
				HostNetwork bool `yaml:"hostNetwork"`
				Containers  []struct {
					Name    string
					Args    []string
					Env     []struct{ Name, Value string }
					EnvFrom []struct {
						ConfigMap struct{ Name string } `yaml:"configMapRef"`
					} `yaml:"envFrom"`
					Readiness struct {
						Period   int `yaml:"periodSeconds"`
						Failures int `yaml:"failureThreshold"`
					} `yaml:"readinessProbe"`
				}
			}
		}
	}
}

// workloads returns each object by its kind and name.
func workloads(t *testing.T, manifests []byte) map[string]workload {
	objects := map[string]workload{}
	for decoder := yaml.NewDecoder(bytes.NewReader(manifests)); ; {
		var w workload
		if err := decoder.Decode(&w); errors.Is(err, io.EOF) {
			return objects
		} else if err != nil {
			t.Fatal(err)
		}
		objects[w.Kind+"/"+w.Metadata.Name] = w
	}
}

// parseAsPod parses a role's settings with the variables that its pod gets on a node.
func parseAsPod(t *testing.T, w workload, config, nodeIP string) (line commandLine) {
	container := w.Spec.Template.Spec.Containers[0]
	for _, v := range container.Env {
		t.Setenv(v.Name, strings.NewReplacer("$(NODE_IP)", nodeIP, "$(POD_IP)", nodeIP).Replace(cmp.Or(v.Value, "store-0")))
	}
	if _, err := kong.Must(&line).Parse([]string{container.Name, "--config", config}); err != nil {
		t.Fatalf("%s: %v", container.Name, err)
	}
	return line
}

func checkWorkerPod(t *testing.T, w workload, config string) {
	for _, node := range []string{"10.0.0.7", "fd00::7"} {
		t.Run(node, func(t *testing.T) {
			worker, ip := parseAsPod(t, w, config, node).Worker, netip.MustParseAddr(node)
			for _, address := range []string{worker.Listen, worker.Ops} {
				if tcp, err := net.ResolveTCPAddr("tcp", address); err != nil || tcp.IP.String() != node {
					t.Errorf("%s is %v: %v", address, tcp, err)
				}
			}
			if bound := worker.Media.bind(worker.MediaAdvertise); bound.Addr().Is6() != ip.Is6() || bound.Port() != 20000 {
				t.Errorf("media is bound to %v", bound)
			}
		})
	}
}

func shippedDeployment(t *testing.T, role string) workload {
	manifests, err := os.ReadFile("../../deploy/kubernetes/" + role + ".yaml")
	if err != nil {
		t.Fatal(err)
	}
	return workloads(t, manifests)["Deployment/"+role]
}

func TestTheKubernetesWorkerStartsOnNodesOfEitherFamily(t *testing.T) {
	checkWorkerPod(t, shippedDeployment(t, "worker"), "../../deploy/kubernetes/lantern.yaml")
}

func TestTheKubernetesRecorderHasSoundSettings(t *testing.T) {
	line := parseAsPod(t, shippedDeployment(t, "recorder"), "../../deploy/kubernetes/lantern.yaml", "10.0.0.7")
	if err := line.Recorder.check(); err != nil {
		t.Error(err)
	}
}

// Kubernetes' defaults are 10 s and 3 failures.
func checkGatewayPod(t *testing.T, w workload) {
	probe := w.Spec.Template.Spec.Containers[0].Readiness
	if period, failures := cmp.Or(probe.Period, 10), cmp.Or(probe.Failures, 3); period*failures > 2 || failures < 2 {
		t.Errorf("a gateway leaves its Service after %d failures %d s apart", failures, period)
	}
}

func TestAnUnreadyGatewayLeavesItsServiceInTwoSecondsButNotForOneSlowAnswer(t *testing.T) {
	checkGatewayPod(t, shippedDeployment(t, "gateway"))
}

func TestTheHelmChart(t *testing.T) {
	if _, err := exec.LookPath("helm"); err != nil {
		t.Skip("this needs helm")
	}
	helm := func(verb string, settings ...string) []byte {
		args := []string{verb, "../../deploy/helm/lantern", "--kube-version", "1.34.0"}
		for _, setting := range settings {
			args = append(args, "--set", setting)
		}
		out, err := exec.CommandContext(t.Context(), "helm", args...).Output()
		if err != nil {
			t.Fatalf("helm %q: %v\n%s", args, err, out)
		}
		return out
	}
	everything := []string{
		"store.replicas=5", "monitoring.enabled=true", "gateway.turn.urls={turn:relay.example}", "gateway.turn.secret=turn",
		"worker.webhook.url=https://app.example/hooks", "worker.webhook.secret=hooks",
	}
	helm("lint", everything...)
	for name, size := range map[string]struct{ from, to int }{"grows": {3, 5}, "shrinks": {5, 3}} {
		t.Run("the store "+name+" in two steps", func(t *testing.T) {
			render := func(peers, replicas int) map[string]workload {
				return workloads(t, helm("template", fmt.Sprint("store.peers=", peers), fmt.Sprint("store.replicas=", replicas)))
			}
			running, named, resized := render(0, size.from), render(size.to, size.from), render(size.to, size.to)
			const config, set = "ConfigMap/lantern-store", "StatefulSet/store"
			if strings.Contains(named[config].Data["lantern.yaml"], "store-4:") != (size.to == 5) || named[set].Spec.Replicas != size.from {
				t.Error("the first step must name the nodes that are wanted, and start or stop none")
			}
			if reflect.DeepEqual(running[set].Spec.Template, named[set].Spec.Template) || named[set].Metadata.Annotations["peers"] != fmt.Sprint(size.to) {
				t.Error("the first step must tell roll-store.sh which pods to replace")
			}
			if !reflect.DeepEqual(named[set].Spec.Template, resized[set].Spec.Template) || resized[set].Spec.Replicas != size.to {
				t.Error("the second step must start or stop two nodes, and restart none")
			}
		})
	}
	t.Run("only an installation founds the store", func(t *testing.T) {
		const id = "00000000000012e4"
		installed := workloads(t, helm("template", "store.id="+id))
		config := filepath.Join(t.TempDir(), "lantern.yaml")
		if err := os.WriteFile(config, []byte(installed["ConfigMap/lantern-store"].Data["lantern.yaml"]), 0o600); err != nil {
			t.Fatal(err)
		}
		var line commandLine
		args := jobArgs(installed["Job/store-init"], installed)
		if _, err := kong.Must(&line).Parse(append(args, "--config", config)); err != nil || line.Init.ID.String() != id || len(line.Init.Peers) != 3 {
			t.Errorf("the job runs %+v, %v", line.Init, err)
		}
		if worker := installed["ConfigMap/lantern-worker"].Data["lantern.yaml"]; !strings.Contains(worker, id+"@store-0.") {
			t.Errorf("workers are not told the id:\n%s", worker)
		}
		upgraded, err := exec.CommandContext(t.Context(), "helm", "template", "--is-upgrade", "../../deploy/helm/lantern").Output()
		if _, founds := workloads(t, upgraded)["Job/store-init"]; err != nil || founds {
			t.Errorf("an upgrade founds a store: %t, %v", founds, err)
		}
	})
	t.Run("each scheduled backup makes a new file", func(t *testing.T) {
		settings := []string{"backup.schedule=17 * * * *", "backup.gateway=https://meet.example", "backup.bucket.url=s3://safe/lantern", "backup.bucket.endpoint=https://s3.example"}
		var job struct {
			Spec struct {
				JobTemplate workload `yaml:"jobTemplate"`
			}
		}
		_, manifest, _ := bytes.Cut(helm("template", settings...), []byte("kind: CronJob\n"))
		if err := yaml.Unmarshal(manifest, &job); err != nil {
			t.Fatal(err)
		}
		var line commandLine
		_, err := kong.Must(&line).Parse(job.Spec.JobTemplate.Spec.Template.Spec.Containers[0].Args)
		if err != nil || line.Backup.To != "s3://safe/lantern/" || line.Backup.checkPlace(line.Backup.To) != nil {
			t.Errorf("the job runs %+v, %v", line.Backup, err)
		}
	})
	t.Run("an autoscaler alone sets the number of workers", func(t *testing.T) {
		fixed, scaled := workloads(t, helm("template")), workloads(t, helm("template", "worker.autoscaling.prometheus=http://prometheus:9090"))
		if _, scales := fixed["ScaledObject/worker"]; scales || fixed["Deployment/worker"].Spec.Replicas != 3 {
			t.Error("by default there must be three workers")
		}
		if scaled["ScaledObject/worker"].Spec.Least != 3 || scaled["Deployment/worker"].Spec.Replicas != 0 {
			t.Error("three must be the minimum, and an upgrade must not go back to it")
		}
	})
	t.Run("each cell has its own pods, service and autoscaler", func(t *testing.T) {
		objects := workloads(t, helm("template", "store.laterShards={b.example:7000}", "worker.replicas=0", "worker.autoscaling.prometheus=http://prometheus:9090",
			"cells[0].workers=4,cells[0].gateways=2", "cells[1].workers=5,cells[1].gateways=3,cells[1].namespace=second"))
		for _, role := range []string{"worker", "gateway"} {
			config := filepath.Join(t.TempDir(), "lantern.yaml")
			if err := os.WriteFile(config, []byte(objects["ConfigMap/lantern-"+role].Data["lantern.yaml"]), 0o600); err != nil {
				t.Fatal(err)
			}
			if line := parseAsPod(t, objects["Deployment/"+role+"-2"], config, "10.0.0.7"); max(line.Worker.Cell, line.Gateway.Cell) != 2 {
				t.Errorf("the second cell's %s has no --cell 2", role)
			}
		}
		_, sharedScales := objects["ScaledObject/worker"]
		if sharedScales || objects["ScaledObject/worker-2"].Spec.Least != 5 || objects["Deployment/gateway-2"].Spec.Replicas != 3 || objects["Service/gateway-1"].Kind == "" {
			t.Errorf("the objects are %v", slices.Sorted(maps.Keys(objects)))
		}
	})
	t.Run("with relays alone, workers need no host networking", func(t *testing.T) {
		relays := []string{"relay.replicas=2", "relay.addresses={203.0.113.5,2001:db8::5}", "relay.turn.host=relay.example", "gateway.turn.secret=turn"}
		helm("lint", relays...)
		beside, alone := workloads(t, helm("template", relays...)), workloads(t, helm("template", append(relays, "relay.only=true")...))
		if !beside["Deployment/worker"].Spec.Template.Spec.HostNetwork || alone["Deployment/worker"].Spec.Template.Spec.HostNetwork {
			t.Error("workers must use the host's network exactly when clients reach them")
		}
		for role, fits := range map[string]func(commandLine) bool{
			"relay": func(line commandLine) bool {
				cfg, err := line.Relay.config()
				return err == nil && cfg.Listen.String() == "10.0.0.7:7301" && line.Relay.Turn != ""
			},
			"worker": func(line commandLine) bool {
				return line.Worker.RelayOnly && fmt.Sprint(line.Worker.Relay) == "[{[203.0.113.5:3478 [2001:db8::5]:3478] [relays.default.svc.cluster.local.:7301]}]"
			},
			"gateway": func(line commandLine) bool {
				return slices.Equal(line.Gateway.TurnURL, []string{"turns:relay.example:443?transport=tcp"})
			},
		} {
			t.Run(role, func(t *testing.T) {
				config, text := filepath.Join(t.TempDir(), "lantern.yaml"), alone["ConfigMap/lantern-"+role].Data["lantern.yaml"]
				if err := os.WriteFile(config, []byte(text), 0o600); err != nil {
					t.Fatal(err)
				}
				if !fits(parseAsPod(t, alone["Deployment/"+role], config, "10.0.0.7")) {
					t.Errorf("its settings are\n%s", text)
				}
			})
		}
	})
	for storage, settings := range map[string]string{"/recordings": "recorder.claim=films", "s3://films": "recorder.bucket.url=s3://films,recorder.bucket.endpoint=https://s3.example"} {
		t.Run("recorders write to "+storage, func(t *testing.T) {
			objects, config := workloads(t, helm("template", "recorder.replicas=2", "recorder.gateway=https://meet.example", settings)), filepath.Join(t.TempDir(), "lantern.yaml")
			if err := os.WriteFile(config, []byte(objects["ConfigMap/lantern-recorder"].Data["lantern.yaml"]), 0o600); err != nil {
				t.Fatal(err)
			}
			recorder := parseAsPod(t, objects["Deployment/recorder"], config, "10.0.0.7").Recorder
			if err := recorder.check(); err != nil || recorder.Storage != storage || recorder.Capacity != 4 {
				t.Errorf("its settings are %+v: %v", recorder, err)
			}
		})
	}
	before, after := workloads(t, helm("template", everything...)), workloads(t, helm("template", append(everything, "worker.flags.capacity=900")...))
	checkGatewayPod(t, before["Deployment/gateway"])
	for role, name := range map[string]string{"store": "StatefulSet/store", "gateway": "Deployment/gateway", "worker": "Deployment/worker"} {
		t.Run(role, func(t *testing.T) {
			config := filepath.Join(t.TempDir(), "lantern.yaml")
			if err := os.WriteFile(config, []byte(after["ConfigMap/lantern-"+role].Data["lantern.yaml"]), 0o600); err != nil {
				t.Fatal(err)
			}
			if line := parseAsPod(t, after[name], config, "10.0.0.7"); role == "worker" {
				checkWorkerPod(t, after[name], config)
				if line.Worker.Capacity != 900 {
					t.Errorf("the capacity is %d", line.Worker.Capacity)
				}
			}
			if restarts := !reflect.DeepEqual(before[name].Spec, after[name].Spec); restarts != (role == "worker") {
				t.Errorf("a change to the workers' flags restarts it: %v", restarts)
			}
		})
	}
}
