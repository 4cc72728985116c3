package worker

import (
	"context"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/link"
	"github.com/lanternwork/lantern/internal/link/memnet"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

type switchedStore struct {
	store
	down atomic.Bool
}

func (s *switchedStore) Available(int) bool { return !s.down.Load() }

func TestKeepalivesComeUnaskedOnlyUntilTheFirstAskOrWithNews(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, network, shard, start := t.TempDir(), new(memnet.Network), new(switchedStore), time.Now()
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
		w := &worker{id: 7, store: shard, shards: 1, now: func() time.Duration { return time.Since(start) }}
		ctx, stop := context.WithCancel(link.WithDialer(t.Context(), network))
		defer stop()
		listener := network.Listen()
		go w.keepalives.run(ctx, w)
		go link.Serve(ctx, listener, load(credentials.Worker).ServerTLS(), w.serveGateway)
		conn, err := link.Dial(ctx, listener.Addr().String(), load(credentials.Gateway).ClientTLS(credentials.Worker))
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		received := make(chan *clusterpb.FromWorker, 100)
		go func() {
			for m := new(clusterpb.FromWorker); conn.Receive(m) == nil; m = new(clusterpb.FromWorker) {
				received <- m
			}
		}()
		expect := func(within time.Duration, count, shards int) {
			t.Helper()
			if time.Sleep(within); len(received) != count {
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

		w.keepalives.carry(w, &clusterpb.Evictions{Requests: []*clusterpb.HandoffRequest{{Room: "r"}}})
		if time.Sleep(time.Millisecond); len(received) != 1 || len((<-received).GetEvictions().GetRequests()) != 1 {
			t.Error("no keepalive carries the evictions")
		}
	})
}
