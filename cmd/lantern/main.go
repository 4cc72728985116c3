// Command lantern runs and operates the media tier of a meetings service.
package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/alecthomas/kong"

	"github.com/lanternwork/lantern/internal/actor"
	"github.com/lanternwork/lantern/internal/logging"
	"github.com/lanternwork/lantern/internal/ops"
	"github.com/lanternwork/lantern/internal/secret"
	"github.com/lanternwork/lantern/internal/settings"
)

const (
	// exitUsage is the exit status for a bad command line or configuration.
	exitUsage = 2
	// exitTimeout is how long a process that is done waits for its log to be read.
	exitTimeout = 2 * time.Second
)

// usageError is a mistake in the settings that is found after they have been parsed.
type usageError struct{ error }

func (usageError) ExitCode() int { return exitUsage }

// mistakes joins the outcomes of some checks into a usageError, or returns nil.
func mistakes(found ...error) error {
	if err := errors.Join(found...); err != nil {
		return usageError{err}
	}
	return nil
}

// secretError tells a secret that is unfit, which is a mistake, from a file that cannot be read.
func secretError(err error) error {
	if errors.Is(err, secret.ErrUnfit) {
		return usageError{err}
	}
	return err
}

type commandLine struct {
	settings.Flags
	LogLevel  slog.Level `help:"Least severe level to log: debug, info, warn or error." default:"info" placeholder:"LEVEL"`
	LogFormat string     `help:"Log as text or json." enum:"text,json" default:"text"`

	Sim         simCommand         `cmd:"" help:"Play a scenario of load and faults against real processes, and check the promises."`
	SimClients  simClientsCommand  `cmd:"" hidden:""`
	Dev         devCommand         `cmd:"" help:"Run a whole cluster on this machine, with a meeting page."`
	Store       storeCommand       `cmd:"" server:"" help:"Run a store node, which keeps the room logs and places rooms on workers."`
	Worker      workerCommand      `cmd:"" server:"" help:"Run a worker, which owns rooms and forwards their media. SIGTERM drains it."`
	Gateway     gatewayCommand     `cmd:"" server:"" help:"Run a gateway, which holds clients' WebSockets and serves the admin API."`
	Relay       relayCommand       `cmd:"" server:"" help:"Run a relay, which gives media one address that outlasts every worker, by UDP, TCP and TURN."`
	Recorder    recorderCommand    `cmd:"" server:"" help:"Run a recorder, which records meetings to a folder or a bucket, and streams them out."`
	Credentials credentialsCommand `cmd:"" help:"Make and rotate a cluster's certificates and keys."`
	Token       tokenCommand       `cmd:"" help:"Print an access token."`
	Status      statusCommand      `cmd:"" help:"Show the health of a cluster."`
	Rooms       roomsCommand       `cmd:"" help:"List, inspect and change rooms."`
	Recordings  recordingsCommand  `cmd:"" help:"Start, list and stop recordings and streams."`
	Workers     workersCommand     `cmd:"" help:"List and drain workers."`

	Init    initCommand    `cmd:"" section:"store" help:"Found a new store on nodes that are all up and empty."`
	Shards  shardsCommand  `cmd:"" help:"Change the list of store shards."`
	Backup  backupCommand  `cmd:"" help:"Copy saved rooms and removals to a file or a bucket, under calls."`
	Restore restoreCommand `cmd:"" help:"Bring back from a backup what the store has lost. It replaces nothing newer."`
	Upgrade upgradeCommand `cmd:"" help:"Finish an upgrade."`
	Recover recoverCommand `cmd:"" section:"store" help:"Let a store with no quorum go on without disks that are gone for good."`
	Version versionCommand `cmd:"" help:"Print the version."`
}

func main() {
	actor.Stagger()
	var line commandLine
	stderr := logging.NewWriter(os.Stderr)
	exit := func(status int) {
		stderr.Flush(exitTimeout)
		os.Exit(status)
	}
	parser := kong.Must(&line,
		kong.Name("lantern"),
		kong.Description("A WebRTC media server whose calls survive the loss of a worker."),
		kong.Writers(os.Stdout, stderr), kong.Exit(exit), settings.Strict(),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
	)
	args := os.Args[1:]
	if len(args) == 0 {
		args = []string{"--help"}
	}
	command, err := parser.Parse(args)
	if err != nil {
		parser.Errorf("%s", err)
		if bad, ok := errors.AsType[*kong.ParseError](err); ok {
			_, _ = fmt.Fprintf(stderr, "Run %q for usage.\n", helpCommand(bad.Context))
		}
		exit(exitUsage)
	}
	slog.SetDefault(logging.New(stderr, line.LogLevel, line.LogFormat == "json"))
	if command.Selected().Tag.Has("server") {
		prepareServer(command.Selected().Name)
	}

	// The first signal asks for a graceful stop, and a second one kills.
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM, os.Interrupt)
	context.AfterFunc(ctx, stop)
	command.BindTo(ctx, (*context.Context)(nil))
	// The exit status is 1, unless the error has an ExitCode method.
	parser.FatalIfErrorf(command.Run())
	stderr.Flush(exitTimeout)
}

func prepareServer(role string) {
	// A server outlives the reader of its log, and the terminal that started it.
	signal.Ignore(syscall.SIGPIPE, syscall.SIGHUP)
	// The collector must work harder near a container's limit, or the kernel kills the process there.
	limit, err := memlimit.Set()
	if err != nil {
		slog.Debug("found no memory limit", "error", err)
	}
	attrs := []any{"role", role, "version", ops.Version()}
	if limit < math.MaxInt64 {
		attrs = append(attrs, "memory_limit_mib", limit>>20)
	}
	slog.Info("starting", attrs...)
}

func helpCommand(parsed *kong.Context) string {
	words := "--help"
	for node := parsed.Selected(); node != nil && node.Parent != nil; node = node.Parent {
		words = node.Name + " " + words
	}
	return "lantern " + words
}

type versionCommand struct{}

func (versionCommand) Run() error {
	_, err := fmt.Println("lantern", ops.Version())
	return err
}
