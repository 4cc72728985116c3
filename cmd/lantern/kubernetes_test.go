package main

import (
	"maps"
	"net"
	"os"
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
