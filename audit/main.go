//go:build linux

// Audit checks lantern's promises from the outside. README.md says what it checks, and how.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"syscall"

	"github.com/alecthomas/kong"

	"github.com/lanternwork/lantern/audit/growth"
	"github.com/lanternwork/lantern/audit/judge"
	"github.com/lanternwork/lantern/audit/record"
	"github.com/lanternwork/lantern/audit/site"
	"github.com/lanternwork/lantern/internal/cluster"
)

type options struct {
	Lantern  string   `default:"bin/lantern" type:"path" help:"The binary to audit."`
	Seed     uint64   `help:"Draws the rooms and the faults. The default is new each run."`
	Hosts    bool     `help:"Give each node a network namespace, and add partitions. Needs root, iproute2, nftables and strace."`
	People   int      `default:"120" help:"How many are in calls at a time."`
	HD       bool     `help:"Cameras send 500 and 1,700 kbit/s. The record then grows by about 50 MB a minute for each person."`
	Meetings int      `default:"4" help:"How many scripted meetings, with roles and guests, run at a time."`
	Lapses   bool     `default:"true" negatable:"" help:"Also hold scripted meetings whose clients' own networks fail."`
	Distant  bool     `default:"true" negatable:"" help:"Also hold a call with distant people, who need parity, and talkers who use DTX."`
	Plays    []string `help:"The faults to play, in order. The default is all of them, shuffled."`
	Growth   bool     `help:"In place of the plays, add two shards under calls and faults."`
	Keep     bool     `help:"Keep the record and the servers' logs of a run that passes too."`
	Judge    string   `type:"existingfile" placeholder:"FILE" help:"Judge a kept record again, and run nothing."`
	Inside   string   `hidden:"" help:"The prefix of the hosts, on one of which this process runs."`
}

// The exit statuses.
const (
	passed = iota
	broken
	aborted
	void
)

func main() {
	var o options
	kong.Parse(&o, kong.Description("Fail a real cluster under load, and check what its clients saw against each promise."))
	log.SetFlags(log.Ltime | log.Lmicroseconds)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	status, err := o.run(ctx)
	stop()
	if err != nil {
		log.Print("audit: ", err)
		status = aborted
	}
	os.Exit(status)
}

func (o options) run(ctx context.Context) (int, error) {
	switch {
	case o.Judge != "":
		r, err := record.Load(o.Judge)
		if err != nil {
			return aborted, err
		}
		return report(r), nil
	case o.Hosts && o.Inside == "":
		return runOnHosts(ctx)
	}
	for o.Seed == 0 {
		o.Seed = uint64(rand.Uint32())
	}
	servers, err := o.start(ctx)
	if err != nil {
		return aborted, err
	}
	defer servers.Close()
	log.Printf("seed %d; the servers' logs are in %s", o.Seed, servers.Logs())
	audit := o.play
	if o.Growth {
		audit = o.grow
	}
	status, err := audit(ctx, servers)
	if err != nil || status != passed || o.Keep {
		log.Print("keeping ", servers.KeepLogs())
	}
	return status, err
}

func (o options) start(ctx context.Context) (*site.Site, error) {
	var hosts *cluster.Namespaces
	if o.Hosts {
		hosts = site.Hosts(o.Inside)
	}
	return site.Start(ctx, o.Lantern, hosts)
}

// play performs and judges the plays, and returns the exit status.
func (o options) play(ctx context.Context, servers *site.Site) (int, error) {
	r, err := o.perform(ctx, servers)
	if err != nil {
		return aborted, err
	}
	status := report(r)
	if status == passed && !o.Keep {
		return status, nil
	}
	return status, r.Save(filepath.Join(servers.Logs(), "record"))
}

// grow adds shards, and returns the exit status.
func (o options) grow(ctx context.Context, servers *site.Site) (int, error) {
	held, err := growth.Run(ctx, servers, o.Seed)
	if err != nil {
		return aborted, err
	}
	if !held {
		fmt.Printf("\nBROKEN (seed %d)\n", o.Seed)
		return broken, nil
	}
	fmt.Printf("\nPASSED (seed %d)\n", o.Seed)
	return passed, nil
}

func report(r *record.Record) int {
	verdict := judge.Judge(r)
	verdict.Print(os.Stdout)
	status, word := passed, "PASSED"
	if verdict.Broken() {
		status, word = broken, "BROKEN"
	} else if len(verdict.Findings) > 0 {
		status, word = void, "VOID: the machine was too busy to tell"
	}
	fmt.Printf("\n%s (seed %d)\n", word, r.Seed)
	return status
}

// runOnHosts makes the hosts, and runs this program again on the clients' one.
func runOnHosts(ctx context.Context) (status int, err error) {
	self, err := os.Executable()
	if err != nil {
		return aborted, err
	}
	hosts := site.Hosts(fmt.Sprintf("audit%d-", os.Getpid()))
	defer func() { err = errors.Join(err, hosts.Remove()) }()
	if err := hosts.Create(); err != nil {
		return aborted, err
	}
	cmd := hosts.Command(cluster.Clients, append([]string{self, "--inside", hosts.Prefix}, os.Args[1:]...)...)
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := cmd.Start(); err != nil {
		return aborted, err
	}
	defer context.AfterFunc(ctx, func() { _ = cmd.Process.Signal(os.Interrupt) })()
	var exit *exec.ExitError
	if err := cmd.Wait(); !errors.As(err, &exit) {
		return passed, err
	}
	return exit.ExitCode(), nil
}
