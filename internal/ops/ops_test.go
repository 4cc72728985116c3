package ops

import (
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwork/lantern/internal/cluster/clustertest"
)

func TestLivenessDoesNotFollowReadiness(t *testing.T) {
	taken, err := net.Listen("tcp", clustertest.FreeAddress(t).String())
	if err != nil {
		t.Fatal(err)
	}
	address := taken.Addr().String()
	var ready atomic.Bool
	cfg := Config{Role: "gateway", Address: address, Ready: func() error {
		if !ready.Load() {
			return errors.New("the store is far away")
		}
		return nil
	}}
	if Start(t.Context(), cfg) == nil {
		t.Error("no error for a port in use")
	}
	_ = taken.Close()
	if err := Start(t.Context(), cfg); err != nil {
		t.Fatal(err)
	}
	expect := func(path string, want int, says string) {
		t.Helper()
		response, err := http.Get("http://" + address + path)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		if body, _ := io.ReadAll(response.Body); response.StatusCode != want || !strings.Contains(string(body), says) {
			t.Errorf("%s: got %d %q, want %d", path, response.StatusCode, body, want)
		}
	}
	expect("/livez", http.StatusOK, "")
	expect("/metrics", http.StatusOK, "")
	expect("/debug/pprof/heap", http.StatusOK, "")
	expect("/readyz", http.StatusServiceUnavailable, "far away")
	ready.Store(true)
	expect("/readyz", http.StatusOK, "")
}

func TestProfilesAreKeptFromOtherMachines(t *testing.T) {
	request, response := httptest.NewRequest(http.MethodGet, "/debug/pprof/goroutine", nil), httptest.NewRecorder()
	request.RemoteAddr = "203.0.113.9:4000"
	local(func(http.ResponseWriter, *http.Request) { t.Error("served") })(response, request)
	if response.Code != http.StatusForbidden {
		t.Errorf("got status %d", response.Code)
	}
}

func TestOnlyARunningLoopCanBeStuck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p Progress
		for i, step := range []struct {
			do    func()
			wait  time.Duration
			stuck bool
		}{{func() {}, time.Hour, false}, {p.Mark, time.Second, false}, {p.Mark, 3 * time.Second, true}, {p.Mark, 0, false}, {p.Stop, time.Hour, false}} {
			step.do()
			time.Sleep(step.wait)
			if err := p.Check("the loop"); (err != nil) != step.stuck {
				t.Errorf("step %d: got %v", i, err)
			}
		}
	})
}
