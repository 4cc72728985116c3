//go:build unix

package main

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"net/netip"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/cluster/clustertest"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

const argumentsVariable = "RECORDER_ARGUMENTS"

func init() {
	if arguments := os.Getenv(argumentsVariable); arguments != "" {
		os.Args = append(os.Args[:1], strings.Split(arguments, "\n")...)
		main()
		os.Exit(0)
	}
}

// blackHole is a socket behind a firewall.
type blackHole struct{}

func (blackHole) Send([][]byte, netip.AddrPort) {}
func (blackHole) Close() error                  { return nil }

func TestTheRecorderInTrouble(t *testing.T) {
	c := clustertest.Start(t, cluster.Config{StoreNodes: 1, Gateways: 1, Workers: 1, Loops: 1})
	sign := func(t *testing.T, room, identity string, grants token.Grants) string {
		signed, err := c.Token(token.Claims{Room: room, Identity: identity, Grants: grants})
		check(t, err)
		return signed
	}
	hidden := token.Grants{Subscribe: true, Hidden: true}

	t.Run("a last word is saved, and a lost log and a hang-up end it cleanly", func(t *testing.T) {
		t.Parallel()
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		dir := filepath.Join(t.TempDir(), "recording")
		recorder := exec.CommandContext(ctx, os.Args[0])
		recorder.Env = append(os.Environ(), argumentsVariable+"="+strings.Join([]string{"--gateway", c.Gateways()[0], "--out", dir, "echo", sign(t, "word", "recorder", hidden)}, "\n"))
		logs, err := recorder.StderrPipe()
		check(t, err)
		signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP) // Otherwise a test under nohup would pass that on.
		defer signal.Reset(syscall.SIGHUP)
		check(t, recorder.Start())
		for _, name := range []string{"ada", "bob"} {
			talker, err := client.New(client.Config{Gateways: c.Gateways(), Token: sign(t, "word", name, token.Grants{Publish: true})})
			check(t, err)
			defer talker.Close()
			check(t, talker.Join(ctx))
			microphone, _ := talker.Publish(client.TrackConfig{Source: signalpb.Source_SOURCE_MICROPHONE})
			// She says no more once her file exists, which is before it has a whole cluster.
			for saved := []byte(nil); !bytes.Contains(saved, []byte("a word")); time.Sleep(20 * time.Millisecond) {
				check(t, ctx.Err())
				if files, _ := filepath.Glob(filepath.Join(dir, "*"+name+"*")); len(files) > 0 {
					saved, _ = os.ReadFile(files[0])
				} else {
					check(t, microphone.Write(client.Sample{Data: []byte("a word"), Level: 20}))
				}
			}
			if name == "ada" {
				_, err = bufio.NewReader(logs).ReadString('\n')
				check(t, errors.Join(err, logs.Close()))
			}
		}
		check(t, recorder.Process.Signal(syscall.SIGHUP))
		check(t, recorder.Wait())
	})

	t.Run("it fails if UDP is blocked", func(t *testing.T) {
		t.Parallel()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		cfg := client.Config{Gateways: c.Gateways(), Token: sign(t, "blocked", "recorder", hidden)}
		cfg.Listen = func(client.Receiver) (client.Socket, error) { return blackHole{}, nil }
		cfg.Trace.Admitted = func(m *signalpb.ServerMessage) {
			if m.GetAttached() != nil {
				time.AfterFunc(8*time.Second, cancel) // The client gives the worker five.
			}
		}
		if err := record(ctx, cfg, filepath.Join(t.TempDir(), "recording")); err == nil || !strings.Contains(err.Error(), "nothing was recorded") {
			t.Errorf("the recorder ended with %v", err)
		}
	})
}
