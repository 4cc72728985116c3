//go:build faults

package livekit

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/lanternwork/lantern/internal/livekit/access"
	"github.com/lanternwork/lantern/token"
)

// timeout only tells "slow" from "never".
const timeout = time.Minute

const roomName = "studio"

// sdk is one of LiveKit's clients, with some peer connections.
type sdk struct {
	name        string
	connections int
}

func (s sdk) String() string { return fmt.Sprint(s.name, "-", s.connections) }

// defaults has each client as it comes, and others each with its other number of peer connections.
var (
	chromium, firefox, node, golang = sdk{"chromium", 1}, sdk{"firefox", 1}, sdk{"node", 1}, sdk{"go", 2}

	defaults = []sdk{chromium, firefox, node, golang}
	others   = []sdk{{"chromium", 2}, {"firefox", 2}, {"node", 2}, {"go", 1}}
)

// trial adds what every part of the rig needs to a test or a benchmark.
type trial struct{ testing.TB }

func (t trial) check(err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (t trial) deadline() context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	t.Cleanup(cancel)
	return ctx
}

func (t trial) await(what string, happened func() bool) {
	t.Helper()
	for began := time.Now(); !happened(); time.Sleep(20 * time.Millisecond) {
		if time.Since(began) > timeout {
			t.Fatalf("waited in vain for %s", what)
		}
	}
}

func (t trial) token(key token.Key, identity string) string {
	return t.tokenWith(key, identity, access.Grants{Room: roomName, CanUpdateOwnMetadata: true})
}

func (t trial) tokenWith(key token.Key, identity string, grants access.Grants) string {
	grants.RoomJoin = true
	signed, err := access.Sign(key, access.Claims{
		RegisteredClaims: jwt.RegisteredClaims{Subject: identity, NotBefore: jwt.NewNumericDate(time.Now()), ExpiresAt: jwt.NewNumericDate(time.Now().Add(time.Hour))},
		Video:            grants, Metadata: "new",
	})
	t.check(err)
	return signed
}

// person is a client of either protocol.
type person struct {
	trial
	record
	identity string
}

// sees waits for some lines since a time.
func (p *person) sees(from time.Time, count int, words string) {
	p.Helper()
	p.await(fmt.Sprintf("%s to see %d of %q", p.identity, count, words), func() bool { return len(p.since(from, words)) >= count })
}

// settled is more frames than any client buffers, so that a stream which has brought them is live.
const settled = 20

// receives waits until another's sound and picture are live.
func (p *person) receives(other string) {
	p.Helper()
	from := time.Now()
	p.sees(from, settled, "sound "+other)
	p.sees(from, settled, "picture "+other)
}

// guest is one of LiveKit's clients.
type guest struct {
	person
	commands io.Writer
}

// start runs a client until the test ends.
func (t trial) start(kind sdk, url, signed, identity string) *guest {
	t.Helper()
	args := []string{"node", "js/dist/browser.js", kind.name}
	switch kind.name {
	case "node":
		args = []string{"node", "js/dist/node.js"}
		if kind.connections == 2 {
			url = t.asOldServer(url)
		}
	case "go":
		f, err := makeFilm()
		t.check(err)
		text, err := json.Marshal(f)
		t.check(err)
		args = []string{"../../../.tools/livekit-goclient", filepath.Join(t.TempDir(), "film.json")}
		t.check(os.WriteFile(args[1], text, 0o600))
	}
	return t.run(identity, append(args, url, signed, fmt.Sprint(kind.connections))...)
}

// run starts a program that takes commands, and shows what it printed if the test fails.
func (t trial) run(identity string, args ...string) *guest {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), args[0], args[1:]...)
	commands, err := cmd.StdinPipe()
	t.check(err)
	// The end of its input has a client close its browser.
	output, pipe := io.Pipe()
	cmd.Stdout, cmd.Stderr, cmd.Cancel, cmd.WaitDelay = pipe, pipe, commands.Close, 10*time.Second
	t.check(cmd.Start())
	g := &guest{person: person{trial: t, identity: identity}, commands: commands}
	printed := make(chan []string)
	go func() { printed <- g.read(output) }()
	t.Cleanup(func() {
		_, _ = cmd.Wait(), pipe.Close()
		if lines := <-printed; t.Failed() {
			fmt.Fprintf(t.Output(), "%s printed:\n%s\n", identity, strings.Join(lines[max(len(lines)-40, 0):], "\n"))
		}
	})
	return g
}

// read records a client's output, and returns the lines that are not routine.
func (g *guest) read(output io.Reader) (notable []string) {
	for lines := bufio.NewReader(output); ; {
		text, err := lines.ReadString('\n')
		if err != nil {
			return notable
		}
		if words := strings.SplitN(strings.TrimSpace(text), " ", 3); len(words) == 3 && words[0] == "@" {
			ms, _ := strconv.ParseInt(words[1], 10, 64)
			g.note(time.UnixMilli(ms), words[2])
			if kind, _, _ := strings.Cut(words[2], " "); kind == "sound" || kind == "picture" || kind == "data" || kind == "speaking" {
				continue
			}
		}
		if text[0] != '\t' && !strings.HasPrefix(text, "github.com") { // Those are stack traces.
			notable = append(notable, fmt.Sprintf("%.300s", strings.TrimSpace(text)))
		}
	}
}

// do gives a command, and returns when that was.
func (g *guest) do(command ...any) time.Time {
	at := time.Now()
	_, _ = fmt.Fprintln(g.commands, command...) // A client that has exited is seen not to act.
	return at
}

// asOldServer hides the path for one peer connection, since rtc-node has no other way to use two.
func (t trial) asOldServer(address string) string {
	_, host, _ := strings.Cut(address, "://")
	mux := http.NewServeMux()
	mux.Handle("/rtc", httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: host}))
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return server.URL
}
