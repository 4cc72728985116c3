package settings

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/alecthomas/kong"
)

type worker struct {
	Name    string `required:""`
	Loops   int    `default:"4"`
	Data    string `placeholder:"DIR"`
	Hook    string `placeholder:"URL"`
	Found   bool
	Timeout time.Duration
	Store   []string          `sep:";"`
	Peers   map[string]string `mapsep:","`
}

type grammar struct {
	Flags
	LogFormat string `enum:"text,json" default:"text"`
	Worker    worker `cmd:"" server:""`
	Gateway   struct {
		Port uint16
	} `cmd:""`
}

func parse(t *testing.T, file string, args ...string) (grammar, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "lantern.yaml")
	if err := os.WriteFile(path, []byte(file), 0o600); err != nil {
		t.Fatal(err)
	}
	var g grammar
	_, err := kong.Must(&g, Strict()).Parse(append([]string{"worker", "--config", path}, args...))
	return g, err
}

func TestFileAsPeopleSaveIt(t *testing.T) {
	file := "\uFEFF" + strings.ReplaceAll(`# A comment.
log-format: json
gateway:
worker:
  name: 007   # Stays text.
  found: true
  timeout: 90s
  store:
    - a:1,b:1
    - c:1
  peers: {s1: "a:2", s2: "b:2"}
---
`, "\n", "\r\n")
	g, err := parse(t, file)
	want := worker{
		Name: "007", Loops: 4, Found: true, Timeout: 90 * time.Second,
		Store: []string{"a:1,b:1", "c:1"}, Peers: map[string]string{"s1": "a:2", "s2": "b:2"},
	}
	if err != nil || g.LogFormat != "json" || !reflect.DeepEqual(g.Worker, want) {
		t.Fatalf("got %+v, %v", g, err)
	}
}

func TestFlagBeatsEnvironmentBeatsFile(t *testing.T) {
	t.Setenv("LANTERN_NAME", "environment")
	t.Setenv("LANTERN_LOOPS", "2")
	t.Setenv("LANTERN_PORT", "tcp://another-command's-flag")
	g, err := parse(t, "worker: {name: file, loops: 1, found: true}", "--name", "flag")
	if want := (worker{Name: "flag", Loops: 2, Found: true}); err != nil || !reflect.DeepEqual(g.Worker, want) {
		t.Fatalf("got %+v, %v", g.Worker, err)
	}
	t.Setenv("LANTERN_LOOPS", "many")
	if _, err := parse(t, "", "--name", "flag"); err == nil || !strings.Contains(err.Error(), "LANTERN_LOOPS") {
		t.Fatalf("got %v", err)
	}
}

func TestErrorsNameTheKeyAndLine(t *testing.T) {
	for file, want := range map[string]string{
		"worker:\n  label: w1":           "lantern.yaml:2: worker.label: unknown key; the keys here are name, loops",
		"worker:\n\n  loops: many":       "lantern.yaml:3: worker.loops: ",
		"gateway:\n  port: 70000":        "lantern.yaml:2: gateway.port: ",
		"log-format: xml":                `lantern.yaml:1: log-format: "xml" is not one of text, json`,
		"worker:\n  name: a\n  name: b":  "lantern.yaml:3: worker.name: set twice",
		"worker:\n  name:":               "lantern.yaml:2: worker.name: has no value",
		"worker:\n  name: [a]":           "lantern.yaml:2: worker.name: want a value as for --name",
		"worker:\n  store: [[a:1, b:1]]": "lantern.yaml:2: worker.store: want a list of single values",
		"worker: w1":                     "lantern.yaml:1: want a section",
		"worker:\n\tname: a":             "line 2",
		"worker:\n---\ngateway:":         "more after the first",
	} {
		if _, err := parse(t, file, "--name", "w1"); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", file, err, want)
		}
	}
}

func TestAValueThatWouldBeMisreadIsRefusedFromEverySource(t *testing.T) {
	for _, c := range []struct{ flag, value, want, meant string }{
		{"data", "~/data", "only a shell expands", "./~/data"},
		{"loops", "0500", "octal", "0"},
		{"hook", "https://app/hooks ", "white space", "https://app/hooks"},
	} {
		t.Run(c.flag, func(t *testing.T) {
			if _, err := parse(t, "", "--name", "w", "--"+c.flag, c.meant); err != nil {
				t.Error(err)
			}
			_, fromFlag := parse(t, "", "--name", "w", "--"+c.flag+"="+c.value)
			_, fromFile := parse(t, "worker: {name: w, "+c.flag+": '"+c.value+"'}")
			t.Setenv(variable(c.flag), c.value)
			_, fromVariable := parse(t, "", "--name", "w")
			for _, err := range []error{fromFlag, fromFile, fromVariable} {
				if err == nil || !strings.Contains(err.Error(), c.want) {
					t.Errorf("got %v, want %q", err, c.want)
				}
			}
		})
	}
}

func TestAServerRefusesACommentInAVariable(t *testing.T) {
	t.Setenv("LANTERN_NAME", "w1 # first")
	if _, err := parse(t, ""); err == nil || !strings.Contains(err.Error(), "comment") {
		t.Errorf("got %v", err)
	}
}
