package liveness

import (
	"bytes"
	"net/netip"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/health"
	"github.com/lanternwork/lantern/internal/udp"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// network carries datagrams at once, and keeps a copy of each.
type network struct {
	mu      sync.Mutex
	waiting map[uint16][]udp.Datagram
	seen    map[uint16][]udp.Datagram
}

type socket struct {
	*network
	port uint16
}

func address(port uint16) netip.AddrPort { return netip.AddrPortFrom(netip.IPv6Loopback(), port) }

func (s socket) Buffer() []byte { return nil }
func (s socket) Flush()         {}

func (s socket) Queue(to udp.Path, datagram []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	port, d := to.Remote.Port(), udp.Datagram{Data: bytes.Clone(datagram), From: address(s.port)}
	s.waiting[port], s.seen[port] = append(s.waiting[port], d), append(s.seen[port], d)
}

func (s socket) Receive() []udp.Datagram {
	s.mu.Lock()
	defer s.mu.Unlock()
	n := min(len(s.waiting[s.port]), udp.Batch)
	batch := s.waiting[s.port][:n]
	s.waiting[s.port] = s.waiting[s.port][n:]
	return batch
}

// replay sends a port everything that it has been sent so far, and then the same with a flipped bit.
func (n *network) replay(port uint16) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, d := range n.seen[port] {
		forged := bytes.Clone(d.Data)
		forged[len(forged)/2] ^= 1
		n.waiting[port] = append(n.waiting[port], d, udp.Datagram{Data: forged}, udp.Datagram{Data: d.Data[:1]}, udp.Datagram{})
	}
}

// pair is worker 1, which worker 2 observes, and a store node on port 3.
type pair struct {
	*network
	subject *Agent
	stuck   atomic.Bool
	reports chan *clusterpb.Silence
	prober  *Prober
}

func play(t *testing.T, test func(*testing.T, *pair)) {
	dir := filepath.Join(t.TempDir(), "credentials")
	if err := credentials.Init(dir); err != nil {
		t.Fatal(err)
	}
	keys, err := credentials.LoadRole(filepath.Join(dir, string(credentials.Worker)), credentials.Worker)
	if err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		p := &pair{network: &network{waiting: map[uint16][]udp.Datagram{}, seen: map[uint16][]udp.Datagram{}}, reports: make(chan *clusterpb.Silence, 100)}
		prompt := func() time.Duration { return 0 }
		p.subject = &Agent{Worker: 1, Keys: keys, Rest: time.Sleep, TakeDelay: prompt, Healthy: func() bool { return !p.stuck.Load() }}
		observer := &Agent{Worker: 2, Keys: keys, Rest: time.Sleep, TakeDelay: prompt, Healthy: func() bool { return true }, Report: func(s *clusterpb.Silence) { p.reports <- s }}
		p.subject.Watch(&clusterpb.Watch{Observers: []string{address(2).String()}})
		p.prober = NewProber(socket{p.network, 3})
		go p.subject.Run(t.Context(), socket{p.network, 1})
		time.Sleep(time.Millisecond)
		go observer.Run(t.Context(), socket{p.network, 2})
		time.Sleep(101 * time.Millisecond)
		t.Cleanup(func() { time.Sleep(BeatEvery) }) // The agents see their context end.
		test(t, p)
	})
}

func (p *pair) silences() (ms []uint32) {
	for len(p.reports) > 0 {
		ms = append(ms, (<-p.reports).GetSilentMs())
	}
	return ms
}

func (p *pair) answers() (sent []time.Time) {
	p.prober.Receive(func(_ uint64, at time.Time) { sent = append(sent, at) })
	return sent
}

func TestASilenceIsReportedFrom30msWhateverIsReplayed(t *testing.T) {
	play(t, func(t *testing.T, p *pair) {
		p.stuck.Store(true)
		time.Sleep(20 * time.Millisecond)
		p.replay(2)
		time.Sleep(55 * time.Millisecond)
		if got := p.silences(); !slices.Equal(got, []uint32{30, 50, 70}) {
			t.Errorf("silences of %v ms were reported", got)
		}
		time.Sleep(3 * health.FailAfter)
		p.silences()
		time.Sleep(time.Second)
		if len(p.reports) > 0 {
			t.Error("the reports never end")
		}
	})
}

func TestAReportSaysHowUnevenTheHeartbeatsHaveBeen(t *testing.T) {
	play(t, func(t *testing.T, p *pair) {
		for _, stall := range []int{40, 200, 50} {
			p.silences()
			p.stuck.Store(true)
			time.Sleep(time.Duration(stall) * time.Millisecond)
			p.stuck.Store(false)
			time.Sleep(100 * time.Millisecond)
		}
		if got := (<-p.reports).GetJitterMs(); got != 40 {
			t.Errorf("the jitter is %d ms", got)
		}
	})
}

func TestOnlyAHealthyWorkerAnswersAndOnlyForItself(t *testing.T) {
	play(t, func(t *testing.T, p *pair) {
		first := time.Now()
		p.prober.Probe(first, 1, address(1))
		p.prober.Probe(first, 7, address(1))
		time.Sleep(BeatEvery)
		p.stuck.Store(true)
		p.prober.Probe(time.Now(), 1, address(1))
		time.Sleep(BeatEvery)
		p.replay(3)
		if got := p.answers(); !slices.EqualFunc(got, []time.Time{first, first}, time.Time.Equal) {
			t.Errorf("the answers are to probes of %v, want the first and its replay", got)
		}
	})
}

func TestAWatchLapses(t *testing.T) {
	play(t, func(t *testing.T, p *pair) {
		time.Sleep(watchLifetime)
		if len(p.subject.Observers()) > 0 {
			t.Error("the worker still counts on its observers")
		}
	})
}

func TestAnObserverThatStalledDoesNotCountThatTime(t *testing.T) {
	start := time.Now()
	s := subjects{all: map[uint64]*subject{}, ticked: start}
	s.hear(start, heartbeat{worker: 1, sequence: 1})
	if reports := s.tick(start.Add(200 * time.Millisecond)); len(reports) > 0 {
		t.Errorf("it reports %v", reports)
	}
}
