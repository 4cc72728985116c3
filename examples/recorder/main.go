// Recorder joins a meeting unseen, and writes each track to a Matroska file of its
// own. All files count time from one moment, so ffmpeg plays them in sync.
package main

import (
	"context"
	"flag"
	"log"
	"os"
	"os/signal"
	"strings"
	"syscall"
)

func main() {
	gateways := flag.String("gateway", "", "the gateways' URLs, separated by commas")
	dir := flag.String("out", "recording", "the folder to make for the files")
	flag.Parse()
	// A flag would show the token to everybody who can list processes.
	token := os.Getenv("LANTERN_TOKEN")
	if *gateways == "" || token == "" {
		log.Fatal("give --gateway, and in LANTERN_TOKEN a token with the grants subscribe and hidden")
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := record(ctx, strings.Split(*gateways, ","), token, *dir)
	if stop(); err != nil {
		log.Fatal(err)
	}
}
