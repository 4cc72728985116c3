// Command lantern runs and operates the media tier of a meetings service.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/alecthomas/kong"

	"github.com/lanternwork/lantern/internal/settings"
)

// exitUsage is the exit status for a bad command line or configuration.
const exitUsage = 2

type commandLine struct {
	settings.Flags
	LogLevel  slog.Level `help:"Least severe level to log: debug, info, warn or error." default:"info" placeholder:"LEVEL"`
	LogFormat string     `help:"Log as text or json." enum:"text,json" default:"text"`

	Sim         simCommand         `cmd:"" help:"Play a scenario of load and faults against real processes, and check the promises."`
	SimClients  simClientsCommand  `cmd:"" hidden:""`
	Dev         devCommand         `cmd:"" help:"Run a whole cluster on this machine, with a meeting page."`
	Store       storeCommand       `cmd:"" help:"Run a store node, which keeps the room logs and places rooms on workers."`
	Worker      workerCommand      `cmd:"" help:"Run a worker, which owns rooms and forwards their media. SIGTERM drains it."`
	Gateway     gatewayCommand     `cmd:"" help:"Run a gateway, which holds clients' WebSockets and serves the admin API."`
	Credentials credentialsCommand `cmd:"" help:"Make and rotate a cluster's certificates and keys."`
	Token       tokenCommand       `cmd:"" help:"Print an access token."`
	Status      statusCommand      `cmd:"" help:"Show the health of a cluster."`
	Rooms       roomsCommand       `cmd:"" help:"List, inspect and change rooms."`
	Workers     workersCommand     `cmd:"" help:"List and drain workers."`

	Recover recoverCommand `cmd:"" help:"Let a store with no quorum go on without nodes that are gone for good."`
	Version versionCommand `cmd:"" help:"Print the version."`
}

func main() {
	var line commandLine
	parser := kong.Must(&line,
		kong.Name("lantern"),
		kong.Description("A WebRTC media server whose calls survive the loss of a worker."),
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
			fmt.Fprintf(os.Stderr, "Run %q for usage.\n", helpCommand(bad.Context))
		}
		os.Exit(exitUsage)
	}
	slog.SetDefault(line.logger(os.Stderr))

	// The first signal asks for a graceful stop, and a second one kills.
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM, os.Interrupt)
	context.AfterFunc(ctx, stop)
	command.BindTo(ctx, (*context.Context)(nil))
	// The exit status is 1, unless the error has an ExitCode method.
	parser.FatalIfErrorf(command.Run())
}

func helpCommand(parsed *kong.Context) string {
	words := "--help"
	for node := parsed.Selected(); node != nil && node.Parent != nil; node = node.Parent {
		words = node.Name + " " + words
	}
	return "lantern " + words
}

func (c *commandLine) logger(to io.Writer) *slog.Logger {
	options := &slog.HandlerOptions{Level: c.LogLevel}
	if c.LogFormat == "json" {
		options.ReplaceAttr = func(_ []string, a slog.Attr) slog.Attr {
			// A duration reads as "190ms". Epochs and terms are strings, as in the admin
			// API, since most readers of JSON would round away the digits that change.
			if kind := a.Value.Kind(); kind == slog.KindDuration || kind == slog.KindUint64 && a.Value.Uint64() > 1<<53 {
				return slog.String(a.Key, a.Value.String())
			}
			return a
		}
		return slog.New(slog.NewJSONHandler(to, options))
	}
	return slog.New(slog.NewTextHandler(to, options))
}

type versionCommand struct{}

func (versionCommand) Run() error {
	_, err := fmt.Println("lantern", version())
	return err
}

// version is the tag or commit that the go command stamped on this binary.
func version() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		return info.Main.Version
	}
	return "unknown"
}
