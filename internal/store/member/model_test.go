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

var modelBounds = flag.String("member.model", "", "bounds with which TestModel runs, such as '-DSTOPS=2 -DTERMS=3'; it needs spin and cc")

// checkModel returns Spin's report.
func checkModel(t *testing.T, model []byte, defines ...string) string {
	dir := t.TempDir()
	must(t, os.WriteFile(dir+"/rejoin.pml", model, 0o600))
	var report []byte
	for _, line := range [][]string{
		slices.Concat([]string{"spin"}, defines, []string{"-a", "rejoin.pml"}),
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
	model, err := os.ReadFile("testdata/rejoin.pml")
	must(t, err)
	bounds := strings.Fields(*modelBounds)
	if report := checkModel(t, model, bounds...); !strings.Contains(report, "errors: 0") || strings.Contains(report, "not completed") {
		t.Fatal(report)
	}
	for _, flaw := range regexp.MustCompile(`#ifn?def (FLAW_\w+)`).FindAllSubmatch(model, -1) {
		if report := checkModel(t, model, append(bounds, "-D"+string(flaw[1]))...); !strings.Contains(report, "assertion violated") {
			t.Errorf("%s goes unnoticed:\n%s", flaw[1], report)
		}
	}
}
