package admin

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/link"
	"github.com/lanternwork/lantern/internal/link/memnet"
	"github.com/lanternwork/lantern/internal/shards"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// failingShard plays a leader with one worker, which falls silent at the first call that it fails at.
// It counts the changes, and with lost has found the worker failed.
func failingShard(changes *atomic.Int32, lost bool, failsAt func(*clusterpb.ToStore) bool) func(*link.Conn) {
	shard := &clusterpb.Shard{Workers: []*clusterpb.WorkerStatus{{Failed: lost, Hello: &clusterpb.Hello{Worker: &logpb.Worker{Id: 1, Name: "w"}}}}}
	var failed atomic.Bool
	return func(conn *link.Conn) {
		for m := new(clusterpb.ToStore); conn.Receive(m) == nil; {
			if m.GetDrain() != nil {
				changes.Add(1)
			}
			if failsAt(m) {
				failed.Store(true)
			}
			if !failed.Load() {
				conn.Send(&clusterpb.FromStore{Kind: &clusterpb.FromStore_Reply{Reply: &clusterpb.Reply{Call: m.GetCall(), Shard: shard}}})
				conn.Send(&clusterpb.FromStore{Kind: &clusterpb.FromStore_LeaderHeartbeat{LeaderHeartbeat: &clusterpb.LeaderHeartbeat{Term: 1}}})
			}
		}
	}
}

func newCredentials(t *testing.T) (store, gateway *credentials.Set) {
	dir := filepath.Join(t.TempDir(), "credentials")
	initErr := credentials.Init(dir)
	store, storeErr := credentials.Load(filepath.Join(dir, "store"))
	gateway, gatewayErr := credentials.Load(filepath.Join(dir, "gateway"))
	if err := errors.Join(initErr, storeErr, gatewayErr); err != nil {
		t.Fatal(err)
	}
	return store, gateway
}

func never(*clusterpb.ToStore) bool { return false }

// callAbout returns a call about the worker "w", to some shards. It needs virtual time.
func callAbout(t *testing.T, leaders ...func(*link.Conn)) *call {
	t.Cleanup(func() { time.Sleep(time.Minute) }) // The last timers run out.
	store, gateway := newCredentials(t)
	network := new(memnet.Network)
	cfg := shards.Config{TLS: gateway.ClientTLS(credentials.Store), Hello: &clusterpb.Hello{Gateway: "g"}}
	for _, leader := range leaders {
		listener := network.Listen()
		cfg.Shards = append(cfg.Shards, []string{listener.Addr().String()})
		go link.Serve(t.Context(), listener, store.ServerTLS(), leader)
	}
	c := &call{Request: httptest.NewRequestWithContext(t.Context(), http.MethodPut, "/", nil)}
	c.Store = shards.Dial(link.WithDialer(t.Context(), network), cfg)
	c.SetPathValue("worker", "w")
	time.Sleep(time.Second)
	return c
}

func TestAWorkerThatOnlyOneShardHasLostCanBeDrained(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var changes atomic.Int32
		answer, err := callAbout(t, failingShard(&changes, true, never), failingShard(&changes, false, never)).drain()
		if err != nil || changes.Load() != 2 || len(answer.GetWorkers()) != 1 {
			t.Errorf("got %v and %v, with %d changes sent", answer, err, changes.Load())
		}
	})
}

func TestTheDrainOfAWorkerThatIsOutOfTouchCanBeUndone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var changes atomic.Int32
		if _, err := callAbout(t, failingShard(&changes, true, never)).undrain(); err != nil || changes.Load() != 2 {
			t.Errorf("got %v, with %d changes sent; want one for the name and one for the process", err, changes.Load())
		}
	})
}

func TestADrainIsRefusedOnlyIfNoShardWasSentIt(t *testing.T) {
	for name, handle := range map[string]func(*call) (*adminpb.Workers, error){"drain": (*call).drain, "cordon": (*call).cordon, "undo": (*call).undrain} {
		for want, failsAt := range map[int]func(*clusterpb.ToStore) bool{
			http.StatusServiceUnavailable: func(m *clusterpb.ToStore) bool { return m.GetCall() != 0 },
			http.StatusGatewayTimeout:     func(m *clusterpb.ToStore) bool { return m.GetDrain() != nil },
		} {
			synctest.Test(t, func(t *testing.T) {
				var changes atomic.Int32
				_, err := handle(callAbout(t, failingShard(&changes, false, never), failingShard(&changes, false, failsAt)))
				if err == nil {
					t.Fatalf("%s succeeded", name)
				}
				if got := explain(err).Status; got != want || got == http.StatusServiceUnavailable && changes.Load() > 0 {
					t.Errorf("%s: %d (%v), with %d changes sent; want %d", name, got, err, changes.Load(), want)
				}
			})
		}
	}
}
