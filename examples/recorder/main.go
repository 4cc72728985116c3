// Recorder joins a meeting unseen, and writes each track to a Matroska file of its
// own. All files count time from one moment, so ffmpeg plays them in sync.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"os/signal"
	"strings"
	"syscall"

	"github.com/lanternwork/lantern/client"
)

func main() {
	gateways := flag.String("gateway", "", "the gateways' URLs, separated by commas")
	dir := flag.String("out", "recording", "the folder to make for the files")
	flag.Parse()
	// A flag would show the token to everybody who can list processes.
	access := client.Config{Gateways: strings.Split(*gateways, ","), Token: os.Getenv("LANTERN_TOKEN")}
	if *gateways == "" || access.Token == "" && flag.NArg() == 0 {
		log.Fatal("give --gateway, and a token with the grants subscribe and hidden: in LANTERN_TOKEN, or as a command that prints one")
	}
	if flag.NArg() > 0 {
		access.RefreshToken = tokenFrom(flag.Args())
	}
	stops := []os.Signal{os.Interrupt, syscall.SIGTERM}
	if !signal.Ignored(syscall.SIGHUP) { // as it is under nohup
		stops = append(stops, syscall.SIGHUP)
	}
	signal.Ignore(syscall.SIGPIPE) // The recording matters more than its log.
	ctx, stop := signal.NotifyContext(context.Background(), stops...)
	err := record(ctx, access, *dir)
	if stop(); err != nil {
		log.Fatal(err)
	}
}

func tokenFrom(command []string) func(context.Context) (string, error) {
	return func(ctx context.Context) (string, error) {
		cmd := exec.CommandContext(ctx, command[0], command[1:]...)
		cmd.Stderr = os.Stderr
		token, err := cmd.Output()
		if err != nil {
			return "", fmt.Errorf("get a token from %s: %w", command[0], err)
		}
		return string(token), nil
	}
}
