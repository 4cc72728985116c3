package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/lanternwork/lantern/internal/sim/standstill"
)

const jobTimeout = 20 * time.Minute

// inNamespace runs the rest of a command line where no other test's ports or packets are. Browsers gather no
// candidates without a default route, and drop their connections if an IPv6 address appears after their start.
var inNamespace = []string{"unshare", "--net", "sh", "-c", `PATH=$PATH:/usr/sbin ip -batch - <<END && exec "$@"
link set lo up
link add near type veth peer name far
link set near addrgenmode none
link set far addrgenmode none
address add 10.79.0.1/24 dev near
link set near up
link set far up
route add default dev near
END`, "sh"}

// machine is what jobs can have to themselves here.
type machine struct {
	cores          []int
	pins, isolates bool
}

func inspectMachine(ctx context.Context) (m machine, err error) {
	if m.cores, m.pins, err = usableCores(); err != nil {
		return m, err
	}
	if _, err := standstill.Cores(); err != nil {
		return m, err
	}
	_, err = outputOf(exec.CommandContext(ctx, inNamespace[0], slices.Concat(inNamespace[1:], []string{"true"})...))
	m.isolates = err == nil
	if !m.isolates {
		fmt.Println("The tests share this machine's network, since only root on Linux can give each its own.")
	}
	return m, nil
}

func (m machine) confine(args []string, cores []int) []string {
	if m.isolates {
		args = slices.Concat(inNamespace, args)
	}
	if m.pins {
		numbers := make([]string, len(cores))
		for i, core := range cores {
			numbers[i] = strconv.Itoa(core)
		}
		args = slices.Concat([]string{"taskset", "--cpu-list", strings.Join(numbers, ",")}, args)
	}
	return args
}

// run plays a job once.
func (m machine) run(ctx context.Context, j job, cores []int, scratch string) (ended finished) {
	ended.job = j
	// A file, unlike a pipe, does not wait for a process that the test has left behind.
	log, err := os.CreateTemp(scratch, "output")
	if err != nil {
		ended.err = err
		return ended
	}
	defer log.Close()
	resultFile := log.Name() + ".json"
	parallel := max(j.parallel*len(cores)/j.cores, 1)
	args := m.confine(j.suite.command(j.tests, parallel, resultFile), cores)

	limited, cancel := context.WithTimeout(ctx, jobTimeout)
	defer cancel()
	cmd := exec.CommandContext(limited, args[0], args[1:]...)
	cmd.Dir, cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = j.suite.folder, log, log, &syscall.SysProcAttr{Setpgid: true}
	began := time.Now()
	exit := cmd.Run()
	ended.took = time.Since(began)
	if cmd.ProcessState != nil {
		ended.cpu = cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
		_ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) // What it left behind would take the next job's cores.
	}

	if exit != nil {
		ended.stops = stopsOf(cores, began)
	}
	output, readErr := os.ReadFile(log.Name())
	results, parseErr := j.suite.results(ctx, output, resultFile)
	ended.output, ended.results, ended.err = strings.ReplaceAll(string(output), "\x16", ""), results, errors.Join(exit, readErr, parseErr)
	return ended
}

// stopsOf returns when the worst of some cores stood still since a moment. It excuses nothing, but helps to trace a failure.
func stopsOf(cores []int, since time.Time) []standstill.Span {
	all, _ := standstill.Cores() // A failure to start the controls has ended the queue.
	maps.DeleteFunc(all, func(core int, _ []standstill.Span) bool { return !slices.Contains(cores, core) })
	return all.Within(since, time.Now())
}
