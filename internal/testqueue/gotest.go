package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

// A build is one way to compile tests. One with a tag is made only of the packages whose files that tag changes.
type build struct {
	tag  string
	race bool
	// adds is set if the tag only adds tests, so that the package's others need not run again.
	adds bool
}

// The tests behind the tag `faults` hold servers to promised times, which the race detector's slowness would itself break.
var builds = []build{{race: true}, {tag: "faults", adds: true}, {tag: "portable", race: true}}

// goTests is the path of a test binary.
type goTests string

// buildGoTests compiles the tests of some packages into a folder, and lists them.
func buildGoTests(ctx context.Context, patterns, untimed []string, into string) ([]suite, error) {
	plain, err := listPackages(ctx, "", patterns)
	if err != nil {
		return nil, err
	}
	var suites []*suite
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.NumCPU())
	for _, b := range builds {
		packages, err := listPackages(ctx, b.tag, patterns)
		if err != nil {
			return nil, err
		}
		for folder, files := range packages {
			if b.tag == "" && slices.Contains(untimed, "./"+folder) || b.tag != "" && files == plain[folder] {
				continue
			}
			s := &suite{name: strings.TrimSuffix(folder+":"+b.tag, ":"), folder: folder, batches: !b.adds}
			suites = append(suites, s)
			group.Go(func() error { return b.compile(ctx, s, into) })
		}
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return withoutRepeats(suites), nil
}

// withoutRepeats takes from each build that only adds tests those that the plain one runs.
func withoutRepeats(built []*suite) (suites []suite) {
	slices.SortFunc(built, func(a, b *suite) int { return strings.Compare(a.name, b.name) })
	plain := map[string][]string{}
	for _, s := range built {
		if s.name == s.folder {
			plain[s.folder] = s.tests
		}
	}
	for _, s := range built {
		if !s.batches {
			s.tests = slices.DeleteFunc(s.tests, func(test string) bool { return slices.Contains(plain[s.folder], test) })
		}
		suites = append(suites, *s)
	}
	return suites
}

// listPackages returns the names of the files of each package that has tests, by its folder in the module.
func listPackages(ctx context.Context, tag string, patterns []string) (map[string]string, error) {
	const format = `{{if or .TestGoFiles .XTestGoFiles}}{{.Module.Path}} {{.ImportPath}} {{.GoFiles}}{{.TestGoFiles}}{{.XTestGoFiles}}{{end}}`
	// With -e, a package that has files only under another tag is no error. One that is broken fails to compile.
	listed, err := outputOf(exec.CommandContext(ctx, "go", append([]string{"list", "-e", "-tags", tag, "-f", format}, patterns...)...))
	packages := map[string]string{}
	for line := range strings.Lines(string(listed)) {
		fields := strings.SplitN(line, " ", 3)
		packages[strings.TrimPrefix(fields[1], fields[0]+"/")] = fields[2]
	}
	return packages, err
}

var testName = regexp.MustCompile(`(?m)^(Test|Fuzz|Example)\S*$`)

func (b build) compile(ctx context.Context, s *suite, into string) error {
	binary := filepath.Join(into, strings.NewReplacer("/", "-", ":", "-").Replace(s.name)+".test")
	compiler := exec.CommandContext(ctx, "go", "test", "-c", "-vet=off", "-ldflags=-s", fmt.Sprint("-race=", b.race), "-tags", b.tag, "-o", binary, "./"+s.folder)
	if _, err := outputOf(compiler); err != nil {
		return err
	}
	lister := exec.CommandContext(ctx, binary, "-test.list", ".")
	lister.Dir = s.folder
	listed, err := outputOf(lister)
	s.runner, s.tests = goTests(binary), testName.FindAllString(string(listed), -1)
	return err
}

func (binary goTests) command(tests []string, parallel int, _ string) []string {
	return []string{
		string(binary), "-test.v=test2json", "-test.paniconexit0", fmt.Sprint("-test.timeout=", jobTimeout-time.Minute),
		fmt.Sprint("-test.parallel=", parallel), "-test.run=^(" + strings.Join(tests, "|") + ")$",
	}
}

func (goTests) results(ctx context.Context, output []byte, _ string) (results []result, err error) {
	converter := exec.CommandContext(ctx, "go", "tool", "test2json", "-t") // Without -t, it leaves the durations out.
	converter.Stdin = bytes.NewReader(output)
	converted, err := outputOf(converter)
	if err != nil {
		return nil, err
	}
	printed := map[string][]byte{}
	for line := range bytes.Lines(converted) {
		var event struct {
			Action, Test, Output string
			Elapsed              float64
		}
		if err := json.Unmarshal(line, &event); err != nil {
			return nil, err
		}
		if !strings.HasPrefix(event.Output, "=== ") {
			printed[event.Test] = append(printed[event.Test], event.Output...)
		}
		ended, ok := goOutcomes[event.Action]
		test, subtest, _ := strings.Cut(event.Test, "/")
		// A subtest has a result of its own only if it did not pass.
		if ok && test != "" && (subtest == "" || ended != passed) {
			took := time.Duration(event.Elapsed * float64(time.Second))
			results = append(results, result{test: test, detail: subtest, outcome: ended, took: took, output: string(printed[event.Test])})
		}
	}
	return results, nil
}

var goOutcomes = map[string]outcome{"pass": passed, "fail": failed, "skip": skipped}

// outputOf puts a failed command's complaints in its error.
func outputOf(cmd *exec.Cmd) ([]byte, error) {
	var complaints bytes.Buffer
	cmd.Stderr = &complaints
	output, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("%s: %w\n%s%s", cmd, err, output, &complaints)
	}
	return output, nil
}
