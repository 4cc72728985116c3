package main

import (
	"errors"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
	"github.com/prometheus/client_golang/prometheus"
)

func TestShippedConfigurationsParse(t *testing.T) {
	t.Setenv("LANTERN_NAME", "s1")
	for _, file := range []string{"lantern.yaml", "kubernetes/lantern.yaml"} {
		for _, args := range [][]string{{"store"}, {"init"}, {"recover", "--gone", "s1"}, {"gateway"}, {"recorder"}, {"worker", "--listen", "127.0.0.1:7100"}} {
			if _, err := kong.Must(&commandLine{}).Parse(append(args, "--config", "../../deploy/"+file)); err != nil {
				t.Errorf("%s, %s: %v", file, args[0], err)
			}
		}
	}
}

func TestTheShippedRelayStartsAsItsUnitSays(t *testing.T) {
	t.Setenv("LANTERN_TURN_SECRET_FILE", "meant for a gateway")
	unit, err := os.ReadFile("../../deploy/systemd/lantern-relay@.service")
	if err != nil {
		t.Fatal(err)
	}
	command := regexp.MustCompile(`ExecStart=\S+ (.*)`).FindSubmatch(unit)[1]
	var line commandLine
	_, err = kong.Must(&line).Parse(strings.Fields(strings.NewReplacer("%i", "2", "/etc/lantern/", "../../deploy/").Replace(string(command))))
	if cfg, mistake := line.Relay.config(); err != nil || mistake != nil || cfg.Listen.String() != "0.0.0.0:7302" {
		t.Errorf("it listens at %v: %v, %v", cfg.Listen, err, mistake)
	}
}

// An alert on a metric that was renamed would never fire.
func TestMonitoringUsesMetricsThatExist(t *testing.T) {
	descriptions := make(chan *prometheus.Desc)
	go func() {
		prometheus.DefaultRegisterer.(*prometheus.Registry).Describe(descriptions)
		close(descriptions)
	}()
	var registered strings.Builder
	for description := range descriptions {
		registered.WriteString(description.String())
	}
	for _, file := range []string{"alerts.yaml", "dashboard.json"} {
		text, err := os.ReadFile("../../deploy/monitoring/" + file)
		if err != nil {
			t.Fatal(err)
		}
		for _, name := range regexp.MustCompile(`(lantern|etcd)_\w+`).FindAllString(string(text), -1) {
			if !strings.Contains(registered.String(), `"`+strings.TrimSuffix(name, "_bucket")+`"`) {
				t.Errorf("%s uses %s, which nothing exports", file, name)
			}
		}
	}
}

// A series that appears with its first event shows no increase, so an alert or a panel would miss that event.
func TestAlertsCountFromZero(t *testing.T) {
	families, err := prometheus.DefaultGatherer.Gather()
	if err != nil {
		t.Fatal(err)
	}
	exported := map[string]bool{}
	for _, family := range families {
		exported[family.GetName()] = true
	}
	for _, file := range []string{"alerts.yaml", "dashboard.json"} {
		text, err := os.ReadFile("../../deploy/monitoring/" + file)
		if err != nil {
			t.Fatal(err)
		}
		for _, match := range regexp.MustCompile(`(?:rate|increase)\((\w+)`).FindAllStringSubmatch(string(text), -1) {
			if !exported[strings.TrimSuffix(match[1], "_bucket")] {
				t.Errorf("%s: a new process has no series for %s", file, match[1])
			}
		}
	}
}

func TestTheRunbookHasEveryAlert(t *testing.T) {
	alerts, err := os.ReadFile("../../deploy/monitoring/alerts.yaml")
	runbook, runbookErr := os.ReadFile("../../docs/runbook.md")
	if err = errors.Join(err, runbookErr); err != nil {
		t.Fatal(err)
	}
	for _, match := range regexp.MustCompile(`alert: Lantern(\w+)`).FindAllSubmatch(alerts, -1) {
		if !strings.Contains(string(runbook), "`"+string(match[1])+"`") {
			t.Errorf("the runbook does not say what to do about %s", match[1])
		}
	}
}

func TestAlertsFireWhenTheyShould(t *testing.T) {
	promtool, err := exec.LookPath("promtool")
	if err != nil {
		t.Skip("this needs Prometheus's promtool")
	}
	for _, line := range []string{"test rules ../../deploy/monitoring/alerts_test.yaml", "check config ../../deploy/monitoring/prometheus.yaml"} {
		if out, err := exec.CommandContext(t.Context(), promtool, strings.Fields(line)...).CombinedOutput(); err != nil {
			t.Errorf("%v\n%s", err, out)
		}
	}
}
