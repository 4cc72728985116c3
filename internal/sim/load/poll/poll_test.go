package poll_test

import (
	"bytes"
	"errors"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/sim/load/poll"
)

func TestDatagramsComeInOrderWithTheirArrival(t *testing.T) {
	const sockets, burst = 150, 40 // Each is more than one system call takes.
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	loopback, origin := netip.MustParseAddr("127.0.0.1"), time.Now()
	server, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.AddrPortFrom(loopback, 0)))
	must(err)
	defer server.Close()
	must(server.SetReadDeadline(origin.Add(time.Minute)))
	address := server.LocalAddr().(*net.UDPAddr).AddrPort()
	poller, err := poll.New(origin)
	must(err)
	defer poller.Close()

	missing := sockets * burst
	for i := range sockets {
		next, opened := 0, time.Since(origin)
		socket, err := poller.Open(loopback, time.Duration(i%5)*10*time.Millisecond, func(d []byte, from netip.AddrPort, at time.Duration) {
			if len(d) != 2 || d[0] != byte(i) || d[1] != byte(next) || from != address || at < opened-time.Millisecond || at > time.Since(origin)+time.Millisecond {
				t.Errorf("socket %d got %v from %v at %v", i, d, from, at)
			}
			next, missing = next+1, missing-1
		})
		must(err)
		defer socket.Close()
		must(socket.Bind())
		socket.Send([][]byte{{0}}, address)
		_, client, err := server.ReadFromUDPAddrPort(make([]byte, 1))
		must(err)
		for n := range burst {
			_, err := server.WriteToUDPAddrPort([]byte{byte(i), byte(n)}, client)
			must(err)
		}
	}
	for missing > 0 && time.Since(origin) < time.Minute {
		if !poller.Poll() {
			time.Sleep(time.Millisecond)
		}
	}
	if missing != 0 {
		t.Errorf("%d datagrams are missing", missing)
	}
}

func TestABurstArrivesAsItsDatagrams(t *testing.T) {
	loopback := netip.MustParseAddr("127.0.0.1")
	server, listenErr := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.AddrPortFrom(loopback, 0)))
	poller, pollErr := poll.New(time.Now())
	if err := errors.Join(listenErr, pollErr); err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	defer poller.Close()
	socket, err := poller.Open(loopback, 0, nil)
	if err := errors.Join(err, server.SetReadDeadline(time.Now().Add(time.Minute))); err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	var burst [][]byte
	for i, size := range slices.Concat([]int{900, 900, 901, 901, 300, 300, 40}, slices.Repeat([]int{100}, 70)) {
		burst = append(burst, bytes.Repeat([]byte{byte(i)}, size))
	}
	socket.Send(burst, server.LocalAddr().(*net.UDPAddr).AddrPort())
	for i, want := range burst {
		got := make([]byte, poll.MaxDatagram)
		if n, err := server.Read(got); err != nil || !bytes.Equal(got[:n], want) {
			t.Fatalf("datagram %d has %d bytes, want %d: %v", i, n, len(want), err)
		}
	}
}
