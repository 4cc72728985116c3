package worker

import (
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/link"
	"github.com/lanternwork/lantern/internal/link/memnet"
	"github.com/lanternwork/lantern/internal/worker/owner"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

type switchedStore struct {
	owner.Store
	down atomic.Bool
}

func (*switchedStore) Count() int           { return 1 }
func (s *switchedStore) Available(int) bool { return !s.down.Load() }

// linkGateways starts a worker, and returns the last of some gateways' links to it, and what comes on all of them.
func linkGateways(t *testing.T, shard owner.Store, gateways int) (w *Worker, last *link.Conn, received chan *clusterpb.FromWorker) {
	dir, network, start := t.TempDir(), new(memnet.Network), time.Now()
	if err := credentials.Init(dir); err != nil {
		t.Fatal(err)
	}
	load := func(role credentials.Role) *credentials.Set {
		set, err := credentials.Load(filepath.Join(dir, string(role)))
		if err != nil {
			t.Fatal(err)
		}
		return set
	}
	w = &Worker{ID: 7, Host: owner.Host{Store: shard, Now: func() time.Duration { return time.Since(start) }}}
	ctx, listener := link.WithDialer(t.Context(), network), network.Listen()
	go w.keepalives.run(ctx, w)
	go link.Serve(ctx, listener, load(credentials.Worker).ServerTLS(), w.serveGateway)
	received = make(chan *clusterpb.FromWorker, 100)
	for range gateways {
		conn, err := link.Dial(ctx, listener.Addr().String(), load(credentials.Gateway).ClientTLS(credentials.Worker))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(conn.Close)
		go func() {
			for m := new(clusterpb.FromWorker); conn.Receive(m) == nil; m = new(clusterpb.FromWorker) {
				received <- m
			}
		}()
		last = conn
	}
	return w, last, received
}

func TestKeepalivesComeUnaskedOnlyUntilTheFirstAskOrWithNews(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shard := new(switchedStore)
		_, conn, received := linkGateways(t, shard, 1)
		expect := func(within time.Duration, count, shards int) {
			t.Helper()
			time.Sleep(within)
			if len(received) != count {
				t.Fatalf("got %d keepalives in %v, want %d", len(received), within, count)
			}
			for range count {
				if m := <-received; m.GetWorker() != 7 || len(m.GetShardsAvailable()) != shards {
					t.Fatalf("got %v", m)
				}
			}
		}

		expect(950*time.Millisecond, 10, 1)
		conn.Send(&clusterpb.ToWorker{Kind: &clusterpb.ToWorker_Keepalive{Keepalive: &clusterpb.Keepalive{Ask: true}}})
		expect(time.Millisecond, 1, 1)
		expect(5*time.Second, 0, 0)
		shard.down.Store(true)
		expect(100*time.Millisecond, 1, 0)
		expect(time.Second, 0, 0)
	})
}

// Any one of them may be the only one that reaches the failed worker.
func expectEveryGatewayIsAsked(t *testing.T, gateways int) {
	synctest.Test(t, func(t *testing.T) {
		w, _, received := linkGateways(t, new(switchedStore), gateways)
		time.Sleep(time.Millisecond)
		w.keepalives.carry(w, &clusterpb.Evictions{Requests: []*clusterpb.HandoffRequest{{Room: "r"}}})
		asked := 0
		for time.Sleep(time.Millisecond); len(received) > 0; {
			asked += len((<-received).GetEvictions().GetRequests())
		}
		if asked != gateways {
			t.Errorf("%d of %d gateways are asked", asked, gateways)
		}
	})
}

func TestEveryGatewayIsAskedToPassEvictionsOn(t *testing.T) { expectEveryGatewayIsAsked(t, 8) }

func TestEveryGatewayOfALargeFleetIsAskedToPassEvictionsOn(t *testing.T) {
	expectEveryGatewayIsAsked(t, 20)
}
