package store

import (
	"bytes"
	"net"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/store/batchlog"
)

// enlarge gives a worker's first room a snapshot, and waits until it is committed.
func (s *shard) enlarge(w *fakeWorker, size int) (room string) {
	state := noise(size)
	w.mu.Lock()
	room = w.list[0].name
	w.mu.Unlock()
	var term uint64
	s.await("the snapshot", func() bool {
		if now := s.inspect().GetTerm(); now != term { // A new leader drops it.
			term = now
			w.snapshot(0, state)
		}
		time.Sleep(100 * time.Millisecond)
		return bytes.Equal(s.read(room).GetSnapshot(), state)
	})
	return room
}

// Every room waits while one commit is sent and synced.
func TestLargeRoomIsStoredAndCopiedForwardInSmallCommits(t *testing.T) {
	s, nodes := startLocal(t, 1, 200*time.Millisecond)
	workers := s.populate(2, 2)
	room := s.enlarge(workers[0], 3<<20)
	want := s.read(room)
	stop := keepChanging(t.Context(), workers[1])
	for turn, trimmed := 0, testutil.ToFloat64(trims); testutil.ToFloat64(trims) < trimmed+2; turn++ {
		s.awaitProgress(workers[1])
		workers[1].snapshot(turn, nil)
	}
	stop()

	r, load := nodes["s1"].restart(t)
	for chain := batchlog.Open(r.member.Raft()); ; {
		batch := must(chain.Next())
		if batch == nil {
			break
		} else if len(batch) > 1<<20 {
			t.Errorf("a commit took %d bytes", len(batch))
		}
	}
	load()
	if !proto.Equal(s.read(room), want) {
		t.Error("the room came back changed")
	}
}

// throttle passes connections on to a node, which may answer at a limited rate.
// Raft's streams are answers.
func throttle(t testing.TB, target string, bytesPerSecond rate.Limit) string {
	const burst = 64 << 10
	limiter := rate.NewLimiter(bytesPerSecond, burst)
	return proxy(t, target, func(to, from net.Conn) {
		var err error
		for buffer := make([]byte, burst/4); err == nil; {
			var n int
			if n, err = from.Read(buffer); n > 0 && limiter.WaitN(t.Context(), n) == nil {
				_, err = to.Write(buffer[:n])
			}
		}
	})
}

// BenchmarkLargeRoom shows what an idle room of 24 MB, copied forward every 5 s,
// does to the other rooms when each node sends 100 Mbit/s at most.
func BenchmarkLargeRoom(b *testing.B) {
	s, nodes := planLocal(b, 3, 5*time.Second)
	for name, n := range nodes {
		n.cfg.Member.Peers[name] = throttle(b, n.cfg.Member.PeerListen, 100e6/8)
	}
	s.found(nodes)
	workers := s.populate(2, 2)
	defer keepChanging(b.Context(), workers[1])()
	termsBefore, trimsBefore := testutil.ToFloat64(terms), testutil.ToFloat64(trims)
	workers[0].snapshot(0, noise(24<<20))
	refused := 0
	for turn := range 300 {
		time.Sleep(100 * time.Millisecond)
		workers[1].snapshot(turn, nil)
		if !s.gateway.Available(0) {
			refused++
		}
	}
	waits := new(tally).add(takeWaits(workers[1])...)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(waits.quantile(0.99), "p99-ms")
	b.ReportMetric(waits.quantile(1), "max-ms")
	b.ReportMetric(float64(refused)/3, "unavailable-%")
	b.ReportMetric(testutil.ToFloat64(terms)-termsBefore, "terms")
	b.ReportMetric(testutil.ToFloat64(trims)-trimsBefore, "trims")
}
