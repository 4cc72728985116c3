package store

import (
	"bytes"
	"io"
	"net"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lanternwork/lantern/internal/link"
)

// delay passes connections on to a node, whose answers come late. Raft's streams are answers.
func delay(t testing.TB, target string, by time.Duration) string {
	type chunk struct {
		data []byte
		due  time.Time
	}
	return proxy(t, target, func(to, from net.Conn) {
		line := make(chan chunk, 4096)
		go func() {
			defer close(line)
			for buffer := make([]byte, 32<<10); ; {
				n, err := from.Read(buffer)
				if err != nil {
					return
				}
				line <- chunk{bytes.Clone(buffer[:n]), time.Now().Add(by)}
			}
		}()
		for c := range line {
			time.Sleep(time.Until(c.due))
			_, _ = to.Write(c.data) // The other direction finds that the connection is gone.
		}
	})
}

// proxy passes connections on to a node, and leaves its answers to a function.
func proxy(t testing.TB, target string, answer func(to, from net.Conn)) string {
	listener := must(link.Listen(t.Context(), freeAddresses(t, 1)[0]))
	t.Cleanup(func() { _ = listener.Close() })
	relay := func(in net.Conn) {
		defer func() { _ = in.Close() }()
		if out, err := link.DialerOrTCP(t.Context()).DialContext(t.Context(), "tcp", target); err == nil {
			go func() { _, _ = io.Copy(out, in); _ = out.Close() }()
			answer(in, out)
		}
	}
	go func() {
		for in, err := listener.Accept(); err == nil; in, err = listener.Accept() {
			go relay(in)
		}
	}()
	return listener.Addr().String()
}

func commitsSoFar() float64 {
	for _, family := range must(prometheus.DefaultGatherer.Gather()) {
		if family.GetName() == "lantern_store_commit_seconds" {
			return float64(family.GetMetric()[0].GetHistogram().GetSampleCount())
		}
	}
	return 0
}

func TestSlowCommitsOverlap(t *testing.T) {
	t.Parallel()
	const roundTrip = 50 * time.Millisecond
	planInVirtualTime(t, 3, func(t *testing.T, s *virtualShard) {
		for name, n := range s.byName {
			n.cfg.Member.Peers[name] = delay(s.TB, n.cfg.Member.PeerListen, roundTrip/2)
		}
		s.found(s.byName)
		workers := s.populate(2, 4)
		stop := keepChanging(t.Context(), workers...)
		s.awaitProgress(workers...)
		before := commitsSoFar()
		time.Sleep(2 * time.Second)
		each := (commitsSoFar() - before) * float64(roundTrip) / float64(2*time.Second)
		waits := new(tally).add(takeWaits(workers...)...)
		t.Logf("%.1f commits in a round trip; acknowledged after %v ms (p50), %v (p99)", each, waits.quantile(0.5), waits.quantile(0.99))
		if each < 1.3 {
			t.Error("commits wait for each other")
		}
		stop()
		s.await("every change", func() bool { return pending(workers...) == 0 })
		s.checkAcknowledged(workers...)
	})
}

func TestAClaimFindsAPlaceInAPipelineThatWritesHaveFilled(t *testing.T) {
	var few, large pipeline
	for range maxInFlight {
		few.push(flight{size: 100})
	}
	large.push(flight{size: maxInFlightBytes})
	for _, p := range []*pipeline{&few, &large} {
		if !p.full(false) || p.full(true) {
			t.Errorf("with %d bytes in %d commits", p.bytes, len(p.flights))
		}
		p.pop(time.Now())
		if p.full(false) {
			t.Error("a commit that ended kept its place")
		}
	}
}
