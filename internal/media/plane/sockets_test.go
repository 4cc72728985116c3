package plane

import (
	"context"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pion/stun/v4"

	"github.com/lanternwork/lantern/internal/udp"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// slowMotion is how many times slower than real time a plane's clock goes in these tests. A busy machine can stop
// the process for longer than StallTimeout, and the plane would then drop the checks that the test sends only once.
const slowMotion = 40

func startLoops(t *testing.T, slowdown time.Duration, bind string, advertise ...string) (*Plane, error) {
	ports := Port{Bind: netip.MustParseAddrPort(bind), Loops: 3}
	for _, ip := range advertise {
		ports.Advertise = append(ports.Advertise, netip.MustParseAddr(ip))
	}
	ctx, cancel := context.WithCancel(t.Context())
	var background sync.WaitGroup
	t.Cleanup(func() { cancel(); background.Wait() })
	start := time.Now()
	w := New(func() time.Duration { return time.Since(start) / slowdown }, nil, testKeys{})
	return w, w.Listen(ctx, ports, &background)
}

func TestAFamilyThatIsNotBoundIsRefused(t *testing.T) {
	for _, c := range [][]string{{"0.0.0.0:0", "127.0.0.1", "::1"}, {"127.0.0.1:0", "::1"}, {"[::1]:0", "127.0.0.1"}} {
		if _, err := startLoops(t, slowMotion, c[0], c[1:]...); err == nil || !strings.Contains(err.Error(), "--media-advertise") {
			t.Errorf("binding %s and advertising %v: %v", c[0], c[1:], err)
		}
	}
}

// The advertised address is not the machine's, as behind a one-to-one NAT that maps it to 127.0.0.2.
func TestAWorkerAnswersFromTheAddressThatWasChecked(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has all of 127.0.0.0/8")
	}
	w, err := startLoops(t, slowMotion, "0.0.0.0:0", "203.0.113.10")
	if err != nil {
		t.Fatal(err)
	}
	room, part := bareRoom(w)
	p := room.Connect(1, "ada", newTransport())
	room.Start()

	client := orPanic(net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer func() { _ = client.Close() }()
	expectFrom := func(want netip.AddrPort) {
		t.Helper()
		_ = client.SetReadDeadline(time.Now().Add(time.Minute))
		if _, from, err := client.ReadFromUDPAddrPort(make([]byte, 1500)); from != want {
			t.Fatalf("a datagram came from %v (%v), want %v", from, err, want)
		}
	}
	port := netip.MustParseAddrPort(w.addresses[0]).Port()
	second, third := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.2"), port), netip.AddrPortFrom(netip.MustParseAddr("127.0.0.3"), port)
	check := stun.MustBuild(stun.BindingRequest, stun.TransactionID, stun.NewUsername(p.ufrag+":x"), stun.NewShortTermIntegrity(p.passwords[0]))
	installed := make(chan struct{})
	part.post(inTurn(func(*partition) { close(installed) }))
	<-installed
	for _, checked := range []netip.AddrPort{second, third} {
		orPanic(client.WriteToUDPAddrPort(check.Raw, checked))
		expectFrom(checked)
	}
	// Media stays on the first pair, since the other was not nominated.
	part.post(inTurn(func(*partition) { peerOf(p).sendCopy([]byte("media")) }))
	expectFrom(second)
}

// A worker once took another port for each 256 people, and a firewall that let only the first through locked the rest out.
func TestEverybodyIsServedOnOnePort(t *testing.T) {
	w := orPanic(startLoops(t, slowMotion, "127.0.0.1:0"))
	room, _ := bareRoom(w)
	room.Start()
	var clients []*net.UDPConn
	for id := range uint32(400) {
		route := room.Connect(id, "", newTransport()).Route()
		if !slices.Equal(route.Addresses, w.Addresses()) {
			t.Fatalf("client %d is sent to %v, and the worker is at %v", id, route.Addresses, w.Addresses())
		}
		// A connected socket takes an answer from no other port.
		client := orPanic(net.DialUDP("udp4", nil, net.UDPAddrFromAddrPort(netip.MustParseAddrPort(route.Addresses[0]))))
		t.Cleanup(func() { _ = client.Close() })
		orPanic(client.Write(stun.MustBuild(stun.BindingRequest, stun.TransactionID, stun.NewUsername(route.IceUfrag+":x"), stun.NewShortTermIntegrity(route.IcePassword)).Raw))
		// Few enough checks wait at once for the smallest socket buffer.
		clients = append(clients, client)
		if len(clients) < 50 {
			continue
		}
		for _, client := range clients {
			_ = client.SetReadDeadline(time.Now().Add(time.Minute))
			if _, err := client.Read(make([]byte, udp.MaxDatagram)); err != nil {
				t.Fatal(err)
			}
		}
		clients = nil
	}
}

// countingSocket counts a loop's passes.
type countingSocket struct {
	stubSocket
	passes atomic.Int32
}

func (s *countingSocket) Receive() []udp.Datagram {
	s.passes.Add(1)
	return nil
}

func TestALoopWithoutMediaDozesUntilACommandCannotWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start, socket := time.Now(), &countingSocket{}
		p := New(func() time.Duration { return time.Since(start) }, nil, testKeys{})
		l := addLoop(p, socket)
		l.rest = time.Sleep
		go l.run(t.Context())
		room, part := bareRoom(p)
		peer := room.Connect(1, "ada", newTransport())
		room.Start()
		time.Sleep(time.Second)
		socket.passes.Store(0)
		for range 100 {
			time.Sleep(33 * ms)
			peer.Subscribe(&signalpb.Subscription{})
			if !p.Progressing() {
				t.Fatal("a doze stops the heartbeats")
			}
		}
		if passes := socket.passes.Load(); passes > 34 {
			t.Errorf("%d passes in 3.3 s", passes)
		}
		posted, ran := time.Now(), make(chan time.Time)
		part.post(inTurn(func(*partition) { ran <- time.Now() }))
		if waited := (<-ran).Sub(posted); waited > 0 {
			t.Errorf("a command waited %v", waited)
		}
		time.Sleep(time.Second) // The loop can end only while it dozes, as time stops with the test.
	})
}

// parkedLoops returns a plane with some loops and rooms that have yet to start, each too large to share a batch.
func parkedLoops(now *time.Duration, count int) (p *Plane, rooms []*Room) {
	p = New(func() time.Duration { return *now }, nil, testKeys{})
	for range count {
		addLoop(p, &stubSocket{})
		room, _ := bareRoom(p)
		for id := range uint32(batchWeight) {
			room.Connect(id, "", newTransport())
		}
		rooms = append(rooms, room)
	}
	return p, rooms
}

func TestWaitingOutADozeIsNotBeingBehind(t *testing.T) {
	now := time.Hour
	p, rooms := parkedLoops(&now, 2)
	for _, room := range rooms {
		room.Start()
	}
	for range 20 {
		for _, room := range rooms {
			room.placements[0].doRoutine(inTurn(func(*partition) {}))
		}
		now += dozeInterval
		p.loops[0].Pass()
	}
	if woken, strained := len(p.loops[1].Woken()) > 0, p.triage.strained.Load(); woken || strained {
		t.Errorf("another loop was woken: %v; the plane is strained: %v", woken, strained)
	}
}

func TestATakeoverWakesEveryLoopAtOnce(t *testing.T) {
	now := time.Hour
	p, rooms := parkedLoops(&now, 8)
	for _, room := range rooms {
		room.Restore([]Keyed{{Peer: &Peer{}}}, false)
		room.Start()
	}
	for _, l := range p.loops {
		if len(l.Woken()) == 0 {
			t.Errorf("loop %d sleeps", l.number)
		}
	}
}
