package ops

import (
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
)

func TestLivenessDoesNotFollowReadiness(t *testing.T) {
	taken, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	address := taken.Addr().String()
	var ready atomic.Bool
	if Serve(t.Context(), address, ready.Load) == nil {
		t.Error("no error for a port in use")
	}
	_ = taken.Close()
	if err := Serve(t.Context(), address, ready.Load); err != nil {
		t.Fatal(err)
	}
	expect := func(path string, want int) {
		t.Helper()
		response, err := http.Get("http://" + address + path)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		if response.StatusCode != want {
			t.Errorf("%s: got %d, want %d", path, response.StatusCode, want)
		}
	}
	expect("/livez", http.StatusOK)
	expect("/metrics", http.StatusOK)
	expect("/debug/pprof/heap", http.StatusOK)
	expect("/readyz", http.StatusServiceUnavailable)
	ready.Store(true)
	expect("/readyz", http.StatusOK)
}

func TestProfilesAreKeptFromOtherMachines(t *testing.T) {
	request, response := httptest.NewRequest(http.MethodGet, "/debug/pprof/goroutine", nil), httptest.NewRecorder()
	request.RemoteAddr = "203.0.113.9:4000"
	local(func(http.ResponseWriter, *http.Request) { t.Error("served") })(response, request)
	if response.Code != http.StatusForbidden {
		t.Errorf("got status %d", response.Code)
	}
}
