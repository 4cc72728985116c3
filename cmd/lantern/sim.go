package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"os"

	"github.com/lanternwork/lantern/internal/sim"
	"github.com/lanternwork/lantern/internal/sim/load"
	"github.com/lanternwork/lantern/internal/sim/scenario"
)

type simCommand struct {
	Scenario string  `arg:"" optional:"" help:"The scenario file; docs/simulator.md has the format."`
	Random   *uint64 `help:"Play a fault scenario drawn from this seed instead, and print it first." placeholder:"SEED"`
	Report   string  `help:"Write the report to this file, as JSON." placeholder:"FILE"`
	KeepLogs bool    `help:"Keep the servers' logs even if the run is good."`
	Servers  string  `help:"Start the servers from this build of lantern. The clients stay this one's." placeholder:"FILE"`

	Hosts       []string   `group:"Many machines" help:"Every machine, in the same order on each: ADDRESS, or ADDRESS=ROLE+ROLE of store, gateway, worker and clients. Add @ZONE to give its workers a zone." placeholder:"HOST"`
	Index       int        `group:"Many machines" help:"This machine's place in --hosts, from 0. Host 0 conducts the run and writes the report."`
	Bind        netip.Addr `group:"Many machines" help:"Listen on this address, such as 0.0.0.0, if the one in --hosts is not on an interface." placeholder:"IP"`
	FirstPort   uint16     `group:"Many machines" help:"Each host uses ports from this one up." default:"7000"`
	Credentials string     `group:"Many machines" help:"A copy of the folder that 'lantern credentials init' made for this run." placeholder:"DIR"`
	Data        string     `group:"Many machines" help:"Keep the store nodes' data in this folder, so that the same command can bring the host back after a power loss." placeholder:"DIR"`
}

// simError carries one of the simulator's exit statuses.
type simError struct {
	error
	status int
}

func (e simError) ExitCode() int { return e.status }

func (c *simCommand) Run(ctx context.Context) error {
	cfg, err := c.config(ctx)
	if err != nil {
		return simError{err, exitUsage}
	}
	// A bad path should show before the run, and no earlier report should outlive a failed one.
	if err := c.write(&sim.Report{Scenario: cfg.Scenario.Name, Error: "the run has not finished"}); err != nil {
		return simError{err, exitUsage}
	}
	muteStoreClient()
	report := sim.Run(ctx, cfg)
	fmt.Print(report.Summary())
	if err := c.write(report); err != nil {
		return err
	}
	if status := report.ExitCode(); status != 0 {
		return simError{fmt.Errorf("%s did not pass", cfg.Scenario.Name), status}
	}
	return nil
}

func (c *simCommand) config(ctx context.Context) (cfg sim.Config, err error) {
	cfg = sim.Config{
		Progress: os.Stderr, KeepLogs: c.KeepLogs, Servers: c.Servers,
		Host: c.Index, Bind: c.Bind, FirstPort: int(c.FirstPort), Credentials: c.Credentials, Data: c.Data,
	}
	switch {
	case (c.Scenario == "") == (c.Random == nil):
		err = errors.New("give either a scenario file or --random SEED")
	case c.Random != nil:
		drawn := scenario.Draw(*c.Random)
		fmt.Println(drawn)
		cfg.Scenario, err = scenario.Parse([]byte(drawn))
	default:
		cfg.Scenario, err = scenario.Load(c.Scenario)
	}
	if err != nil {
		return cfg, err
	}
	if played, err := os.Stat(c.Scenario); err == nil {
		if report, err := os.Stat(c.Report); err == nil && os.SameFile(played, report) {
			return cfg, errors.New("--report would overwrite the scenario")
		}
	}
	for _, spelled := range c.Hosts {
		host, err := sim.ParseHost(ctx, spelled)
		if err != nil {
			return cfg, err
		}
		cfg.Hosts = append(cfg.Hosts, host)
	}
	return cfg, cfg.Check()
}

func (c *simCommand) write(report *sim.Report) error {
	if c.Report == "" || c.Index != 0 {
		return nil
	}
	encoded, err := json.MarshalIndent(report, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(c.Report, append(encoded, '\n'), 0o644) //nolint:gosec // A report holds no secret.
}

// muteStoreClient is for commands that break store nodes on purpose. Their own
// client of the store would otherwise warn of each.
func muteStoreClient() { slog.SetDefault(slog.New(slog.DiscardHandler)) }

// simClientsCommand is a generator process of `lantern sim`.
type simClientsCommand struct{}

func (simClientsCommand) Run() error { return load.Serve(os.Stdin, os.Stdout) }
