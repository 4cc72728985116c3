package udp

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"net/netip"
	"slices"
	"syscall"
	"testing"
	"time"
)

func listen(t testing.TB, address string) *Socket {
	t.Helper()
	s, err := Listen(netip.MustParseAddrPort(address))
	if err != nil {
		if address[0] == '[' {
			t.Skipf("no IPv6: %v", err)
		}
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = s.Close() })
	return s
}

// expect reads from s until want has come, in order, from one source.
func expect(t *testing.T, s *Socket, from netip.AddrPort, want ...[]byte) {
	t.Helper()
	for deadline := time.Now().Add(5 * time.Second); len(want) > 0; time.Sleep(100 * time.Microsecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%d datagrams did not come", len(want))
		}
		for _, d := range s.Receive() {
			if len(want) == 0 || d.From != from || !bytes.Equal(d.Data, want[0]) {
				t.Fatalf("unexpected datagram of %d bytes from %v, with %d to come from %v", len(d.Data), d.From, len(want), from)
			}
			want = want[1:]
		}
	}
}

func TestEachDestinationGetsItsDatagramsInOrder(t *testing.T) {
	for _, address := range []string{"127.0.0.1:0", "[::1]:0"} {
		t.Run(address, func(t *testing.T) {
			sender, random := listen(t, address), rand.New(rand.NewPCG(1, 1))
			var receivers [40]*Socket
			var want [len(receivers)][][]byte
			for i := range receivers {
				receivers[i] = listen(t, address)
			}
			for n := range 3 * queueLength {
				size := []int{1200, 1200, 1200, 1199, 80, MaxDatagram}[random.IntN(6)]
				i, data := random.IntN(len(receivers)), bytes.Repeat([]byte{byte(n)}, size)
				sender.Queue(Path{Remote: receivers[i].Addr()}, append(sender.Buffer(), data...))
				want[i] = append(want[i], data)
			}
			sender.Flush()
			for i, r := range receivers {
				expect(t, r, sender.Addr(), want[i]...)
			}
		})
	}
}

func TestLongRunsAreCutToTheKernelsLimits(t *testing.T) {
	sender, receiver := listen(t, "127.0.0.1:0"), listen(t, "127.0.0.1:0")
	for size, count := range map[int]int{10: 150, MaxDatagram: 50} {
		want := slices.Repeat([][]byte{make([]byte, size)}, count)
		for _, data := range want {
			sender.Queue(Path{Remote: receiver.Addr()}, data)
		}
		sender.Flush()
		expect(t, receiver, sender.Addr(), want...)
	}
}

func TestBadDestinationsCostTheOthersNothing(t *testing.T) {
	sender, receiver := listen(t, "127.0.0.1:0"), listen(t, "127.0.0.1:0")
	bad := []netip.AddrPort{{}, netip.MustParseAddrPort("127.0.0.1:0"), netip.MustParseAddrPort("[::1]:0")}
	var want [][]byte
	for _, to := range bad {
		want = append(want, make([]byte, 100+len(want)))
		sender.Queue(Path{Remote: to}, []byte("one"))
		sender.Queue(Path{Remote: to}, []byte("two"))
		sender.Queue(Path{Remote: receiver.Addr()}, want[len(want)-1])
	}
	sender.Queue(Path{Remote: receiver.Addr()}, make([]byte, MaxDatagram+1))
	sender.Flush()
	expect(t, receiver, sender.Addr(), want...)
	if got := sender.TakeDropped(); got != 7 {
		t.Errorf("TakeDropped() = %d, want 7", got)
	}
}

func TestIPv6SocketSpeaksIPv4(t *testing.T) {
	both, four := listen(t, "[::]:0"), listen(t, "127.0.0.1:0")
	address := netip.AddrPortFrom(four.Addr().Addr(), both.Addr().Port())
	four.Queue(Path{Remote: address}, []byte("ping"))
	four.Flush()
	expect(t, both, four.Addr(), []byte("ping"))
	both.Queue(Path{Remote: four.Addr()}, []byte("pong"))
	both.Queue(Path{Remote: four.Addr()}, []byte("pong"))
	both.Flush()
	expect(t, four, address, []byte("pong"), []byte("pong"))
}

func TestDiscardDropsInputAndOutput(t *testing.T) {
	stalled, peer := listen(t, "127.0.0.1:0"), listen(t, "127.0.0.1:0")
	for range 2*Batch + 1 {
		peer.Queue(Path{Remote: stalled.Addr()}, []byte("stale"))
	}
	peer.Flush()
	time.Sleep(20 * time.Millisecond) // loopback delivery is not synchronous everywhere
	stalled.Queue(Path{Remote: peer.Addr()}, []byte("stale"))
	stalled.DiscardInput()
	stalled.DiscardOutput()

	for _, pair := range [][2]*Socket{{stalled, peer}, {peer, stalled}} {
		pair[0].Queue(Path{Remote: pair[1].Addr()}, []byte("fresh"))
		pair[0].Flush()
		expect(t, pair[1], pair[0].Addr(), []byte("fresh"))
	}
}

func TestListenNamesTheAddressInUse(t *testing.T) {
	taken := listen(t, "127.0.0.1:0").Addr()
	if _, err := Listen(taken); err == nil || !bytes.Contains([]byte(err.Error()), []byte(taken.String())) {
		t.Errorf("Listen on a taken port: %v", err)
	}
}

func TestSharedSocketsHaveOnePortToThemselves(t *testing.T) {
	sockets, receiving, err := ListenShared(netip.MustParseAddrPort("127.0.0.1:0"), 4)
	if err != nil {
		t.Fatal(err)
	}
	port, client := sockets[0].Addr(), listen(t, "127.0.0.1:0")
	for i, s := range sockets {
		t.Cleanup(func() { _ = s.Close() })
		s.Queue(Path{Remote: client.Addr()}, []byte{byte(i)})
		s.Flush()
		expect(t, client, port, []byte{byte(i)})
	}
	if _, _, err := ListenShared(port, 4); !errors.Is(err, syscall.EADDRINUSE) {
		t.Errorf("a second worker on the port got %v", err)
	}
	const senders = 40
	for range senders {
		sender := listen(t, "127.0.0.1:0")
		sender.Queue(Path{Remote: port}, []byte{1})
		sender.Flush()
	}
	for got, deadline := 0, time.Now().Add(10*time.Second); got < senders; {
		for _, s := range sockets[:receiving] {
			got += len(s.Receive())
		}
		if time.Now().After(deadline) {
			t.Fatalf("%d senders of %d were heard", got, senders)
		}
	}
}
