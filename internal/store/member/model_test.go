package member

import (
	"flag"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var modelBounds = flag.String("member.model", "", "bounds with which TestModel runs, as in `make test-model`; it needs spin and cc")

// checkModel returns Spin's report.
func checkModel(t *testing.T, model []byte, defines ...string) string {
	dir := t.TempDir()
	must(t, os.WriteFile(dir+"/model.pml", model, 0o600))
	var report []byte
	for _, line := range [][]string{
		slices.Concat([]string{"spin"}, defines, []string{"-a", "model.pml"}),
		{"cc", "-O1", "-w", "-DSAFETY", "-DCOLLAPSE", "-DMEMLIM=8000", "-o", "pan", "pan.c"},
		{"./pan", "-m1000000", "-w26"},
	} {
		cmd := exec.CommandContext(t.Context(), line[0], line[1:]...)
		cmd.Dir = dir
		var err error
		if report, err = cmd.CombinedOutput(); err != nil {
			t.Fatalf("%s: %v\n%s", line[0], err, report)
		}
	}
	return string(report)
}

func TestModel(t *testing.T) {
	if *modelBounds == "" {
		t.Skip("needs -member.model")
	}
	bounds := strings.Fields(*modelBounds)
	for _, name := range []string{"rejoin", "lineage", "disks", "branches", "witness"} {
		model, err := os.ReadFile("testdata/" + name + ".pml")
		must(t, err)
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if report := checkModel(t, model, bounds...); !strings.Contains(report, "errors: 0") || strings.Contains(report, "not completed") {
				t.Error(report)
			}
		})
		for _, flaw := range regexp.MustCompile(`#ifn?def (FLAW_\w+)`).FindAllSubmatch(model, -1) {
			t.Run(name+"/"+string(flaw[1]), func(t *testing.T) {
				t.Parallel()
				if report := checkModel(t, model, append(slices.Clip(bounds), "-D"+string(flaw[1]))...); !strings.Contains(report, "assertion violated") {
					t.Errorf("it goes unnoticed:\n%s", report)
				}
			})
		}
	}
}
