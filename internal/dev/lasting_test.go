package dev

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/shirou/gopsutil/v4/process"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/cluster/clustertest"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// printed passes on what Run prints.
type printed chan string

func (p printed) Write(text []byte) (int, error) {
	p <- string(text)
	return len(text), nil
}

// await returns the groups of the next text that matches.
func (p printed) await(t *testing.T, pattern string) []string {
	t.Helper()
	for timeout := time.After(time.Minute); ; {
		select {
		case text := <-p:
			if match := regexp.MustCompile(pattern).FindStringSubmatch(text); match != nil {
				return match[1:]
			}
		case <-timeout:
			t.Fatalf("nothing matched %q", pattern)
		}
	}
}

func fetch(t *testing.T, method, url, body string) (int, string) {
	request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
	must(t, err)
	response, err := http.DefaultClient.Do(request)
	must(t, err)
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	must(t, err)
	return response.StatusCode, string(answer)
}

// sparePort is below the ports of outgoing connections and of clusters, so nobody takes it meanwhile.
func sparePort(t *testing.T) uint16 {
	for port := 9000 + os.Getpid()%500; port < 10000; port++ {
		if listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port)); err == nil {
			must(t, listener.Close())
			return uint16(port)
		}
	}
	t.Fatal("no port is free")
	return 0
}

// childNamed returns the id of this process's own server of that --name.
func childNamed(t *testing.T, name string) int {
	children, err := (&process.Process{Pid: int32(os.Getpid())}).Children()
	must(t, err)
	for _, child := range children {
		if args, _ := child.CmdlineSlice(); slices.Contains(args, name) {
			return int(child.Pid)
		}
	}
	t.Fatalf("no child is named %s", name)
	return 0
}

func TestACallOutlastsAKillByHandAndLinksARestart(t *testing.T) {
	hooks, out := make(printed, 100), make(printed, 100)
	app := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		hooks <- string(body)
	}))
	defer app.Close()
	cfg := Config{Port: sparePort(t), Binary: clustertest.Binary(t), Out: out, WebhookURL: app.URL}
	t.Setenv("XDG_CACHE_HOME", filepath.Join(t.TempDir(), "cache"))
	t.Setenv("HOME", t.TempDir())
	start := func() (stop func()) {
		ctx, cancel := context.WithCancel(t.Context())
		done := make(chan error)
		go func() { done <- Run(ctx, cfg) }()
		return sync.OnceFunc(func() { cancel(); must(t, <-done) })
	}
	stop := start()
	defer stop()
	links := out.await(t, `(?s)(http://[\d.:]+)/\?room.*?(ws://\S+).*"demo":\s+(\S+)`)
	page, gateway, signed := links[0], links[1], links[2]
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	join := func() *client.Client {
		c, err := client.New(client.Config{Gateways: []string{gateway}, Token: signed})
		must(t, err)
		t.Cleanup(c.Close)
		must(t, c.Join(ctx))
		return c
	}
	guest := join()
	owner := hooks.await(t, `"worker":\s*"(w\d)"`)[0]

	_, state := fetch(t, http.MethodGet, page+"/dev/state", "")
	must(t, syscall.Kill(childNamed(t, owner), syscall.SIGKILL))
	out.await(t, owner+" was ended from outside")
	must(t, guest.SetAttributes(map[string]string{"still": "here"}).Wait(ctx))
	out.await(t, owner+" is back")

	guest.Close()
	stop()
	defer start()()
	out.await(t, "Meeting page")
	join()
	stale := fmt.Sprintf(`{"do": "kill", "target": "w1", %s}`, regexp.MustCompile(`"run":"\w+"`).FindString(state))
	if status, answer := fetch(t, http.MethodPost, page+"/dev/fault", stale); status != http.StatusConflict {
		t.Errorf("a page from before the restart got %d %s", status, answer)
	}
}
