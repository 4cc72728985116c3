// Testqueue runs the tests that watch the real clock, each on cores and in a network namespace of its own.
//
//	go run ./internal/testqueue [flags] FOLDER...
//
// A folder is a pattern of Go packages, or a project whose tests vitest runs. The queue asks those tools which
// tests there are, so it finds new ones by itself, and a test that reports no result has failed. Nothing is retried.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
)

var (
	only    = flag.String("run", "", "run only the tests whose \"folder name\" matches this regular expression")
	except  = flag.String("skip", "^$", "leave out the tests whose \"folder name\" matches this one")
	untimed = flag.String("untimed", "", "packages whose tests need no queue, unless they have a build tag")
	count   = flag.Int("count", 1, "run each test this many times, to measure how often it fails")
	noisy   = flag.Bool("noise", false, "take a fifth of every core in real-time bursts, which no test may blame on lantern")
	record  = flag.String("times", "", "write how long the tests took to this file, in the format of times.txt")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, flag.Args())
	stop()
	if err != nil {
		if !errors.Is(err, errFailed) {
			fmt.Fprintln(os.Stderr, "testqueue:", err)
		}
		os.Exit(1)
	}
}

func run(ctx context.Context, folders []string) error {
	wanted, wantedErr := regexp.Compile(*only)
	unwanted, unwantedErr := regexp.Compile(*except)
	if err := errors.Join(wantedErr, unwantedErr); err != nil {
		return err
	}
	scratch, err := os.MkdirTemp("", "testqueue")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	if err := os.Chmod(scratch, 0o755); err != nil { // A test may start itself again as another user.
		return err
	}
	suites, err := discover(ctx, folders, scratch)
	if err != nil {
		return err
	}
	jobs := plan(suites, parseTimes(recordedTimes), func(name string) bool { return wanted.MatchString(name) && !unwanted.MatchString(name) })
	if len(jobs) == 0 {
		return errors.New("no test matches")
	}
	// Jobs that each linked it into Go's cache could find it still open for writing by another, and not run it.
	if _, err := outputOf(exec.CommandContext(ctx, "go", "tool", "-n", "lantern")); err != nil {
		return err
	}
	host, err := inspectMachine(ctx)
	if err != nil {
		return err
	}
	if *noisy {
		if err := makeNoise(host.cores); err != nil {
			return err
		}
	}
	syscall.Sync() // The store's own syncs would otherwise wait behind what the builds wrote.
	tally := newReport(os.Stdout, len(jobs)**count)
	dispatch(repeated(jobs, *count), host.cores, func(j job, cores []int) { tally.add(host.run(ctx, j, cores, scratch)) })
	if *record != "" {
		if err := os.WriteFile(*record, []byte(tally.times.String()), 0o644); err != nil {
			return err
		}
	}
	return tally.finish()
}

func discover(ctx context.Context, folders []string, scratch string) (suites []suite, err error) {
	var patterns []string
	for _, folder := range folders {
		if configs, _ := filepath.Glob(filepath.Join(folder, "vitest.config.*")); len(configs) == 0 {
			patterns = append(patterns, folder)
			continue
		}
		project, err := findVitestFiles(ctx, filepath.Clean(folder))
		if err != nil {
			return nil, err
		}
		suites = append(suites, project)
	}
	if len(patterns) == 0 {
		return suites, nil
	}
	packages, err := buildGoTests(ctx, patterns, strings.Fields(*untimed), scratch)
	return append(suites, packages...), err
}
